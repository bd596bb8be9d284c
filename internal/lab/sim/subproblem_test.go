package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	querycheck "quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
)

// TestSubproblemSeeds runs every fourth seed with a mesh on nodes that have no skeleton, and with owners that trail the log.
func TestSubproblemSeeds(t *testing.T) {
	for seed := *firstSeed + -*firstSeed%4; seed < *firstSeed+*seedCount; seed += 4 {
		run(t, fmt.Sprint(seed), &world{seed: seed, alwaysAsks: true, mesh: &meshRun{noSkeleton: true}})
	}
}

// configureSubproblems gives some regions a whole halo, and others none or short results, so that chains and cycles cross nodes.
func configureSubproblems(c *node.Config) {
	region := slices.Index(netem.Regions(), c.Self.Region)
	c.Thresholds.SkeletonBytes = 1
	c.Thresholds.HaloBytes = []int{1 << 20, 1 << 20, 1, 1, 1 << 20}[region]
	c.Thresholds.ResultBytes = []int{0, 0, 0, 0, 256}[region]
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
	w.mesh.keepsSchema.Store(false)
	w.mesh.importsRest.Store(false)
	w.runFaults(faults, 2)
}
