package main

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// pageEdges is about what a page of a node's table holds.
	pageEdges = 5000
	// The log brings batchWrites at a time, at the peak's rate.
	batchWrites, peakWrites = 40, 20_000
)

// cell plays a keeper's node.
type cell struct {
	*workload.World
	cluster ident.Cluster
	head    *replica.Snapshot
	began   time.Time
	// log has the last records, which the keeper may not have put in its files.
	log []list.Resolved
}

func newCell(w *workload.World) *cell {
	s := must.Get(schema.Compile(w.Schema()))
	return &cell{World: w, began: time.Now(), head: &replica.Snapshot{Revision: 2, Time: 1, Schema: s, SchemaRevision: 2, Plan: plan.Compile(s), Format: format.Newest}}
}

// id stands in for the hash of an object's name, which a node's tables already have.
func (c *cell) id(o workload.Object) ident.ID {
	if o.IsWildcard() {
		return c.cluster.Of(c.Name(o))
	}
	mix := func(x uint64) uint64 {
		x = (x ^ x>>32) * skeleton.Spread
		x = (x ^ x>>29) * skeleton.Spread
		return (x ^ x>>32) * skeleton.Spread
	}
	return ident.ID{Hi: mix(uint64(o) + 1), Lo: mix(^uint64(o))}
}

func (c *cell) kindOf(t workload.Tuple) *plan.Kind {
	s := c.ShapeOf(t)
	return c.head.Plan.Type(c.Type(t.Resource)).Relation(s.Relation).Kind(s.SubjectType, s.SubjectRelation, s.Wildcard)
}

func (c *cell) Cluster() *ident.Cluster { return &c.cluster }
func (*cell) Pin(tuple.Revision) func() { return func() {} }
func (*cell) Routes() *replica.Routes   { return new(replica.Routes) }

func (*cell) Identify(_ context.Context, r tuple.Revision) (string, error) { return fmt.Sprint(r), nil }

func (c *cell) BoundEdges(t *plan.Type) (replica.EdgeCount, bool) {
	return replica.EdgeCount{Objects: c.Population(t.Name)}, true
}

func (c *cell) SampleEdges(_ context.Context, q replica.EdgeQuery) (replica.EdgeCount, error) {
	count, _ := c.BoundEdges(q.Kinds[0].Relation.Type)
	return count, nil
}

func (c *cell) EachEdge(_ context.Context, q replica.EdgeQuery, visit func([]list.Edge) error) error {
	var shapes []workload.Shape
	for _, k := range q.Kinds {
		f := k.Filter()
		shapes = append(shapes, workload.Shape{Relation: f.Relation, SubjectType: f.SubjectType, SubjectRelation: f.SubjectRelation, Wildcard: k.Wildcard})
	}
	var readers errgroup.Group
	began, count := time.Now(), runtime.GOMAXPROCS(0)
	for reader := range count {
		readers.Go(func() error {
			page := make([]list.Edge, 0, pageEdges)
			for i, t := range c.Table(q.Kinds[0].Relation.Type.Name, shapes, reader, count) {
				if page = append(page, list.Edge{Kind: q.Kinds[i], Resource: c.id(t.Resource), Subject: c.id(t.Subject)}); len(page) == pageEdges {
					if err := visit(page); err != nil {
						return err
					}
					page = page[:0]
				}
			}
			return visit(page)
		})
	}
	err := readers.Wait()
	fmt.Printf("  from %.1f to %.1f s: %s and %d more kinds\n", began.Sub(c.began).Seconds(), time.Since(c.began).Seconds(), q.Kinds[0], len(q.Kinds)-1)
	return err
}

func (c *cell) Replay(_ context.Context, after tuple.Revision, through *replica.Snapshot, visit func(*list.Resolved) error) error {
	if after < through.Revision && (len(c.log) == 0 || c.log[0].Revision > after+1) {
		return fmt.Errorf("the log does not reach back to revision %d", after)
	}
	for i := range c.log {
		if r := &c.log[i]; r.Revision > after && r.Revision <= through.Revision {
			if err := visit(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyWrites makes the workload's ordinary writes, at ten times the peak's rate. It undoes those that would change answers.
func (c *cell) applyWrites(k *skeleton.Keeper, count int) {
	const keptRecords, speed = 1 << 20, 10
	streams, began := must.Get(c.Traffic(nil, 1)).Streams(batchWrites), time.Now()
	due, changes := make([]float64, len(streams)), 0
	for draw, end := uint64(0), c.head.Revision+tuple.Revision(count); c.head.Revision < end; {
		var edits []workload.Edit
		for i, s := range streams {
			for due[i] += s.PerSecond; due[i] >= 1; due[i]-- {
				draw++
				if edits = append(edits, workload.Edit{Draw: draw, Action: s.Action}); s.Undone {
					edits, due[i] = append(edits, workload.Edit{Draw: draw, Action: s.Action, Undo: true}), due[i]-1
				}
			}
		}
		head, first := *c.head, len(c.log)
		for _, e := range edits {
			head.Revision++
			record := list.Resolved{Record: &change.Record{Revision: head.Revision, Time: head.Time, Body: change.Body{Kind: change.Write}}}
			for _, u := range c.Write(e).Updates {
				kind := c.kindOf(u.Tuple)
				record.Changes = append(record.Changes, list.Change{Update: &tuple.Update{Delete: u.Delete}, Kind: kind, ResourceID: c.id(u.Resource), SubjectID: c.id(u.Subject)})
				if kind.Relation.Type.Inner {
					changes++
				}
			}
			c.log = append(c.log, record)
		}
		c.head = &head
		if k.Apply(c.log[first:], c.head); len(c.log) > 2*keptRecords {
			c.log = slices.Clone(c.log[keptRecords:])
		}
		time.Sleep(time.Until(began.Add(time.Duration(count-int(end-head.Revision)) * time.Second / peakWrites / speed)))
	}
	fmt.Printf("  %d writes changed %d relationships of inner objects\n", count, changes)
}
