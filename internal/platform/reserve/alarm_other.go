//go:build !linux

package reserve

import "time"

// alarm exists only on Linux. Elsewhere no processor is ever held.
type alarm struct{}

func openAlarm() (*alarm, error) { return nil, nil }

func sleepUntold(time.Duration) {}

func (*alarm) set(_, _ time.Duration) {}
func (*alarm) ringOnce()              {}
func (*alarm) wait() bool             { return true }
func (*alarm) close() error           { return nil }
