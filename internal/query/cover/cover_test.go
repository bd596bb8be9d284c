package cover

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/query/lookup"
)

const withBans = "permission view = (viewer + parent->view) - banned"

// foldersWith returns a schema, given the permissions of its folders and of its documents.
func foldersWith(folder, doc string) string {
	const relations = `
	relation parent: folder
	relation link: folder | folder with open | folder with expiration
	relation owner: user
	relation viewer: user | user:* | user with open | user with expiration | group#member | group#admin
	relation banned: user | user:* | user with open | user with expiration | group#member | group#admin
	`
	return `use expiration
caveat open(door bool) { door }
definition user {}
definition group {
	relation member: user | group#member
	relation admin: user
}
definition folder {` + relations + folder + "\n}\ndefinition doc {" + relations + doc + "\n}"
}

func anaViews(through ...string) Query {
	ana := tuple.Subject{Object: tuple.Object{Type: "user", ID: "ana"}}
	return Query{ResourcesQuery: lookup.ResourcesQuery{Type: "doc", Permission: "view", Subject: ana}, Through: through}
}

func describe(c *Cover) string {
	text := map[bool]string{true: "exact", false: "inexact"}[c.Exact]
	add := func(label string, ids []string) {
		if len(ids) > 0 {
			text += fmt.Sprintf(" %s%v", label, slices.Sorted(slices.Values(ids)))
		}
	}
	for _, through := range c.Through {
		add(through.Relation, through.IDs)
	}
	add("ids", c.IDs)
	add("except", c.ExceptIDs)
	return text
}

func TestCommonSchemasGiveTightCovers(t *testing.T) {
	const tree = "folder:top#viewer@user:ana folder:sub#parent@folder:top doc:one#parent@folder:top doc:two#parent@folder:sub doc:far#parent@folder:other "
	for _, c := range []struct{ name, view, through, rows, want string }{
		{"a direct share", "viewer + parent->view", "parent", "doc:far#viewer@user:ana", "exact parent[sub top] ids[far]"},
		{"no relations", "viewer + parent->view", "", "", "exact ids[one two]"},
		{"wildcards", "viewer + parent->view", "parent", "doc:any#viewer@user:* folder:other#viewer@user:*", "exact parent[other sub top] ids[any]"},
		{"a ban on a document", "parent->view - banned", "parent", "doc:one#banned@user:ana", "exact parent[sub top] except[one]"},
		{"a ban that beats a share", "(viewer + parent->view) - banned", "parent", "doc:far#viewer@user:ana doc:far#banned@user:*", "exact parent[sub top] except[far]"},
		{"a share that beats a ban", "viewer + (parent->view - banned)", "parent", "doc:one#viewer@user:ana doc:one#banned@user:ana", "exact parent[sub top] ids[one]"},
		{"a ban on a folder", "parent->view", "parent", "folder:sub#banned@user:ana", "exact parent[top]"},
		{"a ban by any parent", "parent->view - parent->banned", "parent", "folder:sub#banned@user:ana doc:two#parent@folder:top", "exact parent[top] except[two]"},
		{"an expired ban", "parent->view - banned", "parent", "doc:one#banned@user:ana[expiration:2001-01-01T00:00:00Z]", "exact parent[sub top]"},
		{"a condition with its context", "parent->view", "parent", `folder:other#viewer@user:ana[open:{"door":true}]`, "exact parent[other sub top]"},
		{"a condition without", "parent->view", "parent", "folder:other#viewer@user:ana[open]", "inexact parent[other sub top]"},
		{"a relation that may have conditions", "link->view", "link", "", "inexact link[sub top]"},
		{"a column of owners", "owner + parent->view", "parent owner", "doc:far#owner@user:ana", "exact owner[ana] parent[sub top]"},
		{"all parents", "parent.all(view)", "parent", "", "inexact parent[sub top]"},
		{"an intersection with another arrow", "link->view & parent->view", "parent", "", "inexact parent[sub top]"},
		{"an intersection with a grant", "owner & parent->view", "parent", "doc:one#owner@user:ana doc:far#owner@user:ana", "exact ids[one]"},
		{"an intersection on one parent", "parent->viewer & parent->view", "parent", "", "exact parent[top]"},
		{"a cycle", "parent->view", "parent", "folder:top#parent@folder:sub", "exact parent[sub top]"},
	} {
		w := worldOf(caseOf(foldersWith(withBans, "permission inner = "+c.view+"\npermission view = inner"), strings.Fields(tree+c.rows)))
		if got := describe(must.Get(w.engine().Cover(t.Context(), w.snapshot, anaViews(strings.Fields(c.through)...)))); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

// treeOf returns a tree of folders that is shared with ana, with four subfolders and two documents in each, and two bans.
func treeOf(folders int) *world {
	rows := []string{"folder:0#viewer@group:all#member", "group:all#member@user:ana", fmt.Sprintf("folder:%d#banned@user:ana", folders-1), "doc:7#banned@user:ana"}
	for i := range folders {
		rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:%d", i, i/4), fmt.Sprintf("doc:%d#parent@folder:%d", 2*i, i), fmt.Sprintf("doc:%d#parent@folder:%d", 2*i+1, i))
	}
	return worldOf(caseOf(foldersWith(withBans, withBans), rows))
}

func TestAWideCoverReadsNoDocumentAndChecksFewFolders(t *testing.T) {
	const folders = 5000
	w := treeOf(folders)
	c := must.Get(w.engine().Cover(t.Context(), w.snapshot, anaViews("parent")))
	if !c.Exact || len(c.Through[0].IDs) != folders-1 || !slices.Equal(c.ExceptIDs, []string{"7"}) {
		t.Errorf("got %.200s", describe(c))
	}
	if w.read["doc#parent"] > 0 || w.checks.Load() > folders/50 || w.seeks.Load() > folders/10 {
		t.Errorf("it read %v, with %d seeks and %d checks", w.read, w.seeks.Load(), w.checks.Load())
	}
}

func TestACoverWithoutRoomToSweepSeeksAndOneWithoutRoomAtAllFails(t *testing.T) {
	const folders = 5000
	w := treeOf(folders)
	e := w.engine()
	e.sizes.memoryBytes = 1 << 20
	if c := must.Get(e.Cover(t.Context(), w.snapshot, anaViews("parent"))); len(c.Through[0].IDs) != folders-1 || w.seeks.Load() < folders-1 {
		t.Errorf("got %d folders with %d seeks", len(c.Through[0].IDs), w.seeks.Load())
	}
	if _, err := e.Cover(t.Context(), w.snapshot, anaViews()); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("listing every document gives %v", err)
	}
}

// A failure that was taken for an empty list would drop a ban.
func TestAnyFailedReadOrCheckFailsTheCover(t *testing.T) {
	w := treeOf(20)
	for i, e := range w.engines() {
		w.failAt = 0
		w.uses.Store(0)
		must.Get(e.Cover(t.Context(), w.snapshot, anaViews("parent")))
		for w.failAt = w.uses.Load(); w.failAt > 0; w.failAt-- {
			w.uses.Store(0)
			if c, err := e.Cover(t.Context(), w.snapshot, anaViews("parent")); c != nil || !errors.Is(err, errInjected) {
				t.Fatalf("engine %d, with a failure at use %d: got %+v, %v", i, w.failAt, c, err)
			}
		}
	}
}

func TestPermissionsThatEachNameTheNextTwiceStaySmall(t *testing.T) {
	permissions := "permission view = step0\npermission step100 = parent->view"
	for i := range 100 {
		permissions += fmt.Sprintf("\npermission step%d = step%d + (step%[2]d - banned)", i, i+1)
	}
	w := worldOf(caseOf(foldersWith(withBans, permissions), []string{"folder:top#viewer@user:ana", "doc:one#parent@folder:top"}))
	if err := w.verify(must.Get(w.engine().Cover(t.Context(), w.snapshot, anaViews("parent"))), anaViews("parent"), w.tuples); err != nil {
		t.Error(err)
	}
}

func TestAnIntersectionIsListedByTheWildcardsThatAreStored(t *testing.T) {
	rows := []string{"folder:top#viewer@user:ana", "doc:d1#viewer@user:ana", "doc:d2#viewer@user:*"}
	for i := range 100 {
		rows = append(rows, fmt.Sprintf("doc:d%d#parent@folder:top", i))
	}
	w := worldOf(caseOf(foldersWith(withBans, "permission view = viewer & parent->view"), rows))
	got := describe(must.Get(w.engine().Cover(t.Context(), w.snapshot, anaViews())))
	if got != "exact ids[d1 d2]" || w.read["doc#parent"] > 0 {
		t.Errorf("got %s, after reading %v", got, w.read)
	}
}

func TestABanIsExactUpToItsLimitOfResources(t *testing.T) {
	const limit = 500
	for _, banned := range []int{limit, limit + 1} {
		nested, direct := []string{"folder:top#viewer@user:ana", "folder:bad#banned@user:ana"}, []string{"folder:top#viewer@user:ana"}
		for i := range banned {
			nested = append(nested, fmt.Sprintf("folder:%d#parent@folder:bad", i), fmt.Sprintf("doc:%d#parent@folder:%[1]d", i), fmt.Sprintf("doc:%d#parent@folder:bad", i))
			direct = append(direct, fmt.Sprintf("folder:bad%d#banned@user:ana", i))
		}
		for i := range limit / 5 { // Deciding these has the ban tried first with a lower allowance.
			direct = append(direct, fmt.Sprintf("folder:%d#parent@folder:top", i))
		}
		for typeName, rows := range map[string][]string{"doc": nested, "folder": direct} {
			w := worldOf(caseOf(foldersWith(withBans+"\npermission blocked = banned + parent->blocked", "permission view = parent->view - parent->blocked"), rows))
			e, q := w.engine(), anaViews("parent")
			e.sizes.maxBans, q.Type = limit, typeName
			if c := must.Get(e.Cover(t.Context(), w.snapshot, q)); c.Exact != (banned == limit) || c.Exact != (len(c.ExceptIDs) == banned) {
				t.Errorf("with %d of type %s banned: %.80s", banned, typeName, describe(c))
			}
		}
	}
}

// widelyBanned gives Ana some documents, of which one is also under a ban over many folders.
func widelyBanned(folders, documents int, rows ...string) *world {
	return widelyBannedBy("parent->blocked", folders, documents, rows...)
}

func widelyBannedBy(bans string, folders, documents int, rows ...string) *world {
	rows = append(rows, "folder:top#viewer@user:ana", "folder:bad#banned@user:ana", "doc:0#parent@folder:0")
	for i := range folders {
		rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:bad", i))
	}
	for i := range documents {
		rows = append(rows, fmt.Sprintf("doc:%d#parent@folder:top", i))
	}
	const inherited = "\npermission blocked = banned + parent->blocked\npermission hidden = banned + parent->hidden"
	return worldOf(caseOf(foldersWith(withBans+inherited, "permission view = parent->view - "+bans), rows))
}

func expectExactInLittleMemory(t *testing.T, folders, documents int, more ...string) {
	w := widelyBanned(folders, documents, more...)
	e := w.engine()
	e.sizes.maxBans, e.sizes.memoryBytes = 500, 1<<20
	c := must.Get(e.Cover(t.Context(), w.snapshot, anaViews("parent")))
	if err := w.verify(c, anaViews("parent"), w.tuples); err != nil || !c.Exact {
		t.Errorf("got %.80s, and %v", describe(c), err)
	}
}

func TestABanOverVeryManyFoldersAndFewDocumentsIsExact(t *testing.T) {
	expectExactInLittleMemory(t, 5000, 0)
	expectExactInLittleMemory(t, 2000, 600)
	expectExactInLittleMemory(t, 10_000, 400)
}

func TestABanOverVeryManyFoldersIsExactForASubjectWithManyFoldersAndFewDocuments(t *testing.T) {
	var own []string
	for i := range 4000 {
		own = append(own, fmt.Sprintf("folder:own%d#parent@folder:top", i))
	}
	expectExactInLittleMemory(t, 10_000, 400, own[:600:600]...)
	expectExactInLittleMemory(t, 10_000, 400, own...) // These fit only once.
}

func TestNoListThatOnlySparesChecksFailsTheCover(t *testing.T) {
	for _, bans := range []string{"parent->blocked", "parent->blocked - parent->hidden"} {
		w := widelyBannedBy(bans, 10_000, 450)
		e := w.engine()
		e.sizes.maxBans, e.sizes.memoryBytes, e.sizes.linksPerCheck = 500, 1<<20, 100
		if c, err := e.Cover(t.Context(), w.snapshot, anaViews("parent")); err != nil || !c.Exact || len(c.IDs) != 449 {
			t.Errorf("with %s: got %v", bans, err)
		}
	}
}

func TestABanOverVeryManyFoldersIsExactForASubjectWithManyDocuments(t *testing.T) {
	knownbug.Expect(t, "cover-inexact-below-limit", "got inexact", func(t *testing.T) { expectExactInLittleMemory(t, 10_000, 600) })
}

func TestABanWhoseWayTheNodeHasNoRoomForDoesNotFailTheCover(t *testing.T) {
	w, b := widelyBanned(20_000, 600), budget.New(0, 0)
	var crowd budget.Part
	size := 0
	for range 2 { // The first overdraws, and the second fills the key's account.
		crowd = budget.Part{Grant: b.Open("app", budget.Lookups)}
		defer crowd.Grant.Close()
		for size = 0; crowd.TryGrow(size + 64<<10); {
			size += 64 << 10
		}
	}
	must.Do(crowd.Resize(t.Context(), size-512<<10))
	e, grant := w.engine(), b.Open("app", budget.Lookups)
	defer grant.Close()
	e.sizes.maxBans = 500
	if c, err := e.Cover(budget.NewContext(t.Context(), grant), w.snapshot, anaViews("parent")); err != nil || c.Exact {
		t.Errorf("got %v", err)
	}
}

func TestACoverGivesBackWhatItHasBorrowedWhenAnotherCallWaits(t *testing.T) {
	w := widelyBanned(20_000, 600)
	synctest.Test(t, func(t *testing.T) {
		b := budget.New(0, 0)
		overdrawn, waiter, grant := b.Open("other", budget.Lookups), b.Open("other", budget.Lookups), b.Open("app", budget.Lookups)
		must.Do(overdrawn.Await(t.Context(), 256<<20))
		go func() { _ = waiter.Await(t.Context(), 256<<20) }()
		synctest.Wait()
		e := w.engine()
		e.sizes.maxBans = 500
		if c, err := e.Cover(budget.NewContext(t.Context(), grant), w.snapshot, anaViews("parent")); err != nil || c.Exact {
			t.Errorf("it went on borrowing, and gave %v", err)
		}
	})
}
