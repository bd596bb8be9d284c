package pause

import (
	"os"
	"runtime"
	"time"
)

// PollDelay is the longest that a goroutine which must not stall waits for Go to poll the network.
const PollDelay = 300 * time.Microsecond

// Limit bounds one goroutine's waits to read a file, in a process that has one processor. The zero value is ready.
//
// Go polls the network only when a processor has nothing else to run, or every 10 to 20 ms. So one goroutine that stays
// runnable, as the collector's sweeper does, hides every socket for that long. But Go looks at its own timers whenever
// it changes goroutines. Only speed depends on this.
type Limit struct {
	deadline time.Time
	stats    runtime.MemStats
}

// Begin has the next read of the file fail after some time.
func (l *Limit) Begin(file *os.File, limit time.Duration) {
	l.deadline = time.Now().Add(limit)
	_ = file.SetReadDeadline(l.deadline) // It fails only once the file is closed, as the read then does.
}

// End takes the read's error, and removes the file's deadline. If the wait has lasted until that, End makes Go poll, and
// lets every goroutine that can run do so once. Go runs a timer's goroutine first, so two that waited in turn would starve the rest.
func (l *Limit) End(file *os.File, err error) {
	_ = file.SetReadDeadline(time.Time{})
	if err != nil && !time.Now().Before(l.deadline) {
		runtime.ReadMemStats(&l.stats) // Go polls whenever it restarts the world, which takes 2 µs with one processor.
		runtime.Gosched()
	}
}
