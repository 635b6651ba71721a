//go:build amd64 && !purego

// The twin of compressPortable, for processors with AVX-512. A register holds one word of eight messages.
// Z0 to Z7 are the state, and Z16 to Z31 the last sixteen words of the schedule. The last operand is the destination.

#include "textflag.h"

// Truth tables for VPTERNLOGQ, whose destination is the highest bit of the index.
#define XOR3     $0x96
#define CHOOSE   $0xca
#define MAJORITY $0xe8

// ROUND leaves the new e in d, and the new a in h. So each round takes the registers in a turned order.
#define ROUND(a, b, c, d, e, f, g, h, w, at) \
	VPADDQ.BCST at(SI), w, Z8;           \
	VPADDQ      Z8, h, h;                \
	VMOVDQA64   e, Z11;                  \
	VPTERNLOGQ  CHOOSE, g, f, Z11;       \
	VPADDQ      Z11, h, h;               \
	VPRORQ      $14, e, Z8;              \
	VPRORQ      $18, e, Z9;              \
	VPRORQ      $41, e, Z10;             \
	VPTERNLOGQ  XOR3, Z10, Z9, Z8;       \
	VPADDQ      Z8, h, h;                \
	VPADDQ      h, d, d;                 \
	VMOVDQA64   a, Z11;                  \
	VPTERNLOGQ  MAJORITY, c, b, Z11;     \
	VPRORQ      $28, a, Z8;              \
	VPRORQ      $34, a, Z9;              \
	VPRORQ      $39, a, Z10;             \
	VPTERNLOGQ  XOR3, Z10, Z9, Z8;       \
	VPADDQ      Z11, Z8, Z8;             \
	VPADDQ      Z8, h, h

// EXTEND replaces a word of the schedule by the one sixteen later, given those that are 1, 9 and 14 later.
#define EXTEND(w, w1, w9, w14) \
	VPRORQ     $1, w1, Z12;         \
	VPRORQ     $8, w1, Z13;         \
	VPSRLQ     $7, w1, Z14;         \
	VPTERNLOGQ XOR3, Z14, Z13, Z12; \
	VPADDQ     Z12, w, w;           \
	VPADDQ     w9, w, w;            \
	VPRORQ     $19, w14, Z12;       \
	VPRORQ     $61, w14, Z13;       \
	VPSRLQ     $6, w14, Z14;        \
	VPTERNLOGQ XOR3, Z14, Z13, Z12; \
	VPADDQ     Z12, w, w

// func compress(s *state, b *block)
TEXT ·compress(SB), NOSPLIT, $0-16
	MOVQ s+0(FP), DI
	MOVQ b+8(FP), AX
	LEAQ ·roundConstants(SB), SI
	MOVQ $5, CX

	VMOVDQU64 0(DI), Z0
	VMOVDQU64 64(DI), Z1
	VMOVDQU64 128(DI), Z2
	VMOVDQU64 192(DI), Z3
	VMOVDQU64 256(DI), Z4
	VMOVDQU64 320(DI), Z5
	VMOVDQU64 384(DI), Z6
	VMOVDQU64 448(DI), Z7

	VMOVDQU64 0(AX), Z16
	VMOVDQU64 64(AX), Z17
	VMOVDQU64 128(AX), Z18
	VMOVDQU64 192(AX), Z19
	VMOVDQU64 256(AX), Z20
	VMOVDQU64 320(AX), Z21
	VMOVDQU64 384(AX), Z22
	VMOVDQU64 448(AX), Z23
	VMOVDQU64 512(AX), Z24
	VMOVDQU64 576(AX), Z25
	VMOVDQU64 640(AX), Z26
	VMOVDQU64 704(AX), Z27
	VMOVDQU64 768(AX), Z28
	VMOVDQU64 832(AX), Z29
	VMOVDQU64 896(AX), Z30
	VMOVDQU64 960(AX), Z31

// The words that the last pass extends are never used. They fill time in which the rounds wait for each other.
sixteenRounds:
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0)
	EXTEND(Z16, Z17, Z25, Z30)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 8)
	EXTEND(Z17, Z18, Z26, Z31)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 16)
	EXTEND(Z18, Z19, Z27, Z16)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 24)
	EXTEND(Z19, Z20, Z28, Z17)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 32)
	EXTEND(Z20, Z21, Z29, Z18)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 40)
	EXTEND(Z21, Z22, Z30, Z19)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 48)
	EXTEND(Z22, Z23, Z31, Z20)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 56)
	EXTEND(Z23, Z24, Z16, Z21)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 64)
	EXTEND(Z24, Z25, Z17, Z22)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 72)
	EXTEND(Z25, Z26, Z18, Z23)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 80)
	EXTEND(Z26, Z27, Z19, Z24)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 88)
	EXTEND(Z27, Z28, Z20, Z25)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 96)
	EXTEND(Z28, Z29, Z21, Z26)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 104)
	EXTEND(Z29, Z30, Z22, Z27)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 112)
	EXTEND(Z30, Z31, Z23, Z28)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 120)
	EXTEND(Z31, Z16, Z24, Z29)
	ADDQ $128, SI
	DECQ CX
	JNZ  sixteenRounds

	VPADDQ    0(DI), Z0, Z0
	VMOVDQU64 Z0, 0(DI)
	VPADDQ    64(DI), Z1, Z1
	VMOVDQU64 Z1, 64(DI)
	VPADDQ    128(DI), Z2, Z2
	VMOVDQU64 Z2, 128(DI)
	VPADDQ    192(DI), Z3, Z3
	VMOVDQU64 Z3, 192(DI)
	VPADDQ    256(DI), Z4, Z4
	VMOVDQU64 Z4, 256(DI)
	VPADDQ    320(DI), Z5, Z5
	VMOVDQU64 Z5, 320(DI)
	VPADDQ    384(DI), Z6, Z6
	VMOVDQU64 Z6, 384(DI)
	VPADDQ    448(DI), Z7, Z7
	VMOVDQU64 Z7, 448(DI)
	VZEROUPPER
	RET
