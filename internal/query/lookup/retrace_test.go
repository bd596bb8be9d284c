package lookup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
)

// laterPage returns the answers of one page that walks the first world, and is at the last.
func (worlds timeline) laterPage(t *testing.T, e *Engine, q reference.Query) (map[string]check.Answer, error) {
	answers := map[string]check.Answer{}
	return answers, worlds[len(worlds)-1].resources(t, q)(e, Page{First: worlds[0].snapshot}, func(found Found) error {
		answers[found.ID] = found.Answer
		return nil
	})
}

func TestRetracedPagesAgreeWithTheReference(t *testing.T) {
	// paths holds each answer that a resource has had, and whether that took a check of the permission.
	paths := map[string]bool{}
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 4))
		c := &randomcase.Case{Steps: []randomcase.Step{
			{Schema: tangledSchema}, randomUpdates(random, tangledPatterns, 25+random.IntN(40), 0), randomUpdates(random, tangledPatterns, 40, 0.7),
		}}
		worlds := timeline{worldOf(c, 2), worldOf(c, 3)}
		for i, text := range []string{"folder:f1#view", "folder:f1#enter", "folder:f1#inside", "group:g1#member"} {
			q, e, whole := query(fmt.Sprintf("%s@user:u%d", text, seed%4)), worlds.engine(), worlds[1].wholeChecks()
			if (int(seed)/4+i)%2 == 0 {
				e = tiny(e)
			}
			got, err := worlds.laterPage(t, e, q)
			someCheckFails := false
			for _, q.Resource.ID = range worlds[0].ids(q.Resource.Type) {
				before, _ := worlds[0].Check(q)
				want, wantErr := worlds[1].Check(q)
				someCheckFails = someCheckFails || wantErr != nil
				answer, isListed := got[q.Resource.ID]
				isOwed := err == nil && before.Answer != reference.No
				if !isListed && !isOwed {
					continue
				}
				if !isListed {
					answer = check.No
				}
				if wantErr != nil || answer != check.Answer(want.Answer) {
					t.Fatalf("seed %d, %v: got %v, want %v, %v\n%s", seed, q, answer, want.Answer, wantErr, c.Describe(len(c.Steps)))
				}
				paths[fmt.Sprint(q.Resource.Type, " ", want.Answer, whole[q.Resource.ID])] = true
			}
			if failedAlone := err != nil && !someCheckFails; failedAlone || worlds[1].wrong != nil {
				t.Fatalf("seed %d, %v: %v, %v\n%s", seed, q, err, worlds[1].wrong, c.Describe(len(c.Steps)))
			}
		}
	}
	for _, path := range []string{
		"folder yes false", "folder no false", "folder yes true", "folder no true", "folder conditional true",
		"group yes false", "group no false", "group no true", "group conditional true",
	} {
		if !paths[path] {
			t.Errorf("never taken: %s", path)
		}
	}
}

func TestALaterPageDownAChainWorksInProportionToItsLength(t *testing.T) {
	const n = 300
	const folders, groups = "folder:f%[1]d#parent@folder:f%[2]d folder:f%[2]d#child@folder:f%[1]d", "group:f%[1]d#direct@group:f%[2]d#member"
	for _, c := range []struct {
		name, asked, level string
		// added and removed are the changes between the snapshots.
		added, removed string
		ids            int
	}{
		{"nothing of it changes", "folder:any#view", folders, "org:o#staff@user:bo", "", n},
		{"the top is shared another way", "folder:any#view", folders, "folder:f0#viewer@group:f0#member", "folder:f0#viewer@user:ana", n},
		{"a folder moves", "folder:any#view", folders, "folder:f9#parent@folder:f2", "folder:f9#parent@folder:f8", n},
		{"nested groups", "group:any#member", groups, "org:o#staff@user:bo", "", n},
		{"a ban near the top", "group:any#member", groups, "group:f9#banned@user:ana", "", 9},
	} {
		rows := []string{"folder:f0#viewer@user:ana", "group:f0#direct@user:ana"}
		for i := 1; i < n; i++ {
			rows = append(rows, strings.Fields(fmt.Sprintf(c.level, i, i-1))...)
		}
		change := touch([]string{c.added}, 0)
		if c.removed != "" {
			change.Updates = append(change.Updates, tuple.Update{Tuple: tuple.MustParse(c.removed), Delete: true})
		}
		history := &randomcase.Case{Steps: []randomcase.Step{{Schema: tangledSchema}, touch(rows, 0), change}}
		worlds, steps := timeline{worldOf(history, 2), worldOf(history, 3)}, 0
		worlds[1].checked = func(r check.Request, _ check.Outcome) {
			_, took := worlds[1].evaluate(r)
			steps += took
		}
		got, err := worlds.laterPage(t, worlds.engine(), query(c.asked+"@user:ana"))
		maps.DeleteFunc(got, func(_ string, a check.Answer) bool { return a != check.Yes })
		if err != nil || len(got) != c.ids || worlds[1].wrong != nil || steps > 60*n {
			t.Errorf("%s: %d ids after %d steps: %v, %v; want %d ids", c.name, len(got), steps, err, worlds[1].wrong, c.ids)
		}
	}
}

func TestDocumentsAreCheckedWholeOnlyWhereThatGoesStraightUpAShortPath(t *testing.T) {
	for _, c := range []struct {
		inherits string
		depth    int
		isWhole  bool
	}{{"parent->view", 3, true}, {"parent->view", 40, false}, {"parent->view + child->view", 3, false}, {"parent->view + org->view", 3, false}} {
		s := must.Get(schema.Compile(`definition user {}
			definition org {
				relation folder: folder
				permission view = folder->view
			}
			definition folder {
				relation parent: folder
				relation child: folder
				relation org: org
				relation viewer: user
				permission view = viewer + ` + c.inherits + `
			}
			definition doc {
				relation folder: folder
				relation banned: user
				permission view = folder->view - banned
			}`))
		rows := strings.Fields(fmt.Sprintf("folder:f0#viewer@user:ana doc:kept#folder@folder:f%[1]d doc:lost#folder@folder:f%[1]d", c.depth))
		for i := range c.depth {
			rows = append(rows, fmt.Sprintf("folder:f%d#parent@folder:f%d", i+1, i))
		}
		history := &randomcase.Case{Steps: []randomcase.Step{{Schema: s}, touch(rows, 0), touch([]string{"doc:lost#banned@user:ana"}, 0)}}
		worlds := timeline{worldOf(history, 2), worldOf(history, 3)}
		whole := worlds[1].wholeChecks()
		got, err := worlds.laterPage(t, worlds.engine(), query("doc:any#view@user:ana"))
		if err != nil || len(got) != 1 || got["kept"] != check.Yes || whole["kept"] != c.isWhole {
			t.Errorf("%+v: got %v, %v, with checks of the permission on %v", c, got, err, whole)
		}
	}
}
