//go:build amd64 && !purego

#include "textflag.h"

// Each register holds the same word of sixteen messages.
//   Z0 to Z7    the working variables, a to h
//   Z8 to Z14   scratch
//   Z15         the shuffle that reverses the bytes of each word
//   Z16 to Z31  the last sixteen words of the schedule

DATA reverseWords<>+0(SB)/8, $0x0405060700010203
DATA reverseWords<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL reverseWords<>(SB), RODATA|NOPTR, $16

// The truth tables of VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// TRANSPOSE takes each quarter of four registers as a matrix of four words by four, and reverses the bytes of each word.
#define TRANSPOSE(r0, r1, r2, r3) \
	VPUNPCKLDQ  r1, r0, Z8   \
	VPUNPCKHDQ  r1, r0, Z9   \
	VPUNPCKLDQ  r3, r2, Z10  \
	VPUNPCKHDQ  r3, r2, Z11  \
	VPUNPCKLQDQ Z10, Z8, r0  \
	VPUNPCKHQDQ Z10, Z8, r1  \
	VPUNPCKLQDQ Z11, Z9, r2  \
	VPUNPCKHQDQ Z11, Z9, r3  \
	VPSHUFB     Z15, r0, r0  \
	VPSHUFB     Z15, r1, r1  \
	VPSHUFB     Z15, r2, r2  \
	VPSHUFB     Z15, r3, r3

// GATHER fills r with sixteen bytes of every fourth message. Messages are 256 bytes apart.
#define GATHER(offset, r) \
	VBROADCASTI32X4 (offset)(SI), r              \
	VINSERTI32X4    $1, (offset+1024)(SI), r, r  \
	VINSERTI32X4    $2, (offset+2048)(SI), r, r  \
	VINSERTI32X4    $3, (offset+3072)(SI), r, r

// LOAD reads four words of every message.
#define LOAD(offset, w0, w1, w2, w3) \
	GATHER(offset, w0)     \
	GATHER(offset+256, w1) \
	GATHER(offset+512, w2) \
	GATHER(offset+768, w3) \
	TRANSPOSE(w0, w1, w2, w3)

// SCATTER writes r as half of every fourth hash.
#define SCATTER(r, offset) \
	VEXTRACTI32X4 $0, r, (offset)(DI)     \
	VEXTRACTI32X4 $1, r, (offset+128)(DI) \
	VEXTRACTI32X4 $2, r, (offset+256)(DI) \
	VEXTRACTI32X4 $3, r, (offset+384)(DI)

// STORE writes four words of every hash.
#define STORE(offset, s0, s1, s2, s3) \
	TRANSPOSE(s0, s1, s2, s3) \
	SCATTER(s0, offset)       \
	SCATTER(s1, offset+32)    \
	SCATTER(s2, offset+64)    \
	SCATTER(s3, offset+96)

// ROUND leaves the new a in h, and the new e in d. AX points at the constants of sixteen rounds.
#define ROUND(a, b, c, d, e, f, g, h, w, i) \
	VPADDD.BCST (4*i)(AX), w, Z8    \
	VPADDD      Z8, h, h            \
	VMOVDQA32   e, Z8               \
	VPTERNLOGD  CHOOSE, g, f, Z8    \
	VPRORD      $6, e, Z9           \
	VPRORD      $11, e, Z10         \
	VPRORD      $25, e, Z11         \
	VPADDD      Z8, h, h            \
	VPTERNLOGD  XOR3, Z11, Z10, Z9  \
	VPADDD      Z9, h, h            \
	VPADDD      h, d, d             \
	VMOVDQA32   c, Z8               \
	VPTERNLOGD  MAJORITY, a, b, Z8  \
	VPRORD      $2, a, Z9           \
	VPRORD      $13, a, Z10         \
	VPRORD      $22, a, Z11         \
	VPTERNLOGD  XOR3, Z11, Z10, Z9  \
	VPADDD      Z8, h, h            \
	VPADDD      Z9, h, h

// EXTEND turns w, which is word t of the schedule, into word t+16. The others are words t+1, t+9 and t+14.
#define EXTEND(w, w1, w9, w14) \
	VPRORD     $7, w1, Z12          \
	VPRORD     $18, w1, Z13         \
	VPSRLD     $3, w1, Z14          \
	VPTERNLOGD XOR3, Z14, Z13, Z12  \
	VPADDD     Z12, w, w            \
	VPADDD     w9, w, w             \
	VPRORD     $17, w14, Z12        \
	VPRORD     $19, w14, Z13        \
	VPSRLD     $10, w14, Z14        \
	VPTERNLOGD XOR3, Z14, Z13, Z12  \
	VPADDD     Z12, w, w

// func sumAll(hashes *[16][32]byte, padded *[16][256]byte, blocks int)
//
// The frame holds the state from before each block.
TEXT ·sumAll(SB), 0, $512-24
	MOVQ hashes+0(FP), DI
	MOVQ padded+8(FP), SI
	MOVQ blocks+16(FP), CX

	VBROADCASTI32X4 reverseWords<>(SB), Z15
	VPBROADCASTD ·initial+0(SB), Z0
	VPBROADCASTD ·initial+4(SB), Z1
	VPBROADCASTD ·initial+8(SB), Z2
	VPBROADCASTD ·initial+12(SB), Z3
	VPBROADCASTD ·initial+16(SB), Z4
	VPBROADCASTD ·initial+20(SB), Z5
	VPBROADCASTD ·initial+24(SB), Z6
	VPBROADCASTD ·initial+28(SB), Z7

block:
	VMOVDQU32 Z0, 0(SP)
	VMOVDQU32 Z1, 64(SP)
	VMOVDQU32 Z2, 128(SP)
	VMOVDQU32 Z3, 192(SP)
	VMOVDQU32 Z4, 256(SP)
	VMOVDQU32 Z5, 320(SP)
	VMOVDQU32 Z6, 384(SP)
	VMOVDQU32 Z7, 448(SP)
	LOAD(0, Z16, Z17, Z18, Z19)
	LOAD(16, Z20, Z21, Z22, Z23)
	LOAD(32, Z24, Z25, Z26, Z27)
	LOAD(48, Z28, Z29, Z30, Z31)
	LEAQ ·roundConstants(SB), AX
	MOVQ $3, DX

rounds:
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0); EXTEND(Z16, Z17, Z25, Z30)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 1); EXTEND(Z17, Z18, Z26, Z31)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 2); EXTEND(Z18, Z19, Z27, Z16)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 3); EXTEND(Z19, Z20, Z28, Z17)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 4); EXTEND(Z20, Z21, Z29, Z18)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 5); EXTEND(Z21, Z22, Z30, Z19)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 6); EXTEND(Z22, Z23, Z31, Z20)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 7); EXTEND(Z23, Z24, Z16, Z21)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 8); EXTEND(Z24, Z25, Z17, Z22)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 9); EXTEND(Z25, Z26, Z18, Z23)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 10); EXTEND(Z26, Z27, Z19, Z24)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 11); EXTEND(Z27, Z28, Z20, Z25)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 12); EXTEND(Z28, Z29, Z21, Z26)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 13); EXTEND(Z29, Z30, Z22, Z27)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 14); EXTEND(Z30, Z31, Z23, Z28)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 15); EXTEND(Z31, Z16, Z24, Z29)
	ADDQ $64, AX
	DECQ DX
	JNZ  rounds

	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 1)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 2)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 3)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 4)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 5)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 6)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 7)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 8)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 9)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 10)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 11)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 12)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 13)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 14)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 15)

	VPADDD 0(SP), Z0, Z0
	VPADDD 64(SP), Z1, Z1
	VPADDD 128(SP), Z2, Z2
	VPADDD 192(SP), Z3, Z3
	VPADDD 256(SP), Z4, Z4
	VPADDD 320(SP), Z5, Z5
	VPADDD 384(SP), Z6, Z6
	VPADDD 448(SP), Z7, Z7
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	STORE(0, Z0, Z1, Z2, Z3)
	STORE(16, Z4, Z5, Z6, Z7)
	VZEROUPPER
	RET
