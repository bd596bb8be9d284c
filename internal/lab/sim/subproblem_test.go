package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/disk"
	querycheck "quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/server/node"
)

// TestSubproblemSeeds runs every fourth seed with a mesh on nodes that have no skeleton, and with owners that trail the log.
func TestSubproblemSeeds(t *testing.T) {
	for seed := *firstSeed + -*firstSeed%4; seed < *firstSeed+*seedCount; seed += 4 {
		run(t, fmt.Sprint(seed), &world{seed: seed, alwaysAsks: true, mesh: &meshRun{noSkeleton: true}})
	}
}

// configureSubproblems gives some regions a whole halo, and others homes, none or short results, so that chains and cycles cross nodes.
func configureSubproblems(c *node.Config) {
	region := slices.Index(netem.Regions(), c.Self.Region)
	c.Thresholds.SkeletonBytes = 1
	c.Thresholds.HaloBytes = []int{1 << 20, 1 << 20, 1, 1, 1 << 20}[region]
	c.Thresholds.ResultBytes = []int{0, 0, 0, 0, 256}[region]
	c.Thresholds.AlwaysHomes = region == 1
}

// runSubproblemFaults waits until each path has been taken, and then runs two faults.
func (w *world) runSubproblemFaults() {
	w.awaitOnSomeNode("a result from a peer", func(s querycheck.Stats) bool { return s.Asked > 0 && s.Solved > 0 })
	w.awaitOnSomeNode("a halo", func(s querycheck.Stats) bool { return s.Halo.Lists > 0 })
	w.awaitOnSomeNode("a result from the cache", func(s querycheck.Stats) bool { return s.Cached > 0 })
	w.awaitOnSomeNode("a result that a write had overtaken", func(s querycheck.Stats) bool { return s.Stale > 0 })
	// Each kind of change ends ranges that the others would have to, so writes and imports also get some time alone.
	w.mesh.keepsSchema.Store(true)
	w.mesh.importsRest.Store(true)
	time.Sleep(8 * time.Second)
	for range 3 {
		w.mesh.editsRest.Store(true)
		time.Sleep(2 * time.Second)
		w.mesh.importsRest.Store(false)
		time.Sleep(4 * time.Second)
		w.mesh.importsRest.Store(true)
		w.mesh.editsRest.Store(false)
		time.Sleep(2 * time.Second)
	}
	w.awaitOnSomeNode("a search at a home", func(s querycheck.Stats) bool { return s.Homes.Searched > 0 })
	w.awaitOnSomeNode("a search of its own halo", func(s querycheck.Stats) bool { return s.Searched > 0 })
	w.restartWithOldHalo("a stale one", true, func(saved []byte) []byte { return saved })
	w.restartWithOldHalo("a damaged one", false, w.withoutNesting)
	w.restartWithOldHalo("one of another history", false, w.redated)
	w.moveSlots()
	w.mesh.keepsSchema.Store(false)
	w.mesh.editsRest.Store(true)
	time.Sleep(8 * time.Second)
	w.mesh.editsRest.Store(false)
	w.mesh.importsRest.Store(false)
	w.runFaults(faults, 2)
}

// checkOn sends one node checks of its own for a while.
func (w *world) checkOn(p *testcluster.Process, duration time.Duration) {
	ctx, stop := context.WithTimeout(w.Context(), duration)
	defer stop()
	w.checkMesh(ctx, randomcase.Mesh{Rand: w.random}, []*testcluster.Client{p.Client()})
}

// restartWithOldHalo gives a node what edit makes of a halo that it saved before the last changes to the mesh.
func (w *world) restartWithOldHalo(what string, isUsed bool, edit func([]byte) []byte) {
	p := w.Nodes[0]
	w.restartWithOldFile(p, halo.FileName, what, edit)
	w.Await("the halo", func() bool { return p.Node.Engine.Stats().Halo.Filled })
	w.checkOn(p, time.Second)
	w.mesh.editsRest.Store(false)
	if s := p.Node.Engine.Stats().Halo; s.Restored > 0 != isUsed {
		w.Errorf("%s has a halo of %+v", p.Name, s)
	}
}

// restartWithOldFile leaves the mesh's edits resting.
func (w *world) restartWithOldFile(p *testcluster.Process, name, what string, edit func([]byte) []byte) {
	w.note("%s restarts with %s for its %s", p.Name, what, name)
	path := p.Disk.PathJoin(testcluster.Dir, name)
	w.Await("the "+name+" to be saved", func() bool { _, err := p.Disk.Stat(path); return err == nil })
	saved := must.Get(disk.ReadFile(p.Disk, path))
	time.Sleep(time.Second)
	w.mesh.editsRest.Store(true) // They would soon replace every list.
	time.Sleep(time.Second)
	saved = edit(saved)
	must.Get(p.Node.Replica.Store().Sync())
	p.Crash()
	file := must.Get(p.Disk.Create(path, vfs.WriteCategoryUnspecified))
	must.Get(file.Write(saved))
	must.Do(file.Close())
	p.Start()
}

// withoutNesting changes the tag of the teams' links, which leaves a saved halo well formed.
func (w *world) withoutNesting(saved []byte) []byte {
	tag := uint64(w.Nodes[0].Node.Replica.Head().Plan.Type("team").Relation("member").Usersets[0].Tag)
	for _, count := range []byte{2, 3} {
		saved = bytes.ReplaceAll(saved, binary.AppendUvarint([]byte{2*count + 1}, tag), binary.AppendUvarint([]byte{2*count + 1}, tag^1))
	}
	return saved
}

// redated gives a saved file the present revision, as if another history had reached that with other lists.
func (w *world) redated(saved []byte) []byte {
	le, start := binary.LittleEndian, bytes.IndexByte(saved, '\n')+1
	end := start + 4 + int(le.Uint32(saved[start:]))
	var description map[string]any
	must.Do(cbor.Unmarshal(saved[start+4:end], &description))
	description["Revision"] = w.Nodes[0].Node.Replica.Head().Revision
	described := must.Get(cbor.Marshal(description))
	saved = slices.Concat(saved[:start], le.AppendUint32(nil, uint32(len(described))), described, saved[end:len(saved)-crc32.Size])
	return le.AppendUint32(saved, crc32.Checksum(saved, crc32.MakeTable(crc32.Castagnoli)))
}

// moveSlots has a node join the first cell. It reads its halo while the slots move, and the others keep theirs.
func (w *world) moveSlots() {
	w.note("a node joins")
	w.mesh.editsRest.Store(true)
	defer w.mesh.editsRest.Store(false)
	time.Sleep(time.Second)
	first := w.Nodes[0]
	before, joiner := first.Node.Engine.Stats().Halo, w.AddNode(first.Region+"-new", first.Region, first.Cell)
	w.AwaitSettled()
	w.Await("the new node's halo", func() bool { s := joiner.Node.Engine.Stats().Halo; return s.Filled && s.Lists > 0 })
	w.checkOn(joiner, 2*time.Second)
	if after := first.Node.Engine.Stats().Halo; int(after.Read-before.Read) > before.Lists/2 {
		w.Errorf("the halo of %s went from %+v to %+v", first.Name, before, after)
	}
}
