//go:build !amd64

package ident

const hasLanes = false

func hashLanes(_ *lanes, _, _ *[16]byte, _, _ *padded, _, _ int) { panic("unreachable") }
