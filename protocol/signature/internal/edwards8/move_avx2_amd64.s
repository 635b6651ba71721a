//go:build amd64 && !purego

// The moves of move.go for processors with AVX2. Each does its work twice: for slots 0 to 3, and then for slots 4 to 7.
// A bucket has its 24 words side by side, and the points have a row of 64 bytes for each.

#include "textflag.h"

// FOUR_BUCKETS reads four pointers at SI. AX then counts the bytes of the buckets that are done, and DX points to the next row.
#define FOUR_BUCKETS \
	MOVQ 0(SI), R8;   \
	MOVQ 8(SI), R9;   \
	MOVQ 16(SI), R10; \
	MOVQ 24(SI), R11; \
	XORQ AX, AX;      \
	MOVQ DI, DX

// NEXT goes on to the next two limbs, or after the last to the other four slots.
#define NEXT \
	ADDQ $128, DX; \
	ADDQ $16, AX;  \
	CMPQ AX, $192; \
	JNE  limbs;    \
	ADDQ $32, DI;  \
	ADDQ $32, SI;  \
	DECQ CX;       \
	JNZ  pass

// func gatherAVX2(p *points, buckets *[Width]*bucket)
TEXT ·gatherAVX2(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ buckets+8(FP), SI
	MOVQ $2, CX

pass:
	FOUR_BUCKETS

limbs:
	VMOVDQU     (R8)(AX*1), X0
	VMOVDQU     (R9)(AX*1), X1
	VINSERTI128 $1, (R10)(AX*1), Y0, Y0
	VINSERTI128 $1, (R11)(AX*1), Y1, Y1
	VPUNPCKLQDQ Y1, Y0, Y2
	VPUNPCKHQDQ Y1, Y0, Y3
	VMOVDQU     Y2, 0(DX)
	VMOVDQU     Y3, 64(DX)
	NEXT
	VZEROUPPER
	RET

// func scatterAVX2(p *points, buckets *[Width]*bucket)
TEXT ·scatterAVX2(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), DI
	MOVQ buckets+8(FP), SI
	MOVQ $2, CX

pass:
	FOUR_BUCKETS

limbs:
	VMOVDQU      0(DX), Y2
	VMOVDQU      64(DX), Y3
	VPUNPCKLQDQ  Y3, Y2, Y0
	VPUNPCKHQDQ  Y3, Y2, Y1
	VMOVDQU      X0, (R8)(AX*1)
	VMOVDQU      X1, (R9)(AX*1)
	VEXTRACTI128 $1, Y0, (R10)(AX*1)
	VEXTRACTI128 $1, Y1, (R11)(AX*1)
	NEXT
	VZEROUPPER
	RET

// func spreadAVX2(a *addends, p *Point, digits *[Width]int8)
TEXT ·spreadAVX2(SB), NOSPLIT, $0-24
	MOVQ a+0(FP), DI
	MOVQ p+8(FP), SI
	MOVQ digits+16(FP), BX
	MOVQ $2, CX

pass:
	// VBLENDVPD takes its second operand where the digit is negative, and otherwise its third.
	VPMOVSXBQ (BX), Y7
	XORQ      AX, AX
	MOVQ      DI, DX

limb:
	VPBROADCASTQ 0(SI)(AX*1), Y0   // yPlusX
	VPBROADCASTQ 48(SI)(AX*1), Y1  // yMinusX
	VPBROADCASTQ 96(SI)(AX*1), Y2  // twoDXY
	VPBROADCASTQ 144(SI)(AX*1), Y3 // minusTwoDXY
	VBLENDVPD    Y7, Y1, Y0, Y4
	VBLENDVPD    Y7, Y0, Y1, Y5
	VBLENDVPD    Y7, Y3, Y2, Y6
	VMOVDQU      Y4, 0(DX)
	VMOVDQU      Y5, 384(DX)
	VMOVDQU      Y6, 768(DX)
	ADDQ         $64, DX
	ADDQ         $8, AX
	CMPQ         AX, $48
	JNE          limb
	ADDQ         $32, DI
	ADDQ         $4, BX
	DECQ         CX
	JNZ          pass
	VZEROUPPER
	RET
