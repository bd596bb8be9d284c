package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
)

// writeDocuments writes a segment of documents with four viewers each, and returns their IDs.
func writeDocuments(path string, count int) (anchors []ident.ID) {
	type document struct {
		key  []byte
		name string
	}
	documents := make([]document, count)
	for i := range documents {
		name := fmt.Sprintf("%032x", i)
		anchors = append(anchors, ident.Of(testLayout.Cluster, "doc", name))
		documents[i] = document{row.AppendID(nil, anchors[i]), name}
	}
	slices.SortFunc(documents, func(a, b document) int { return bytes.Compare(a.key, b.key) })
	file := must.Get(vfs.Default.Create(path, vfs.WriteCategoryUnspecified))
	w, t := NewWriter(file, testLayout), tuple.MustParse("doc:plan#rel0@user:ana")
	for _, d := range documents {
		for viewer := range 4 {
			t.Resource.ID, t.Subject.ID = d.name, fmt.Sprintf("%032x", viewer)
			w.Add(row.AppendPosition(nil, row.ByResource, row.ReadID(d.key), &t.Key), row.AppendValue(nil, row.ByResource, &t), 1)
		}
	}
	must.Do(w.Finish())
	must.Do(file.Sync())
	must.Do(file.Close())
	return anchors
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkColdLists reads lists from a real disk on one thread.
func BenchmarkColdLists(b *testing.B) {
	const listsPerRound = 3072
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	path := b.TempDir() + "/segment"
	anchors := writeDocuments(path, 2_000_000)
	for _, c := range []struct {
		name           string
		readers, batch int
		direct, cached bool
	}{
		{"one-by-one", 1, 1, false, false},
		{"48-readers", 48, 1, false, false},
		{"batches-of-16", 1, 16, false, false},
		{"batches-of-64", 1, 64, false, false},
		{"direct-batches-of-16", 1, 16, true, false},
		{"direct-batches-of-64", 1, 64, true, false},
		{"cached", 1, 64, false, true},
	} {
		b.Run(c.name, func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
			file := must.Get(disk.Local().Open(path, vfs.RandomReadsOption))
			s := must.Get(Open(file, must.Get(file.Stat()).Size(), testLayout.Cluster))
			defer s.Release()
			if c.cached {
				must.Do(s.Verify(b.Context()))
			}
			var cpu, elapsed time.Duration
			readers := make([]ListReader, c.readers)
			for b.Loop() {
				if !c.cached {
					must.Do(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
				}
				cpuBefore, began := cpuTime(), time.Now()
				var reading sync.WaitGroup
				for i := range readers {
					reading.Go(func() {
						for range listsPerRound / c.readers / c.batch {
							readLists(&readers[i], s.Tables[0], anchors, c.batch, c.direct)
						}
					})
				}
				reading.Wait()
				cpu, elapsed = cpu+cpuTime()-cpuBefore, elapsed+time.Since(began)
			}
			readers[0].Batch.Close()
			b.ReportMetric(float64(cpu)/float64(b.N*listsPerRound), "cpu-ns/list")
			b.ReportMetric(float64(b.N*listsPerRound)/elapsed.Seconds(), "lists/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func readLists(reader *ListReader, t *Table, anchors []ident.ID, count int, direct bool) {
	defer reader.Batch.Reset()
	batch := make([]ident.ID, count)
	for i := range batch {
		batch[i] = anchors[rand.IntN(len(anchors))]
		reader.Batch.Add(t, batch[i])
	}
	reader.Batch.Read(direct)
	for _, anchor := range batch {
		if must.Get(reader.Get(t, anchor)).Count() != 4 {
			panic("a list lacks its viewers")
		}
	}
}
