package cover

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

const now = tuple.Time(1_800_000_000_000_000)

var (
	cluster     = &ident.Cluster{HashKey: [16]byte{1}}
	errInjected = errors.New("injected")
)

// world is one snapshot, as a Graph and a Checker that count their use.
type world struct {
	reference.Evaluator
	snapshot  *replica.Snapshot
	tuples    []tuple.Tuple
	bySubject map[tuple.Object][]tuple.Tuple
	// failAt makes the use with that number, reads and checks counted together, fail.
	failAt              int64
	uses, checks, seeks atomic.Int64

	mu sync.Mutex // guards read
	// read counts the links of each relation that were returned, by names such as doc#parent.
	read map[string]int
}

func worldOf(c *randomcase.Case) *world { return worldAt(c, now) }

func worldAt(c *randomcase.Case, now tuple.Time) *world {
	h, revision := c.History(), tuple.Revision(len(c.Steps))
	w := &world{Evaluator: h.At(revision, now), tuples: h.Tuples(revision, now), bySubject: map[tuple.Object][]tuple.Tuple{}, read: map[string]int{}}
	w.snapshot = &replica.Snapshot{Revision: revision, Time: now, Schema: w.Schema}
	for _, t := range w.tuples {
		w.bySubject[t.Subject.Object] = append(w.bySubject[t.Subject.Object], t)
	}
	return w
}

func caseOf(text string, rows []string) *randomcase.Case {
	c := &randomcase.Case{Steps: []randomcase.Step{{Schema: must.Get(schema.Compile(text))}}}
	for _, row := range rows {
		c.Steps = append(c.Steps, randomcase.Step{Updates: []tuple.Update{{Tuple: tuple.MustParse(row)}}})
	}
	return c
}

func (w *world) engine() *Engine { return New(w, w, NewCache(nil)) }

// engines returns the usual engine, one that lists and sweeps at once, two that soon give up listing, and one that soon borrows.
func (w *world) engines() []*Engine {
	eager, narrow := w.engine(), w.engine()
	eager.sizes.fewDoubts, eager.sizes.linksPerCheck, eager.sizes.fewSeeks, eager.sizes.rowsPerSeek = 0, 1000, 2, 1<<20
	narrow.sizes.fewDoubts, narrow.sizes.linksPerCheck, narrow.sizes.maxBans = 0, 1, 1
	poor := w.engine()
	poor.sizes.maxBans, poor.sizes.borrowsNothing = 3, true
	borrower := w.engine()
	borrower.sizes.fewDoubts, borrower.sizes.linksPerCheck, borrower.sizes.maxBans = 0, 1000, 2
	return []*Engine{w.engine(), eager, narrow, poor, borrower}
}

func (w *world) Cluster() *ident.Cluster { return cluster }

func (w *world) LinksTo(_ context.Context, _ *replica.Snapshot, f tuple.Filter, subjects []string, visit replica.LinkVisitor) error {
	var rows []tuple.Tuple
	for _, id := range subjects {
		w.seeks.Add(1)
		rows = append(rows, w.bySubject[tuple.Object{Type: f.SubjectType, ID: id}]...)
	}
	return w.deliver(f, rows, visit)
}

func (w *world) LinksIn(_ context.Context, _ *replica.Snapshot, f tuple.Filter, slots ident.SlotSet, visit replica.LinkVisitor) error {
	return w.deliver(f, slices.DeleteFunc(slices.Clone(w.tuples), func(t tuple.Tuple) bool {
		return t.Resource.Type != f.ResourceType || !slots.Has(cluster.Of(t.Resource).Slot())
	}), visit)
}

// deliver gives the first link twice, as after a failover. A failure comes between the two pages.
func (w *world) deliver(f tuple.Filter, rows []tuple.Tuple, visit replica.LinkVisitor) error {
	var links []replica.Link
	for _, t := range rows {
		link := replica.Link{ResourceID: t.Resource.ID, SubjectID: t.Subject.ID}
		if t.Payload != (tuple.Payload{}) {
			link.Payload = new(t.Payload)
		}
		if f.Matches(t.Key) {
			links = append(links, link)
		}
	}
	w.mu.Lock()
	w.read[f.ResourceType+"#"+f.Relation] += len(links)
	w.mu.Unlock()
	if err := visit(links[:min(1, len(links))], 0); err != nil {
		return err
	}
	if w.uses.Add(1) == w.failAt {
		return errInjected
	}
	return visit(links, len(rows))
}

func (w *world) CheckAll(_ context.Context, _ *replica.Snapshot, requests []check.Request) ([]check.Outcome, error) {
	outcomes := make([]check.Outcome, len(requests))
	for i, r := range requests {
		w.checks.Add(1)
		result, err := w.Check(reference.Query{Resource: r.Resource, Permission: r.Permission, Subject: r.Subject, Context: r.Context})
		if w.uses.Add(1) == w.failAt {
			err = errInjected
		}
		outcomes[i].Answer, outcomes[i].Err = check.Answer(result.Answer), err
	}
	return outcomes, nil
}

// selected returns what an application's query would find, sorted. Its copy has the given rows, without their payloads.
func selected(c *Cover, typeName string, rows []tuple.Tuple) []string {
	ids := slices.Clone(c.IDs)
	for _, t := range rows {
		for _, through := range c.Through {
			inColumn := t.Resource.Type == typeName && t.Relation == through.Relation && t.Subject.Type == through.ObjectType
			if inColumn && slices.Contains(through.IDs, t.Subject.ID) {
				ids = append(ids, t.Resource.ID)
			}
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return slices.Contains(c.ExceptIDs, id) })
}

// verify compares a cover with the check of every object. The rows include those that have expired.
func (w *world) verify(c *Cover, q Query, rows []tuple.Tuple) error {
	lists := [][]string{slices.Concat(c.IDs, c.ExceptIDs)}
	for _, through := range c.Through {
		lists = append(lists, through.IDs)
	}
	for _, ids := range lists {
		if len(slices.Compact(slices.Sorted(slices.Values(ids)))) != len(ids) {
			return errors.New("an id comes twice")
		}
	}
	objects := map[tuple.Object]bool{q.Subject.Object: true}
	for _, t := range rows {
		objects[t.Resource], objects[t.Subject.Object] = true, true
	}
	covered := selected(c, q.Type, rows)
	for o := range objects {
		if o.Type != q.Type || o.ID == tuple.Wildcard {
			continue
		}
		want, err := w.Check(reference.Query{Resource: o, Permission: q.Permission, Subject: q.Subject, Context: q.Context})
		allowed, denied := err == nil && want.Answer == reference.Yes, err == nil && want.Answer == reference.No
		switch isCovered := slices.Contains(covered, o.ID); {
		case !isCovered && !denied:
			return errors.Join(fmt.Errorf("it misses %s, whose check gives %v", o.ID, want), err)
		case isCovered && c.Exact && !allowed:
			return errors.Join(fmt.Errorf("it is exact and has %s, whose check gives %v", o.ID, want), err)
		}
	}
	return nil
}
