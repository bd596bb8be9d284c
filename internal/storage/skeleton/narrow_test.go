package skeleton_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

const grants = `use expiration
caveat senior(level int) { level > 3 }
definition user {}
definition group { relation member: user | user with senior | user with expiration | group#member | group#member with senior | group#member with expiration }
definition role { relation read: user:* }
definition grant {
	relation role: role
	relation holder: user | user with senior | user with expiration | group#member | group#member with senior | group#member with expiration
	relation deputy: user
	relation barred: user
	permission read = (role->read & (holder + deputy)) - barred
}
definition space {
	relation grant: grant | grant with senior | grant with expiration
	relation guest: group#member | group#member with senior | group#member with expiration
	relation parent: space
	permission read = grant->read + parent->read
	permission enter = guest + parent->enter
}
definition doc {
	relation space: space
	relation grant: grant | grant with senior | grant with expiration
	relation guest: group#member | group#member with senior | group#member with expiration
	permission use = grant->read
	permission read = space->read
	permission enter = space->enter
}`

// A walk of every grant, or a search of every guest, would take many times the steps. The space's runs are in the
// skeleton, and the document's in its list.
func TestALongRunIsTestedAgainstTheSubjectsFewSets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, steps = 1500, 200
		m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(3, 3)), oddity: 0.2}
		m.setSchema(grants)
		rows := testcluster.Touch("doc:plan#space@space:low", "space:low#parent@space:top", "role:0#read@user:*", "role:1#read@user:*")
		some := func() int { return m.random.IntN(3 * count) }
		for i := 1; i < count; i++ {
			rows = append(rows, testcluster.Touch(fmt.Sprintf("grant:%d#role@role:%d", i, i%3), fmt.Sprintf("grant:%d#deputy@user:%d", i, some()),
				fmt.Sprintf("grant:%d#barred@user:%d", i, i+i%2))...)
			for _, text := range []string{
				fmt.Sprintf("space:top#grant@grant:%d", i), fmt.Sprintf("space:top#guest@group:%d#member", some()),
				fmt.Sprintf("doc:plan#grant@grant:%d", i), fmt.Sprintf("doc:plan#guest@group:%d#member", some()),
				fmt.Sprintf("grant:%d#holder@user:%d", i, i), fmt.Sprintf("grant:%d#holder@group:%d#member", i, some()),
				fmt.Sprintf("group:%d#member@group:%d#member", some(), some()), fmt.Sprintf("group:%d#member@user:%d", some(), some()),
			} {
				rows = append(rows, m.odd(text))
			}
		}
		m.importRows(distinct(rows))
		answers := map[string]int{}
		for i := range 40 {
			time.Sleep(300 * time.Millisecond)
			user := m.random.IntN(count)
			if i%8 == 0 {
				m.write(testcluster.Touch(fmt.Sprintf("space:top#guest@group:own%d#member[senior]", i), fmt.Sprintf("doc:plan#guest@group:own%d#member[senior]", i),
					fmt.Sprintf("group:own%d#member@user:%d", i, user)))
			}
			m.write(testcluster.Delete(fmt.Sprintf("space:top#grant@grant:%d", i)))
			for _, permission := range []string{"read", "enter", "use", "guest"} {
				q := query(fmt.Sprintf("doc:plan#%s@user:%d", permission, user))
				want := m.compare(m.head, q)
				answers[permission+" "+want[:2]]++
				if got := m.evaluate(&m.pass, source{m.head, &m.gets}, q, steps); got != want {
					t.Errorf("within %d steps %v is %s, want %s", steps, q, got, want)
				}
			}
		}
		if len(answers) != 12 || m.pass.Searches().Narrowings < 4*40 {
			t.Errorf("the answers were only %v", answers)
		}
	})
}

func TestABatchDecidesAtALongRecordUnderManyEdits(t *testing.T) {
	const count, users = 400, 12
	for _, isWide := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m, paths := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(4, 4)), oddity: 0.3}, map[string]int{}
			if isWide {
				m.world = newWideWorld(t, 5, 0)
			}
			m.setSchema(grants)
			rows := testcluster.Touch("doc:plan#space@space:low", "role:0#read@user:*", "space:top#grant@grant:0", "space:top#guest@group:1#member")
			for i := range count {
				rows = append(rows, testcluster.Touch(fmt.Sprintf("grant:%d#role@role:%d", i, i%5/4), fmt.Sprintf("space:low#grant@grant:%d", i),
					fmt.Sprintf("grant:%d#holder@group:%d#member", i, i), fmt.Sprintf("group:%d#member@user:%d", i, i))...)
			}
			m.importRows(rows)
			settle()
			for range 12 {
				time.Sleep(700 * time.Millisecond)
				before := m.head
				var queries []reference.Query
				for user := range users {
					edit := m.odd(fmt.Sprintf([]string{"space:low#grant@grant:%d", "space:low#guest@group:%d#member"}[user%2], m.random.IntN(users)))
					parent := testcluster.Touch("space:low#parent@space:top")
					edit.Delete, parent[0].Delete = m.random.IntN(2) == 0, m.random.IntN(2) == 0
					m.write(append(parent, edit))
					queries = append(queries, query(fmt.Sprintf("doc:plan#%s@user:%d", []string{"read", "enter"}[m.random.IntN(2)], user)))
					queries[user].Context = map[string]any{"level": float64(m.random.IntN(8))}
				}
				m.compareBatch(before, queries, paths)
				m.compareBatch(m.head, queries, paths)
			}
			if requirePaths(t, paths, "answer yes", "answer no", "conditions"); paths["numbered true, answer "]+paths["numbered false, answer "] > 0 {
				t.Errorf("some were left undecided: %v", paths)
			}
		})
	}
}
