//go:build amd64 && !purego

#include "textflag.h"

// Two messages are hashed in turn, four rounds at a time, since each SHA256RNDS2 waits for the one before it.
//   X0         the words and constants of two rounds, where that instruction wants them
//   X1, X2     the first message's state, as the instructions keep it: F, E, B, A, and then H, G, D, C
//   X3 to X6   the last sixteen words of its schedule
//   X7 to X12  the same for the second message
//   X13        scratch
//   X14        the shuffle that reverses the bytes of each word

DATA pairInitial<>+0(SB)/8, $0x510e527f9b05688c
DATA pairInitial<>+8(SB)/8, $0x6a09e667bb67ae85
DATA pairInitial<>+16(SB)/8, $0x1f83d9ab5be0cd19
DATA pairInitial<>+24(SB)/8, $0x3c6ef372a54ff53a
GLOBL pairInitial<>(SB), RODATA|NOPTR, $32

// The first reverses each four bytes, and the second each eight.
DATA reversals<>+0(SB)/8, $0x0405060700010203
DATA reversals<>+8(SB)/8, $0x0c0d0e0f08090a0b
DATA reversals<>+16(SB)/8, $0x0001020304050607
DATA reversals<>+24(SB)/8, $0x08090a0b0c0d0e0f
GLOBL reversals<>(SB), RODATA|NOPTR, $32

#define LOAD(offset, w) \
	MOVOU  (offset)(SI), w \
	PSHUFB X14, w

// ROUNDS does four. AX points at the constants of sixteen.
#define ROUNDS(abef, cdgh, w, i) \
	MOVOU       (16*i)(AX), X0 \
	PADDL       w, X0          \
	SHA256RNDS2 X0, abef, cdgh \
	PSHUFD      $0x0e, X0, X0  \
	SHA256RNDS2 X0, cdgh, abef

// EXTEND turns the oldest four words of the schedule into the next four.
#define EXTEND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0      \
	MOVO       w3, X13     \
	PALIGNR    $4, w2, X13 \
	PADDL      X13, w0     \
	SHA256MSG2 w3, w0

#define ADD_SAVED(offset, state) \
	MOVOU (offset)(SP), X13 \
	PADDL X13, state

#define STORE(offset, abef, cdgh) \
	MOVO       abef, X13         \
	PUNPCKHQDQ cdgh, X13         \
	PUNPCKLQDQ cdgh, abef        \
	PSHUFB     X14, X13          \
	PSHUFB     X14, abef         \
	MOVOU      X13, (offset)(DI) \
	MOVOU      abef, (offset+16)(DI)

// func sumPair(hashes *[2][32]byte, padded *[2][256]byte, blocks int)
//
// The frame holds the states from before each block.
TEXT ·sumPair(SB), NOSPLIT, $64-24
	MOVQ hashes+0(FP), DI
	MOVQ padded+8(FP), SI
	MOVQ blocks+16(FP), CX

	MOVOU reversals<>(SB), X14
	MOVOU pairInitial<>(SB), X1
	MOVOU pairInitial<>+16(SB), X2
	MOVO  X1, X7
	MOVO  X2, X8

block:
	MOVOU X1, 0(SP)
	MOVOU X2, 16(SP)
	MOVOU X7, 32(SP)
	MOVOU X8, 48(SP)
	LOAD(0, X3); LOAD(256, X9)
	LOAD(16, X4); LOAD(272, X10)
	LOAD(32, X5); LOAD(288, X11)
	LOAD(48, X6); LOAD(304, X12)
	LEAQ ·roundConstants(SB), AX
	MOVQ $3, DX

rounds:
	ROUNDS(X1, X2, X3, 0); EXTEND(X3, X4, X5, X6)
	ROUNDS(X7, X8, X9, 0); EXTEND(X9, X10, X11, X12)
	ROUNDS(X1, X2, X4, 1); EXTEND(X4, X5, X6, X3)
	ROUNDS(X7, X8, X10, 1); EXTEND(X10, X11, X12, X9)
	ROUNDS(X1, X2, X5, 2); EXTEND(X5, X6, X3, X4)
	ROUNDS(X7, X8, X11, 2); EXTEND(X11, X12, X9, X10)
	ROUNDS(X1, X2, X6, 3); EXTEND(X6, X3, X4, X5)
	ROUNDS(X7, X8, X12, 3); EXTEND(X12, X9, X10, X11)
	ADDQ $64, AX
	DECQ DX
	JNZ  rounds

	ROUNDS(X1, X2, X3, 0); ROUNDS(X7, X8, X9, 0)
	ROUNDS(X1, X2, X4, 1); ROUNDS(X7, X8, X10, 1)
	ROUNDS(X1, X2, X5, 2); ROUNDS(X7, X8, X11, 2)
	ROUNDS(X1, X2, X6, 3); ROUNDS(X7, X8, X12, 3)
	ADD_SAVED(0, X1)
	ADD_SAVED(16, X2)
	ADD_SAVED(32, X7)
	ADD_SAVED(48, X8)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	MOVOU reversals<>+16(SB), X14
	STORE(0, X1, X2)
	STORE(32, X7, X8)
	RET

// func extendedFeatures() uint32
TEXT ·extendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+0(FP)
	RET
