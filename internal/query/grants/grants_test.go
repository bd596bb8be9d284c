package grants

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

const now = tuple.Time(1_800_000_000_000_000)

var seeds = flag.Uint64("seeds", 60, "number of random cases")

// world is one snapshot, as a Graph and a Checker.
type world struct {
	reference.Evaluator
	at   *replica.Snapshot
	rows []tuple.Tuple
}

func worldOf(s *schema.Schema, rows []tuple.Tuple, now tuple.Time) *world {
	h := reference.New()
	h.SetSchema(1, s)
	for i, t := range rows {
		h.Apply(tuple.Revision(i+1), []tuple.Update{{Tuple: t}})
	}
	return &world{h.At(tuple.Revision(len(rows)+1), now), &replica.Snapshot{Schema: s, Time: now}, rows}
}

func randomWorld(seed uint64) (*world, []reference.Query) {
	c := randomcase.Generate(seed, randomcase.Options{Now: now, ExpireWithin: time.Hour, Acyclic: seed%3 == 0, NoConditions: seed%2 == 0, Steps: 1})
	h, last := c.History(), tuple.Revision(len(c.Steps))
	rows := h.Tuples(last, now)
	slices.SortFunc(rows, func(a, b tuple.Tuple) int { return strings.Compare(a.Key.String(), b.Key.String()) })
	return worldOf(h.At(last, now).Schema, rows, now), c.Queries
}

func (w *world) Scan(_ context.Context, _ *replica.Snapshot, f tuple.Filter, after replica.Cursor, limit int) (found []tuple.Tuple, _ replica.Cursor, _ error) {
	first, _ := strconv.Atoi(string(after))
	for i, t := range w.rows {
		if i < first || !f.Matches(t.Key) {
			continue
		}
		if found = append(found, t); len(found) == limit {
			return found, replica.Cursor(strconv.Itoa(i + 1)), nil
		}
	}
	return found, "", nil
}

func (w *world) CheckAll(_ context.Context, _ *replica.Snapshot, requests []check.Request) (outcomes []check.Outcome, _ error) {
	for _, r := range requests {
		result, err := w.Check(reference.Query{Resource: r.Resource, Permission: r.Permission, Subject: r.Subject, Context: r.Context})
		outcomes = append(outcomes, check.Outcome{Result: check.Result{Answer: check.Answer(result.Answer)}, Err: err})
	}
	return outcomes, nil
}

func (w *world) allows(q reference.Query) bool {
	result, err := w.Check(q)
	return err == nil && result.Answer == reference.Yes
}

func everyType(string) bool { return true }

func TestGrantsAgreeWithTheReference(t *testing.T) {
	decisive := 0
	for seed := range *seeds {
		w, queries := randomWorld(seed)
		for _, q := range slices.DeleteFunc(queries, func(q reference.Query) bool { return q.Subject.Relation != "" }) {
			all, more, err := List(t.Context(), w, w.at, Query{tuple.Subject{Object: q.Resource, Relation: q.Permission}, true, everyType, 10_000})
			own := slices.DeleteFunc(all, func(g Grant) bool {
				return g.Subject != q.Subject && g.Subject.Object != tuple.Object{Type: q.Subject.Type, ID: tuple.Wildcard}
			})
			has := func(e Effect) bool { return slices.ContainsFunc(own, func(g Grant) bool { return g.Effect == e }) }
			if unexplained := w.allows(q) && !has(Gives); unexplained || more || err != nil {
				t.Fatalf("seed %d: %v has the grants %v, %v, %v", seed, q, own, more, err)
			}
			for _, g := range own {
				if g.Effect != Gives || g.Partial || g.Terms().Conditional || has(Ban) {
					continue
				}
				later := *w
				if later.Now, decisive = g.Terms().end()-1, decisive+1; !later.allows(q) {
					t.Fatalf("seed %d: %v is denied, despite %v through %v", seed, q, g.Tuple, g.Through())
				}
			}
		}
	}
	if decisive < 100 {
		t.Errorf("only %d grants decided a check", decisive)
	}
}

// disturbed returns the world after many random updates, of which none matches the grounds, at the last moment that those allow.
func (w *world) disturbed(g Grounds, random *rand.Rand) *world {
	isKept := func(t tuple.Tuple) bool {
		return slices.ContainsFunc(g.Filters, func(f tuple.Filter) bool { return f.Matches(t.Key) })
	}
	removed, added := min(1, 2*random.Float64()), random.IntN(2)*random.IntN(2*len(w.rows))
	rows := slices.DeleteFunc(slices.Clone(w.rows), func(t tuple.Tuple) bool { return !isKept(t) && random.Float64() < removed })
	for range added {
		t := w.rows[random.IntN(len(w.rows))]
		for _, end := range []*tuple.Object{&t.Resource, &t.Subject.Object} {
			other := w.rows[random.IntN(len(w.rows))]
			if o := []tuple.Object{other.Resource, other.Subject.Object}[random.IntN(2)]; o.Type == end.Type && o.ID != tuple.Wildcard && end.ID != tuple.Wildcard {
				*end = o
			}
		}
		if !isKept(t) {
			rows = append(rows, t)
		}
	}
	return worldOf(w.Schema, rows, Terms{Expires: g.Until}.end()-1)
}

func requestOf(q reference.Query) check.Request {
	return check.Request{Resource: q.Resource, Permission: q.Permission, Subject: q.Subject, Context: q.Context}
}

func TestAPermissionOutlastsWhateverLeavesItsGroundsAlone(t *testing.T) {
	for seed := range *seeds {
		w, queries := randomWorld(seed)
		random := rand.New(rand.NewPCG(seed, 0))
		for _, q := range slices.DeleteFunc(queries, func(q reference.Query) bool { return !w.allows(q) }) {
			var g Grounds
			must.Do(g.Add(t.Context(), w, w, w.at, requestOf(q)))
			for range 4 {
				if later := w.disturbed(g, random); !later.allows(q) {
					t.Fatalf("seed %d: %v rests on %v, and is lost\n%s\n%v\n%v", seed, q, g, w.Schema.Text, w.rows, later.rows)
				}
			}
		}
	}
}

func officeWith(rows ...string) *world {
	var tuples []tuple.Tuple
	for _, row := range rows {
		tuples = append(tuples, tuple.MustParse(row))
	}
	return worldOf(must.Get(schema.Compile(`use expiration
		caveat open(door bool) { door }
		definition user {}
		definition group { relation member: user | group#member }
		definition folder {
			relation parent: folder | folder with open | folder with expiration
			relation viewer: user | user with open | user with expiration | group#member
			relation banned: user | group#member
			relation exempt: user
			permission view = (viewer + parent->view) - (banned - exempt)
			permission under_all = parent.all(viewer)
			permission outside = viewer - under_all
		}`)), tuples, now)
}

func TestEachGrantComesOnceByItsBestWay(t *testing.T) {
	w := officeWith(
		"folder:low#parent@folder:top[open]", "folder:low#parent@folder:brief[expiration:2030-01-01T00:00:00Z]", "folder:low#parent@folder:long[expiration:2040-01-01T00:00:00Z]",
		"folder:brief#parent@folder:top", "folder:long#parent@folder:top", "folder:top#parent@folder:low", "folder:low#parent@folder:side[open]",
		"folder:top#viewer@group:eng#member", "folder:top#viewer@user:cy[expiration:2035-01-01T00:00:00Z]", "group:eng#member@user:ana",
		"folder:side#banned@user:bo", "folder:low#exempt@user:bo")
	const ban, exemption = "1 folder:side#banned@user:bo [folder:side] true 1970", "2 folder:low#exempt@user:bo [] false 1970"
	for _, c := range []struct {
		expand bool
		limit  int
		want   []string
	}{
		{false, 1, []string{ban, "more"}},
		{false, 9, []string{ban, exemption,
			"0 folder:top#viewer@group:eng#member [folder:long folder:top] false 2040", "0 folder:top#viewer@user:cy [folder:long folder:top] false 2035"}},
		{true, 9, []string{ban, exemption,
			"0 folder:top#viewer@group:eng#member [folder:long folder:top] false 2040", "0 folder:top#viewer@user:cy [folder:long folder:top] false 2035",
			"0 group:eng#member@user:ana [folder:long folder:top group:eng] false 2040"}},
	} {
		found, more, err := List(t.Context(), w, w.at, Query{must.Get(tuple.ParseSubject("folder:low#view")), c.expand, everyType, c.limit})
		var got []string
		for _, g := range found {
			got = append(got, fmt.Sprint(g.Effect, g.Key, g.Through(), g.Terms().Conditional, g.Terms().Expires.UTC().Year()))
		}
		if more {
			got = append(got, "more")
		}
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("with a limit of %d: %v\n%s", c.limit, err, strings.Join(got, "\n"))
		}
	}
}

// Random cases seldom depend on these.
func TestTheGroundsOfAnExemptionAndOfEveryParent(t *testing.T) {
	w := officeWith("folder:low#parent@folder:brief[expiration:2030-01-01T00:00:00Z]", "folder:low#parent@folder:top", "folder:mid#parent@folder:top",
		"folder:top#viewer@user:ana", "folder:low#viewer@user:ana", "folder:top#banned@user:ana", "folder:top#exempt@user:ana")
	for permission, fatal := range map[string]string{
		"top#view": "folder:top#exempt@user:ana", "mid#under_all": "folder:mid#parent@folder:new", "low#outside": w.rows[0].String(),
	} {
		var g Grounds
		k, update := tuple.MustParse("folder:"+permission+"@user:ana"), tuple.MustParse(fatal)
		must.Do(g.Add(t.Context(), w, w, w.at, check.Request{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject}))
		if g.Until != update.Expires || !slices.ContainsFunc(g.Filters, func(f tuple.Filter) bool { return f.Matches(update.Key) }) {
			t.Errorf("the grounds of %s are %v", permission, g)
		}
	}
}

func TestOnlyGroupsThatCouldTakeAPermissionAwayCountTowardsItsLimit(t *testing.T) {
	for relation, want := range map[string]codes.Code{"viewer": codes.OK, "banned": codes.ResourceExhausted} {
		rows := []string{"folder:low#viewer@user:ana"}
		for i := range MaxGrounds {
			rows = append(rows, fmt.Sprintf("folder:low#%s@group:%d#member", relation, i))
		}
		w, k := officeWith(rows...), tuple.MustParse(rows[0])
		if err := new(Grounds).Add(t.Context(), w, w, w.at, check.Request{Resource: k.Resource, Permission: "view", Subject: k.Subject}); status.Code(err) != want {
			t.Errorf("with many groups as %s: %v", relation, err)
		}
	}
}

func TestAGrantThatIsConditionalAnywayComesByItsMostLastingWay(t *testing.T) {
	w := officeWith("folder:low#parent@folder:brief[expiration:2030-01-01T00:00:00Z]", "folder:brief#parent@folder:mid", "folder:low#parent@folder:mid[open]",
		"folder:mid#parent@folder:top[open]", "folder:mid#viewer@user:ana[open]", "folder:top#viewer@user:bo", "folder:mid#viewer@user:cy")
	found, _, err := List(t.Context(), w, w.at, Query{must.Get(tuple.ParseSubject("folder:low#view")), false, everyType, 9})
	var got []string
	for _, g := range found {
		got = append(got, fmt.Sprint(g.Subject, g.Through(), g.Terms().Expires != 0))
	}
	if want := []string{"user:ana [folder:mid] false", "user:cy [folder:brief folder:mid] true", "user:bo [folder:mid folder:top] false"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v", got, err)
	}
}

// outOfSteps is a world in which the checks of one relation are too long.
type outOfSteps struct {
	*world
	relation string
}

func (w outOfSteps) CheckAll(ctx context.Context, at *replica.Snapshot, requests []check.Request) ([]check.Outcome, error) {
	outcomes, err := w.world.CheckAll(ctx, at, requests)
	for i, r := range requests {
		if r.Permission == w.relation {
			outcomes[i] = check.Outcome{Err: fault.New(codes.FailedPrecondition, "MAXIMUM_DEPTH_EXCEEDED", "too long")}
		}
	}
	return outcomes, err
}

func TestGroundsAreRefusedIfABanCannotBeChecked(t *testing.T) {
	w := officeWith("folder:low#viewer@user:ana")
	var g Grounds
	err := g.Add(t.Context(), w, outOfSteps{w, "banned"}, w.at, check.Request{Resource: w.rows[0].Resource, Permission: "view", Subject: w.rows[0].Subject})
	if status.Code(err) != codes.ResourceExhausted {
		t.Errorf("the grounds are %v, with the error %v", g, err)
	}
}

// paidFor is a world that refuses a scan whose rows have not been charged.
type paidFor struct {
	*world
	budget *budget.Budget
}

func (w paidFor) Scan(ctx context.Context, at *replica.Snapshot, f tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error) {
	if held := w.budget.Usage().HeldBytes[budget.Reads]; held+budget.CallBytes < limit*stepBytes {
		return nil, "", fmt.Errorf("%d rows are read with %d bytes charged", limit, held)
	}
	return w.world.Scan(ctx, at, f, after, limit)
}

func TestGrantsAreChargedBeforeTheyAreRead(t *testing.T) {
	var rows []string
	for i := range 3000 {
		rows = append(rows, fmt.Sprint("folder:low#viewer@user:", i))
	}
	w := paidFor{officeWith(rows...), budget.New(0, 0)}
	grant := w.budget.Open("app", budget.Reads)
	defer grant.Close()
	found, more, err := List(budget.NewContext(t.Context(), grant), w, w.at, Query{must.Get(tuple.ParseSubject("folder:low#view")), false, everyType, 10_000})
	if len(found) != len(rows) || more || err != nil {
		t.Errorf("got %d grants, %v, %v", len(found), more, err)
	}
}
