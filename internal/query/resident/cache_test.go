package resident

import (
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/list"
	"quillhouse.example/pemba/internal/query/nest"
	"quillhouse.example/pemba/internal/storage/replica"
)

const groupsSchema = `
definition user {}
definition group { relation member: user | group#member }
definition doc { relation banned: user }
`

// follower feeds a cache as a replica that owns nothing would.
type follower struct {
	*Cache
	t       *testing.T
	cluster ident.Cluster
	routes  replica.Routes
	head    replica.Snapshot
}

func (f *follower) Cluster() *ident.Cluster { return &f.cluster }
func (f *follower) Routes() *replica.Routes { return &f.routes }

func follow(t *testing.T) *follower {
	f := &follower{t: t}
	f.Cache = New(f, 1<<20, list.DefaultLimits)
	f.Reset(&replica.Snapshot{})
	f.setSchema(groupsSchema)
	return f
}

func (f *follower) commit(body change.Body) *View {
	f.head.Revision++
	head := f.head
	f.Apply([]change.Record{{Revision: head.Revision, Body: body}}, &head)
	view := f.View(&head)
	return &view
}

func (f *follower) setSchema(text string) *View {
	s, err := schema.Compile(text)
	if err != nil {
		f.t.Fatal(err)
	}
	f.head.Schema, f.head.SchemaRevision = s, f.head.Revision+1
	return f.commit(change.Body{Kind: change.Schema})
}

func (f *follower) write(text string, remove bool) *View {
	return f.commit(change.Body{Kind: change.Write, Updates: []tuple.Update{{Tuple: tuple.MustParse(text), Delete: remove}}})
}

func (f *follower) tick() *View { return f.commit(change.Body{Kind: change.Tick}) }

func (f *follower) id(objectType, id string) ident.ID { return ident.Of(&f.cluster, objectType, id) }

func empty(key list.Key, at *View) Reading {
	return Reading{Key: key, From: at.Revision, Through: at.Revision}
}

// count returns the size of a list, or -1 if it is not in memory.
func count(v *View, key list.Key) int {
	if r, ok := v.Get(key); ok {
		return r.List.Count()
	}
	return -1
}

func TestAChangeThatLandsWhileACopyIsFetched(t *testing.T) {
	f := follow(t)
	plan := f.id("doc", "plan")
	fetched := empty(plan, f.tick())
	asked := f.write("doc:plan#banned@user:ana", false)
	latest := f.write("doc:plan#banned@user:bob", false)

	if r, err := asked.Advance(fetched); err != nil || r.List.Count() != 1 {
		t.Errorf("the check that asked sees %d bans, %v; want 1", r.List.Count(), err)
	}
	asked.Adopt(false, fetched)
	if got := count(latest, plan); got != 2 {
		t.Errorf("later checks see %d bans, want 2", got)
	}
	if got := count(asked, plan); got != -1 {
		t.Errorf("an earlier check sees %d bans, want a miss", got)
	}
	if lifted := f.write("doc:plan#banned@user:ana", true); count(lifted, plan) != 1 || count(latest, plan) != 2 {
		t.Error("a change must give a new version, and leave the old one")
	}
}

func TestACopyFromBeforeWhatIsRememberedIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := follow(t)
		plan := f.id("doc", "plan")
		fetched := empty(plan, f.tick())
		now := f.write("doc:plan#banned@user:ana", false)
		for range 3 {
			time.Sleep(spanTime)
			now = f.tick()
		}
		now.Adopt(false, fetched)
		if _, err := now.Advance(fetched); !errors.Is(err, ErrBehind) || count(now, plan) != -1 {
			t.Errorf("got %v and %d bans, want ErrBehind and a miss", err, count(now, plan))
		}
	})
}

func TestWhatEndsEveryRange(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*follower) *View
		want   int
	}{
		"an import":      {func(f *follower) *View { return f.commit(change.Body{Kind: change.Import}) }, -1},
		"a new type":     {func(f *follower) *View { return f.setSchema(groupsSchema + "definition tag { relation owner: user }") }, 0},
		"a dropped kind": {func(f *follower) *View { return f.setSchema("definition doc {}") }, -1},
		"a change of home": {func(f *follower) *View {
			return f.setSchema(groupsSchema + "definition tag { relation via: doc#banned }")
		}, -1},
	} {
		f := follow(t)
		plan, before := f.id("doc", "plan"), f.tick()
		before.Adopt(false, empty(plan, before))
		after := c.change(f)
		after.Adopt(false, empty(plan, before))
		if got := count(after, plan); got != c.want {
			t.Errorf("after %s the count is %d, want %d", name, got, c.want)
		}
	}
}

func TestARenestingMendsTheClosuresAboveIt(t *testing.T) {
	f := follow(t)
	start := f.tick()
	ana := list.SubjectKey(f.id("user", "ana"))
	start.Adopt(false, empty(ana, start), empty(f.id("group", "a"), start), empty(f.id("group", "b"), start), empty(f.id("group", "c"), start))
	top := nest.Set{ID: f.id("group", "a"), Relation: start.Plan.Type("group").Relation("member")}
	start.Nests.Learn(top)
	expect := func(v *View, wantHolds, wantSure bool) {
		t.Helper()
		held, _ := v.Get(ana)
		if holds, sure := v.Nests.Holds(top, held.List, v.Revision, 0); holds != wantHolds || sure != wantSure {
			t.Errorf("at %d: holds %v, sure %v", v.Revision, holds, sure)
		}
	}
	f.write("group:c#member@user:ana", false)
	expect(f.write("group:a#member@group:b#member", false), false, true)
	f.write("group:c#member@group:a#member", false)
	nested := f.write("group:b#member@group:c#member", false)
	expect(nested, true, true)
	expect(f.write("group:b#member@group:c#member", true), false, true)
	expect(nested, true, true)
	expect(f.write("group:b#member@group:unread#member", false), false, false)

	if lacking := <-f.Lacking(); lacking.ID != f.id("group", "unread") {
		t.Errorf("the cache asks for %v, want the group that it has not read", lacking)
	}
	now := f.tick()
	now.Adopt(false, empty(f.id("group", "unread"), now))
	expect(now, false, true)
}

func (f *follower) ownEverything() {
	s := *f.state.Load()
	s.own = ident.AllSlots()
	s.setOwn(s.own)
	f.state.Store(&s)
}

func TestAListThatWasReadTooLongAgoIsNotTakenForEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := follow(t)
		f.ownEverything()
		plan := f.id("doc", "plan")
		// Its key shares a hash with another that is edited, so the cache cannot tell that it is unchanged.
		plan.Lo = f.id("doc", "other").Lo
		read := empty(plan, f.tick())
		now := f.write("doc:other#banned@user:ana", false)
		for range 3 {
			time.Sleep(spanTime)
			now = f.tick()
		}
		now.Adopt(false, read)
		now.Complete(ident.AllSlots())
		if got := count(now, plan); got != -1 {
			t.Errorf("the count is %d, want a miss", got)
		}
	})
}

func TestAnAbsentListIsEmptyOnlyInCompleteSlots(t *testing.T) {
	f := follow(t)
	f.ownEverything()
	unread, unknown, made := f.id("doc", "unread"), f.id("doc", "unknown"), f.id("doc", "made")

	// The disk is read before this write, so it shows neither list.
	before := f.write("doc:unread#banned@user:ana", false)
	if got := count(before, unknown); got != -1 {
		t.Errorf("before its slot is complete, an absent list has %d bans, want a miss", got)
	}
	f.tick().Complete(ident.AllSlots())
	after := f.write("doc:made#banned@user:ana", false)
	for name, c := range map[string]struct{ got, want int }{
		"an object that was never written":     {count(after, unknown), 0},
		"the same, at an earlier snapshot":     {count(before, unknown), -1},
		"a list that began during the reading": {count(after, unread), -1},
		"a list that began after the reading":  {count(after, made), 1},
		"the first, once it has changed again": {count(f.write("doc:unread#banned@user:bob", false), unread), -1},
	} {
		if c.got != c.want {
			t.Errorf("%s: the count is %d, want %d", name, c.got, c.want)
		}
	}
	kind := after.Plan.Type("group").Relation("member").Direct[0]
	if _, ok := after.Find(&list.Name{Side: list.Probe, ID: f.id("group", "a"), Kind: kind, SubjectID: f.id("user", "ana")}); ok {
		t.Error("a probe that was never read is taken for empty")
	}
}

func TestCopiesUseTheMemoryThatOwnListsLeave(t *testing.T) {
	const maxBytes = 1 << 20
	var cluster ident.Cluster
	var own ident.SlotSet
	for slot := range ident.Slot(ident.Slots / 2) {
		own.Add(slot)
	}
	g := newGeneration(0, maxBytes)
	g.setOwn(own)
	view, next := View{state: &state{generation: g}}, 0
	// fill adopts twice as many lists as the whole cache could hold.
	fill := func(owned bool) Usage {
		for added := 0; added < maxBytes/16; next++ {
			if key := ident.Of(&cluster, "doc", strconv.Itoa(next)); own.Has(key.Slot()) == owned {
				view.Adopt(false, Reading{Key: key})
				added++
			}
		}
		return view.Usage()
	}
	if u := fill(false); u.Copies.Bytes < maxBytes*3/4 {
		t.Errorf("beside no lists of its own, a cache of %d bytes holds %d of copies", maxBytes, u.Copies.Bytes)
	}
	fill(true)
	if u := fill(false); u.Owned.Bytes < maxBytes/2 || u.Owned.Bytes+u.Copies.Bytes > maxBytes+maxBytes/4 {
		t.Errorf("a full cache of %d bytes holds %d of its own and %d of copies", maxBytes, u.Owned.Bytes, u.Copies.Bytes)
	}
}
