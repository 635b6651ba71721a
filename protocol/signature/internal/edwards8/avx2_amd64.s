//go:build amd64 && !purego

// The arithmetic of floats.go, for processors with AVX2 and FMA. A register holds one limb of four
// numbers, so each function does its work twice: for slots 0 to 3, and then for slots 4 to 7.
// The last operand of an instruction is its destination.

#include "textflag.h"

// ADVANCE moves the three pointers on by four slots, and counts a pass.
#define ADVANCE \
	ADDQ $32, DI; \
	ADDQ $32, AX; \
	ADDQ $32, BX; \
	DECQ CX

// HIGHk and LOWk are the two parts of column k.
#define HIGH0 Y0
#define HIGH1 Y1
#define HIGH2 Y2
#define HIGH3 Y3
#define HIGH4 Y4
#define HIGH5 Y5
#define LOW0 Y6
#define LOW1 Y7
#define LOW2 Y8
#define LOW3 Y9
#define LOW4 Y10
#define LOW5 Y11

// FACTOR is the first factor of the products that follow.
#define FACTOR Y12
#define SPARE Y13
#define FOLD Y14

// ROUNDER is rounders[k], in four slots.
#define ROUNDER(k) ·wideRounders+(32*k)(SB)

// FOLDED is where a limb of the second factor is kept times fold. SI is the first address in the frame that is a multiple of 32.
#define FOLDED(j) (32*j)(SI)
#define LIMB(j, of) (64*j)(of)

#define BEGIN \
	LEAQ         31(SP), SI; \
	ANDQ         $-32, SI;   \
	MOVQ         $2, CX;     \
	VBROADCASTSD ·wideFold(SB), FOLD

#define KEEP_FOLDED(j, of) \
	VMULPD  LIMB(j, of), FOLD, SPARE; \
	VMOVAPD SPARE, FOLDED(j)

// FIRST begins column k with FACTOR × y.
#define FIRST(y, k, high, low) \
	VMOVUPD     ROUNDER(k), low; \
	VMOVAPD     low, high;       \
	VFMADD231PD y, FACTOR, high; \
	VSUBPD      high, low, low;  \
	VFMADD231PD y, FACTOR, low

// NEXT is column.add of FACTOR and y.
#define NEXT(y, high, low) \
	VMOVAPD     high, SPARE;        \
	VFMADD231PD y, FACTOR, high;    \
	VSUBPD      high, SPARE, SPARE; \
	VFMADD231PD y, FACTOR, SPARE;   \
	VADDPD      SPARE, low, low

// SPLIT leaves in low what fits limb k, and puts the rest in high.
#define SPLIT(k, high, low) \
	VADDPD ROUNDER(k), low, high;  \
	VSUBPD ROUNDER(k), high, high; \
	VSUBPD high, low, low

// PASS_UP adds each high part to the next limb.
#define PASS_UP \
	VFMADD231PD HIGH5, FOLD, LOW0; \
	VADDPD      HIGH0, LOW1, LOW1; \
	VADDPD      HIGH1, LOW2, LOW2; \
	VADDPD      HIGH2, LOW3, LOW3; \
	VADDPD      HIGH3, LOW4, LOW4; \
	VADDPD      HIGH4, LOW5, LOW5

// FINISH is columns.carried. It writes the result to four slots of the element at DI.
#define FINISH \
	VSUBPD ROUNDER(0), HIGH0, HIGH0; \
	VSUBPD ROUNDER(1), HIGH1, HIGH1; \
	VSUBPD ROUNDER(2), HIGH2, HIGH2; \
	VSUBPD ROUNDER(3), HIGH3, HIGH3; \
	VSUBPD ROUNDER(4), HIGH4, HIGH4; \
	VSUBPD ROUNDER(5), HIGH5, HIGH5; \
	PASS_UP; \
	SPLIT(0, HIGH0, LOW0); \
	SPLIT(1, HIGH1, LOW1); \
	SPLIT(2, HIGH2, LOW2); \
	SPLIT(3, HIGH3, LOW3); \
	SPLIT(4, HIGH4, LOW4); \
	SPLIT(5, HIGH5, LOW5); \
	PASS_UP; \
	VMOVUPD LOW0, LIMB(0, DI); \
	VMOVUPD LOW1, LIMB(1, DI); \
	VMOVUPD LOW2, LIMB(2, DI); \
	VMOVUPD LOW3, LIMB(3, DI); \
	VMOVUPD LOW4, LIMB(4, DI); \
	VMOVUPD LOW5, LIMB(5, DI)

// func multiplyAVX2(out, a, b *element)
TEXT ·multiplyAVX2(SB), NOSPLIT, $224-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	BEGIN

pass:
	KEEP_FOLDED(1, BX)
	KEEP_FOLDED(2, BX)
	KEEP_FOLDED(3, BX)
	KEEP_FOLDED(4, BX)
	KEEP_FOLDED(5, BX)

	VMOVUPD LIMB(0, AX), FACTOR
	FIRST(LIMB(0, BX), 0, HIGH0, LOW0)
	FIRST(LIMB(1, BX), 1, HIGH1, LOW1)
	FIRST(LIMB(2, BX), 2, HIGH2, LOW2)
	FIRST(LIMB(3, BX), 3, HIGH3, LOW3)
	FIRST(LIMB(4, BX), 4, HIGH4, LOW4)
	FIRST(LIMB(5, BX), 5, HIGH5, LOW5)

	VMOVUPD LIMB(1, AX), FACTOR
	NEXT(FOLDED(5), HIGH0, LOW0)
	NEXT(LIMB(0, BX), HIGH1, LOW1)
	NEXT(LIMB(1, BX), HIGH2, LOW2)
	NEXT(LIMB(2, BX), HIGH3, LOW3)
	NEXT(LIMB(3, BX), HIGH4, LOW4)
	NEXT(LIMB(4, BX), HIGH5, LOW5)

	VMOVUPD LIMB(2, AX), FACTOR
	NEXT(FOLDED(4), HIGH0, LOW0)
	NEXT(FOLDED(5), HIGH1, LOW1)
	NEXT(LIMB(0, BX), HIGH2, LOW2)
	NEXT(LIMB(1, BX), HIGH3, LOW3)
	NEXT(LIMB(2, BX), HIGH4, LOW4)
	NEXT(LIMB(3, BX), HIGH5, LOW5)

	VMOVUPD LIMB(3, AX), FACTOR
	NEXT(FOLDED(3), HIGH0, LOW0)
	NEXT(FOLDED(4), HIGH1, LOW1)
	NEXT(FOLDED(5), HIGH2, LOW2)
	NEXT(LIMB(0, BX), HIGH3, LOW3)
	NEXT(LIMB(1, BX), HIGH4, LOW4)
	NEXT(LIMB(2, BX), HIGH5, LOW5)

	VMOVUPD LIMB(4, AX), FACTOR
	NEXT(FOLDED(2), HIGH0, LOW0)
	NEXT(FOLDED(3), HIGH1, LOW1)
	NEXT(FOLDED(4), HIGH2, LOW2)
	NEXT(FOLDED(5), HIGH3, LOW3)
	NEXT(LIMB(0, BX), HIGH4, LOW4)
	NEXT(LIMB(1, BX), HIGH5, LOW5)

	VMOVUPD LIMB(5, AX), FACTOR
	NEXT(FOLDED(1), HIGH0, LOW0)
	NEXT(FOLDED(2), HIGH1, LOW1)
	NEXT(FOLDED(3), HIGH2, LOW2)
	NEXT(FOLDED(4), HIGH3, LOW3)
	NEXT(FOLDED(5), HIGH4, LOW4)
	NEXT(LIMB(0, BX), HIGH5, LOW5)

	FINISH
	ADVANCE
	JNZ pass
	VZEROUPPER
	RET

// squareAVX2 takes each product of two different limbs once, with the first doubled.
//
// func squareAVX2(a *element)
TEXT ·squareAVX2(SB), NOSPLIT, $224-8
	MOVQ a+0(FP), DI
	BEGIN

pass:
	KEEP_FOLDED(3, DI)
	KEEP_FOLDED(4, DI)
	KEEP_FOLDED(5, DI)

	VMOVUPD LIMB(0, DI), FACTOR
	FIRST(LIMB(0, DI), 0, HIGH0, LOW0)
	VADDPD FACTOR, FACTOR, FACTOR
	FIRST(LIMB(1, DI), 1, HIGH1, LOW1)
	FIRST(LIMB(2, DI), 2, HIGH2, LOW2)
	FIRST(LIMB(3, DI), 3, HIGH3, LOW3)
	FIRST(LIMB(4, DI), 4, HIGH4, LOW4)
	FIRST(LIMB(5, DI), 5, HIGH5, LOW5)

	VMOVUPD LIMB(1, DI), FACTOR
	NEXT(LIMB(1, DI), HIGH2, LOW2)
	VADDPD FACTOR, FACTOR, FACTOR
	NEXT(LIMB(2, DI), HIGH3, LOW3)
	NEXT(LIMB(3, DI), HIGH4, LOW4)
	NEXT(LIMB(4, DI), HIGH5, LOW5)
	NEXT(FOLDED(5), HIGH0, LOW0)

	VMOVUPD LIMB(2, DI), FACTOR
	NEXT(LIMB(2, DI), HIGH4, LOW4)
	VADDPD FACTOR, FACTOR, FACTOR
	NEXT(LIMB(3, DI), HIGH5, LOW5)
	NEXT(FOLDED(4), HIGH0, LOW0)
	NEXT(FOLDED(5), HIGH1, LOW1)

	VMOVUPD LIMB(3, DI), FACTOR
	NEXT(FOLDED(3), HIGH0, LOW0)
	VADDPD FACTOR, FACTOR, FACTOR
	NEXT(FOLDED(4), HIGH1, LOW1)
	NEXT(FOLDED(5), HIGH2, LOW2)

	VMOVUPD LIMB(4, DI), FACTOR
	NEXT(FOLDED(4), HIGH2, LOW2)
	VADDPD FACTOR, FACTOR, FACTOR
	NEXT(FOLDED(5), HIGH3, LOW3)

	VMOVUPD LIMB(5, DI), FACTOR
	NEXT(FOLDED(5), HIGH4, LOW4)

	FINISH
	ADDQ $32, DI
	DECQ CX
	JNZ  pass
	VZEROUPPER
	RET

// ONE_LIMB adds or subtracts the limb at an offset, in all eight slots.
#define ONE_LIMB(OP, at) \
	VMOVUPD (at)(AX), Y0;        \
	VMOVUPD (at+32)(AX), Y1;     \
	OP      (at)(BX), Y0, Y0;    \
	OP      (at+32)(BX), Y1, Y1; \
	VMOVUPD Y0, (at)(DI);        \
	VMOVUPD Y1, (at+32)(DI)

#define EACH_LIMB(OP) \
	ONE_LIMB(OP, 0);   \
	ONE_LIMB(OP, 64);  \
	ONE_LIMB(OP, 128); \
	ONE_LIMB(OP, 192); \
	ONE_LIMB(OP, 256); \
	ONE_LIMB(OP, 320)

// func addAVX2(out, a, b *element)
TEXT ·addAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	EACH_LIMB(VADDPD)
	VZEROUPPER
	RET

// func subtractAVX2(out, a, b *element)
TEXT ·subtractAVX2(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	EACH_LIMB(VSUBPD)
	VZEROUPPER
	RET
