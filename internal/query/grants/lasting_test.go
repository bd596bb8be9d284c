package grants

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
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

func TestGroundsOutlastAShortGrantBesideOneWithACondition(t *testing.T) {
	knownbug.Expect(t, "required-starved-by-expiry", "the grounds end", func(t *testing.T) {
		var g Grounds
		w := officeWith(`folder:a#viewer@user:ana[open:{"door":true}]`, "folder:a#viewer@group:g#member[expiration:2030-01-01T00:00:00Z]", "group:g#member@user:ana")
		key := tuple.MustParse("folder:a#view@user:ana")
		if must.Do(g.Add(t.Context(), w, w, w.at, requestOf(reference.Query{Resource: key.Resource, Permission: key.Relation, Subject: key.Subject}))); g.Until != 0 {
			t.Errorf("the grounds end at %v", g.Until.UTC())
		}
	})
}
