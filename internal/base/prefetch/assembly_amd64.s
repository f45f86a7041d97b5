#include "textflag.h"

// func forRead(address, byteCount uintptr)
TEXT ·forRead(SB), NOSPLIT, $0-16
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

// func ForWrite(address, byteCount uintptr)
TEXT ·ForWrite(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next_line:
	BYTE $0x0F; BYTE $0x0D; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks.
	ADDQ $64, AX
	CMPQ AX, BX
	JB   next_line
	RET
