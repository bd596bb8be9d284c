#include "textflag.h"

// func lines(p, q unsafe.Pointer)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ       p+0(FP), AX
	MOVQ       q+8(FP), BX
	PREFETCHT0 (AX)
	PREFETCHT0 (BX)
	RET

// func span(p unsafe.Pointer, sizeBytes int)
TEXT ·span(SB), NOSPLIT, $0-16
	MOVQ p+0(FP), AX
	MOVQ sizeBytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET

// PASS prefetches the BX addresses that end at AX.
#define PASS(prefetch, next) \
	MOVQ BX, DX         \
	NEGQ DX             \
next:                       \
	MOVQ (AX)(DX*8), CX \
	prefetch (CX)       \
	INCQ DX             \
	JNE  next

// func each(addresses *uintptr, count int)
TEXT ·each(SB), NOSPLIT, $0-16
	MOVQ addresses+0(FP), AX
	MOVQ count+8(FP), BX
	LEAQ (AX)(BX*8), AX
	PASS(PREFETCHT0, first)
	PASS(PREFETCHT1, second)
	PASS(PREFETCHT0, third)
	RET
