package sim

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

// TestDeclarationSeeds declares a rollback while the nodes run and take writes, and perhaps as the
// leader changes. Once the command has succeeded, every node has a new ID, and no token is misread.
func TestDeclarationSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSeed(t, fmt.Sprint(seed), seed, func(t *testing.T) {
			r := &rollbacks{world: &world{T: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), began: time.Now()}}
			r.start()
			for range 2 {
				r.putBack()
				r.whileWriting(r.declare)
				r.keepSaved()
				r.judgeTokens()
			}
		})
	}
}

func (r *rollbacks) declare() {
	admin, before := r.Admin(), r.Nodes[0].Node.ClusterID()
	var command sync.WaitGroup
	var err error
	command.Go(func() { err = admin.Rollback(r.Context()) })
	if r.random.IntN(2) == 0 {
		time.Sleep(between(r.random, 0, 2*time.Second))
		heal := r.deposeLeader()
		time.Sleep(3 * time.Second)
		heal()
	}
	if command.Wait(); err != nil {
		r.note("the command fails: %v", err)
		r.AwaitServing()
		if err := admin.Rollback(r.Context()); err != nil {
			r.Fatal(err)
		}
	}
	for _, p := range r.Nodes {
		if id := p.Node.ClusterID(); id == before && p.Node.API.Serving() {
			r.Errorf("%s still answers for the cluster %s", p.Name, id)
		}
	}
	r.AwaitServing()
}
