package store

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// same compares what was read with the model, apart from expired relationships, which may have been collected.
func (w *world) same(what string, at tuple.Revision, got []tuple.Tuple, selected func(tuple.Key) bool) {
	w.Helper()
	want := maps.Clone(w.snapshots[at])
	for _, t := range got {
		if payload, ok := want[t.Key]; !ok || payload != t.Payload || !selected(t.Key) {
			w.Fatalf("%s at %d: found %v, which is wrong or repeated", what, at, t)
		}
		delete(want, t.Key)
	}
	for key, payload := range want {
		if selected(key) && !payload.ExpiredAt(w.time(w.store.Oldest())) {
			w.Fatalf("%s at %d: missed %v", what, at, key)
		}
	}
}

func (w *world) compare() {
	at, slots := w.anyRevision(), w.slots()
	w.compareScan(at, tuple.Filter{}, ident.AllSlots())
	for range 4 {
		key := w.tuple().Key
		f := key.Filter()
		for _, field := range []*string{&f.ResourceType, &f.ResourceID, &f.Relation, &f.SubjectType, &f.SubjectID} {
			*field = pick(w.random, *field, *field, "")
		}
		f.HasSubjectRelation, f.ResourceIDPrefix = w.random.IntN(2) == 0, pick(w.random, "", "", "a")
		w.compareScan(at, f, slots)
		w.compareList(at, pick(w.random, list.Resource, list.Subject), pick(w.random, key.Resource, w.object()))
		var got []tuple.Tuple
		payload, found, err := w.store.Lookup(key.Resource.Type, testCluster.Of(key.Resource), key.Relation, key.Subject, at)
		if must.Do(err); found {
			got = append(got, tuple.Tuple{Key: key, Payload: payload})
		}
		w.same("Lookup", at, got, func(k tuple.Key) bool { return k == key })
	}
	var want change.Record
	for _, r := range w.log[:at] {
		if r.Kind == change.Schema {
			want = r
		}
	}
	if revision, text, err := w.store.SchemaAt(at); revision != want.Revision || text != want.Text || err != nil {
		w.Fatalf("schema at %d: got %d %q %v, want %v", at, revision, text, err, want)
	}
	if got := must.Get(w.store.TimeAt(at)); got != w.time(at) || must.Get(w.store.RevisionAt(got+1)) != at {
		w.Fatalf("time at %d: got %d, which leads back to %d", at, got, must.Get(w.store.RevisionAt(got+1)))
	}
}

func (w *world) compareScan(at tuple.Revision, f tuple.Filter, slots ident.SlotSet) {
	var got []tuple.Tuple
	var after row.Position
	for more := true; more; {
		more = false
		must.Do(w.store.Scan(w.Context(), f, slots, at, after, func(p row.Position, t tuple.Tuple) bool {
			if bytes.Compare(p, after) <= 0 || !bytes.Equal(p, ScanPosition(testCluster, f, t.Key)) {
				w.Fatalf("%v is out of place", t)
			}
			got, after, more = append(got, t), bytes.Clone(p), w.random.IntN(5) == 0
			return !more
		}))
	}
	side, _ := scanSide(f)
	w.same(fmt.Sprintf("Scan %+v", f), at, got, func(k tuple.Key) bool {
		anchor, _ := side.Ends(&k)
		return f.Matches(k) && slots.Has(testCluster.Of(*anchor).Slot())
	})
}

// compareLists compares those that the optional relations are in, and the longest.
func (w *world) compareLists(at tuple.Revision) {
	for _, id := range []string{"a", "ab", "b", "+"} {
		w.compareList(at, list.Resource, tuple.Object{Type: "doc", ID: id})
		w.compareList(at, list.Subject, tuple.Object{Type: "docs", ID: id})
	}
}

// compareList reads a list in each way that can give it.
func (w *world) compareList(at tuple.Revision, side list.Side, object tuple.Object) {
	v := w.store.Layers()
	at = max(at, v.SchemaRevision())
	name := list.Name{Side: side, Type: v.plan.Type(object.Type), ID: testCluster.Of(object)}
	if at <= w.store.Applied() {
		w.sameList("BuildList", v.plan, at, &name, must.Get(w.store.BuildList(v.plan, &name, at, nil)))
	}
	l, from, inMemory := v.Get(name.Ref(), at, new(Scratch))
	if inMemory {
		w.sameList("Get", v.plan, at, &name, l)
		w.sameList("Get, at the start of its range", v.plan, max(from, w.store.Oldest()), &name, l)
	}
	l, _, ok, err := w.store.Read(v, name.Ref(), at, new(segment.ListReader))
	if must.Do(err); ok {
		w.sameList("Read", v.plan, at, &name, l)
	}
	w.paths.note("a list is read in memory", inMemory && len(l) > 0)
	w.paths.note("a list is read from its file", !inMemory && len(l) > 0)
	w.paths.note("a list is read ahead of the disk", ok && at > w.store.Applied())
	w.paths.note("a list is read through imports", ok && len(v.stacks[name.ID.Slot()].layers) > 2)
	w.paths.note("a list needs rows", !ok)
}

// sameList compares a list with the model, as strictly as same does. Only an optional relation is ever dropped,
// so only its entries may linger: under a tag that the plan lacks, or expired.
func (w *world) sameList(what string, p *plan.Plan, at tuple.Revision, name *list.Name, l list.List) {
	w.Helper()
	if !l.WellFormed() {
		w.Fatalf("%s at %d: the list is malformed", what, at)
	}
	unmatched, collectedBy := 0, w.time(w.store.Oldest())
	for rest := l; len(rest) > 0; {
		var run list.Run
		run, rest = rest.Next()
		w.paths.note("a run has overflowed", run.Overflowed())
		for i := range run.Len() {
			if !optionalTags()[run.Tag()] || p.Tagged(run.Tag()) != nil && !run.Payload(i).ExpiredAt(w.time(at)) {
				unmatched++
			}
		}
	}
	for key, payload := range w.snapshots[at] {
		lingering := slices.Contains(optional[:], key.Relation) && payload.ExpiredAt(w.time(at))
		if anchor, _ := name.Side.Rows().Ends(&key); lingering || testCluster.Of(*anchor) != name.ID {
			continue
		}
		c, _ := list.ChangeOf(&tuple.Update{Tuple: tuple.Tuple{Key: key, Payload: payload}}, p, testCluster)
		if !name.Side.Holds(c.Kind) {
			continue
		}
		_, want := c.Edit(name.Side, testLimits)
		run := l.Find(want.Tag)
		if i, found := run.Search(want.ID); found && run.Payload(i) == payload {
			unmatched--
		} else if !payload.ExpiredAt(collectedBy) && (!run.Overflowed() || want.Limit == math.MaxInt) {
			w.Fatalf("%s at %d: %v is missing or wrong", what, at, key)
		}
	}
	if unmatched != 0 {
		w.Fatalf("%s at %d: the list has %d entries that do not exist", what, at, unmatched)
	}
}

// optionalTags holds the tags of the optional relations, which have different ones only when both are present.
var optionalTags = sync.OnceValue(func() map[plan.Tag]bool {
	tags, doc := map[plan.Tag]bool{}, must.Get(Compile(1, schemaWith("own", homes{listed, listed}))).Type("doc")
	for _, name := range optional {
		tags[doc.Relation(name).Direct[0].Tag] = true
	}
	return tags
})
