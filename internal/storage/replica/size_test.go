package replica_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/list"
)

// fullRows plain relationships fill an object.
const fullRows = 1 << 14

// withSmallObjects runs a test on a cell of two nodes, so that one must ask the other for an object's size.
func withSmallObjects(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	options := testcluster.Options{Nodes: 2, Cells: 1, Configure: func(c *node.Config) {
		c.Thresholds.Limits = list.DefaultLimits
		c.Thresholds.Limits.ObjectBytes = 16 * fullRows
	}}
	testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		c.Nodes[0].Client().MustWriteSchema("definition user {}\ndefinition group { relation member: user }\ndefinition doc { relation viewer: user | group#member }")
		test(t, c)
	})
}

// grants returns updates that share a document with a range of groups.
func grants(doc string, from, count int) (updates []tuple.Update) {
	for t := tuple.MustParse("doc:" + doc + "#viewer@group:0#member"); len(updates) < count; {
		t.Subject.ID = strconv.Itoa(from + len(updates))
		updates = append(updates, tuple.Update{Tuple: t})
	}
	return updates
}

func TestSmallWritesInFlightLeaveAnObjectWithinWhatChecksCanRead(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "object-past-its-limit", "over half as much again", func(t *testing.T) {
		withSmallObjects(t, func(t *testing.T, c *testcluster.Cluster) {
			const first, each, writes = 15_000, fullRows/1024 - 1, 1000 // Each is just too small to heed the others.
			client := c.Nodes[0].Client()
			for from := 0; from < first; from += 1000 {
				client.MustWrite(grants("big", from, 1000))
			}
			c.Network.Delay(c.Nodes[0].Name, c.Voters[0].Name, 200*time.Millisecond)
			var stored atomic.Int64
			var writers sync.WaitGroup
			for i := range writes {
				writers.Go(func() {
					if _, err := client.Write(t.Context(), grants("big", first+i*each, each)); err == nil {
						stored.Add(each)
					}
				})
			}
			if writers.Wait(); first+stored.Load() > fullRows*3/2 {
				t.Errorf("the object has %d rows, which is over half as much again as its limit", first+stored.Load())
			}
		})
	})
}

func TestWritesStopAtAnObjectsLimitAndGoOnAfterDeletions(t *testing.T) {
	withSmallObjects(t, func(t *testing.T, c *testcluster.Cluster) {
		var stored atomic.Int64
		add := func(client *testcluster.Client, from, count int) bool {
			_, err := client.Write(t.Context(), grants("big", from, count))
			if err == nil {
				stored.Add(int64(count))
			} else if status.Code(err) != codes.FailedPrecondition {
				t.Error(err)
			}
			return err == nil
		}
		clients := []*testcluster.Client{c.Nodes[0].Client(), c.Nodes[1].Client()}
		clients[0].MustWrite(grants("big", 0, 1000))
		var writers sync.WaitGroup
		for i := 1; i < 24; i++ {
			writers.Go(func() { add(clients[i%2], 1000*i, 1000) })
		}
		if writers.Wait(); stored.Load() != 15_000 {
			t.Fatalf("%d more rows were taken at once", stored.Load())
		}
		for i, client := range clients {
			for next := 100_000 * (i + 1); add(client, next, 1) && !t.Failed(); next++ {
				if stored.Load() > fullRows {
					t.Fatal("single rows are taken far past the limit")
				}
			}
			for range 50 {
				if add(client, 99_999, 1) {
					t.Fatal("a row was taken after one had been refused")
				}
			}
			client.MustWrite(grants("other", 0, 1000))
		}
		for _, client := range clients {
			if !client.MustAllow(wire.Latest(), "doc:big#viewer@group:7#member") {
				t.Error("the full object denies")
			}
		}
		removals := grants("big", 0, 1000)
		for i := range removals {
			removals[i].Delete = true
		}
		clients[0].MustWrite(removals)
		c.Await("room for more", func() bool { return add(clients[1], 0, 500) })
	})
}

func TestAMeasuredWriteTurnsFromAnOwnerThatIsSilent(t *testing.T) {
	options := testcluster.Options{Nodes: 4, Cells: 2, Configure: func(c *node.Config) {
		c.Thresholds.Limits = list.DefaultLimits
		c.Thresholds.Limits.ObjectBytes = 16 * fullRows
	}}
	testcluster.Simulate(t, options, func(t *testing.T, c *testcluster.Cluster) {
		writer := c.Nodes[0]
		client := writer.Client()
		client.MustWriteSchema("definition user {}\ndefinition group { relation member: user }\ndefinition doc { relation viewer: group#member }")
		for _, p := range c.Nodes[1:] {
			if p.Cell == writer.Cell {
				c.Network.Cut(p.Name, writer.Name)
			}
		}
		for doc := range 20 {
			began := time.Now()
			if client.MustWrite(grants(strconv.Itoa(doc), 0, 100)); time.Since(began) > time.Second {
				t.Errorf("write %d took %v", doc, time.Since(began))
			}
		}
	})
}

func TestAWriteClaimsAnObjectOnlyIfAFewLikeItWouldFillThat(t *testing.T) {
	withSmallObjects(t, func(t *testing.T, c *testcluster.Cluster) {
		r := c.Nodes[0].Node.Replica
		for _, full := range []bool{false, true} {
			if full {
				for from := 0; from < fullRows*3/4; from += 1000 {
					c.Nodes[0].Client().MustWrite(grants("big", from, 1000))
				}
			}
			time.Sleep(time.Second)
			p := change.Proposal{Body: change.Body{Updates: grants("big", fullRows, 100)}}
			if must.Do(r.LimitGrowth(t.Context(), r.Head(), &p)); len(p.Absent) > 0 != full {
				t.Errorf("with the object nearly full (%v), the write claims %v", full, p.Absent)
			}
		}
	})
}

func TestALargeWriteHoldsUpNoOtherToAnEmptyObject(t *testing.T) {
	withSmallObjects(t, func(t *testing.T, c *testcluster.Cluster) {
		time.Sleep(time.Second)
		n, client := c.Nodes[0].Node, c.Nodes[1].Client()
		prepare := func(doc string, from int) change.Proposal {
			head := n.Replica.Head()
			p := change.Proposal{ReadAt: head.Revision, Ticket: uint64(from), Body: change.Body{Kind: change.Write, Updates: grants(doc, from, 1000)}}
			must.Do(n.Replica.LimitGrowth(t.Context(), head, &p))
			return p
		}
		first, second, elsewhere := prepare("big", 1000), prepare("big", 2000), prepare("other", 3000)
		client.MustWrite(grants("big", 0, 1))
		for _, p := range []change.Proposal{first, elsewhere} {
			if _, err := n.Feed.Commit(t.Context(), p); err != nil {
				t.Errorf("beside a small write, a large one gave %v", err)
			}
		}
		if _, err := n.Feed.Commit(t.Context(), second); !errors.Is(err, change.ErrConflict) {
			t.Errorf("a large write that had not seen another gave %v", err)
		}
		began := time.Now() // The log now keeps that write's turn for it.
		if client.MustWrite(grants("big", 1, 1)); time.Since(began) > time.Second/2 {
			t.Errorf("a small write waited for %v", time.Since(began))
		}
	})
}

func TestAnImportThatWouldTakeAnObjectPastItsLimitIsRefused(t *testing.T) {
	withSmallObjects(t, func(t *testing.T, c *testcluster.Cluster) {
		client := c.Nodes[0].Client()
		rows := func(from int) (all []*v1.Relationship) {
			for _, u := range grants("big", from, fullRows*3/4) {
				all = append(all, must.Get(wire.Relationship(u.Tuple)))
			}
			return all
		}
		stream := func(from int) error {
			stream := must.Get(client.ImportBulkRelationships(t.Context()))
			must.Do(stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: rows(from)}))
			_, err := stream.CloseAndRecv()
			return err
		}
		load := func(from int, overwrite bool) error {
			loader := loading.Client{Conn: client.Conn}
			part := must.Get(loader.Stage(t.Context(), func(send func([]*v1.Relationship) error) error { return send(rows(from)) }))
			_, err := loader.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}, Overwrite: overwrite})
			return err
		}
		must.Do(stream(0))
		for i, err := range []error{stream(fullRows), load(fullRows, false), load(fullRows, true)} {
			if status.Code(err) != codes.FailedPrecondition {
				t.Errorf("import %d got %v", i, err)
			}
		}
		must.Do(load(0, true))
	})
}

func TestImportsAtOnceDoNotTakeAnObjectPastItsLimit(t *testing.T) {
	for name, streams := range map[string]int{"streams": 4, "loads": 0, "both": 2} {
		t.Run(name, func(t *testing.T) {
			withSmallObjects(t, func(t *testing.T, c *testcluster.Cluster) {
				c.Network.Delay(c.Nodes[0].Name, c.Voters[0].Name, 100*time.Millisecond) // So that all are validated before any commits.
				client := c.Nodes[0].Client()
				var taken atomic.Int64
				var imports sync.WaitGroup
				for i := range 4 {
					var rows []*v1.Relationship
					for _, u := range grants("big", i*fullRows, largeImport) {
						rows = append(rows, must.Get(wire.Relationship(u.Tuple)))
					}
					imports.Go(func() {
						var err error
						if loader := (loading.Client{Conn: client.Conn}); i < streams {
							stream := must.Get(client.ImportBulkRelationships(t.Context()))
							must.Do(stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: rows}))
							_, err = stream.CloseAndRecv()
						} else {
							part := must.Get(loader.Stage(t.Context(), func(send func([]*v1.Relationship) error) error { return send(rows) }))
							_, err = loader.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}, Overwrite: i%2 == 0})
						}
						if err == nil {
							taken.Add(1)
						} else if status.Code(err) != codes.FailedPrecondition {
							t.Errorf("import %d got %v", i, err)
						}
					})
				}
				if imports.Wait(); taken.Load() != 1 {
					t.Errorf("%d imports were taken, and the object has room for one", taken.Load())
				}
			})
		})
	}
}

func TestSmallImportsHeedOneThatHasFilledTheirObject(t *testing.T) {
	const each = fullRows / 17 // Too few to crowd an empty object.
	for name, asStreams := range map[string]bool{"streams": true, "loads": false} {
		t.Run(name, func(t *testing.T) {
			withSmallObjects(t, func(t *testing.T, cluster *testcluster.Cluster) {
				var clients []*testcluster.Client
				for _, p := range cluster.Nodes {
					cluster.Network.Delay(p.Name, cluster.Voters[0].Name, 300*time.Millisecond) // So that all are validated before any commits.
					clients = append(clients, p.Client())
				}
				var taken atomic.Int64
				var imports sync.WaitGroup
				for i := range 12 {
					count := each
					if i == 0 {
						count = fullRows - each
					}
					updates := grants("big", i*fullRows, count)
					for other := 0; asStreams && len(updates) < largeImport; other++ {
						updates = append(updates, grants(fmt.Sprint(i, "-", other), 0, 10)...)
					}
					var rows []*v1.Relationship
					for _, u := range updates {
						rows = append(rows, must.Get(wire.Relationship(u.Tuple)))
					}
					imports.Go(func() {
						if importRows(t, clients[i%2], rows, asStreams) == nil {
							taken.Add(int64(count))
						}
					})
					if i == 0 {
						time.Sleep(50 * time.Millisecond)
					}
				}
				if imports.Wait(); taken.Load() > fullRows || taken.Load() < fullRows/2 {
					t.Errorf("%d rows were taken, and the object has room for %d", taken.Load(), fullRows)
				}
			})
		})
	}
}

// importRows imports them as a stream, or as a load of one part.
func importRows(t *testing.T, client *testcluster.Client, rows []*v1.Relationship, asStream bool) error {
	if asStream {
		stream := must.Get(client.ImportBulkRelationships(t.Context()))
		must.Do(stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: rows}))
		_, err := stream.CloseAndRecv()
		return err
	}
	loader := loading.Client{Conn: client.Conn}
	part := must.Get(loader.Stage(t.Context(), func(send func([]*v1.Relationship) error) error { return send(rows) }))
	_, err := loader.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}, Overwrite: true})
	return err
}
