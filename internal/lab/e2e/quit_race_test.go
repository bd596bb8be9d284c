//go:build race

package e2e

import (
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"
)

// Faults such as kill-layering read from the stacks of SIGQUIT what their victim was doing. If that signal interrupts
// the race detector's own code, where a busy node spends most of its time, Go can crash before it has printed them.
// A panic prints the same stacks, and ends the process as abruptly.
func init() {
	if os.Getenv(asProgram) == "" {
		return
	}
	quit := make(chan os.Signal, 1)
	signal.Notify(quit, syscall.SIGQUIT)
	go func() {
		<-quit
		runtime.GOMAXPROCS(1) // A goroutine that runs on another thread would have no stack to print.
		debug.SetTraceback("all")
		panic("SIGQUIT")
	}()
}
