package pause

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestYieldAllocatesNothing(t *testing.T) {
	var p Pipe
	defer p.Close()
	if allocations := testing.AllocsPerRun(100, func() { _ = p.Yield() }); allocations > 0 {
		t.Errorf("it takes %v allocations", allocations)
	}
}

// hideSockets keeps a goroutine runnable on the only processor, until the test ends.
func hideSockets(t *testing.T) {
	before := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
	go func() {
		for t.Context().Err() == nil {
			runtime.Gosched()
		}
	}()
}

// Go's monitor polls at most every 10 ms. So however busy the machine is, only a timer can end two waits in a row sooner.
func TestYieldOutlastsNoGoroutineThatStaysRunnable(t *testing.T) {
	hideSockets(t)
	var p Pipe
	defer p.Close()
	for range 100 {
		began := time.Now()
		for range 3 {
			if err := p.Yield(); err != nil {
				t.Fatal(err)
			}
		}
		if time.Since(began) < 10*time.Millisecond {
			return
		}
	}
	t.Error("every wait lasted until the monitor polled")
}

func TestOtherSocketsAreReadBesideAGoroutineThatStaysRunnable(t *testing.T) {
	hideSockets(t)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	const messages = 20
	read, yields := make(chan struct{}, messages), 0
	go func() {
		for n := 1; n > 0; read <- struct{}{} {
			n, _ = reader.Read(make([]byte, 1))
		}
	}()
	var p Pipe
	defer p.Close()
	for range messages {
		for _, _ = writer.Write([]byte{0}); len(read) == 0; yields++ {
			_ = p.Yield()
		}
		<-read
	}
	if yields > 5*messages { // The monitor alone takes over 30 for each.
		t.Errorf("%d messages took %d yields", messages, yields)
	}
}

func TestTwoGoroutinesThatYieldInTurnStarveNoOther(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const turns = 50
	var others atomic.Int32
	var working sync.WaitGroup
	for range 2 {
		working.Go(func() {
			var p Pipe
			defer p.Close()
			late := 0
			for range turns {
				ran := others.Load()
				go others.Add(1)
				go func() {}() // Go would run the newest first.
				for began := time.Now(); time.Since(began) < 2*PollDelay; {
				}
				if _ = p.Yield(); others.Load() == ran {
					late++
				}
			}
			if late > turns/4 { // Go now and then takes a goroutine out of its turn.
				t.Errorf("%d of %d yields let no waiting goroutine run", late, turns)
			}
		})
	}
	working.Wait()
}

func BenchmarkForcedPoll(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var p Pipe
	defer p.Close()
	_ = p.Yield()
	for b.Loop() {
		p.limit.End(p.reader, os.ErrDeadlineExceeded)
	}
}
