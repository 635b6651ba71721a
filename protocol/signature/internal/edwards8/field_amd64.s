//go:build amd64 && !purego

// The choice between the two sets of assembly is made here and not in Go, where it would cost a second call.

#include "textflag.h"

// func add(out, a, b *element)
TEXT ·add(SB), NOSPLIT, $0-24
	CMPB ·useFloats(SB), $0
	JNE  avx2
	JMP  ·addIFMA(SB)

avx2:
	JMP ·addAVX2(SB)

// func subtract(out, a, b *element)
TEXT ·subtract(SB), NOSPLIT, $0-24
	CMPB ·useFloats(SB), $0
	JNE  avx2
	JMP  ·subtractIFMA(SB)

avx2:
	JMP ·subtractAVX2(SB)

// func multiply(out, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	CMPB ·useFloats(SB), $0
	JNE  avx2
	JMP  ·multiplyIFMA(SB)

avx2:
	JMP ·multiplyAVX2(SB)
