//go:build !purego

#include "textflag.h"

// func fetchLine(address uintptr)
TEXT ·fetchLine(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET

// func fetchSpan(s span)
TEXT ·fetchSpan(SB), NOSPLIT, $0-8
	MOVQ s+0(FP), AX
	MOVQ AX, CX
	ANDQ $-64, AX
	ANDL $63, CX
	JZ   done

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	DECL       CX
	JNZ        next

done:
	RET
