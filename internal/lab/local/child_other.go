//go:build !linux

package local

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from reaching a child directly.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
