package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

var (
	benchTuples = flag.Int("tuples", 2_000_000, "relationships in the benchmarks' store")
	benchImport = flag.Int("import", 250_000, "relationships in each of their imports")
	benchMemory = flag.Int64("memory", 1<<30, "their store's memory budget, in bytes")
)

func benchDoc(n int) tuple.Object {
	r := rand.NewPCG(uint64(n), 1)
	a, b := r.Uint64(), r.Uint64()
	return tuple.Object{Type: "doc", ID: fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", a>>32, a>>16&0xffff, a&0xffff, b>>48, b&(1<<48-1))}
}

// benchTuple is the nth relationship of a document-sharing graph. Of each 16, nine are on three
// documents, three on a folder and four on a group.
func benchTuple(n int) (t tuple.Tuple) {
	r := rand.New(rand.NewPCG(uint64(n), 2))
	named := func(objectType string, n int) tuple.Object {
		return tuple.Object{Type: objectType, ID: fmt.Sprint(objectType[:1], n)}
	}
	block, i := n/16, n%16
	switch {
	case i < 9:
		t.Resource = benchDoc(block*3 + i/3)
	case i < 12:
		t.Resource = named("folder", block)
	default:
		t.Resource, t.Relation = named("group", block/16), "member"
		t.Subject.Object = named("user", (block/16*7919+block%16*4+i)%(*benchTuples/75+64))
		return t
	}
	t.Relation, t.Subject.Object = [...]string{"parent", "owner", "viewer"}[i%3], named("user", r.IntN(*benchTuples/75))
	switch {
	case i%3 == 0:
		t.Subject.Object = named("folder", r.IntN(block+1))
	case i%3 == 2 && r.IntN(2) == 0:
		t.Subject = tuple.Subject{Object: named("group", r.IntN(*benchTuples/256)), Relation: "member"}
	}
	return t
}

func applyOne(s *Store, body change.Body) {
	check(s.Apply([]change.Record{{Revision: s.Applied() + 1, Time: 1, Body: body}}, ident.AllSlots()))
}

// load imports the graph, and waits for the compactions that this causes.
func load(b *testing.B) *Store {
	s := must(Open(Config{FS: vfs.Default, Dir: b.TempDir(), MemoryBytes: *benchMemory}))
	b.Cleanup(func() { check(s.Close()) })
	applyOne(s, change.Body{Kind: change.Genesis, Cluster: testCluster})
	var sorting, staging, verifying, applying time.Duration
	timed := func(total *time.Duration, do func()) {
		start := time.Now()
		do()
		*total += time.Since(start)
	}
	for first := 0; first < *benchTuples; first += *benchImport {
		tuples := make([]tuple.Tuple, min(*benchImport, *benchTuples-first))
		for i := range tuples {
			tuples[i] = benchTuple(first + i)
		}
		share, spool := Share{ID: ImportID{byte(s.Applied()), byte(s.Applied() >> 8)}, Slots: ident.AllSlots(), Expires: 2}, s.NewSpool(testCluster)
		var frames pipe
		timed(&sorting, func() {
			for i := range tuples {
				check(spool.Add(&tuples[i]))
			}
			check(spool.Send(b.Context(), frames.send))
			check(spool.Close())
		})
		timed(&staging, func() { check(s.Stage(b.Context(), share, frames.recv)) })
		timed(&verifying, func() { must(s.FindExisting(b.Context(), []ImportID{share.ID}, share.Slots, s.Applied(), 1)) })
		timed(&applying, func() { applyOne(s, change.Body{Kind: change.Import, Data: share.ID.RecordData()}) })
		must(s.Sync())
	}
	time.Sleep(max(shortestGap, 2*time.Duration(s.compactions.lastStaging.Load())) + holdAfter + time.Second)
	for idle := 0; idle < 5; idle++ {
		if time.Sleep(100 * time.Millisecond); s.db.Metrics().Compact.NumInProgress > 0 {
			idle = 0
		}
	}
	m, n := s.db.Metrics(), time.Duration(*benchTuples)
	fmt.Printf("a tuple: sort %v, stage %v, verify %v, apply %v, compact %v; %d bytes; %d tables to read\n",
		sorting/n, staging/n, verifying/n, applying/n, m.Compact.Duration/n, m.Total().TablesSize/int64(n), m.ReadAmp())
	return s
}

func BenchmarkStore(b *testing.B) {
	s := load(b)
	docs := make([]ident.ID, *benchTuples/16*3)
	for i := range docs {
		docs[i] = testCluster.Of(benchDoc(i))
	}
	edges := 0
	readDoc := func(id ident.ID) {
		check(s.Edges(ByResource, "doc", id, s.Applied(), func(*Edge) Step { edges++; return Next }))
	}
	readDocs := func(b *testing.B) {
		b.ReportAllocs()
		misses := s.db.Metrics().BlockCache.Misses
		for edges = 0; b.Loop(); {
			readDoc(docs[rand.IntN(len(docs))])
		}
		if edges < 3*b.N {
			b.Fatalf("%d reads found %d edges", b.N, edges)
		}
		b.ReportMetric(float64(s.db.Metrics().BlockCache.Misses-misses)/float64(b.N), "blocks-read/op")
	}
	for _, id := range docs {
		readDoc(id)
	}
	b.Run("Edges", readDocs)
	b.Run("EdgesOfNothing", func(b *testing.B) {
		for b.Loop() {
			readDoc(ident.ID{Hi: rand.Uint64()})
		}
	})
	b.Run("Anchors", func(b *testing.B) {
		for edges = 0; b.Loop(); {
			check(s.Anchors(ByResource, "doc", ident.AllSlots(), s.Applied(), func(ident.ID, *Edge) Step { edges++; return Next }))
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(edges), "ns/edge")
	})
	// Each call applies 20 writes of 3 updates.
	batches := make([][]change.Record, 5000)
	for i := range batches {
		for range 20 {
			record := change.Record{Time: 1, Body: change.Body{Kind: change.Write}}
			for range 3 {
				record.Updates = append(record.Updates, tuple.Update{Tuple: benchTuple(rand.IntN(*benchTuples))})
			}
			batches[i] = append(batches[i], record)
		}
	}
	apply := func(n int) {
		batch := batches[n%len(batches)]
		for i := range batch {
			batch[i].Revision = s.Applied() + 1 + tuple.Revision(i)
		}
		check(s.Apply(batch, ident.AllSlots()))
	}
	b.Run("EdgesBesideWrites", func(b *testing.B) {
		var writer sync.WaitGroup
		defer writer.Wait()
		done := make(chan struct{})
		defer close(done)
		writer.Go(func() {
			for n, ticks := 0, time.Tick(4*time.Millisecond); ; n++ {
				select {
				case <-ticks:
					apply(n)
				case <-done:
					return
				}
			}
		})
		readDocs(b)
	})
	b.Run("Apply", func(b *testing.B) {
		for n := 0; b.Loop(); n++ {
			apply(n)
		}
		b.ReportMetric(float64(b.N*60)/b.Elapsed().Seconds(), "tuples/s")
	})
}
