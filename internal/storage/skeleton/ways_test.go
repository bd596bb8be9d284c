package skeleton_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/eval"
)

const pages = `use expiration
caveat senior(level int) { level > 3 }
definition user {}
definition group { relation member: user | user with senior | user with expiration | page#view }
definition page {
	relation parent: page | page with senior | page with expiration
	relation author: user | user with senior | user with expiration
	relation reader: group#member | group#member with senior | group#member with expiration
	relation hidden: user | user with senior | user with expiration | user:* | group#member | group#member with senior | group#member with expiration
	permission view = (author + reader + parent->view) - hidden
	permission edit = (author + parent->edit) & view
}
definition doc {
	relation page: page
	permission view = page->view
	permission edit = page->edit
}`

func (m *mesh) asked(text string) string {
	q := query(text)
	if m.random.IntN(2) == 0 {
		q.Context = map[string]any{"level": float64(m.random.IntN(8))}
	}
	return m.compare(m.head, q)[:2]
}

func TestASearchPassesExclusionsThatExcludeNothing(t *testing.T) {
	answers := map[string]int{}
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			const count, people, checks = 200, 30, 300
			m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 4)), oddity: float64(seed%2) / 8}
			m.setSchema(pages)
			some := m.random.IntN
			rows := testcluster.Touch(fmt.Sprintf("page:%d#hidden@user:*", some(count)))
			for i := range count {
				rows = append(rows, testcluster.Touch(fmt.Sprintf("doc:%d#page@page:%d", i, i))...)
				rows = append(rows, m.odd(fmt.Sprintf("page:%d#parent@page:%d", i, i+1+some(10))), m.odd(fmt.Sprintf("page:%d#author@user:%d", i, some(people))))
			}
			for range count / 10 {
				for _, text := range []string{
					fmt.Sprintf("page:%d#parent@page:%d", some(count), some(count)), fmt.Sprintf("group:%d#member@user:%d", some(5), some(people)),
					fmt.Sprintf("page:%d#reader@group:%d#member", some(count), some(8)), fmt.Sprintf("page:%d#hidden@group:%d#member", some(2*count), some(8)),
					fmt.Sprintf("page:%d#hidden@user:%d", some(count), some(people)), fmt.Sprintf("page:%d#hidden@user:%d", some(count+10), some(people)),
				} {
					rows = append(rows, m.odd(text))
				}
			}
			if seed >= 4 { // Some pages are then hidden from those who may view them.
				rows = append(rows, testcluster.Touch("group:0#member@page:100#view", "group:1#member@page:50#view", "page:110#hidden@group:0#member")...)
			}
			m.write(distinct(rows))
			for i := range checks {
				if i%50 == 0 {
					m.write(testcluster.Touch(fmt.Sprintf("page:%d#hidden@group:%d#member", some(count), some(8))))
					time.Sleep(2 * time.Second)
				}
				answers[m.asked(fmt.Sprintf("doc:%d#%s@user:%d", some(count), []string{"view", "edit"}[i%2], some(people)))]++
			}
			if counts := m.pass.Searches(); counts.Ways < checks/4 || counts.Guides < checks/4 || m.gets > 0 {
				t.Errorf("seed %d: %+v, and %d lists", seed, counts, m.gets)
			}
		})
	}
	if len(answers) != 4 {
		t.Errorf("the answers were only %v", answers)
	}
}

func TestAChainOfExclusionsAndIntersectionsCostsItsLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 250
		w := newWorld(t, roomy)
		w.setSchema(pages)
		rows := testcluster.Touch("doc:0#page@page:0", fmt.Sprintf("page:%d#author@user:ana", length/2))
		for i := range 10 * length {
			rows = append(rows, testcluster.Touch(fmt.Sprintf("page:%d#parent@page:%d", i, i+1))...)
		}
		w.write(rows)
		settle()
		for _, c := range []struct {
			check, want string
			steps       int
		}{{"doc:0#view@user:bob", "no", 3 * length}, {"doc:0#edit@user:ana", "yes", 3 * length}} {
			if got := w.evaluate(&w.pass, source{w.head, &w.gets}, query(c.check), c.steps); got != c.want {
				t.Errorf("within %d steps %s is %s, want %s", c.steps, c.check, got, c.want)
			}
		}
	})
}

func TestACycleThroughANegationNamesTheSetsThatASearchWouldPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(pages)
		w.write(testcluster.Touch("page:a#author@user:ana", "page:a#hidden@group:g#member", "group:g#member@page:b#view", "page:b#parent@page:a"))
		page, id := w.head.Plan.Type("page"), func(kind, name string) tuple.Object { return tuple.Object{Type: kind, ID: name} }
		out := w.pass.Run(&eval.Query{
			Resource: w.cluster.Of(id("page", "a")), Permission: page.Relation("view"), Subject: w.cluster.Of(id("user", "ana")), SubjectType: w.head.Plan.Type("user"),
		}, eval.Graph{Lists: source{w.head, &w.gets}, Skeleton: w.View(w.head.Snapshot), Schema: w.head.Schema}, new(eval.Fetched), eval.Effort{Steps: math.MaxInt32})
		if len(out.Cycle) != 4 || w.pass.Searches().Searches == 0 {
			t.Errorf("after %+v, the cycle is %v of %v", w.pass.Searches(), out.Cycle, out.Visits)
		}
	})
}

// Taking every way would cost hundreds of searches a check.
func TestConditionalWaysThatCannotLeadToTheSubjectAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checks = 300
		m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(5, 5)), count: 1, levels: 6, width: 150, oddity: 0.9}
		m.build()
		answers := map[string]int{}
		for i := range checks {
			user := m.random.IntN(users)
			m.write([]tuple.Update{m.odd(fmt.Sprintf("%s#direct@user:%d", m.group(0, 5-i%2), user))})
			answers[m.asked(fmt.Sprintf("%s#member@user:%d", m.group(0, 0), user))]++
		}
		if counts := m.pass.Searches(); counts.Ways < checks/2 || counts.Searches > 8*checks || len(answers) != 3 {
			t.Errorf("%+v gave %v", counts, answers)
		}
	})
}

// Each page has two parents, so a walk of all that are above one would take thousands of steps.
func TestASearchGuidesAWalkThroughIntersections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const levels, width, steps = 20, 30, 200
		w, random := newWorld(t, roomy), rand.New(rand.NewPCG(6, 6))
		w.setSchema(pages)
		rows := testcluster.Touch("doc:0#page@page:0x0", "doc:0#page@page:0x1")
		for i := range levels * width {
			for range 2 {
				rows = append(rows, testcluster.Touch(fmt.Sprintf("page:%dx%d#parent@page:%dx%d", i/width, i%width, i/width+1, random.IntN(width)))...)
			}
			rows = append(rows, testcluster.Touch(fmt.Sprintf("page:%dx%d#author@user:%d", i/width, i%width, i))...)
		}
		w.write(distinct(rows))
		settle()
		answers := map[string]int{}
		for user := range 8 * width {
			q := query(fmt.Sprintf("doc:0#edit@user:%d", user))
			want := w.compare(w.head, q)
			if answers[want]++; w.evaluate(&w.pass, source{w.head, &w.gets}, q, steps) != want {
				t.Errorf("%v is not %s within %d steps", q, want, steps)
			}
		}
		if answers["yes"] < width || answers["no"] < width {
			t.Errorf("the answers were %v", answers)
		}
	})
}

// No account has a link, so the skeleton knows none of them.
func TestALongListOfSetsWithExclusionsIsTestedAgainstTheSubjectsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accounts, steps = 1000, 20
		w := newWorld(t, roomy)
		w.setSchema(`definition user {}
			definition account {
				relation member: user
				relation suspended: user
				permission active = member - suspended
			}
			definition doc { relation audience: account#active }`)
		rows := testcluster.Touch("account:7#member@user:ana", "account:8#member@user:bob", "account:8#suspended@user:bob", "account:other#member@user:cy")
		for i := range accounts {
			rows = append(rows, testcluster.Touch(fmt.Sprintf("doc:news#audience@account:%d#active", i))...)
		}
		w.subjectLimit = 2
		w.write(append(rows, testcluster.Touch("account:9#member@user:di", "account:9#suspended@user:di", "account:1#suspended@user:di", "account:2#suspended@user:di")...))
		if got := w.compare(w.head, query("doc:news#audience@user:di")); got != "no" {
			t.Errorf("with too many suspensions for her list, Di got %s", got)
		}
		for user, want := range map[string]string{"ana": "yes", "bob": "no", "cy": "no"} {
			if got := w.evaluate(&w.pass, source{w.head, &w.gets}, query("doc:news#audience@user:"+user), steps); got != want {
				t.Errorf("within %d steps %s got %s, want %s", steps, user, got, want)
			}
		}
	})
}

func TestFindingTheSubjectInOneOfSeveralSetsProvesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		w.setSchema(pages + `
			definition pair {
				relation left: page
				relation right: page
				permission view = left->view & right->view
			}`)
		w.write(testcluster.Touch("page:a#parent@page:anas", "page:anas#author@user:ana", "page:b#parent@page:bobs", "page:bobs#author@user:bob",
			"pair:a#left@page:a", "pair:a#left@page:b", "pair:a#right@page:a", "pair:b#left@page:a", "pair:b#left@page:b", "pair:b#right@page:b"))
		for check, want := range map[string]string{"a#view@user:ana": "yes", "a#view@user:bob": "no", "b#view@user:ana": "no", "b#view@user:bob": "yes"} {
			w.expect(w.head, "pair:"+check, want, true)
		}
	})
}
