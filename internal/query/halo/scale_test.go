package halo

import (
	"context"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

var (
	scaleLists = flag.Int("lists", 1_000_000, "about how many lists BenchmarkFill reads")
	scaleSaves = flag.Bool("saves", true, "whether BenchmarkFill also saves and restores its halo")
)

// forest is a Source that computes each list from its object's ID. Half of all lists are empty, and a root leads to 14 objects.
type forest struct {
	plan  *plan.Plan
	roots int
}

const forestBytesPerList = 40

func (f *forest) Scope() (Scope, bool) {
	return Scope{Types: []string{"folder"}, Slots: slotRange(0, 1), MaxBytes: forestBytesPerList * *scaleLists}, true
}

func (f *forest) EachOwnEdge(_ context.Context, _ replica.EdgeQuery, _ ident.SlotSet, visit func([]list.Edge) error) (err error) {
	random, edges := rand.NewPCG(1, 1), make([]list.Edge, 1000)
	for n := 0; n < f.roots && err == nil; n += len(edges) {
		for i := range edges {
			edges[i] = list.Edge{Kind: f.plan.Kinds[0], Subject: ident.ID{Hi: random.Uint64(), Lo: random.Uint64()}}
		}
		err = visit(edges)
	}
	return err
}

func (f *forest) Read(_ context.Context, _ *replica.Snapshot, readings []Reading, _ int) {
	var builder list.Builder
	var lists list.List
	for i := range readings {
		var random rand.PCG
		random.Seed(readings[i].ID.Hi, readings[i].ID.Lo)
		for range [14]int{7: 1, 1, 1, 2, 2, 3, 3}[random.Uint64()%14] {
			builder.Add(list.Entry{Tag: f.plan.Kinds[0].Tag, ID: ident.ID{Hi: random.Uint64(), Lo: random.Uint64()}, Limit: math.MaxInt})
		}
		start := len(lists)
		lists = append(lists, builder.Finish()...)
		readings[i].Outcome, readings[i].List = Given, lists[start:]
	}
}

func (*forest) EachEdge(context.Context, replica.EdgeQuery, func([]list.Edge) error) error {
	return nil
}
func (*forest) Identify(context.Context, tuple.Revision) (string, error) { return "", nil }
func (*forest) Reserve(int)                                              {}
func (*forest) Replay(context.Context, tuple.Revision, *replica.Snapshot, func(*list.Resolved) error) error {
	return nil
}

// BenchmarkFill times a node's own part in reading a halo. One of 96 nodes that hold 30 billion relationships has 280 million lists.
func BenchmarkFill(b *testing.B) {
	source := &forest{plan.Compile(must.Get(schema.Compile(folderSchema))), *scaleLists / 14}
	fill := func(config Config, isDone func(State) bool) (State, time.Duration) {
		h, began := New(config), time.Now()
		h.Reset(&replica.Snapshot{Revision: 1, SchemaRevision: 1, Plan: source.plan})
		ctx, stop := context.WithCancel(b.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { h.Run(ctx) })
		for !h.State().Filled {
			time.Sleep(10 * time.Millisecond)
		}
		took := time.Since(began)
		for !isDone(h.State()) {
			time.Sleep(10 * time.Millisecond)
		}
		return h.State(), took
	}
	for b.Loop() {
		config := Config{Source: source, MemoryBytes: forestBytesPerList * *scaleLists, Pacer: func() func() { return func() {} }, Logger: slog.New(slog.DiscardHandler)}
		if *scaleSaves {
			config.FS, config.Dir = vfs.Default, b.TempDir()
		}
		s, took := fill(config, func(s State) bool { return s.Saves > 0 || !*scaleSaves })
		b.ReportMetric(float64(s.Lists), "lists")
		b.ReportMetric(float64(s.Bytes)/float64(s.Lists), "B/list")
		b.ReportMetric(float64(took)/float64(s.Lists), "ns/list-read")
		if *scaleSaves {
			s, took = fill(config, func(State) bool { return true })
			b.ReportMetric(float64(took)/float64(s.Restored), "ns/list-restored")
		}
	}
}
