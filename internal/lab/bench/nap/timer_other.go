//go:build !linux

package nap

import "time"

// Timer lets one goroutine sleep.
type Timer struct{}

// NewTimer returns a timer.
func NewTimer() *Timer { return &Timer{} }

// Sleep may end early.
func (*Timer) Sleep(d time.Duration) { InKernel(d) }

// Close does nothing on this system.
func (*Timer) Close() {}
