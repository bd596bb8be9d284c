package testcluster

import (
	"testing"
	"testing/synctest"
)

// Simulate runs a test beside others, against a cluster of its own on a simulated clock.
func Simulate(t *testing.T, o Options, test func(*testing.T, *Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, Start(t, o)) })
}
