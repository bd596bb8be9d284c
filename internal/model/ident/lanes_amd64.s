#include "textflag.h"

// Y0 to Y3 are SipHash's v0 to v3. Their low halves are for the first name, and each half has a lane for each key.
#define ROTATE(bits, v) VPSRLQ $(64-bits), v, Y6; VPSLLQ $bits, v, v; VPOR Y6, v, v

#define ROUND \
	VPADDQ Y1, Y0, Y0; ROTATE(13, Y1);     VPXOR Y0, Y1, Y1; VPSHUFD $0xb1, Y0, Y0; \
	VPADDQ Y3, Y2, Y2; VPSHUFB Y7, Y3, Y3; VPXOR Y2, Y3, Y3;                        \
	VPADDQ Y3, Y0, Y0; ROTATE(21, Y3);     VPXOR Y0, Y3, Y3;                        \
	VPADDQ Y1, Y2, Y2; ROTATE(17, Y1);     VPXOR Y2, Y1, Y1; VPSHUFD $0xb1, Y2, Y2

// ABSORB takes in the blocks that Y4 holds.
#define ABSORB VPXOR Y4, Y3, Y3; ROUND; ROUND; VPXOR Y4, Y0, Y0

// MIX sets a part of the state to another value XOR one of the constants.
#define MIX(index, from, to) VPBROADCASTQ constants<>+8*index(SB), Y6; VPXOR Y6, from, to

// SQUEEZE stores 64 bits of each hash.
#define SQUEEZE(to) ROUND; ROUND; ROUND; ROUND; VPXOR Y0, Y1, Y4; VPXOR Y2, Y3, Y5; VPXOR Y5, Y4, Y4; VMOVDQU Y4, to

DATA constants<>+0(SB)/8, $0x736f6d6570736575
DATA constants<>+8(SB)/8, $0x646f72616e646f83 // The usual constant XOR 0xee, as for 128 bits.
DATA constants<>+16(SB)/8, $0x6c7967656e657261
DATA constants<>+24(SB)/8, $0x7465646279746573
DATA constants<>+32(SB)/8, $0xee
DATA constants<>+40(SB)/8, $0xdd
DATA constants<>+48(SB)/8, $0x0504030201000706 // These two rotate by 16 bits.
DATA constants<>+56(SB)/8, $0x0d0c0b0a09080f0e
GLOBL constants<>(SB), RODATA|NOPTR, $64

// func hashLanes(to *lanes, key, slotKey *[16]byte, first, second *padded, firstBlocks, secondBlocks int)
TEXT ·hashLanes(SB), NOSPLIT, $0-56
	MOVQ           key+8(FP), AX
	MOVQ           slotKey+16(FP), BX
	MOVQ           first+24(FP), SI
	MOVQ           second+32(FP), DI
	MOVQ           firstBlocks+40(FP), CX
	MOVQ           secondBlocks+48(FP), DX
	VBROADCASTI128 constants<>+48(SB), Y7
	VBROADCASTI128 (AX), Y5
	VBROADCASTI128 (BX), Y6
	VPUNPCKLQDQ    Y6, Y5, Y4
	VPUNPCKHQDQ    Y6, Y5, Y5
	MIX(0, Y4, Y8)
	MIX(1, Y5, Y9)
	MIX(2, Y4, Y10)
	MIX(3, Y5, Y11)
	VMOVDQA        Y8, Y0
	VMOVDQA        Y9, Y1
	VMOVDQA        Y10, Y2
	VMOVDQA        Y11, Y3
	SUBQ           DX, CX
	JZ             both

first:
	VPBROADCASTQ (SI), Y4
	ABSORB
	ADDQ         $8, SI
	DECQ         CX
	JNZ          first

	// The second name begins only now, so that the two end together.
	VPBLENDD $0xf0, Y8, Y0, Y0
	VPBLENDD $0xf0, Y9, Y1, Y1
	VPBLENDD $0xf0, Y10, Y2, Y2
	VPBLENDD $0xf0, Y11, Y3, Y3

both:
	VPBROADCASTQ (SI), Y4
	VPBROADCASTQ (DI), Y5
	VPBLENDD     $0xf0, Y5, Y4, Y4
	ABSORB
	ADDQ         $8, SI
	ADDQ         $8, DI
	DECQ         DX
	JNZ          both

	MOVQ to+0(FP), AX
	MIX(4, Y2, Y2)
	SQUEEZE((AX))
	MIX(5, Y1, Y1)
	SQUEEZE(32(AX))
	VZEROUPPER
	RET
