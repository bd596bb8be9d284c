package simulated

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/list"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of the random cases")
	seedCount = flag.Uint64("seeds", 8, "number of random cases for each shape of cluster")
)

// shapes are the clusters on which every answer must be the same.
func shapes() map[string]testcluster.Options {
	return map[string]testcluster.Options{
		"one node":         {},
		"one wide cell":    {Nodes: 5},
		"merged at once":   {Nodes: 3, Configure: func(c *node.Config) { c.MergeRows = 1 }},
		"hardly any cache": {Nodes: 3, MemoryBytes: 1},
		"regions of cells": {Regions: 3, Nodes: 4, Cells: 2},
		"no skeleton":      withThresholds(check.Thresholds{SkeletonBytes: 1}),
		"short results":    withThresholds(check.Thresholds{SkeletonBytes: 1, HaloBytes: 2500, ResultBytes: 100, AlwaysAsk: true}),
		"no copies":        withThresholds(check.Thresholds{AlwaysAsk: true, NoSubjects: true}),
		"reading ahead":    withThresholds(check.Thresholds{QuickSteps: 1, RoundLists: 1, SkeletonBytes: 1, AlwaysAsk: true}),
		"short runs":       withThresholds(check.Thresholds{QuickSteps: 3, Limits: list.Limits{Resource: 1, Subject: 1}}),
		"every probe":      withThresholds(check.Thresholds{QuickSteps: 3, NoSubjects: true, Limits: list.Limits{Resource: 1, Subject: 1}}),
		"widened lists":    withThresholds(check.Thresholds{SkeletonBytes: 1, AlwaysAsk: true, Probes: 1, Limits: list.Limits{Resource: 1, Subject: 1}}),
	}
}

// withThresholds has small graphs take the paths that are meant for large ones.
func withThresholds(t check.Thresholds) testcluster.Options {
	return testcluster.Options{Nodes: 3, Configure: func(c *node.Config) { c.Thresholds = t }}
}

func TestRandomCasesMatchTheReference(t *testing.T) {
	onEachShape(t, shapes(), func(t *testing.T, cluster *testcluster.Cluster) {
		r := newReplay(t, cluster)
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			kind := randomcase.Options{Acyclic: seed%3 == 0, FailingConditions: seed%4 == 0, Now: r.now}
			r.warm = seed%2 == 0
			r.run(randomcase.Generate(seed, kind), kind.Acyclic, seed%4 == 1)
		}
		r.warm = false
		for _, c := range randomcase.Shapes() {
			r.run(c, false, false)
		}
	})
}

// awaitWarm waits until every node has read its lists, after which it takes those that it lacks for empty.
func awaitWarm(cluster *testcluster.Cluster) {
	for _, p := range cluster.Nodes {
		cluster.Await(p.Name+" to warm", func() bool { return !p.Node.Engine.Stats().Warming })
	}
}

func TestDeepNesting(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		newReplay(t, cluster).run(randomcase.Deep(1000), true, false)
	})
}

func TestMoreThan65535EdgesOnOneRelation(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		newReplay(t, cluster).run(randomcase.Wide(), true, false)
	})
}

// replay plays cases on one cluster, through nodes picked at random.
type replay struct {
	t       *testing.T
	cluster *testcluster.Cluster
	clients []*testcluster.Client
	random  *rand.Rand
	now     tuple.Time
	// warm has the nodes read their lists once a case's first graph is written. Otherwise most cases end before that.
	warm bool
}

func newReplay(t *testing.T, cluster *testcluster.Cluster) *replay {
	r := &replay{
		t: t, cluster: cluster, random: rand.New(rand.NewPCG(*firstSeed, 0)), now: tuple.TimeOf(time.Now()),
	}
	for _, p := range r.cluster.Nodes {
		r.clients = append(r.clients, p.Client())
	}
	return r
}

func (r *replay) anyClient() *testcluster.Client { return r.clients[r.random.IntN(len(r.clients))] }

// run checks every query at each step's snapshot twice: when it is the newest, and again once it is history.
func (r *replay) run(c *randomcase.Case, exactMissing, restart bool) {
	history := reference.New()
	var tokens []*v1.ZedToken
	var written []tuple.Update
	for i, step := range c.Steps {
		if step.Schema != nil {
			tokens = append(tokens, r.cluster.Nodes[r.random.IntN(len(r.clients))].MustStoreSchema(step.Schema.Text))
		} else {
			tokens = append(tokens, r.anyClient().MustWrite(step.Updates))
		}
		written = append(written, step.Updates...)
		step.Record(history, testcluster.Revision(tokens[i]))
		if r.warm && i == 1 {
			awaitWarm(r.cluster)
		}
		if restart && i == len(c.Steps)/2 {
			r.restartOne()
		}
		if isCompared(c, i) {
			r.compare(c, i, history, wire.AtLeast(tokens[i]), exactMissing)
		}
	}
	for i, token := range tokens {
		if isCompared(c, i) {
			r.compare(c, i, history, wire.Exactly(token), exactMissing)
		}
	}
	removeAll(r.anyClient(), written)
}

// isCompared leaves out most steps of a long load, at each of which the reference takes seconds.
func isCompared(c *randomcase.Case, step int) bool {
	return len(c.Steps) < 100 || step == 20 || step >= len(c.Steps)-2
}

func (r *replay) restartOne() {
	p := r.cluster.Nodes[r.random.IntN(len(r.cluster.Nodes))]
	p.Crash()
	p.Start()
	r.cluster.AwaitServing()
}

func (r *replay) compare(c *randomcase.Case, step int, history *reference.History, at *v1.Consistency, exactMissing bool) {
	request := &v1.CheckBulkPermissionsRequest{Consistency: at}
	for _, q := range c.Queries {
		request.Items = append(request.Items, bulkItem(r.t, q))
	}
	reply, err := r.anyClient().CheckBulkPermissions(r.t.Context(), request, grpc.WaitForReady(true))
	if err != nil {
		r.t.Fatalf("%s, step %d: %v", c.Name, step, err)
	}
	revision := testcluster.Revision(reply.CheckedAt)
	if exact := at.GetAtExactSnapshot(); exact != nil && revision != testcluster.Revision(exact) ||
		exact == nil && revision < testcluster.Revision(at.GetAtLeastAsFresh()) {
		r.t.Fatalf("%s, step %d: asked for %v, and was answered at revision %d", c.Name, step, at, revision)
	}
	evaluator := history.At(revision, r.now)
	for i, q := range c.Queries {
		want, wantErr := evaluator.Check(q)
		got, gotErr := testcluster.ResultOf(reply.Pairs[i].GetItem()), status.ErrorProto(reply.Pairs[i].GetError())
		if status.Code(gotErr) != status.Code(wantErr) || got.Answer != want.Answer ||
			exactMissing && !slices.Equal(got.Missing, want.Missing) {
			r.t.Fatalf("%s, step %d, %v:\n%s is %v, %v; the reference says %v, %v\n%s",
				c.Name, step, at, q, got, gotErr, want, wantErr, c.Describe(step+1))
		}
	}
}
