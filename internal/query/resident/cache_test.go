package resident

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const groupsSchema = `
definition user {}
definition group { relation member: user | group#member }
definition doc { relation banned: user }
`

// follower feeds a cache as a replica that owns nothing would.
type follower struct {
	*Cache
	t       testing.TB
	cluster ident.Cluster
	store   *store.Store
	head    replica.Snapshot
}

func (f *follower) Store() *store.Store { return f.store }

func follow(t testing.TB) *follower { return followWithin(t, 1<<20) }

func followWithin(t testing.TB, maxBytes int) *follower {
	s, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "data"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	f := &follower{t: t, store: s}
	f.Cache = New(f, maxBytes, list.DefaultLimits)
	f.Reset(&replica.Snapshot{Plan: plan.Compile(nil)})
	f.setSchema(groupsSchema)
	return f
}

func (f *follower) commit(body change.Body) *View {
	f.head.Revision++
	head := f.head
	f.Apply([]list.Resolved{list.Resolve(&change.Record{Revision: head.Revision, Body: body}, head.Plan, &f.cluster, nil)}, &head)
	view := f.View(&head)
	return &view
}

func (f *follower) setSchema(text string) *View {
	s, err := schema.Compile(text)
	if err != nil {
		f.t.Fatal(err)
	}
	f.head.Schema, f.head.Plan, f.head.SchemaRevision = s, plan.Compile(s), f.head.Revision+1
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
	if r, ok := v.Find(&list.Name{ID: key}, nil); ok {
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
	asked.Adopt(fetched)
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
		now.Adopt(fetched)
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
		"a dropped kind": {func(f *follower) *View { return f.setSchema("definition doc {}") }, 0},
		"a kind that returns": {func(f *follower) *View {
			f.setSchema("definition doc {}")
			return f.setSchema(groupsSchema)
		}, -1},
		"a change of home": {func(f *follower) *View {
			return f.setSchema(groupsSchema + "definition tag { relation via: doc#banned }")
		}, -1},
	} {
		f := follow(t)
		plan, before := f.id("doc", "plan"), f.tick()
		before.Adopt(empty(plan, before))
		after := c.change(f)
		after.Adopt(empty(plan, before))
		if got := count(after, plan); got != c.want {
			t.Errorf("after %s the count is %d, want %d", name, got, c.want)
		}
	}
}

func TestALongCopyIsLeftForItsReaderToBringUpToDate(t *testing.T) {
	f := follow(t)
	start, top := f.tick(), f.id("group", "top")
	kind, builder := start.Plan.Type("group").Relation("member").Usersets[0], list.Builder{}
	for i := range longBytes {
		builder.Add(list.Entry{Tag: kind.Tag, ID: f.id("group", strconv.Itoa(i)), Limit: math.MaxInt})
	}
	start.Adopt(Reading{Key: top, List: builder.Finish(), From: start.Revision, Through: start.Revision})
	f.write("group:top#member@group:new#member", false)
	f.write("group:top#member@group:0#member", true)
	now := f.write("group:top#member@group:1#member", true)
	if count(start, top) != longBytes || count(now, top) != -1 {
		t.Fatalf("it had %d and has %d, want %d and a miss", count(start, top), count(now, top), longBytes)
	}
	outdated, ok := now.Outdated(top)
	current, err := now.Advance(outdated)
	if now.Adopt(current); !ok || err != nil || count(now, top) != longBytes-1 {
		t.Errorf("after %v, %v it has %d, want %d", ok, err, count(now, top), longBytes-1)
	}
}

func TestAListThatIsFarLargerThanTheCacheIsNotCopied(t *testing.T) {
	f := follow(t)
	start, top := f.tick(), f.id("group", "top")
	kind, builder := start.Plan.Type("group").Relation("member").Usersets[0], list.Builder{}
	builder.Add(list.Entry{Tag: kind.Tag, ID: top, Payload: tuple.Payload{Caveat: "padded", Context: string(make([]byte, 10<<20))}, Limit: math.MaxInt})
	if start.Adopt(Reading{Key: top, List: builder.Finish(), From: start.Revision, Through: start.Revision}); count(start, top) != -1 {
		t.Error("a cache of 1 MiB holds a list of 10")
	}
}

func TestASubjectsListIsCopiedAtOnceOnlyWhileThereIsRoom(t *testing.T) {
	f := follow(t)
	resource := &list.Name{ID: f.id("doc", "plan")}
	if f.Admits(resource) || !f.Admits(resource) || !f.Admits(&list.Name{Side: list.Subject, ID: f.id("user", "ana")}) {
		t.Error("an empty cache must admit a resource's list on its second use, and a subject's on its first")
	}
	now := f.tick()
	for i := range f.maxBytes / 32 {
		now.Adopt(empty(f.id("doc", strconv.Itoa(i)), now))
	}
	if f.tick(); f.Admits(&list.Name{Side: list.Subject, ID: f.id("user", "bob")}) {
		t.Error("a full cache admits a subject's list on its first use")
	}
}

func TestListsThatAreSeldomPutTogetherAreCopiedOnlyWhileThereIsRoom(t *testing.T) {
	const lists = 100
	view := follow(t).write("group:staff#member@user:ana", false)
	for roomy, want := range map[bool]int{true: lists / sampledUses, false: 0} {
		var s Source
		s.Reset(view)
		view.state.roomy.Store(roomy)
		copied := 0
		for i := range uint64(lists) {
			if s.deservesCopy(list.Key{Lo: i}) {
				copied++
			}
		}
		if copied != want {
			t.Errorf("with room %v, %d of %d lists deserve a copy, want %d", roomy, copied, lists, want)
		}
	}
}

func bans(docs, users int, remove bool) (updates []tuple.Update) {
	for i := range docs * users {
		updates = append(updates, tuple.Update{Tuple: tuple.MustParse(fmt.Sprint("doc:d", i%docs, "#banned@user:u", i/docs)), Delete: remove})
	}
	return updates
}

func TestARecordWithMoreEditsThanAreIndexedAtOnceEditsEachCopyWhole(t *testing.T) {
	const docs, users = 7, 3 * editsAtOnce
	f := follow(t)
	before := f.tick()
	keyOf := func(doc int) list.Key { return f.id("doc", fmt.Sprint("d", doc)) }
	for doc := range docs {
		before.Adopt(empty(keyOf(doc), before))
	}
	added := f.commit(change.Body{Kind: change.Write, Updates: bans(docs, users, false)})
	removed := f.commit(change.Body{Kind: change.Write, Updates: bans(docs, users-1, true)})
	for doc := range docs {
		if got := [...]int{count(before, keyOf(doc)), count(added, keyOf(doc)), count(removed, keyOf(doc))}; got != [...]int{0, users, 1} {
			t.Errorf("the copy of list %d has had %v entries", doc, got)
		}
	}
}

func TestFollowingWritesAllocatesNothingOnceTheSpansAreFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // Allocations are counted for the whole process, so no other test may run.
		f := follow(t)
		record, head := change.Record{Revision: f.head.Revision, Body: change.Body{Kind: change.Write, Updates: bans(50, 2, false)}}, f.head
		resolved := make([]list.Resolved, 1)
		write100 := func() {
			for range 100 {
				record.Revision++
				head.Revision, resolved[0] = record.Revision, list.Resolve(&record, head.Plan, &f.cluster, resolved[0].Changes)
				f.Apply(resolved, &head)
				time.Sleep(spanTime / 50)
			}
		}
		write100()
		if allocations := testing.AllocsPerRun(2, write100); allocations > 0 {
			t.Errorf("a hundred writes take %v allocations", allocations)
		}
	})
}

func TestFewLargePlansOutliveTheirSchemas(t *testing.T) {
	// Its 10 KB expand to 45,000 parts.
	var expanding strings.Builder
	expanding.WriteString("use partial\npartial wide { relation own: user\npermission all = own" + strings.Repeat(" + own", 150) + " }\n")
	for i := range 300 {
		fmt.Fprintf(&expanding, "definition d_%d { ...wide }\n", i)
	}
	for prefix, want := range map[string]int{"": 7, "//" + strings.Repeat("a", 1<<20): 1, expanding.String(): 1} {
		f := follow(t)
		var view *View
		for range 9 {
			view = f.setSchema(prefix + groupsSchema)
		}
		if kept := len(view.state.replaced); kept != want {
			t.Errorf("%d earlier plans of %d bytes are kept, not %d", kept, len(prefix), want)
		}
		if _, ok := view.BeforeSchema(); !ok {
			t.Errorf("the last plan of %d bytes is gone", len(prefix))
		}
	}
}
