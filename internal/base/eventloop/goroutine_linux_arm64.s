#include "textflag.h"

// func getGoroutine() uintptr
TEXT ·getGoroutine(SB), NOSPLIT, $0-8
	MOVD g, ret+0(FP)
	RET

// func getStackEnd() uintptr
TEXT ·getStackEnd(SB), NOSPLIT, $0-8
	MOVD 8(g), R0
	MOVD R0, ret+0(FP)
	RET
