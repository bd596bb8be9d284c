package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// TestSavedSkeletonSeeds runs every fourth seed with a mesh, on a node that restarts with old files.
func TestSavedSkeletonSeeds(t *testing.T) {
	for seed := *firstSeed + -*firstSeed%4; seed < *firstSeed+*seedCount; seed += 4 {
		run(t, fmt.Sprint(seed), &world{seed: seed, alwaysAsks: true, mesh: &meshRun{restores: true}})
	}
}

// runRestores has something happen between each save and the restart after it.
func (w *world) runRestores() {
	w.mesh.keepsSchema.Store(true)
	w.mesh.importsRest.Store(true)
	after := func(event func()) func([]byte) []byte {
		return func(saved []byte) []byte { event(); return saved }
	}
	first := w.Nodes[0]
	w.restartWithOldSkeleton("a stale one", true, after(func() {}))
	w.restartWithOldSkeleton("one from before imports and moved slots", true, after(func() {
		w.mesh.importsRest.Store(false)
		w.AddNode(first.Region+"-new", first.Region, first.Cell)
		w.AwaitSettled()
		w.Await("an import", func() bool { return first.Node.Engine.Stats().Skeleton.Behind })
		w.mesh.importsRest.Store(true)
		time.Sleep(time.Second)
	}))
	w.restartWithOldSkeleton("a damaged one", false, w.withObjectsRenamed)
	w.restartWithOldSkeleton("one of another history", false, w.redated)
	w.restartWithOldSkeleton("one of an earlier schema", true, after(func() {
		before := first.Node.Replica.Head().SchemaRevision
		w.mesh.keepsSchema.Store(false)
		w.Await("a new schema", func() bool { return first.Node.Replica.Head().SchemaRevision > before })
		w.mesh.keepsSchema.Store(true)
	}))
}

func (w *world) restartWithOldSkeleton(what string, isUsed bool, edit func([]byte) []byte) {
	p := w.Nodes[0]
	links(w.Nodes, processes{p}, func(a, b *testcluster.Process) {
		if a.Region == b.Region {
			w.Network.Delay(a.Name, b.Name, 5*time.Millisecond) // Or it would never be seen to read an import.
		}
	})
	w.restartWithOldFile(p, skeleton.FileName, what, edit)
	w.Await("the skeleton", func() bool { s := p.Node.Engine.Stats().Skeleton; return s.Objects > 0 && !s.Reading })
	w.checkOn(p, time.Second)
	w.mesh.editsRest.Store(false)
	if s := p.Node.Engine.Stats(); s.Skeleton.Restored != isUsed || s.Batched == 0 {
		w.Errorf("%s has decided %d checks by a skeleton of %+v", p.Name, s.Batched, s.Skeleton)
	}
}

// withObjectsRenamed changes some objects' IDs, which leaves a saved skeleton well formed. An early save has no team.
func (w *world) withObjectsRenamed(saved []byte) []byte {
	for _, kind := range []string{"team", "group", "folder", "user"} {
		id := func(name string) []byte {
			return binary.NativeEndian.AppendUint64(nil, w.Nodes[0].Node.Replica.Cluster().Of(tuple.Object{Type: kind, ID: name}).Hi)
		}
		renamed := saved
		for n := range 32 {
			renamed = bytes.ReplaceAll(renamed, id(fmt.Sprint(n)), id(fmt.Sprint("other", n)))
		}
		if !bytes.Equal(renamed, saved) {
			return renamed
		}
	}
	w.Fatal("the saved skeleton has nothing to rename")
	return nil
}
