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

// func each(addresses *uintptr, count int)
TEXT ·each(SB), NOSPLIT, $0-16
	MOVQ addresses+0(FP), AX
	MOVQ count+8(FP), BX
	LEAQ (AX)(BX*8), AX
	NEGQ BX
	MOVQ BX, DX

first:
	MOVQ       (AX)(BX*8), CX
	PREFETCHT0 (CX)
	INCQ       BX
	JNE        first

second:
	MOVQ       (AX)(DX*8), CX
	PREFETCHT1 (CX)
	INCQ       DX
	JNE        second
	RET
