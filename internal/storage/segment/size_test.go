package segment

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

func (m model) with(t tuple.Tuple, sides ...row.Side) model {
	for _, side := range sides {
		anchor, _ := side.Ends(&t.Key)
		m = append(m, modelRow{position: row.AppendPosition(nil, side, testLayout.Cluster.Of(*anchor), &t.Key), value: row.AppendValue(nil, side, &t), revision: 1000, Tuple: t})
	}
	return m
}

func (m model) sorted() model {
	slices.SortFunc(m, func(a, b modelRow) int { return bytes.Compare(a.position, b.position) })
	return m
}

func modelOfWorkload(name string, tuples int64) (m model, _ Layout) {
	world := must.Get(workload.New(workload.Spec{Workload: name, Seed: 1, Tuples: tuples}))
	for t := range world.Part("", 0, 1) {
		m = m.with(world.Spell(t), row.Sides[:]...)
	}
	return m.sorted(), Layout{Cluster: testLayout.Cluster, Plan: plan.Compile(must.Get(schema.Compile(world.Schema()))), Limits: list.DefaultLimits}
}

func TestWhatATupleTakes(t *testing.T) {
	t.Parallel()
	for name, mostBytes := range map[string]int{"quillhouse": 33, "long-names": 57} {
		m, layout := modelOfWorkload(name, 50_000)
		data := m.encode(layout)
		if err := m.compareRows(must.Get(open(data))); err != nil || len(data) > mostBytes*len(m)/2 {
			t.Errorf("%s takes %d bytes a tuple, want at most %d (%v)", name, 2*len(data)/len(m), mostBytes, err)
		}
	}
}

// oneGroup has members who are named like e-mail addresses.
func oneGroup(members int) (m model) {
	for i := range members {
		m = m.with(tuple.MustParse(fmt.Sprintf("team:all#member@user:someone_%d=example_com", i)), row.ByResource)
	}
	return m.sorted()
}

func TestASeekInALongAnchorThatHasBeenSearchedReadsOneBlock(t *testing.T) {
	m := oneGroup(20_000)
	s := must.Get(open(m.encode(testLayout)))
	file := s.file.(*memFile)
	for _, searched := range []bool{false, true} {
		for i := 0; i < len(m); i += 97 {
			var c Cursor
			before := file.reads
			c.Reset(s)
			if c.Seek(m[i].position); m.at(&c, i) != nil || searched && file.reads > before+1 {
				t.Fatalf("row %d took %d reads: %v", i, file.reads-before, m.at(&c, i))
			}
		}
	}
}

// BenchmarkFormats gives the time for each tuple, or for each seek.
func BenchmarkFormats(b *testing.B) {
	for _, name := range []string{"quillhouse", "long-names", "one-group"} {
		m, layout := oneGroup(200_000), testLayout
		if name != "one-group" {
			m, layout = modelOfWorkload(name, 400_000)
		}
		s := must.Get(open(m.encode(layout)))
		var c Cursor
		run := func(work string, count int, do func()) {
			b.Run(name+"/"+work, func(b *testing.B) {
				for b.Loop() {
					c.Reset(s)
					do()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/op")
				b.ReportMetric(float64(s.SizeBytes)/float64(len(m)/2), "B/tuple")
			})
		}
		merge := func(like *Segment) {
			w := NewWriter(io.Discard, layout)
			for w.Like, _ = like, c.Seek(nil); c.Valid(); {
				if !w.Copy(&c, nil, false) {
					w.Add(c.Position(), c.Value(), c.Revision())
					c.Next()
				}
			}
			must.Do(w.Finish())
		}
		run("rewrite", len(m)/2, func() { merge(nil) })
		run("copy", len(m)/2, func() { merge(s) })
		run("scan", len(m)/2, func() {
			for c.Seek(nil); c.Next(); {
			}
		})
		run("load", len(m)/2, func() {
			for _, table := range s.Tables {
				must.Do(table.Load(b.Context(), func() {}))
				table.Unload()
			}
		})
		run("copy-with-lists", len(m)/2, func() {
			for _, table := range s.Tables {
				must.Do(table.Load(b.Context(), func() {})) // Only the first does anything.
			}
			w := writerOver(s, io.Discard, Numbers{})
			for w.Layout, _ = layout, c.Seek(nil); c.Valid(); {
				w.Copy(&c, nil, false)
			}
			must.Do(w.Finish())
		})
		for _, table := range s.Tables {
			table.Unload()
		}
		var lists ListReader
		run("cold-list", 1, func() {
			position := m[rand.N(len(m)/2)].position
			must.Get(lists.Get(s.Table(position[:row.TableLen(position)]), row.AnchorOf(position)))
		})
		run("seek", 1, func() { c.Seek(m[rand.N(len(m))].position) })
	}
}

// heapWatcher notes the most live heap at any write. It spoils what it is given, as a vfs.File may.
type heapWatcher struct{ most uint64 }

func (h *heapWatcher) Write(p []byte) (int, error) {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	h.most = max(h.most, m.HeapAlloc)
	clear(p)
	return len(p), nil
}

func TestWritingALongListTakesLittleMoreHeapThanItsSize(t *testing.T) {
	const subgroups = 400_000
	var before, during heapWatcher
	must.Get(before.Write(nil))
	w := NewWriter(&during, testLayout)
	for i := range subgroups {
		r := model(nil).with(tuple.Tuple{Key: tuple.Key{
			Resource: tuple.Object{Type: "team", ID: "all"}, Relation: "member",
			Subject: tuple.Subject{Object: tuple.Object{Type: "team", ID: strconv.Itoa(1e6 + i)}, Relation: "member"},
		}}, row.ByResource)[0]
		w.Add(r.position, r.value, 1)
	}
	must.Do(w.Finish())
	if entries := w.footer.Tables[0].Entries; entries != subgroups {
		t.Errorf("after it was written, the list had %d entries", entries)
	}
	if grown := int(during.most - before.most); grown > 2*subgroups*row.IDBytes {
		t.Errorf("a list of %d bytes took %d", subgroups*row.IDBytes, grown)
	}
}
