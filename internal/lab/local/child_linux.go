package local

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from reaching a child directly, and ends the child if this process is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
