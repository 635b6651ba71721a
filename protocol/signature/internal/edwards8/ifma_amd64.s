//go:build amd64 && !purego

// The arithmetic of field.go for processors with AVX-512 IFMA. Each function follows its twin step by step.
// A register holds one limb of eight numbers. The last operand is the destination.

#include "textflag.h"

DATA limbMask<>(SB)/8, $0x7ffffffffffff
GLOBL limbMask<>(SB), RODATA|NOPTR, $8

DATA wrap<>(SB)/8, $19
GLOBL wrap<>(SB), RODATA|NOPTR, $8

// LOAD reads the element at an address into Z0 to Z4.
#define LOAD(from) \
	VMOVDQU64 0(from), Z0;   \
	VMOVDQU64 64(from), Z1;  \
	VMOVDQU64 128(from), Z2; \
	VMOVDQU64 192(from), Z3; \
	VMOVDQU64 256(from), Z4

// CARRY_AND_STORE does number.carried to Z0 to Z4, and writes the result to an address.
#define CARRY_AND_STORE(to) \
	VPSRLQ           $51, Z0, Z5;              \
	VPSRLQ           $51, Z1, Z6;              \
	VPSRLQ           $51, Z2, Z7;              \
	VPSRLQ           $51, Z3, Z8;              \
	VPSRLQ           $51, Z4, Z9;              \
	VPBROADCASTQ     limbMask<>(SB), Z10;      \
	VPANDQ           Z10, Z0, Z0;              \
	VPANDQ           Z10, Z1, Z1;              \
	VPANDQ           Z10, Z2, Z2;              \
	VPANDQ           Z10, Z3, Z3;              \
	VPANDQ           Z10, Z4, Z4;              \
	VPMADD52LUQ.BCST wrap<>(SB), Z9, Z0;       \
	VPADDQ           Z5, Z1, Z1;               \
	VPADDQ           Z6, Z2, Z2;               \
	VPADDQ           Z7, Z3, Z3;               \
	VPADDQ           Z8, Z4, Z4;               \
	VMOVDQU64        Z0, 0(to);                \
	VMOVDQU64        Z1, 64(to);               \
	VMOVDQU64        Z2, 128(to);              \
	VMOVDQU64        Z3, 192(to);              \
	VMOVDQU64        Z4, 256(to)

// func addIFMA(out, a, b *element)
TEXT ·addIFMA(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX

	LOAD(AX)
	VPADDQ 0(BX), Z0, Z0
	VPADDQ 64(BX), Z1, Z1
	VPADDQ 128(BX), Z2, Z2
	VPADDQ 192(BX), Z3, Z3
	VPADDQ 256(BX), Z4, Z4

	CARRY_AND_STORE(DI)
	VZEROUPPER
	RET

// func subtractIFMA(out, a, b *element)
TEXT ·subtractIFMA(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX

	LOAD(AX)
	VPADDQ.BCST ·fourP+0(SB), Z0, Z0
	VPADDQ.BCST ·fourP+8(SB), Z1, Z1
	VPADDQ.BCST ·fourP+16(SB), Z2, Z2
	VPADDQ.BCST ·fourP+24(SB), Z3, Z3
	VPADDQ.BCST ·fourP+32(SB), Z4, Z4

	VPSUBQ 0(BX), Z0, Z0
	VPSUBQ 64(BX), Z1, Z1
	VPSUBQ 128(BX), Z2, Z2
	VPSUBQ 192(BX), Z3, Z3
	VPSUBQ 256(BX), Z4, Z4

	CARRY_AND_STORE(DI)
	VZEROUPPER
	RET

// In multiply, Z0 to Z4 hold the limbs of a. The low and the high halves of the products are added up apart:
// LOWk is the sum of the low halves of a[i] × b[j] for i + j = k, and HIGHk is the sum of the high halves.
#define LOW0 Z14
#define LOW1 Z15
#define LOW2 Z16
#define LOW3 Z17
#define LOW4 Z18
#define LOW5 Z19
#define LOW6 Z20
#define LOW7 Z21
#define LOW8 Z22
#define HIGH0 Z23
#define HIGH1 Z24
#define HIGH2 Z25
#define HIGH3 Z26
#define HIGH4 Z27
#define HIGH5 Z28
#define HIGH6 Z29
#define HIGH7 Z30
#define HIGH8 Z31

#define CLEAR(low, high) \
	VPXORQ low, low, low; \
	VPXORQ high, high, high

// PRODUCT adds the halves of x × y to two sums.
#define PRODUCT(x, y, low, high) \
	VPMADD52LUQ x, y, low; \
	VPMADD52HUQ x, y, high

// ADD_TWICE adds the doubled high halves of one column to the low halves of the next.
#define ADD_TWICE(high, low) \
	VPADDQ high, high, high; \
	VPADDQ high, low, low

// FOLD sets limb to lower + 19 × upper.
#define FOLD(lower, upper, limb) \
	VPMULLQ.BCST wrap<>(SB), upper, upper; \
	VPADDQ       lower, upper, limb

// func multiplyIFMA(out, a, b *element)
TEXT ·multiplyIFMA(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX

	LOAD(AX)
	CLEAR(LOW0, HIGH0)
	CLEAR(LOW1, HIGH1)
	CLEAR(LOW2, HIGH2)
	CLEAR(LOW3, HIGH3)
	CLEAR(LOW4, HIGH4)
	CLEAR(LOW5, HIGH5)
	CLEAR(LOW6, HIGH6)
	CLEAR(LOW7, HIGH7)
	CLEAR(LOW8, HIGH8)

	VMOVDQU64 0(BX), Z5
	PRODUCT(Z0, Z5, LOW0, HIGH0)
	PRODUCT(Z1, Z5, LOW1, HIGH1)
	PRODUCT(Z2, Z5, LOW2, HIGH2)
	PRODUCT(Z3, Z5, LOW3, HIGH3)
	PRODUCT(Z4, Z5, LOW4, HIGH4)

	VMOVDQU64 64(BX), Z5
	PRODUCT(Z0, Z5, LOW1, HIGH1)
	PRODUCT(Z1, Z5, LOW2, HIGH2)
	PRODUCT(Z2, Z5, LOW3, HIGH3)
	PRODUCT(Z3, Z5, LOW4, HIGH4)
	PRODUCT(Z4, Z5, LOW5, HIGH5)

	VMOVDQU64 128(BX), Z5
	PRODUCT(Z0, Z5, LOW2, HIGH2)
	PRODUCT(Z1, Z5, LOW3, HIGH3)
	PRODUCT(Z2, Z5, LOW4, HIGH4)
	PRODUCT(Z3, Z5, LOW5, HIGH5)
	PRODUCT(Z4, Z5, LOW6, HIGH6)

	VMOVDQU64 192(BX), Z5
	PRODUCT(Z0, Z5, LOW3, HIGH3)
	PRODUCT(Z1, Z5, LOW4, HIGH4)
	PRODUCT(Z2, Z5, LOW5, HIGH5)
	PRODUCT(Z3, Z5, LOW6, HIGH6)
	PRODUCT(Z4, Z5, LOW7, HIGH7)

	VMOVDQU64 256(BX), Z5
	PRODUCT(Z0, Z5, LOW4, HIGH4)
	PRODUCT(Z1, Z5, LOW5, HIGH5)
	PRODUCT(Z2, Z5, LOW6, HIGH6)
	PRODUCT(Z3, Z5, LOW7, HIGH7)
	PRODUCT(Z4, Z5, LOW8, HIGH8)

	// After this, LOW0 to LOW8 are columns 0 to 8, and HIGH8 is column 9.
	ADD_TWICE(HIGH0, LOW1)
	ADD_TWICE(HIGH1, LOW2)
	ADD_TWICE(HIGH2, LOW3)
	ADD_TWICE(HIGH3, LOW4)
	ADD_TWICE(HIGH4, LOW5)
	ADD_TWICE(HIGH5, LOW6)
	ADD_TWICE(HIGH6, LOW7)
	ADD_TWICE(HIGH7, LOW8)
	VPADDQ HIGH8, HIGH8, HIGH8

	FOLD(LOW0, LOW5, Z0)
	FOLD(LOW1, LOW6, Z1)
	FOLD(LOW2, LOW7, Z2)
	FOLD(LOW3, LOW8, Z3)
	FOLD(LOW4, HIGH8, Z4)

	CARRY_AND_STORE(DI)
	VZEROUPPER
	RET

// SQUARE squares a0 to a4 in place. Each column takes the halves that count four times, then twice, then once.
// Those are the columns of multiplyPortable, which are then folded and carried. Z30 holds limbMask, and Z31 wrap.
#define SQUARE(a0, a1, a2, a3, a4, c0, c1, c2, c3, c4, c5, c6, c7, c8, c9) \
	VPXORQ c0, c0, c0; \
	VPMADD52LUQ a0, a0, c0; \
	VPXORQ c1, c1, c1; \
	VPMADD52HUQ a0, a0, c1; \
	VPMADD52LUQ a0, a1, c1; \
	VPADDQ c1, c1, c1; \
	VPXORQ c2, c2, c2; \
	VPMADD52HUQ a0, a1, c2; \
	VPADDQ c2, c2, c2; \
	VPMADD52LUQ a0, a2, c2; \
	VPADDQ c2, c2, c2; \
	VPMADD52LUQ a1, a1, c2; \
	VPXORQ c3, c3, c3; \
	VPMADD52HUQ a0, a2, c3; \
	VPADDQ c3, c3, c3; \
	VPMADD52HUQ a1, a1, c3; \
	VPMADD52LUQ a0, a3, c3; \
	VPMADD52LUQ a1, a2, c3; \
	VPADDQ c3, c3, c3; \
	VPXORQ c4, c4, c4; \
	VPMADD52HUQ a0, a3, c4; \
	VPMADD52HUQ a1, a2, c4; \
	VPADDQ c4, c4, c4; \
	VPMADD52LUQ a0, a4, c4; \
	VPMADD52LUQ a1, a3, c4; \
	VPADDQ c4, c4, c4; \
	VPMADD52LUQ a2, a2, c4; \
	VPXORQ c5, c5, c5; \
	VPMADD52HUQ a0, a4, c5; \
	VPMADD52HUQ a1, a3, c5; \
	VPADDQ c5, c5, c5; \
	VPMADD52HUQ a2, a2, c5; \
	VPMADD52LUQ a1, a4, c5; \
	VPMADD52LUQ a2, a3, c5; \
	VPADDQ c5, c5, c5; \
	VPXORQ c6, c6, c6; \
	VPMADD52HUQ a1, a4, c6; \
	VPMADD52HUQ a2, a3, c6; \
	VPADDQ c6, c6, c6; \
	VPMADD52LUQ a2, a4, c6; \
	VPADDQ c6, c6, c6; \
	VPMADD52LUQ a3, a3, c6; \
	VPXORQ c7, c7, c7; \
	VPMADD52HUQ a2, a4, c7; \
	VPADDQ c7, c7, c7; \
	VPMADD52HUQ a3, a3, c7; \
	VPMADD52LUQ a3, a4, c7; \
	VPADDQ c7, c7, c7; \
	VPXORQ c8, c8, c8; \
	VPMADD52HUQ a3, a4, c8; \
	VPADDQ c8, c8, c8; \
	VPADDQ c8, c8, c8; \
	VPMADD52LUQ a4, a4, c8; \
	VPXORQ c9, c9, c9; \
	VPMADD52HUQ a4, a4, c9; \
	VPADDQ c9, c9, c9; \
	VPMULLQ Z31, c5, c5; \
	VPADDQ c5, c0, c0; \
	VPANDQ Z30, c0, a0; \
	VPSRLQ $51, c0, c0; \
	VPMULLQ Z31, c6, c6; \
	VPADDQ c6, c1, c1; \
	VPANDQ Z30, c1, a1; \
	VPSRLQ $51, c1, c1; \
	VPMULLQ Z31, c7, c7; \
	VPADDQ c7, c2, c2; \
	VPANDQ Z30, c2, a2; \
	VPSRLQ $51, c2, c2; \
	VPMULLQ Z31, c8, c8; \
	VPADDQ c8, c3, c3; \
	VPANDQ Z30, c3, a3; \
	VPSRLQ $51, c3, c3; \
	VPMULLQ Z31, c9, c9; \
	VPADDQ c9, c4, c4; \
	VPANDQ Z30, c4, a4; \
	VPSRLQ $51, c4, c4; \
	VPMADD52LUQ Z31, c4, a0; \
	VPADDQ c0, a1, a1; \
	VPADDQ c1, a2, a2; \
	VPADDQ c2, a3, a3; \
	VPADDQ c3, a4, a4

// func squareBothIFMA(a, b *element, times int)
TEXT ·squareBothIFMA(SB), NOSPLIT, $0-24
	MOVQ a+0(FP), AX
	MOVQ b+8(FP), BX
	MOVQ times+16(FP), CX
	VPBROADCASTQ limbMask<>(SB), Z30
	VPBROADCASTQ wrap<>(SB), Z31
	VMOVDQU64 0(AX), Z0
	VMOVDQU64 0(BX), Z15
	VMOVDQU64 64(AX), Z1
	VMOVDQU64 64(BX), Z16
	VMOVDQU64 128(AX), Z2
	VMOVDQU64 128(BX), Z17
	VMOVDQU64 192(AX), Z3
	VMOVDQU64 192(BX), Z18
	VMOVDQU64 256(AX), Z4
	VMOVDQU64 256(BX), Z19

again:
	SQUARE(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z10, Z11, Z12, Z13, Z14)
	SQUARE(Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z24, Z25, Z26, Z27, Z28, Z29)
	DECQ CX
	JG again

	VMOVDQU64 Z0, 0(AX)
	VMOVDQU64 Z15, 0(BX)
	VMOVDQU64 Z1, 64(AX)
	VMOVDQU64 Z16, 64(BX)
	VMOVDQU64 Z2, 128(AX)
	VMOVDQU64 Z17, 128(BX)
	VMOVDQU64 Z3, 192(AX)
	VMOVDQU64 Z18, 192(BX)
	VMOVDQU64 Z4, 256(AX)
	VMOVDQU64 Z19, 256(BX)
	VZEROUPPER
	RET
