package ident

import "golang.org/x/sys/cpu"

// hasLanes says whether hashLanes may be called.
var hasLanes = cpu.X86.HasAVX2

// hashLanes is SipHash-2-4-128 of two names under two keys, in about the time of one. The first has at least as many
// blocks as the second.
//
//go:noescape
func hashLanes(to *lanes, key, slotKey *[16]byte, first, second *padded, firstBlocks, secondBlocks int)
