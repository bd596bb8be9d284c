package api_test

import (
	"slices"
	"sync"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// startLoaded starts one node that holds n viewers, each of a document of their own.
func startLoaded(b *testing.B, n int) (*testcluster.Client, *v1.ZedToken) {
	_, c, loaded := startLoadedCluster(b, n)
	return c, loaded
}

func startLoadedCluster(b *testing.B, n int) (*testcluster.Cluster, *testcluster.Client, *v1.ZedToken) {
	cluster := testcluster.Start(b, testcluster.Options{Loopback: true, MemoryBytes: 1 << 30})
	c := cluster.Nodes[0].Client()
	c.MustWriteSchema(documents)
	return cluster, c, must.Get(importAll(b, c, numbered("doc:d%[1]d#viewer@user:u%[1]d", n)...))
}

func reportRate(b *testing.B, n int, unit string) {
	b.ReportMetric(float64(n*b.N)/b.Elapsed().Seconds(), unit)
}

// BenchmarkWatch reads a backlog of writes of one relationship each, the worst case for a watcher.
func BenchmarkWatch(b *testing.B) {
	const writes = 100_000
	c, start := startLoaded(b, 1)
	var writers sync.WaitGroup
	for share := range slices.Chunk(numbered("doc:w%d#viewer@user:ana", writes), writes/200) {
		writers.Go(func() {
			for _, text := range share {
				must.Get(c.Write(b.Context(), testcluster.Touch(text)))
			}
		})
	}
	writers.Wait()
	for b.Loop() {
		watch := must.Get(c.Watch(b.Context(), &v1.WatchRequest{OptionalStartCursor: start}))
		for range writes {
			must.Get(watch.Recv())
		}
	}
	reportRate(b, writes, "writes/s")
}

func BenchmarkExport(b *testing.B) {
	const rows = 200_000
	c, loaded := startLoaded(b, rows)
	for b.Loop() {
		must.Get(drain(c.ExportBulkRelationships(b.Context(), &v1.ExportBulkRelationshipsRequest{Consistency: wire.AtLeast(loaded)})))
	}
	reportRate(b, rows, "rows/s")
}

func BenchmarkLargestDelete(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		c, _ := startLoaded(b, write.MaxDeleteCount)
		b.StartTimer()
		deleted := must.Get(c.DeleteRelationships(b.Context(), &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}))
		if c.MustAllow(wire.AtLeast(deleted.DeletedAt), "doc:d7#view@user:u7") || deleted.RelationshipsDeletedCount != write.MaxDeleteCount {
			b.Fatalf("got %v", deleted)
		}
	}
}
