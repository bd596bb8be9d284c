package testcluster

import (
	"flag"
	"testing"
	"testing/synctest"
)

// RealClock is set in a run that repeats a package's tests on the real clock.
var RealClock = flag.Bool("real-clock", false, "use the real clock, on which work takes time and timers interrupt it, and skip the tests that cannot")

// SkipOnRealClock leaves a test out of such a run.
func SkipOnRealClock(t *testing.T) {
	if *RealClock {
		t.Skip("it needs the simulated clock, and would only take the processor from the others")
	}
}

// Simulate runs a test beside others, against a cluster of its own on a simulated clock.
func Simulate(t *testing.T, o Options, test func(*testing.T, *Cluster)) {
	SkipOnRealClock(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, Start(t, o)) })
}
