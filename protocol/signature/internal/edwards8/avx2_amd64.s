//go:build amd64 && !purego

// The arithmetic of field.go for processors with AVX2. A register holds one limb of four
// numbers, so each function does its work twice: for slots 0 to 3, and then for slots 4 to 7.
// The last operand of an instruction is its destination.

#include "textflag.h"

DATA limbMask<>(SB)/8, $0x7ffffffffffff
GLOBL limbMask<>(SB), RODATA|NOPTR, $8

DATA halfMask<>(SB)/8, $0x3ffffff
GLOBL halfMask<>(SB), RODATA|NOPTR, $8

DATA wrap<>(SB)/8, $19
GLOBL wrap<>(SB), RODATA|NOPTR, $8

#define HALF_MASK Y13
#define LIMB_MASK Y14
#define WRAP Y15

// BEGIN sets the constants, and the count of passes in CX.
#define BEGIN \
	VPBROADCASTQ limbMask<>(SB), LIMB_MASK; \
	VPBROADCASTQ wrap<>(SB), WRAP;          \
	MOVQ         $2, CX

// ADVANCE moves the three pointers on by four slots, and counts a pass.
#define ADVANCE \
	ADDQ $32, DI; \
	ADDQ $32, AX; \
	ADDQ $32, BX; \
	DECQ CX

// LOAD reads four slots of the element at AX into Y0 to Y4.
#define LOAD \
	VMOVDQU 0(AX), Y0;   \
	VMOVDQU 64(AX), Y1;  \
	VMOVDQU 128(AX), Y2; \
	VMOVDQU 192(AX), Y3; \
	VMOVDQU 256(AX), Y4

// CARRY_AND_STORE does number.carried to Y0 to Y4, and writes the result to four slots of the element at DI.
#define CARRY_AND_STORE \
	VPSRLQ   $51, Y0, Y5;       \
	VPSRLQ   $51, Y1, Y6;       \
	VPSRLQ   $51, Y2, Y7;       \
	VPSRLQ   $51, Y3, Y8;       \
	VPSRLQ   $51, Y4, Y9;       \
	VPMULUDQ WRAP, Y9, Y9;      \
	VPAND    LIMB_MASK, Y0, Y0; \
	VPAND    LIMB_MASK, Y1, Y1; \
	VPAND    LIMB_MASK, Y2, Y2; \
	VPAND    LIMB_MASK, Y3, Y3; \
	VPAND    LIMB_MASK, Y4, Y4; \
	VPADDQ   Y9, Y0, Y0;        \
	VPADDQ   Y5, Y1, Y1;        \
	VPADDQ   Y6, Y2, Y2;        \
	VPADDQ   Y7, Y3, Y3;        \
	VPADDQ   Y8, Y4, Y4;        \
	VMOVDQU  Y0, 0(DI);         \
	VMOVDQU  Y1, 64(DI);        \
	VMOVDQU  Y2, 128(DI);       \
	VMOVDQU  Y3, 192(DI);       \
	VMOVDQU  Y4, 256(DI)

// func addAVX2(out, a, b *element)
TEXT ·addAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	BEGIN

pass:
	LOAD
	VPADDQ 0(BX), Y0, Y0
	VPADDQ 64(BX), Y1, Y1
	VPADDQ 128(BX), Y2, Y2
	VPADDQ 192(BX), Y3, Y3
	VPADDQ 256(BX), Y4, Y4
	CARRY_AND_STORE

	ADVANCE
	JNZ pass
	VZEROUPPER
	RET

// func subtractAVX2(out, a, b *element)
TEXT ·subtractAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	BEGIN

	// The upper four limbs of 4p are equal.
	VPBROADCASTQ ·fourP+0(SB), Y10
	VPBROADCASTQ ·fourP+8(SB), Y11

pass:
	VPADDQ 0(AX), Y10, Y0
	VPADDQ 64(AX), Y11, Y1
	VPADDQ 128(AX), Y11, Y2
	VPADDQ 192(AX), Y11, Y3
	VPADDQ 256(AX), Y11, Y4
	VPSUBQ 0(BX), Y0, Y0
	VPSUBQ 64(BX), Y1, Y1
	VPSUBQ 128(BX), Y2, Y2
	VPSUBQ 192(BX), Y3, Y3
	VPSUBQ 256(BX), Y4, Y4
	CARRY_AND_STORE

	ADVANCE
	JNZ pass
	VZEROUPPER
	RET

// AVX2 multiplies only 32-bit numbers. So each limb is split into a low and a high half of 26 bits,
// which makes a = lowA + 2^26 highA, where lowA and highA are numbers with small limbs. Then
//
//	a × b = low + 2^26 middle + 2^52 high, where
//	low    = lowA × lowB
//	high   = highA × highB
//	middle = (lowA + highA) × (lowB + highB) - low - high.
//
// That is Karatsuba's method, with three small products in place of four.
// The numbers with small limbs are kept on the stack, at these offsets from SI.
#define LOW_A 0
#define HIGH_A 160
#define SUM_A 320
#define LOW_B 480
#define HIGH_B 640
#define SUM_B 800
#define LOW 960
#define HIGH 1120

// SPLIT_LIMB stores the two halves of a limb, and their sum.
#define SPLIT_LIMB(limb, from, low, high, sum) \
	VMOVDQU (64*limb)(from), Y0;     \
	VPAND   HALF_MASK, Y0, Y1;       \
	VPSRLQ  $26, Y0, Y2;             \
	VPADDQ  Y1, Y2, Y3;              \
	VMOVDQA Y1, (low+32*limb)(SI);   \
	VMOVDQA Y2, (high+32*limb)(SI);  \
	VMOVDQA Y3, (sum+32*limb)(SI)

#define SPLIT(from, low, high, sum) \
	SPLIT_LIMB(0, from, low, high, sum); \
	SPLIT_LIMB(1, from, low, high, sum); \
	SPLIT_LIMB(2, from, low, high, sum); \
	SPLIT_LIMB(3, from, low, high, sum); \
	SPLIT_LIMB(4, from, low, high, sum)

// NEXT_LIMB puts a limb of the second factor in Y10, and 19 times it in Y11. That is below 19 × 2^27, so it fits in 32 bits.
#define NEXT_LIMB(offset) \
	VMOVDQA  (offset)(SI), Y10; \
	VPMULUDQ WRAP, Y10, Y11

#define ADD_PRODUCT(x, y, sum) \
	VPMULUDQ x, y, Y12; \
	VPADDQ   Y12, sum, sum

// SMALL_PRODUCT multiplies two numbers with limbs below 2^27, and leaves five limbs below 2^61 in Y0 to Y4.
// Limb i times limb j belongs in limb i + j. If that is 5 or more, 19 times it goes to limb i + j - 5.
#define SMALL_PRODUCT(x, y) \
	VMOVDQA  (x+0)(SI), Y5;   \
	VMOVDQA  (x+32)(SI), Y6;  \
	VMOVDQA  (x+64)(SI), Y7;  \
	VMOVDQA  (x+96)(SI), Y8;  \
	VMOVDQA  (x+128)(SI), Y9; \
	VMOVDQA  (y+0)(SI), Y10;  \
	VPMULUDQ Y5, Y10, Y0;     \
	VPMULUDQ Y6, Y10, Y1;     \
	VPMULUDQ Y7, Y10, Y2;     \
	VPMULUDQ Y8, Y10, Y3;     \
	VPMULUDQ Y9, Y10, Y4;     \
	NEXT_LIMB(y+32);          \
	ADD_PRODUCT(Y5, Y10, Y1); \
	ADD_PRODUCT(Y6, Y10, Y2); \
	ADD_PRODUCT(Y7, Y10, Y3); \
	ADD_PRODUCT(Y8, Y10, Y4); \
	ADD_PRODUCT(Y9, Y11, Y0); \
	NEXT_LIMB(y+64);          \
	ADD_PRODUCT(Y5, Y10, Y2); \
	ADD_PRODUCT(Y6, Y10, Y3); \
	ADD_PRODUCT(Y7, Y10, Y4); \
	ADD_PRODUCT(Y8, Y11, Y0); \
	ADD_PRODUCT(Y9, Y11, Y1); \
	NEXT_LIMB(y+96);          \
	ADD_PRODUCT(Y5, Y10, Y3); \
	ADD_PRODUCT(Y6, Y10, Y4); \
	ADD_PRODUCT(Y7, Y11, Y0); \
	ADD_PRODUCT(Y8, Y11, Y1); \
	ADD_PRODUCT(Y9, Y11, Y2); \
	NEXT_LIMB(y+128);         \
	ADD_PRODUCT(Y5, Y10, Y4); \
	ADD_PRODUCT(Y6, Y11, Y0); \
	ADD_PRODUCT(Y7, Y11, Y1); \
	ADD_PRODUCT(Y8, Y11, Y2); \
	ADD_PRODUCT(Y9, Y11, Y3)

#define KEEP(offset) \
	VMOVDQA Y0, (offset+0)(SI);  \
	VMOVDQA Y1, (offset+32)(SI); \
	VMOVDQA Y2, (offset+64)(SI); \
	VMOVDQA Y3, (offset+96)(SI); \
	VMOVDQA Y4, (offset+128)(SI)

// COMBINE begins with one limb of the third small product in own. It works out that limb of
// low + 2^26 middle + 2^52 high in two parts: own stays in the limb, and up belongs in the next.
#define COMBINE(limb, own, up) \
	VMOVDQA (LOW+32*limb)(SI), Y10;  \
	VMOVDQA (HIGH+32*limb)(SI), Y11; \
	VPSUBQ  Y10, own, own;           \
	VPSUBQ  Y11, own, own;           \
	VPSRLQ  $25, own, up;            \
	VPSLLQ  $26, own, own;           \
	VPAND   LIMB_MASK, own, own;     \
	VPADDQ  Y10, own, own;           \
	VPADDQ  Y11, Y11, Y11;           \
	VPADDQ  Y11, up, up

// FINISH_PRODUCT begins with the third small product in Y0 to Y4, and stores the whole product.
// What the top limb passes up goes to the lowest, 1 + 2 + 16 times. It is below 2^56,
// since no product in the top limb was multiplied by 19.
#define FINISH_PRODUCT \
	COMBINE(0, Y0, Y5); \
	COMBINE(1, Y1, Y6); \
	COMBINE(2, Y2, Y7); \
	COMBINE(3, Y3, Y8); \
	COMBINE(4, Y4, Y9); \
	VPADDQ Y5, Y1, Y1; \
	VPADDQ Y6, Y2, Y2; \
	VPADDQ Y7, Y3, Y3; \
	VPADDQ Y8, Y4, Y4; \
	VPADDQ Y9, Y0, Y0; \
	VPADDQ Y9, Y9, Y9; \
	VPADDQ Y9, Y0, Y0; \
	VPSLLQ $3, Y9, Y9; \
	VPADDQ Y9, Y0, Y0; \
	CARRY_AND_STORE

// func multiplyAVX2(out, a, b *element)
TEXT ·multiplyAVX2(SB), 0, $1312-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	BEGIN
	VPBROADCASTQ halfMask<>(SB), HALF_MASK

	// SI is the first address in the frame that is a multiple of 32.
	LEAQ 31(SP), SI
	ANDQ $-32, SI

pass:
	SPLIT(AX, LOW_A, HIGH_A, SUM_A)
	SPLIT(BX, LOW_B, HIGH_B, SUM_B)

	SMALL_PRODUCT(LOW_A, LOW_B)
	KEEP(LOW)
	SMALL_PRODUCT(HIGH_A, HIGH_B)
	KEEP(HIGH)
	SMALL_PRODUCT(SUM_A, SUM_B)

	FINISH_PRODUCT

	ADVANCE
	JNZ pass
	VZEROUPPER
	RET

// SMALL_SQUARE gives what SMALL_PRODUCT(x, x) does. It takes each product of two different limbs once, with the first doubled.
#define SMALL_SQUARE(x) \
	VMOVDQA  (x+0)(SI), Y5;   \
	VMOVDQA  (x+32)(SI), Y6;  \
	VMOVDQA  (x+64)(SI), Y7;  \
	VMOVDQA  (x+96)(SI), Y8;  \
	VMOVDQA  (x+128)(SI), Y9; \
	VPMULUDQ WRAP, Y8, Y10;   \
	VPMULUDQ WRAP, Y9, Y11;   \
	VPMULUDQ Y5, Y5, Y0;      \
	VPMULUDQ Y8, Y10, Y1;     \
	VPMULUDQ Y6, Y6, Y2;      \
	VPMULUDQ Y9, Y11, Y3;     \
	VPMULUDQ Y7, Y7, Y4;      \
	VPADDQ   Y5, Y5, Y5;      \
	ADD_PRODUCT(Y5, Y6, Y1);  \
	ADD_PRODUCT(Y5, Y7, Y2);  \
	ADD_PRODUCT(Y5, Y8, Y3);  \
	ADD_PRODUCT(Y5, Y9, Y4);  \
	VPADDQ   Y6, Y6, Y6;      \
	ADD_PRODUCT(Y6, Y7, Y3);  \
	ADD_PRODUCT(Y6, Y8, Y4);  \
	ADD_PRODUCT(Y6, Y11, Y0); \
	VPADDQ   Y7, Y7, Y7;      \
	ADD_PRODUCT(Y7, Y10, Y0); \
	ADD_PRODUCT(Y7, Y11, Y1); \
	VPADDQ   Y8, Y8, Y8;      \
	ADD_PRODUCT(Y8, Y11, Y2)

// func squareAVX2(a *element)
TEXT ·squareAVX2(SB), 0, $1312-8
	MOVQ a+0(FP), DI
	BEGIN
	VPBROADCASTQ halfMask<>(SB), HALF_MASK
	LEAQ         31(SP), SI
	ANDQ         $-32, SI

pass:
	SPLIT(DI, LOW_A, HIGH_A, SUM_A)

	SMALL_SQUARE(LOW_A)
	KEEP(LOW)
	SMALL_SQUARE(HIGH_A)
	KEEP(HIGH)
	SMALL_SQUARE(SUM_A)
	FINISH_PRODUCT

	ADDQ $32, DI
	DECQ CX
	JNZ  pass
	VZEROUPPER
	RET
