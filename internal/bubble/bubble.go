// Package bubble runs a test that uses Pebble on a simulated clock.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Run is synctest.Test, for a test that is not parallel.
//
// Pebble's table writer keeps channels in a process-wide sync.Pool, and using a channel outside the bubble
// that made it is fatal. So nothing else may write tables meanwhile, and the pool is emptied afterwards.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer func() {
		// A pool keeps its items through one collection.
		runtime.GC()
		runtime.GC()
	}()
	synctest.Test(t, test)
}
