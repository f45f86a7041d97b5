#include "textflag.h"

// func getGoroutine() uintptr
TEXT ·getGoroutine(SB), NOSPLIT, $0-8
	MOVD g, ret+0(FP)
	RET
