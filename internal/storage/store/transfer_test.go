package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// emptyAt returns a store that has jumped to where another is.
func emptyAt(t *testing.T, other *Store) *Store {
	s := openStore(t, vfs.NewMem())
	must.Do(s.Reset(other.Checkpoint()))
	return s
}

func TestTheLongHistoryOfOneRowTravelsInSmallFrames(t *testing.T) {
	source, random := groupsStore(t), rand.New(rand.NewPCG(1, 1))
	for i := range 600 {
		u := tuple.Update{Tuple: tuple.MustParse(viewer), Delete: random.IntN(4) == 0}
		if !u.Delete {
			u.Caveat, u.Context = "note", fmt.Sprintf(`{"text":"%d%s"}`, i, strings.Repeat("x", random.IntN(8<<10)))
		}
		if applyOne(source, change.Body{Kind: change.Write, Updates: []tuple.Update{u}}); i%190 == 189 {
			must.Do(source.merger.mergeBase(t.Context(), allSlots, func() {}))
		}
	}
	var frames pipe
	must.Get(source.Export(t.Context(), allSlots, frames.send))
	if i := slices.IndexFunc(frames, func(frame []byte) bool { return len(frame) > 4*exportFrameBytes }); i >= 0 {
		t.Errorf("a frame has %d bytes", len(frames[i]))
	}
	copied := emptyAt(t, source)
	must.Get(copied.Ingest(t.Context(), allSlots, frames.recv, atOnce))
	for at := tuple.Revision(2); at <= source.Applied(); at++ {
		if !reflect.DeepEqual(must.Get(scanAll(t, copied, allSlots, at)), must.Get(scanAll(t, source, allSlots, at))) {
			t.Fatalf("the copy differs at revision %d", at)
		}
	}
}

func TestATimelineThatWasCutShortIsNotWhole(t *testing.T) {
	source := newStore(t, vfs.NewMem())
	for range 8000 {
		applyOne(source, change.Body{Kind: change.Tick})
	}
	var frames pipe
	must.Get(source.ExportTimeline(t.Context(), frames.send))
	copied, half := emptyAt(t, source), frames[:len(frames)/2]
	if _, err := copied.IngestTimeline(t.Context(), half.recv, atOnce); !errors.Is(err, errBadTransfer) {
		t.Fatalf("half of a transfer gave %v", err)
	}
	must.Get(copied.TimeAt(1))
	if copied.HasTimeline() {
		t.Error("a timeline with a hole counts as whole")
	}
	must.Get(copied.IngestTimeline(t.Context(), frames.recv, atOnce))
	if !copied.HasTimeline() || !source.HasTimeline() {
		t.Error("a whole timeline does not count as one")
	}
	if must.Do(copied.Reset(source.Checkpoint())); copied.HasTimeline() {
		t.Error("the timeline outlives a reset")
	}
}
