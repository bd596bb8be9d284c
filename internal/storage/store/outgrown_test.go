package store

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
)

func TestListsStopLoadingOnceTheirRoomHasBeenReserved(t *testing.T) {
	var armed atomic.Pointer[Store]
	var read sync.Map
	s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if s := armed.Load(); s != nil && op.Kind == errorfs.OpFileReadAt && isSegment(op.Path) {
			s.Reserve(2 * s.ListBytes())
			read.Store(op.Path, true)
		}
		return nil
	})))
	must.Do(s.Reset(change.Checkpoint{Revision: 2, Time: 1, Cluster: *testCluster, SchemaRevision: 2, SchemaText: groupsSchema}))
	s.Hold(allSlots, ident.SlotSet{})
	files := min(16*runtime.GOMAXPROCS(0), ident.Slots)
	importTuples(t, s, numbered("doc:%d#viewer@user:ana", 0, 8*files))
	for i := range files {
		must.Do(s.merger.mergeBase(t.Context(), slotRange(i*(ident.Slots/files), ident.Slots/files), func() {}))
	}
	s.Reserve(2 * s.ListBytes())
	must.Do(s.balance(t.Context(), overdue))
	s.Reserve(0)

	armed.Store(s)
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		<-s.loaded
		stop()
	}()
	if err := s.keepLoaded(ctx); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	count := 0
	for range read.Range {
		count++
	}
	if left := s.Layers().Memory().ResidentBytes; count == 0 || count > files/4 || left > 0 {
		t.Errorf("it read %d of %d files, and has %d bytes of lists left in memory", count, files, left)
	}
}
