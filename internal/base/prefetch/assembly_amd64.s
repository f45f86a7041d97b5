#include "textflag.h"

// func prefetchBytes(address unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchBytes(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next_line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next_line
	RET
