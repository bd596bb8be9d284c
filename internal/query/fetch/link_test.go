package fetch

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// connectedLink returns a link whose writer and peer the test plays.
func connectedLink(f *Fetcher) *link {
	return &link{fetcher: f, connected: true, wake: make(chan struct{}, 1)}
}

func sendProbe(l *link, nameBytes int) bool {
	name := list.Name{Side: list.Probe, Kind: new(plan.Kind), SubjectName: strings.Repeat("a", nameBytes)}
	return l.send(&flight{name: name, view: resident.View{Snapshot: &replica.Snapshot{Plan: new(plan.Plan)}}}, time.Now())
}

// written does what the writer would, and returns how many requests it sent.
func written(l *link) (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.due {
		count, l.outbox, l.due = l.outbox.count, requestFrame{}, false
	}
	return count
}

func TestAFlushThatIsHeldUpHidesNoLinkFromOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(Fetcher)
		l, passed, stuck := connectedLink(f), connectedLink(f), connectedLink(f)
		sendProbe(l, 0)
		f.Flush()
		written(l)

		// This Flush finds it too soon for l, and is then held up while l's peer answers everything.
		for _, each := range []*link{l, passed, stuck} {
			sendProbe(each, 0)
		}
		var heldUp sync.WaitGroup
		stuck.mu.Lock()
		heldUp.Go(f.Flush)
		<-passed.wake
		l.acknowledged(false)
		written(l)
		l.acknowledged(false)

		sendProbe(l, 0)
		f.Flush()
		stuck.mu.Unlock()
		heldUp.Wait()
		if count := written(l); count != 1 {
			t.Errorf("%d requests were sent on an idle link, want 1", count)
		}
	})
}

func TestAPeerThatIsStartingCountsAsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := connectedLink(new(Fetcher))
		for _, c := range []struct {
			cold bool
			want health
		}{{true, slow}, {false, good}} {
			sendProbe(l, 0)
			l.fetcher.Flush()
			written(l)
			if l.acknowledged(c.cold); l.health() != c.want {
				t.Errorf("after an acknowledgement that is cold: %v, the health is %v, want %v", c.cold, l.health(), c.want)
			}
		}
	})
}

func TestRequestsForAStalledPeerFitInAFrame(t *testing.T) {
	l := connectedLink(new(Fetcher))
	for sendProbe(l, 2<<10) {
		if len(l.outbox.bytes) > mesh.MaxFrameBytes {
			t.Fatalf("%d requests have gathered, and no frame can hold them", l.outbox.count)
		}
	}
}
