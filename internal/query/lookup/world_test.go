package lookup

import (
	"context"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/eval"
	"quillhouse.example/pemba/internal/storage/replica"
)

const now = tuple.Time(1_800_000_000_000_000)

// world is one snapshot, as a Graph and a Checker that count their use.
type world struct {
	reference.Evaluator
	snapshot *replica.Snapshot
	// byAnchor holds each relationship under the filter of either end, in order of position.
	byAnchor map[tuple.Filter][]placed
	objects  []tuple.Object
	// shortPages makes a scan return at most that many rows, whatever its limit.
	shortPages int
	// failAt makes the use with that number, scans and checks counted together, fail.
	failAt                       int64
	uses, rows, checks, censuses atomic.Int64
	// stepsOf, if set, says how many a check takes.
	stepsOf func(check.Request) int
	// checked, if set, is told of each check.
	checked func(check.Request, check.Outcome)
	shortcuts
}

type placed struct {
	position replica.Cursor
	tuple.Tuple
}

func worldOf(c *randomcase.Case, steps int) *world {
	h, revision := c.History(), tuple.Revision(steps)
	w := &world{Evaluator: h.At(revision, now), byAnchor: map[tuple.Filter][]placed{}}
	w.snapshot = &replica.Snapshot{Revision: revision, Time: now, Schema: w.Schema, Format: format.Newest}
	for i, step := range c.Steps[:steps] {
		if step.Schema != nil {
			w.snapshot.SchemaRevision = tuple.Revision(i + 1)
		}
	}
	w.lists = sync.OnceValue(func() lists { return listsOf(w.Schema, h.Tuples(revision, now)) })
	seen := map[tuple.Object]bool{}
	for _, t := range h.Tuples(revision, now) {
		for _, anchor := range []tuple.Filter{
			{ResourceType: t.Resource.Type, ResourceID: t.Resource.ID}, {SubjectType: t.Subject.Type, SubjectID: t.Subject.ID},
			{ResourceType: t.Resource.Type},
		} {
			w.byAnchor[anchor] = append(w.byAnchor[anchor], placed{w.CursorAfter(anchor, t.Key), t})
		}
		for _, o := range []tuple.Object{t.Resource, t.Subject.Object} {
			if o.ID != tuple.Wildcard && !seen[o] {
				seen[o] = true
				w.objects = append(w.objects, o)
			}
		}
	}
	for _, tuples := range w.byAnchor {
		slices.SortFunc(tuples, func(a, b placed) int { return strings.Compare(string(a.position), string(b.position)) })
	}
	return w
}

func (w *world) engine() *Engine {
	return New(w, w, func() bool { return false })
}

// tinyEngine returns an engine in which a handful of relationships crosses every boundary.
func (w *world) tinyEngine() *Engine { return tiny(w.engine()) }

func tiny(e *Engine) *Engine {
	e.sizes.firstRows, e.sizes.laterRows, e.sizes.distinct, e.sizes.chunk = 2, 3, 2, 2
	e.sizes.shortPath = 1
	return e
}

func (w *world) Cluster() *ident.Cluster { return cluster }

func isCensus(f tuple.Filter) bool { return f.ResourceID+f.SubjectID == "" }

func (w *world) CursorAfter(f tuple.Filter, k tuple.Key) replica.Cursor {
	if isCensus(f) {
		return replica.Cursor(strings.Join([]string{k.Resource.ID, k.Relation, k.Subject.String()}, "\x00"))
	}
	peer := k.Resource
	if f.ResourceID != "" {
		peer = k.Subject.Object
	}
	return replica.Cursor(strings.Join([]string{k.Relation, peer.Type, k.Subject.Relation, peer.ID}, "\x00"))
}

func (w *world) Scan(_ context.Context, _ *replica.Snapshot, f tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error) {
	if w.uses.Add(1) == w.failAt {
		return nil, "", errInjected
	}
	if w.shortPages > 0 {
		limit = min(limit, w.shortPages)
	}
	all := w.byAnchor[(&list{filter: f}).anchor()]
	if isCensus(f) {
		all = w.byAnchor[tuple.Filter{ResourceType: f.ResourceType}]
		w.censuses.Add(1)
	}
	var found []tuple.Tuple
	defer func() { w.rows.Add(int64(len(found))) }()
	for _, t := range all[sort.Search(len(all), func(i int) bool { return all[i].position > after }):] {
		if !f.Matches(t.Key) {
			continue
		}
		if found = append(found, t.Tuple); len(found) == limit {
			return found, t.position, nil
		}
	}
	return found, "", nil
}

// ScanHeld fails after a row if pages are short, as on a node that has just lost the slot.
func (w *world) ScanHeld(ctx context.Context, s *replica.Snapshot, f tuple.Filter, after replica.Cursor, visit func(*tuple.Tuple) bool) error {
	for w.failAt == 0 {
		found, next, _ := w.Scan(ctx, s, f, after, 1)
		wanted := len(found) > 0 && visit(&found[0])
		if w.shortPages > 0 {
			break
		}
		if after = next; !wanted {
			return nil
		}
	}
	return replica.ErrNotServed
}

// Holds puts about half of the objects on other nodes.
func (w *world) Holds(f tuple.Filter) bool {
	id := f.ResourceID + f.SubjectID
	return !isCensus(f) && id[len(id)-1]%2 == 0
}

func (w *world) CheckAll(_ context.Context, _ *replica.Snapshot, requests []check.Request) ([]check.Outcome, error) {
	outcomes := make([]check.Outcome, len(requests))
	for i, r := range requests {
		w.checks.Add(1)
		result, err := w.Check(reference.Query{Resource: r.Resource, Permission: r.Permission, Subject: r.Subject, Context: r.Context})
		if r.Known != nil {
			w.compare(r, result, err)
		}
		if r.MaxSteps > 0 && w.stepsOf != nil {
			if outcomes[i].Steps = int32(w.stepsOf(r)); outcomes[i].Steps > r.MaxSteps {
				result, err, outcomes[i].Steps = reference.Result{}, eval.ErrTooLong, r.MaxSteps
			}
		}
		if w.uses.Add(1) == w.failAt {
			err = errInjected
		}
		outcomes[i].Result, outcomes[i].Err = check.Result{Answer: check.Answer(result.Answer), Missing: result.Missing}, err
		if w.checked != nil {
			w.checked(r, outcomes[i])
		}
	}
	return outcomes, nil
}

// timeline is the worlds of consecutive revisions, as one Graph and Checker.
type timeline []*world

func (l timeline) at(s *replica.Snapshot) *world { return l[s.Revision-l[0].snapshot.Revision] }

func (l timeline) engine() *Engine {
	return New(l, l, func() bool { return true })
}

func (l timeline) Cluster() *ident.Cluster { return cluster }

func (l timeline) Holds(f tuple.Filter) bool { return l[0].Holds(f) }

func (l timeline) CursorAfter(f tuple.Filter, k tuple.Key) replica.Cursor {
	return l[0].CursorAfter(f, k)
}

func (l timeline) Scan(ctx context.Context, s *replica.Snapshot, f tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error) {
	return l.at(s).Scan(ctx, s, f, after, limit)
}

func (l timeline) CheckAll(ctx context.Context, s *replica.Snapshot, requests []check.Request) ([]check.Outcome, error) {
	return l.at(s).CheckAll(ctx, s, requests)
}

func (l timeline) ScanHeld(ctx context.Context, s *replica.Snapshot, f tuple.Filter, after replica.Cursor, visit func(*tuple.Tuple) bool) error {
	return l.at(s).ScanHeld(ctx, s, f, after, visit)
}
