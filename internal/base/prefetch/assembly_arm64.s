#include "textflag.h"

// func forRead(address, byteCount uintptr)
TEXT ·forRead(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1
	AND  $~63, R0

next_line:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next_line
	RET

// func ForWrite(address, byteCount uintptr)
TEXT ·ForWrite(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1
	AND  $~63, R0

next_line:
	PRFM (R0), PSTL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  next_line
	RET
