package simulated

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
)

// checkNewTrees checks each document within a simulated deadline.
func checkNewTrees(t *testing.T, p *testcluster.Process, first, trees int, deadline time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), deadline)
	defer cancel()
	var checks sync.WaitGroup
	defer checks.Wait()
	for tree := range trees {
		checks.Go(func() {
			q := tuple.MustParse(fmt.Sprintf("doc:%d#view@user:ana", first+tree))
			got, err := p.Node.Engine.Check(ctx, p.Node.Replica.Head(), check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject})
			if err != nil || got.Answer != check.Yes {
				t.Errorf("%s answered %v with %v, %v", p.Name, q, got, err)
			}
		})
	}
}

// The first asker makes the second fetch the folders above its own, and the second's checks then join those flights.
func TestSilentOwnersAreBypassed(t *testing.T) {
	const width, trees = 3, 100
	for _, c := range []struct {
		cells int
		// later is when the second asker begins. The last is just before those flights are given up.
		later time.Duration
	}{{2, 0}, {4, 0}, {2, 3950 * time.Millisecond}} {
		t.Run(fmt.Sprint(c.cells, " cells after ", c.later), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Options{Nodes: width * c.cells, Cells: c.cells})
				nodes := slices.SortedStableFunc(slices.Values(cluster.Nodes), func(a, b *testcluster.Process) int {
					return a.Node.Replica.Routes().Self.Cell - b.Node.Replica.Routes().Self.Cell
				})
				client := nodes[0].Client()
				client.MustWriteSchema(foldersSchema)
				time.Sleep(time.Second)
				awaitWarm(cluster)
				plant := func(first int) {
					var rows []string
					for tree := range trees {
						for _, form := range []string{"doc:%d#parent@folder:low%[1]d", "folder:low%d#parent@folder:top%[1]d", "folder:top%d#viewer@user:ana"} {
							rows = append(rows, fmt.Sprintf(form, first+tree))
						}
					}
					client.MustWrite(testcluster.Touch(rows...))
					time.Sleep(20 * time.Millisecond)
				}
				if c.later > 0 { // Other trees open the links, since one that is still dialling gives up its flights after 2 s.
					plant(trees)
					checkNewTrees(t, nodes[0], trees, trees, time.Second)
					checkNewTrees(t, nodes[1], trees, trees, time.Second)
				}
				plant(0)

				// The last node of the first cell goes silent, and with four cells all of the next cell too.
				for _, silent := range nodes[width-1 : width*c.cells/2] {
					for _, p := range nodes {
						cluster.Network.Cut(silent.Name, p.Name)
					}
				}
				checkNewTrees(t, nodes[0], 0, trees, time.Second)
				time.Sleep(c.later)
				for range 5 {
					checkNewTrees(t, nodes[1], 0, trees, time.Second)
				}
			})
		})
	}
}
