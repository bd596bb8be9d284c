package simulated

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// standing is what a row is. Its zero value is that of one that does not exist.
type standing struct {
	exists  bool
	expires tuple.Time
}

func (s standing) of(k tuple.Key) tuple.Update {
	return tuple.Update{Tuple: tuple.Tuple{Key: k, Payload: tuple.Payload{Expires: s.expires}}, Delete: !s.exists}
}

func (s standing) expired() bool { return s.expires != 0 && s.expires <= tuple.Expiry(time.Now()) }

func (s standing) now() standing {
	if s.expired() {
		return standing{}
	}
	return s
}

// decision is one change, with the rows as they were before it.
type decision struct {
	token  string
	before map[tuple.Key]standing
	// sets has each row that it named, and what that is afterwards.
	sets   map[tuple.Key]standing
	filter *tuple.Filter
}

// undoModel is the rule of docs/audit.md, kept slow and plain. It selects the decisions from first to last, within a filter.
type undoModel struct {
	history     []decision
	now         map[tuple.Key]standing
	first, last int
	within      tuple.Filter
	// expiries holds those that a row may be given. Without any, no row has one.
	expiries []tuple.Time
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

func (m *undoModel) firstToName(k tuple.Key) int {
	return m.firstTo(func(other tuple.Key) bool { return other == k })
}

// left returns what the selected decisions made of a row.
func (m *undoModel) left(k tuple.Key) (left standing) {
	for i, d := range m.history {
		if m.selects(i, k) {
			left = d.sets[k]
		}
	}
	return left
}

func (m *undoModel) altered(k tuple.Key) bool {
	if !m.left(k).exists {
		return false
	}
	before := m.history[m.firstToName(k)].before[k]
	return before.exists && before != m.left(k)
}

// widened reports whether an altered row lasts longer than it did.
func (m *undoModel) widened(k tuple.Key) bool {
	before, left := m.history[m.firstToName(k)].before[k], m.left(k)
	return before.expires != 0 && (left.expires == 0 || left.expires > before.expires)
}

// gained reports whether any selected decision made a row last longer than it did before them.
func (m *undoModel) gained(k tuple.Key) bool {
	before := m.history[m.firstToName(k)].before[k]
	for i, d := range m.history {
		if s := d.sets[k]; m.selects(i, k) && s.exists && before.expires != 0 && (s.expires == 0 || s.expires > before.expires) {
			return true
		}
	}
	return false
}

// sideBySide reports whether a row is still there, and another was altered in a way that cannot have made up for it.
func (m *undoModel) sideBySide(k, other tuple.Key) bool {
	return m.left(k).exists && m.altered(other) && (other == k || !m.gained(other) || !m.altered(k) || m.widened(k))
}

// decidedSince reports whether a decision from one on, which is not being undone, has named a row or matched it.
func (m *undoModel) decidedSince(from int, k tuple.Key) bool {
	for i := from; i < len(m.history); i++ {
		d := m.history[i]
		undone := i >= m.first && i <= m.last && (m.within == tuple.Filter{} || d.filter != nil && *d.filter == m.within)
		if _, named := d.sets[k]; !m.selects(i, k) && (named || d.filter != nil && d.filter.Matches(k) && !undone) {
			return true
		}
	}
	return false
}

func (m *undoModel) moved(k tuple.Key) bool {
	sameList := func(other tuple.Key) bool { return other.Resource == k.Resource && other.Relation == k.Relation }
	for i := m.firstTo(sameList); k.Relation == "parent" && i < len(m.history); i++ {
		for other := range m.history[i].sets {
			if sameList(other) && !m.selects(i, other) {
				return true
			}
		}
	}
	return false
}

func (m *undoModel) demoted(k tuple.Key) bool {
	for other, s := range m.history[m.firstToName(k)].before {
		lapsed := s.expired() && !m.now[other].exists && m.firstToName(other) == len(m.history)
		if other.Resource == k.Resource && other.Subject == k.Subject && lapsed {
			return true
		}
	}
	for i := m.firstToName(k); i < len(m.history); i++ {
		for other, s := range m.history[i].sets {
			if other.Resource == k.Resource && other.Subject == k.Subject && s != (standing{exists: true}) && !m.selects(i, other) {
				return true
			}
		}
	}
	return false
}

// lostABan reports whether a row that stands for many subjects is on an object that has since lost a ban.
func (m *undoModel) lostABan(k tuple.Key) bool {
	for i := m.firstTo(func(other tuple.Key) bool { return other.Resource == k.Resource }); k.Relation == "parent" && i < len(m.history); i++ {
		for other, s := range m.history[i].sets {
			if other.Resource == k.Resource && other.Relation == "banned" && s != (standing{exists: true}) && !m.selects(i, other) {
				return true
			}
		}
	}
	return false
}

// lostItsReplacement follows a row to those that may have taken its place, but for those that have been seen.
func (m *undoModel) lostItsReplacement(k tuple.Key, seen map[tuple.Key]bool) bool {
	seen[k] = true
	for i := m.first; i <= m.last; i++ {
		for other, s := range m.history[i].sets {
			if !s.exists || other.Resource != k.Resource && other.Subject != k.Subject || m.sideBySide(k, other) {
				continue
			}
			from, inside := i+1, m.within.Matches(other)
			if inside {
				from, s = m.firstToName(other), m.left(other)
			}
			if m.decidedSince(from, other) || s.expired() || !s.exists && !seen[other] && m.lostItsReplacement(other, seen) {
				return true
			}
		}
	}
	return false
}

func (m *undoModel) preview(rows []tuple.Key) (lines []string, after map[tuple.Key]standing, skips bool) {
	after = maps.Clone(m.now)
	for _, k := range rows {
		i := m.firstToName(k)
		if i == len(m.history) {
			continue
		}
		switch wanted := m.history[i].before[k].now(); {
		case wanted == m.now[k]:
		case m.decidedSince(i, k), m.moved(k), wanted.exists && (m.demoted(k) || m.lostABan(k) || m.lostItsReplacement(k, map[tuple.Key]bool{})):
			lines, skips = append(lines, "undo ="+k.String()), true
		case wanted.exists:
			lines, after[k] = append(lines, "undo +"+wanted.of(k).Tuple.String()), wanted
		default:
			lines, after[k] = append(lines, "undo -"+k.String()), wanted
		}
	}
	return lines, after, skips
}

// divides reports whether the undo may give access by a part of a decision, and the rest may too, in the same check.
func (m *undoModel) divides(after map[tuple.Key]standing) bool {
	gives := func(k tuple.Key, s standing) bool { return s.exists || k.Relation == "banned" }
	undoGives := func(k tuple.Key) bool { return after[k] != m.now[k] && gives(k, after[k]) }
	for i := m.first; i <= m.last; i++ {
		sets := m.history[i].sets
		if !slices.ContainsFunc(slices.Collect(maps.Keys(sets)), undoGives) {
			continue
		}
		for rest, s := range sets {
			for k := range after {
				together := k.Resource == rest.Resource && (k.Subject == rest.Subject || k.Relation == "parent" || rest.Relation == "parent")
				if together && undoGives(k) && !m.within.Matches(rest) && gives(rest, s) {
					return true
				}
			}
		}
	}
	return false
}

func (m *undoModel) grant(random *rand.Rand) standing {
	if len(m.expiries) == 0 {
		return standing{exists: true}
	}
	return standing{true, m.expiries[random.IntN(len(m.expiries))]}
}

// decide makes a random write, deletion or import.
func (m *undoModel) decide(t *testing.T, c *testcluster.Client, random *rand.Rand, rows []tuple.Key) {
	d := decision{before: maps.Clone(m.now), sets: map[tuple.Key]standing{}}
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
			d.sets[rows[i]] = m.grant(random)
			texts = append(texts, d.sets[rows[i]].of(rows[i]).Tuple.String())
		}
		d.token = overwriteWith(t, c, stagePart(t, c, texts...)).GetToken()
	default:
		var updates []tuple.Update
		for _, i := range some {
			d.sets[rows[i]] = standing{}
			if random.IntN(5) < 3 {
				d.sets[rows[i]] = m.grant(random)
			}
			updates = append(updates, d.sets[rows[i]].of(rows[i]))
		}
		d.token = c.MustWrite(updates).GetToken()
	}
	for _, k := range rows {
		if d.filter != nil && d.filter.Matches(k) && m.now[k].exists {
			d.sets[k] = standing{}
		}
	}
	maps.Copy(m.now, d.sets)
	m.history = append(m.history, d)
}

func TestUndoFollowsItsRule(t *testing.T) {
	t.Run("lasting", func(t *testing.T) { followUndoRule(t, 150, 6, false) })
	t.Run("expiring", func(t *testing.T) { followUndoRule(t, 200, 3, true) })
}

func followUndoRule(t *testing.T, rounds, decisions int, expiring bool) {
	var rows []tuple.Key
	for _, doc := range []string{"plan", "menu"} {
		for _, rest := range []string{"parent@folder:a", "parent@folder:b", "viewer@user:ana", "viewer@user:bob", "banned@user:ana", "banned@user:bob"} {
			rows = append(rows, tuple.MustParse(fmt.Sprintf("doc:%s#%s", doc, rest)).Key)
		}
	}
	withFolders(t, testcluster.Options{Nodes: 2}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		random, now := rand.New(rand.NewPCG(1, 2)), map[tuple.Key]standing{}
		for round := 0; round < rounds && !t.Failed(); round++ {
			m, soon := undoModel{now: now}, time.Now().Add(time.Second)
			if expiring {
				m.expiries = []tuple.Time{0, 0, tuple.Expiry(soon), tuple.Expiry(soon.Add(time.Hour))}
			}
			for range decisions {
				m.decide(t, c, random, rows)
			}
			if expiring {
				if time.Until(soon) <= 0 {
					t.Fatal("rows expired while the decisions were made")
				}
				time.Sleep(time.Until(soon) + time.Millisecond)
				c.MustWrite(testcluster.Delete("doc:none#viewer@user:none")) // It brings the log to that time.
				maps.DeleteFunc(now, func(_ tuple.Key, s standing) bool { return s.expired() })
			}
			m.first = random.IntN(len(m.history))
			m.last = m.first + random.IntN(len(m.history)-m.first)
			request := trail.Request{First: m.history[m.first].token, Last: m.history[m.last].token}
			if random.IntN(3) == 0 {
				m.within, request.Object = tuple.Filter{ResourceType: "doc", ResourceID: "plan"}, "doc:plan"
			} else if expiring && random.IntN(2) == 0 {
				m.within, request.Subject = tuple.Filter{SubjectType: "user", SubjectID: "ana"}, "user:ana"
			}
			lines, after, skips := m.preview(rows)
			if request.InParts = m.divides(after); request.InParts {
				whole := request
				whole.InParts, whole.Apply, whole.AllowSkips = false, true, true
				if got, err := callTrail(t, c, trail.UndoMethod, whole); status.Code(err) != codes.FailedPrecondition || !slices.Equal(got, slices.Sorted(slices.Values(lines))) {
					t.Errorf("an undo of a part of a decision gave %v and %q", err, got)
				}
			}
			expectTrail(t, c, trail.UndoMethod, request, lines...)

			request.Apply, request.AllowSkips = true, random.IntN(2) == 0
			want := codes.FailedPrecondition
			if !skips || request.AllowSkips {
				want, now = codes.OK, after
			}
			for range 2 { // A repeat changes nothing.
				_, err := callTrail(t, c, trail.UndoMethod, request)
				wrong := slices.IndexFunc(rows, func(k tuple.Key) bool { return c.MustAllow(wire.Latest(), k.String()) != now[k].exists })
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
