package grants

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestGroundsEndOnlyWithWhatThePermissionNeeds(t *testing.T) {
	const brief, long = "[expiration:2030-01-01T00:00:00Z]", "[expiration:2040-01-01T00:00:00Z]"
	for name, c := range map[string]struct {
		rows []string
		year int
	}{
		"a lasting grant":  {[]string{"folder:a#viewer@user:ana", "folder:a#parent@folder:b" + brief, "folder:b#viewer@user:ana"}, 1970},
		"the longer grant": {[]string{"folder:a#viewer@user:ana" + brief, "folder:a#parent@folder:b" + long, "folder:b#viewer@user:ana"}, 2040},
		"a cycle":          {[]string{"folder:a#viewer@user:ana" + brief, "folder:a#parent@folder:b", "folder:b#parent@folder:a"}, 2030},
		"a shut door":      {[]string{"folder:a#viewer@user:ana" + brief, "folder:a#parent@folder:b[open:{\"door\":false}]", "folder:b#viewer@user:ana"}, 2030},
	} {
		var g Grounds
		w, key := officeWith(c.rows...), tuple.MustParse("folder:a#view@user:ana")
		must.Do(g.Add(t.Context(), w, w, w.at, requestOf(reference.Query{Resource: key.Resource, Permission: key.Relation, Subject: key.Subject})))
		if g.Until.UTC().Year() != c.year {
			t.Errorf("with %s, the grounds end at %v, want %d", name, g.Until.UTC(), c.year)
		}
	}
}

// Most relationships expire here, whatever the schema allows, so that many permissions outlast some of their grounds.
func TestAPermissionHoldsAtEveryMomentBeforeItsGroundsEnd(t *testing.T) {
	outlasting := 0
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		w, queries := randomWorld(seed)
		rows := slices.Clone(w.rows)
		for i := range rows {
			rows[i].Expires = []tuple.Time{0, now + 1 + tuple.Time(random.Int64N(time.Hour.Microseconds()))}[min(random.IntN(3), 1)]
		}
		w = worldOf(w.Schema, rows, now)
		for _, q := range slices.DeleteFunc(queries, func(q reference.Query) bool { return !w.allows(q) }) {
			var g Grounds
			must.Do(g.Add(t.Context(), w, w, w.at, requestOf(q)))
			for _, row := range rows {
				isGround := slices.Contains(g.Filters, row.Filter())
				if !isGround || row.Expires == 0 || row.Expires >= (Terms{Expires: g.Until}).end() {
					continue
				}
				outlasting++
				if later := w.disturbed(Grounds{g.Filters, row.Expires + 1}, random); !later.allows(q) {
					t.Fatalf("seed %d: %v rests on %v, and is lost with %v\n%s\n%v\n%v", seed, q, g, row, w.Schema.Text, rows, later.rows)
				}
			}
		}
	}
	if outlasting < 100 {
		t.Errorf("permissions outlasted only %d of their grounds", outlasting)
	}
}

func TestGroundsOutlastAShortGrantBesideALastingOneOfAnyShape(t *testing.T) {
	var rows []tuple.Tuple
	for _, row := range []string{
		"doc:a#job@user:ana[expiration:2030-01-01T00:00:00Z]", "doc:a#owner@user:ana", "doc:a#parent@doc:b", "doc:b#owner@user:ana",
		`doc:a#shut@doc:b[open:{"door":false}]`, `doc:a#viewer@user:ana[open]`, "doc:a#viewer@doc:a#job",
	} {
		rows = append(rows, tuple.MustParse(row))
	}
	for permission, lasts := range map[string]bool{
		"viewer": true, "(owner - banned) + job": true, "(owner & parent->owner) + job": true, "parent.all(owner) + job": true,
		"(owner - shut->owner) + job": true, "owner - (owner - (job + owner))": true, "(owner - parent.all(banned)) + job": true,
		"(owner - parent->owner) + job": false, "(owner & banned) + job": false, "shut.all(owner) + job": false, "shut->owner + job": false,
	} {
		w := worldOf(must.Get(schema.Compile(`use expiration
			caveat open(door bool) { door }
			definition user {}
			definition doc {
				relation job: user with expiration
				relation owner: user
				relation banned: user
				relation parent: doc
				relation shut: doc with open
				relation viewer: user with open | doc#job
				permission edit = `+permission+"\n}")), rows, now)
		var g Grounds
		q := reference.Query{Resource: rows[0].Resource, Permission: "edit", Subject: rows[0].Subject, Context: map[string]any{"door": true}}
		if must.Do(g.Add(t.Context(), w, w, w.at, requestOf(q))); (g.Until == 0) != lasts {
			t.Errorf("for %s, the grounds end at %v", permission, g.Until.UTC())
		}
	}
}
