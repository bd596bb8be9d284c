package skeleton_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/search"
	"quillhouse.example/pemba/internal/storage/list"
)

const bulletins = `use expiration
caveat senior(level int) { level > 3 }
definition user {}
definition account {
	relation member: user | user with senior | user with expiration | account#member
	relation suspended: user
	relation open: user:*
	permission active = member - suspended
	permission visit = open + active
}
definition doc {
	relation audience: account#active | account#active with senior | account#active with expiration
	relation embargoed: account#member
	relation host: account
	permission view = audience - embargoed
	permission both = audience & embargoed
	permission visit = host->visit
	permission everywhere = host.all(member)
}`

func TestLongRunsOfAListMatchTheReferenceInABatch(t *testing.T) {
	permissions := []string{"view", "view", "both", "visit", "everywhere"}
	paths := map[string]int{}
	for seed := range *batchSeeds {
		synctest.Test(t, func(t *testing.T) {
			const accounts, people = 400, 8
			m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 7)), oddity: float64(seed%2) / 3}
			if seed%4 == 2 { // Most accounts then have no numbers.
				m.subjectRoom.Store(0)
			}
			m.setSchema(bulletins)
			some := m.random.IntN
			rows := testcluster.Touch(fmt.Sprintf("account:%d#open@user:*", some(accounts)))
			add := func(oneIn int, format string, ids ...any) {
				if some(oneIn) == 0 {
					rows = append(rows, testcluster.Touch(fmt.Sprintf(format, ids...))...)
				}
			}
			for i := range accounts {
				rows = append(rows, m.odd(fmt.Sprintf("doc:news#audience@account:%d#active", some(accounts))))
				add(4, "doc:news#embargoed@account:%d#member", i)
				add(4, "doc:news#host@account:%d", i)
				add(10, "account:%d#member@account:%d#member", i, some(accounts))
				add(2, "account:%d#suspended@user:%d", i, some(people))
				add(1, "account:%d#member@user:0", i)
				add(10, "account:%d#member@user:1", i)
				add(1, "account:other%d#member@user:2", i)
			}
			for i := range 2 * people {
				rows = append(rows, m.odd(fmt.Sprintf("account:%d#member@user:%d", some(accounts), i/2)))
			}
			m.compareRandomBatches(rows, func() string {
				return fmt.Sprintf("doc:news#%s@user:%d", permissions[some(len(permissions))], some(people))
			}, paths)
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "narrowed runs", "pieces")
}

type unlimited struct{}

func (unlimited) Allows(int) bool  { return true }
func (unlimited) Affords(int) bool { return true }

func TestNarrowingKeepsAGroupThatIsNumberedAfterTheClimb(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(bulletins)
		w.write(testcluster.Touch("account:first#member@user:ana"))
		w.subjectRoom.Store(0)
		settle()
		rows := []string{"account:7#member@user:eve"}
		for i := range 100 {
			rows = append(rows, fmt.Sprintf("doc:news#embargoed@account:%d#member", i))
		}
		at := w.write(testcluster.Touch(rows...))
		listOf := func(side list.Side, o tuple.Object) list.List {
			return at.lists[list.RefOf(side, at.Plan.Type(o.Type), w.cluster.Of(o)).Key()]
		}
		embargoed, _ := listOf(list.Resource, tuple.Object{Type: "doc", ID: "news"}).Next()
		var r search.Reader
		r.Reset(w.View(at.Snapshot), unlimited{})
		r.Seek(at.Plan.Type("user"), w.cluster.Of(tuple.Object{Type: "user", ID: "eve"}), listOf(list.Subject, tuple.Object{Type: "user", ID: "eve"}))
		for _, when := range []string{"before", "after"} {
			if chosen, _ := r.NarrowListToGroups(embargoed); len(chosen) != 1 {
				t.Errorf("%s her account has a number, the entries that remain are %v", when, chosen)
			}
			w.write(testcluster.Touch("account:new#member@account:7#member"))
		}
	})
}
