package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
)

// A commit goes on without a node whose disk is slow, and then surveys that node too.
func TestASurveyCountsNoPartitionThatAPowerCutWouldLose(t *testing.T) {
	const expires = 1 << 40
	for name, prepare := range map[string]func(*Store) (id ImportID, add func() error){
		"sorted from a spill": func(s *Store) (ImportID, func() error) {
			order := spillParts(t, s, ImportID{1}, viewers(10))
			return order.Partition(), func() error { return s.Sort(t.Context(), order, allSlots, 0) }
		},
		"sorted alone": func(s *Store) (ImportID, func() error) {
			partition := Partition{ID: ImportID{1}, Slots: allSlots, Expires: expires}
			return partition.ID, func() error { return stage(t, s, partition, viewers(10)) }
		},
	} {
		var slow atomic.Bool
		fs, stalled, resumed := vfs.NewCrashableMem(), make(chan struct{}), make(chan struct{})
		s := newStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, ".log") && slow.Swap(false) {
				close(stalled)
				<-resumed
			}
			return nil
		})))
		id, add := prepare(s)
		must.Get(s.Sync())
		slow.Store(true)
		added, surveyed := make(chan error), make(chan ident.SlotSet, 1)
		go func() { added <- add() }()
		<-stalled
		go func() {
			defer close(surveyed)
			surveyed <- must.Get(s.Keep(id, unchangedExpiry))
		}()
		select {
		case counted := <-surveyed:
			kept := must.Get(openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})).Keep(id, unchangedExpiry))
			if lost := counted.Minus(kept); !lost.Empty() {
				t.Errorf("%s: a power cut lost %d slots that had been counted", name, lost.Len())
			}
		case <-time.After(200 * time.Millisecond): // It waits for the disk.
		}
		close(resumed)
		must.Do(<-added)
		<-surveyed
		if must.Get(s.Keep(id, unchangedExpiry)) != allSlots {
			t.Errorf("%s: the share is not counted once it is durable", name)
		}
	}
}

// The same parts give a partition the same ID, so a sort can make one again while its first copy is being removed.
func TestTheRemovalOfAPartitionSparesOneThatHasTakenItsPlace(t *testing.T) {
	var meanwhile atomic.Pointer[func()]
	fs := vfs.NewCrashableMem()
	s := newStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpRemove || !strings.HasSuffix(op.Path, segmentSuffix) {
			return nil
		}
		if do := meanwhile.Swap(nil); do != nil {
			(*do)()
		}
		return nil
	})))
	orders := []Sorting{spillParts(t, s, ImportID{1}, viewers(10)), spillParts(t, s, ImportID{2}, viewers(10))}
	sortAll := func() {
		for _, order := range orders {
			must.Do(s.Sort(t.Context(), order, allSlots, 0))
		}
	}
	sortAll()
	meanwhile.Store(&sortAll)
	must.Do(s.removePartitions(func(*stagedPartition) bool { return true }))
	must.Get(s.Sync())
	restarted := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	for _, order := range orders {
		counted, kept := must.Get(s.Keep(order.Partition(), unchangedExpiry)), must.Get(restarted.Keep(order.Partition(), unchangedExpiry))
		if counted != allSlots || kept != allSlots {
			t.Errorf("%d slots are counted, and %d outlast a restart", counted.Len(), kept.Len())
		}
	}
}
