//go:build !purego

// The arithmetic of field_amd64.go, with AVX-512 IFMA. A register holds one limb of eight lanes, and each
// function goes through its elements eight lanes at a time. The rounds do not depend on each other,
// so the processor overlaps them.
//
// VPMADD52LUQ and VPMADD52HUQ add the low and the high 52 bits of a product to a register. They read
// only the low 52 bits of each factor.

#include "go_asm.h"
#include "textflag.h"

// The bytes of a register, and from one limb to the next.
#define REGISTER 64
#define LIMB (8*const_lanes)

// A0 to A4 and B0 to B4 are the limbs of two factors. C0 to C9 are the columns of their product.
#define A0 Z0
#define A1 Z1
#define A2 Z2
#define A3 Z3
#define A4 Z4
#define B0 Z5
#define B1 Z6
#define B2 Z7
#define B3 Z8
#define B4 Z9
#define C0 Z10
#define C1 Z11
#define C2 Z12
#define C3 Z13
#define C4 Z14
#define C5 Z16
#define C6 Z17
#define C7 Z18
#define C8 Z19
#define C9 Z20
#define TOP Z21
#define TEMP Z22

#define MASK52 Z28
#define MASK48 Z29
#define WRAP256 Z30 // 2^256 modulo the prime
#define WRAP260 Z31 // 2^260 modulo the prime

#define CONSTANT(value, register) \
	MOVQ         $(value), AX; \
	VPBROADCASTQ AX, register

// BEGIN sets the constants, and CX, which is the offset of this round's lanes within a limb.
#define BEGIN \
	CONSTANT(const_limbMask, MASK52); \
	CONSTANT(const_topMask, MASK48);  \
	CONSTANT(const_wrap, WRAP256);    \
	VPSLLQ $4, WRAP256, WRAP260;      \
	XORL   CX, CX

// END stores C0 to C4 in the element at DI, and goes on to the next round or returns.
#define END \
	VMOVDQU64 C0, (0*LIMB)(DI)(CX*1); \
	VMOVDQU64 C1, (1*LIMB)(DI)(CX*1); \
	VMOVDQU64 C2, (2*LIMB)(DI)(CX*1); \
	VMOVDQU64 C3, (3*LIMB)(DI)(CX*1); \
	VMOVDQU64 C4, (4*LIMB)(DI)(CX*1); \
	ADDQ      $REGISTER, CX;          \
	CMPQ      CX, $LIMB;              \
	JB        round;                  \
	VZEROUPPER;                       \
	RET

#define LOAD(element, r0, r1, r2, r3, r4) \
	VMOVDQU64 (0*LIMB)(element)(CX*1), r0; \
	VMOVDQU64 (1*LIMB)(element)(CX*1), r1; \
	VMOVDQU64 (2*LIMB)(element)(CX*1), r2; \
	VMOVDQU64 (3*LIMB)(element)(CX*1), r3; \
	VMOVDQU64 (4*LIMB)(element)(CX*1), r4

#define CLEAR(r0, r1, r2, r3, r4) \
	VPXORQ r0, r0, r0; \
	VPXORQ r1, r1, r1; \
	VPXORQ r2, r2, r2; \
	VPXORQ r3, r3, r3; \
	VPXORQ r4, r4, r4

#define CLEAR_COLUMNS \
	CLEAR(C0, C1, C2, C3, C4); \
	CLEAR(C5, C6, C7, C8, C9)

// PRODUCT adds a·b to a column and the next.
#define PRODUCT(a, b, column, next) \
	VPMADD52LUQ a, b, column; \
	VPMADD52HUQ a, b, next

#define ROW(b, c0, c1, c2, c3, c4, c5) \
	PRODUCT(A0, b, c0, c1); \
	PRODUCT(A2, b, c2, c3); \
	PRODUCT(A4, b, c4, c5); \
	PRODUCT(A1, b, c1, c2); \
	PRODUCT(A3, b, c3, c4)

// ACCUMULATE adds the product of two elements to the columns. A column gains at most nine terms of
// 52 bits, and C9 only the high half of a product of two top limbs, which is below 2^46.
#define ACCUMULATE(a, b) \
	LOAD(a, A0, A1, A2, A3, A4);     \
	LOAD(b, B0, B1, B2, B3, B4);     \
	ROW(B4, C4, C5, C6, C7, C8, C9); \
	ROW(B3, C3, C4, C5, C6, C7, C8); \
	ROW(B2, C2, C3, C4, C5, C6, C7); \
	ROW(B1, C1, C2, C3, C4, C5, C6); \
	ROW(B0, C0, C1, C2, C3, C4, C5)

// SPILL adds what a column has beyond 52 bits to the next, and leaves the column as it is.
#define SPILL(column, next) \
	VPSRLQ $52, column, TEMP; \
	VPADDQ TEMP, next, next

#define CARRY(column, next) \
	SPILL(column, next); \
	VPANDQ MASK52, column, column

// CARRY_ALL makes limbs of C0 to C4. If they were below 2^63, and C4 below 2^48, C4 ends below 2^48 + 2^12.
#define CARRY_ALL \
	CARRY(C0, C1); \
	CARRY(C1, C2); \
	CARRY(C2, C3); \
	CARRY(C3, C4)

// REDUCE turns the ten columns into an element. C5 to C9 are worth WRAP260 times as much five columns
// down. What that leaves above bit 256, which is below 2^37, is worth WRAP256 times as much in C0.
#define REDUCE \
	SPILL(C5, C6);                  \
	SPILL(C6, C7);                  \
	SPILL(C7, C8);                  \
	SPILL(C8, C9);                  \
	VPXORQ TOP, TOP, TOP;           \
	PRODUCT(C5, WRAP260, C0, C1);   \
	PRODUCT(C6, WRAP260, C1, C2);   \
	PRODUCT(C7, WRAP260, C2, C3);   \
	PRODUCT(C8, WRAP260, C3, C4);   \
	PRODUCT(C9, WRAP260, C4, TOP);  \
	VPSLLQ $4, TOP, TOP;            \
	VPSRLQ $48, C4, TEMP;           \
	VPADDQ TEMP, TOP, TOP;          \
	VPANDQ MASK48, C4, C4;          \
	PRODUCT(TOP, WRAP256, C0, C1);  \
	CARRY_ALL

// func multiply(out, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	BEGIN

round:
	CLEAR_COLUMNS
	ACCUMULATE(SI, DX)
	REDUCE
	END

// func sumOfProducts(out, a, b, c, d *element)
TEXT ·sumOfProducts(SB), NOSPLIT, $0-40
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	MOVQ c+24(FP), R8
	MOVQ d+32(FP), R9
	BEGIN

round:
	CLEAR_COLUMNS
	ACCUMULATE(SI, DX)
	ACCUMULATE(R8, R9)
	REDUCE
	END

#define DOUBLE(r0, r1, r2, r3) \
	VPADDQ r0, r0, r0; \
	VPADDQ r1, r1, r1; \
	VPADDQ r2, r2, r2; \
	VPADDQ r3, r3, r3

// func square(out, a *element)
TEXT ·square(SB), NOSPLIT, $0-16
	MOVQ out+0(FP), DI
	MOVQ a+8(FP), SI
	BEGIN

round:
	CLEAR_COLUMNS
	LOAD(SI, A0, A1, A2, A3, A4)

	// Each product of two different limbs counts twice.
	PRODUCT(A3, A4, C7, C8)
	PRODUCT(A2, A3, C5, C6)
	PRODUCT(A1, A2, C3, C4)
	PRODUCT(A0, A1, C1, C2)
	PRODUCT(A2, A4, C6, C7)
	PRODUCT(A1, A3, C4, C5)
	PRODUCT(A0, A2, C2, C3)
	PRODUCT(A1, A4, C5, C6)
	PRODUCT(A0, A3, C3, C4)
	PRODUCT(A0, A4, C4, C5)
	DOUBLE(C5, C6, C7, C8)
	DOUBLE(C1, C2, C3, C4)

	PRODUCT(A4, A4, C8, C9)
	PRODUCT(A3, A3, C6, C7)
	PRODUCT(A2, A2, C4, C5)
	PRODUCT(A1, A1, C2, C3)
	PRODUCT(A0, A0, C0, C1)
	REDUCE
	END

// ADD_LIMB adds A0 times b, and a limb of the padding, to a column.
#define ADD_LIMB(b, padding, column) \
	VPMULLQ A0, b, b;                \
	VPADDQ  padding, column, column; \
	VPADDQ  b, column, column

// func addMultiple(out, a *element, k int64, b *element)
TEXT ·addMultiple(SB), NOSPLIT, $0-32
	MOVQ         out+0(FP), DI
	MOVQ         a+8(FP), SI
	MOVQ         k+16(FP), AX
	MOVQ         b+24(FP), DX
	VPBROADCASTQ AX, A0
	BEGIN

	// The padding is 256 times the prime, limb by limb. It keeps every column positive if k is negative.
	CONSTANT((const_limbMask+1-const_wrap)*256, A1)
	VPSLLQ $8, MASK52, A2
	VPSLLQ $8, MASK48, A3

round:
	LOAD(SI, C0, C1, C2, C3, C4)
	LOAD(DX, B0, B1, B2, B3, B4)
	ADD_LIMB(B4, A3, C4)
	ADD_LIMB(B0, A1, C0)
	ADD_LIMB(B1, A2, C1)
	ADD_LIMB(B2, A2, C2)
	ADD_LIMB(B3, A2, C3)
	VPSRLQ      $48, C4, TOP
	VPANDQ      MASK48, C4, C4
	VPMADD52LUQ TOP, WRAP256, C0 // TOP is below 2^10, so the product has no high half
	CARRY_ALL
	END
