package testcluster

import (
	"flag"
	"testing"
	"testing/synctest"
)

// RealClock is set in a run that repeats a package's tests on the real clock.
var RealClock = flag.Bool("real-clock", false, "use the real clock, on which work takes time and timers interrupt it, and skip the tests that cannot")

// Simulate runs a test beside others, against a cluster of its own on a simulated clock.
func Simulate(t *testing.T, o Options, test func(*testing.T, *Cluster)) {
	if *RealClock {
		t.Skip("it needs the simulated clock, and would only take the processor from the others")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, Start(t, o)) })
}
