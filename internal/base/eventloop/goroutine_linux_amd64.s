#include "textflag.h"

// func getGoroutine() uintptr
TEXT ·getGoroutine(SB), NOSPLIT, $0-8
	MOVQ (TLS), AX
	MOVQ AX, ret+0(FP)
	RET
