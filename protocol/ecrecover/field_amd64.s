//go:build !purego

// MULXQ multiplies by DX and sets no flag. ADCXQ and ADOXQ add with different carry flags,
// so two chains of additions can run through each other. XORL clears both flags.

#include "go_asm.h"
#include "textflag.h"

// W0 to W7 are the words of a product.
#define W0 R8
#define W1 R9
#define W2 R10
#define W3 R11
#define W4 R12
#define W5 R13
#define W6 R14
#define W7 R15

#define LOW AX
#define HIGH BX

// PRODUCT adds DX·a to a word and the next.
#define PRODUCT(a, word, next) \
	MULXQ a, LOW, HIGH; \
	ADOXQ LOW, word;    \
	ADCXQ HIGH, next

// LAST_PRODUCT does so where the next word is new, and ends both chains there.
#define LAST_PRODUCT(a, word, next) \
	MULXQ a, LOW, next; \
	ADOXQ LOW, word;    \
	MOVL  $0, LOW;      \
	ADCXQ LOW, next;    \
	ADOXQ LOW, next

// ROW adds DX times the number (a0, a1, a2, a3) to four words, and sets a fifth.
#define ROW(a0, a1, a2, a3, w0, w1, w2, w3, w4) \
	XORL LOW, LOW;       \
	PRODUCT(a0, w0, w1); \
	PRODUCT(a1, w1, w2); \
	PRODUCT(a2, w2, w3); \
	LAST_PRODUCT(a3, w3, w4)

// REDUCE brings W0 to W7 down to four words, as multiplyInGo and fold do.
#define REDUCE \
	MOVQ  $const_wrap, DX;                    \
	ROW(W4, W5, W6, W7, W0, W1, W2, W3, W4); \
	MULXQ W4, LOW, HIGH;                      \
	ADDQ  LOW, W0;                            \
	ADCQ  HIGH, W1;                           \
	ADCQ  $0, W2;                             \
	ADCQ  $0, W3;                             \
	SBBQ  LOW, LOW;                           \
	ANDQ  DX, LOW;                            \
	ADDQ  LOW, W0;                            \
	ADCQ  $0, W1

#define STORE(out) \
	MOVQ W0, 0(out);  \
	MOVQ W1, 8(out);  \
	MOVQ W2, 16(out); \
	MOVQ W3, 24(out)

// func multiply(out, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	CMPB ·hasADX(SB), $0
	JE   inGo
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DI

	MOVQ  0(DI), DX
	MULXQ 0(SI), W0, W1
	MULXQ 8(SI), LOW, W2
	ADDQ  LOW, W1
	MULXQ 16(SI), LOW, W3
	ADCQ  LOW, W2
	MULXQ 24(SI), LOW, W4
	ADCQ  LOW, W3
	ADCQ  $0, W4

	MOVQ 8(DI), DX
	ROW(0(SI), 8(SI), 16(SI), 24(SI), W1, W2, W3, W4, W5)
	MOVQ 16(DI), DX
	ROW(0(SI), 8(SI), 16(SI), 24(SI), W2, W3, W4, W5, W6)
	MOVQ 24(DI), DX
	ROW(0(SI), 8(SI), 16(SI), 24(SI), W3, W4, W5, W6, W7)

	REDUCE
	MOVQ out+0(FP), DI
	STORE(DI)
	RET

inGo:
	JMP ·multiplyInGo(SB)

// CROSS sets W1 to W6 to the sum of the products of two different words of the number at SI.
#define CROSS \
	MOVQ  0(SI), DX;       \
	MULXQ 8(SI), W1, W2;   \
	MULXQ 16(SI), LOW, W3; \
	ADDQ  LOW, W2;         \
	MULXQ 24(SI), LOW, W4; \
	ADCQ  LOW, W3;         \
	MOVQ  24(SI), DX;      \
	MULXQ 8(SI), LOW, W5;  \
	ADCQ  LOW, W4;         \
	MULXQ 16(SI), LOW, W6; \
	ADCQ  LOW, W5;         \
	ADCQ  $0, W6;          \
	MOVQ  8(SI), DX;       \
	MULXQ 16(SI), LOW, HIGH; \
	ADDQ  LOW, W3;         \
	ADCQ  HIGH, W4;        \
	ADCQ  $0, W5;          \
	ADCQ  $0, W6

// TWICE_PLUS doubles a word in one chain, and adds to it in the other.
#define TWICE_PLUS(word, addend) \
	ADCXQ word, word; \
	ADOXQ addend, word

// SQUARE sets W0 to W7 to the square of the number at SI: twice CROSS, and the square of each word.
#define SQUARE \
	CROSS;                \
	XORL  W7, W7;         \
	MOVQ  0(SI), DX;      \
	MULXQ DX, W0, HIGH;   \
	TWICE_PLUS(W1, HIGH); \
	MOVQ  8(SI), DX;      \
	MULXQ DX, LOW, HIGH;  \
	TWICE_PLUS(W2, LOW);  \
	TWICE_PLUS(W3, HIGH); \
	MOVQ  16(SI), DX;     \
	MULXQ DX, LOW, HIGH;  \
	TWICE_PLUS(W4, LOW);  \
	TWICE_PLUS(W5, HIGH); \
	MOVQ  24(SI), DX;     \
	MULXQ DX, LOW, HIGH;  \
	TWICE_PLUS(W6, LOW);  \
	TWICE_PLUS(W7, HIGH)

// func square(out, a *element)
TEXT ·square(SB), NOSPLIT, $0-16
	CMPB ·hasADX(SB), $0
	JE   inGo
	MOVQ a+8(FP), SI
	SQUARE
	REDUCE
	MOVQ out+0(FP), DI
	STORE(DI)
	RET

inGo:
	JMP ·squareInGo(SB)

// func squareEach(all []element, times int)
TEXT ·squareEach(SB), NOSPLIT, $0-32
	CMPB ·hasADX(SB), $0
	JE   inGo
	MOVQ times+24(FP), DI

again:
	MOVQ all_base+0(FP), SI
	MOVQ all_len+8(FP), CX

next:
	SQUARE
	REDUCE
	STORE(SI)
	ADDQ $32, SI
	DECQ CX
	JNZ  next
	DECQ DI
	JNZ  again
	RET

inGo:
	JMP ·squareEachInGo(SB)
