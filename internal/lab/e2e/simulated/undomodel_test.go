package simulated

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// decision is one change, with the rows that existed before it.
type decision struct {
	token  string
	before map[tuple.Key]bool
	// sets has each row that it named, and whether that exists afterwards.
	sets   map[tuple.Key]bool
	filter *tuple.Filter
}

// undoModel is the rule of docs/audit.md, kept slow and plain. It selects the decisions from first to last, within a filter.
type undoModel struct {
	history     []decision
	now         map[tuple.Key]bool
	first, last int
	within      tuple.Filter
}

func (m *undoModel) selects(i int, k tuple.Key) bool {
	_, named := m.history[i].sets[k]
	return named && i >= m.first && i <= m.last && m.within.Matches(k)
}

// firstTo returns the first selected decision about a row that passes a test, or the end of the history.
func (m *undoModel) firstTo(test func(tuple.Key) bool) int {
	for i, d := range m.history {
		for k := range d.sets {
			if m.selects(i, k) && test(k) {
				return i
			}
		}
	}
	return len(m.history)
}

// left returns whether the selected decisions up to one left a row in place.
func (m *undoModel) left(k tuple.Key, through int) (exists bool) {
	for i, d := range m.history[:through+1] {
		if m.selects(i, k) {
			exists = d.sets[k]
		}
	}
	return exists
}

func differInOnePart(a, b tuple.Key) bool {
	same := slices.DeleteFunc([]bool{a.Resource == b.Resource, a.Relation == b.Relation, a.Subject == b.Subject}, func(same bool) bool { return !same })
	return len(same) == 2
}

func (m *undoModel) contested(k tuple.Key) bool {
	sameList := func(other tuple.Key) bool { return other.Resource == k.Resource && other.Relation == k.Relation }
	for i, d := range m.history {
		later := i >= m.firstTo(func(other tuple.Key) bool { return other == k })
		undone := i >= m.first && i <= m.last && (m.within == tuple.Filter{} || d.filter != nil && d.filter.ResourceID == m.within.ResourceID)
		if later && d.filter != nil && d.filter.Matches(k) && !undone && !m.selects(i, k) {
			return true
		}
		for other, exists := range d.sets {
			switch {
			case m.selects(i, other):
			case later && other == k,
				k.Relation == "parent" && sameList(other) && i >= m.firstTo(sameList),
				!exists && m.left(other, i) && !m.left(k, m.last) && differInOnePart(k, other):
				return true
			}
		}
	}
	return false
}

func (m *undoModel) preview(rows []tuple.Key) (lines []string, after map[tuple.Key]bool, skips bool) {
	after = maps.Clone(m.now)
	for _, k := range rows {
		i := m.firstTo(func(other tuple.Key) bool { return other == k })
		switch {
		case i == len(m.history) || m.history[i].before[k] == m.now[k]:
		case m.contested(k):
			lines, skips = append(lines, "undo ="+k.String()), true
		case m.now[k]:
			lines, after[k] = append(lines, "undo -"+k.String()), false
		default:
			lines, after[k] = append(lines, "undo +"+k.String()), true
		}
	}
	return lines, after, skips
}

// decide makes a random write, deletion or import.
func (m *undoModel) decide(t *testing.T, c *testcluster.Client, random *rand.Rand, rows []tuple.Key) {
	d := decision{before: maps.Clone(m.now), sets: map[tuple.Key]bool{}}
	some := random.Perm(len(rows))[:1+random.IntN(4)]
	switch k := rows[some[0]]; random.IntN(8) {
	case 0:
		d.filter = &tuple.Filter{SubjectType: k.Subject.Type, SubjectID: k.Subject.ID}
		d.token = deleteBy(t, c, &v1.RelationshipFilter{OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: k.Subject.Type, OptionalSubjectId: k.Subject.ID}}, 0)
	case 1:
		d.filter = &tuple.Filter{ResourceType: "doc", ResourceID: k.Resource.ID}
		d.token = deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: k.Resource.ID}, 0)
	case 2:
		var texts []string
		for _, i := range some {
			d.sets[rows[i]], texts = true, append(texts, rows[i].String())
		}
		d.token = overwriteWith(t, c, stagePart(t, c, texts...)).GetToken()
	default:
		var updates []tuple.Update
		for _, i := range some {
			d.sets[rows[i]] = random.IntN(5) < 3
			updates = append(updates, tuple.Update{Tuple: tuple.Tuple{Key: rows[i]}, Delete: !d.sets[rows[i]]})
		}
		d.token = c.MustWrite(updates).GetToken()
	}
	for _, k := range rows {
		if d.filter != nil && d.filter.Matches(k) && m.now[k] {
			d.sets[k] = false
		}
	}
	maps.Copy(m.now, d.sets)
	m.history = append(m.history, d)
}

func TestUndoFollowsItsRule(t *testing.T) {
	var rows []tuple.Key
	for _, doc := range []string{"plan", "menu"} {
		for _, rest := range []string{"parent@folder:a", "parent@folder:b", "viewer@user:ana", "viewer@user:bob", "banned@user:ana", "banned@user:bob"} {
			rows = append(rows, tuple.MustParse(fmt.Sprintf("doc:%s#%s", doc, rest)).Key)
		}
	}
	withFolders(t, testcluster.Options{Nodes: 2}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		random, now := rand.New(rand.NewPCG(1, 2)), map[tuple.Key]bool{}
		for round := 0; round < 150 && !t.Failed(); round++ {
			m := undoModel{now: now}
			for range 6 {
				m.decide(t, c, random, rows)
			}
			m.first = random.IntN(len(m.history))
			m.last = m.first + random.IntN(len(m.history)-m.first)
			request := trail.Request{First: m.history[m.first].token, Last: m.history[m.last].token}
			if random.IntN(3) == 0 {
				m.within, request.Object = tuple.Filter{ResourceType: "doc", ResourceID: "plan"}, "doc:plan"
			}
			lines, after, skips := m.preview(rows)
			expectTrail(t, c, trail.UndoMethod, request, lines...)

			request.Apply, request.AllowSkips = true, random.IntN(2) == 0
			want := codes.FailedPrecondition
			if !skips || request.AllowSkips {
				want, now = codes.OK, after
			}
			for range 2 { // A repeat changes nothing.
				_, err := callTrail(t, c, trail.UndoMethod, request)
				wrong := slices.IndexFunc(rows, func(k tuple.Key) bool { return c.MustAllow(wire.Latest(), k.String()) != now[k] })
				if status.Code(err) != want || wrong >= 0 {
					t.Errorf("the undo gave %v, and left row %d wrong", err, wrong)
				}
			}
			if t.Failed() {
				t.Logf("round %d: %+v, which should give %q", round, m, lines)
			}
		}
	})
}
