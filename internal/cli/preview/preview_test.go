package preview_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/cli/preview"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/scenario"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

const documents = `use self
caveat office(floor int) { floor == 3 }
definition user { permission edit = nil }
definition team { relation member: user | team#member }
definition doc {
	relation parent: doc
	relation viewer: user | user:* | user with office | team#member
	relation banned: user | team#member
	permission view = (viewer + parent->view) - banned
	permission audit = banned
}`

// sameButUnproved changes no answer of these tests, which only their data can show.
const sameButUnproved = "viewer + parent->view + (viewer & parent->view)"

func TestAReportSaysWhatWouldChangeAndHowSurely(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.StartProxy("proxy", cluster.Nodes[0], "").Client(testcluster.Key)
		expect := func(old, next string, sample int, verdict preview.Verdict, want string) {
			t.Helper()
			changed := must.Get(schema.Compile(strings.Replace(documents, old, next, 1)))
			report, out := must.Get(preview.Plan(t.Context(), c.Conn, changed, preview.Limits{Objects: sample})), new(strings.Builder)
			if report.Print(out); report.Verdict() != verdict || !strings.Contains(out.String(), want) {
				t.Errorf("%q for %q gave:\n%swant %q and:\n%s", next, old, out, verdict, want)
			}
		}
		expect("", "", 0, preview.NoChange, "doc#view is new.")
		c.MustWriteSchema(documents)
		c.MustWrite(testcluster.Touch("team:eng#member@user:ana", "team:eng#member@user:bob", "doc:root#viewer@team:eng#member",
			"doc:a#parent@doc:root", "doc:b#parent@doc:root", "doc:b#banned@user:bob", `doc:c#viewer@user:otto[office:{"floor":3}]`))

		expect(" + parent->view", "", 0, preview.Changes, `doc#view, on all 4 objects, changes.
  These lose it: 3 subjects, on 2 objects.
    user:ana on 2, such as doc:a
    team:eng#member on 2, such as doc:a
    user:bob on 1, such as doc:a
Answers`)
		expect("banned\n}", "banned // A comment.\n}", 1, preview.NoChange, ":\nNo answer")
		expect("viewer + parent->view", "parent->view + viewer", 3, preview.NoChange, ":\nNo answer")
		expect("viewer + parent->view", sameButUnproved, 4, preview.Unproved, "doc#view, on all 4 objects, is the same.")
		expect("viewer + parent->view", sameButUnproved, 3, preview.Unproved, "doc#view, on a sample of 3 objects, is the same.")
		expect("floor == 3", "floor == 4", 0, preview.Changes, "user:otto on 1, such as doc:c")
		expect("edit = nil", "edit = self", 0, preview.Changes, "These gain it: 1 subject, on 1 object.\n    user:(any other) on 1")
		expect("permission audit", "permission review", 0, preview.Changes, "doc#review is new.\ndoc#audit is removed")
		expect("floor int", "floor bool) { floor } caveat other(floor int", 0, preview.Blocked, "cannot change the type of parameter `floor`")
		expect("banned: user | ", "banned: ", 0, preview.Blocked, `doc#banned no longer takes user. First delete 1 relationship:
    doc:b#banned@user:bob
doc#banned, on all 4 objects, changes.
  These lose it: 1 subject, on 1 object.
    user:bob on 1, such as doc:b
doc#view, on all 4 objects, changes.
  These gain it: 1 subject, on 1 object.`)

		for part := range 3 {
			var members []string
			for i := range 700 {
				members = append(members, fmt.Sprintf("team:eng#member@user:u%d-%d", part, i))
			}
			c.MustWrite(testcluster.Touch(members...))
		}
		expect(" + parent->view", "", 0, preview.Changes, "2103 subjects, on 2 objects")
	})
}

func TestAWildcardTellsApartTheTypesInOneList(t *testing.T) {
	const mixed = `definition bot {}
definition user {}
definition doc {
	relation viewer: bot | user
	relation marked: bot:* | user:*
	permission view = viewer%s
}`
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(fmt.Sprintf(mixed, ""))
		c.MustWrite(testcluster.Touch("doc:bots#viewer@bot:ci", "doc:bots#viewer@user:ana", "doc:bots#marked@bot:*",
			"doc:users#viewer@bot:ci", "doc:users#viewer@user:ana", "doc:users#marked@user:*"))
		for narrowing, want := range map[string]string{
			" - marked": "bot:ci on 1, such as doc:bots\n    user:ana on 1, such as doc:users",
			" & marked": "bot:ci on 1, such as doc:users\n    user:ana on 1, such as doc:bots",
		} {
			next, out := must.Get(schema.Compile(fmt.Sprintf(mixed, narrowing))), new(strings.Builder)
			if must.Get(preview.Plan(t.Context(), c.Conn, next, preview.Limits{})).Print(out); !strings.Contains(out.String(), want) {
				t.Errorf("%q gave:\n%swant:\n%s", narrowing, out, want)
			}
		}
	})
}

// randomSchema may leave out a form of subject, whose rows then block it.
func randomSchema(r *rand.Rand, whole bool) string {
	var expression func(depth int) string
	expression = func(depth int) string {
		if depth == 0 || r.IntN(3) == 0 {
			return []string{"viewer", "viewer", "banned", "parent->view", "parent.all(view)"}[r.IntN(5)]
		}
		return fmt.Sprintf("(%s %c %s)", expression(depth-1), "++&-"[r.IntN(4)], expression(depth-1))
	}
	text := strings.NewReplacer("(viewer + parent->view) - banned", expression(2), "== 3", fmt.Sprint("== ", 3+r.IntN(2))).Replace(documents)
	if r.IntN(4) == 0 {
		text = strings.Replace(text, "nil", "self", 1)
	}
	if !whole && r.IntN(3) == 0 {
		text = strings.Replace(text, "viewer: user | ", "viewer: ", 1)
	}
	return text
}

func randomRows(r *rand.Rand) (rows []tuple.Tuple) {
	forms := []string{
		"team:t%d#member@user:u%d", "team:t%d#member@user:u%d", "team:t%d#member@team:t%d#member", "doc:d%d#parent@doc:d%d", "doc:d%d#viewer@user:u%d",
		"doc:d%d#viewer@team:t%d#member", "doc:d%d#banned@user:u%d", "doc:d%d#banned@team:t%d#member", "doc:d%[1]d#viewer@user:*",
		"doc:d%d#viewer@user:u%d[office]", `doc:d%d#viewer@user:u%d[office:{"floor":3}]`,
	}
	for range 30 {
		t := tuple.MustParse(fmt.Sprintf(forms[r.IntN(len(forms))], r.IntN(ids), r.IntN(ids)))
		if !slices.ContainsFunc(rows, func(row tuple.Tuple) bool { return row.Key == t.Key }) {
			rows = append(rows, t)
		}
	}
	return rows
}

// ids is how many of each type there are. The next is a stranger's.
const ids = 6

// shiftsOf checks one user on every document.
func shiftsOf(user string, evaluators [2]reference.Evaluator) map[preview.Shift]int {
	shifts := map[preview.Shift]int{}
	for doc := range ids {
		var answers string
		for _, e := range evaluators {
			result, err := e.Check(must.Get(scenario.ParseQuery(fmt.Sprintf("doc:d%d#view@%s", doc, user))))
			if err != nil {
				result.Answer = reference.Conditional
			}
			answers += result.Answer.String()[:1]
		}
		shifts[map[string]preview.Shift{
			"yn": preview.Lose, "ny": preview.Gain, "yc": preview.MayLose, "cn": preview.MayLose, "nc": preview.MayGain, "cy": preview.MayGain, "cc": preview.MayDiffer,
		}[answers]]++
	}
	return shifts
}

func TestAPlanAgreesWithCheckingEveryPair(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, seen := cluster.Nodes[0].Client(), map[preview.Shift]int{}
		for seed := range uint64(40) {
			r := rand.New(rand.NewPCG(seed, 0))
			old := &scenario.Scenario{Schema: randomSchema(r, true), Tuples: randomRows(r)}
			next := must.Get(schema.Compile(randomSchema(r, false)))
			kept := slices.DeleteFunc(slices.Clone(old.Tuples), func(t tuple.Tuple) bool { return next.CheckUpdate(tuple.Update{Tuple: t}) != nil })
			evaluators := [2]reference.Evaluator{must.Get(old.Evaluator(0)), must.Get((&scenario.Scenario{Schema: next.Text, Tuples: kept}).Evaluator(0))}
			updates := old.Updates()
			c.MustWriteSchema(old.Schema)
			c.MustWrite(updates)

			report := must.Get(preview.Plan(t.Context(), c.Conn, next, preview.Limits{}))
			if blocked := len(kept) < len(old.Tuples); blocked != (report.Verdict() == preview.Blocked) {
				t.Errorf("seed %d: %v", seed, report.Verdict())
			}
			reported := func(shift preview.Shift, subject string) (objects int) {
				for _, e := range report.Effects {
					for _, c := range e.Cases(shift) {
						if e.Name == "view" && c.Subject.String() == subject {
							objects += c.Objects
						}
					}
				}
				return objects
			}
			for id := range ids + 1 {
				user := fmt.Sprint("user:u", id)
				want := shiftsOf(user, evaluators)
				if sameBesidesSelf := strings.NewReplacer("= self", "= nil").Replace; sameBesidesSelf(evaluators[0].Schema.Text) == sameBesidesSelf(next.Text) {
					delete(want, preview.MayDiffer) // The conditions are the same too.
				}
				for shift := preview.Lose; shift <= preview.MayDiffer; shift++ {
					// The wildcard stands for a user wherever nothing names that user, and for a stranger everywhere.
					least, most := reported(shift, user), reported(shift, user)+reported(shift, "user:*")
					if id == ids {
						least = most
					}
					if seen[shift] += least; want[shift] < least || want[shift] > most {
						t.Errorf("seed %d: %s would %v on %d documents, but the plan says %d to %d", seed, user, shift, want[shift], least, most)
					}
				}
			}
			for i := range updates {
				updates[i] = tuple.Update{Tuple: tuple.Tuple{Key: updates[i].Key}, Delete: true}
			}
			c.MustWrite(updates)
		}
		for shift, times := range seen {
			if times == 0 {
				t.Errorf("nobody would %v in any seed", shift)
			}
		}
	})
}

func TestAPlanSeesChangesThatNoStoredMemberShows(t *testing.T) {
	const signOn = `caveat paid(tier int) { tier >= 3 }
definition user {}
definition robot {}
definition service {}
definition group {
	relation member: user | service | group#member
	relation admin: user
	permission unanimous = member.all(admin)
}
definition doc {
	relation team: group#member | group#member with paid
	relation viewer: group#member
	relation reader: group#member
	relation banned: group#member
	permission view = viewer - banned
	permission manage = team->admin
}`
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(signOn)
		c.MustWrite(testcluster.Touch("doc:a#viewer@group:eng#member", "doc:a#reader@group:eng#member", "doc:a#banned@group:temps#member",
			"group:all#member@group:ops#member", "doc:b#team@group:all#member", `doc:b#team@group:ops#member[paid:{"tier":2}]`, "group:ops#admin@user:ana"))
		for _, edit := range []struct {
			old, next string
			verdict   preview.Verdict
			want      string
		}{
			{" - banned", "", preview.Changes, "may gain it, such as:\n    service:* on doc:a, if assumed in [group:eng#member group:temps#member]\nAnswers"},
			{"viewer - banned", "reader - banned", preview.Unproved, "doc#view, on all 2 objects, is the same.\ndoc#view means something else"},
			{"team->admin", "team->admin + team->admin", preview.NoChange, ":\nNo answer"},
			{"viewer - banned", "seer - banned\n permission seer = viewer + guest\n relation guest: user", preview.NoChange, "doc#guest is new."},
			{"viewer - banned", "seer - banned\n permission seer = viewer + seer", preview.Unproved, "doc#view means something else"},
			{"viewer - banned", "viewer - (banned - (banned - banned))", preview.Unproved, "doc#view means something else"},
			{"viewer - banned", "viewer + (viewer & reader) - banned", preview.Unproved, "doc#view means something else"},
			{"viewer - banned", "(viewer - nil) - (banned + nil)", preview.NoChange, ":\nNo answer"},
			{"admin: user", "admin: user | service", preview.NoChange, "group#admin now takes service, so calls that assume that would no longer fail."},
			{">= 3", ">= 1", preview.Changes, "doc#manage, on all 2 objects, changes.\n  These gain it: 1 subject, on 1 object.\n    user:ana"},
			{"definition robot {}", "", preview.Changes, "robot is removed"},
			{" | service", "", preview.Changes, "group#member no longer takes service, so calls that assume that would fail."},
		} {
			next, out := must.Get(schema.Compile(strings.Replace(signOn, edit.old, edit.next, 1))), new(strings.Builder)
			report := must.Get(preview.Plan(t.Context(), c.Conn, next, preview.Limits{}))
			if report.Print(out); report.Verdict() != edit.verdict || !strings.Contains(out.String(), edit.want) {
				t.Errorf("%+v gave:\n%s", edit, out)
			}
		}
	})
}

// slowConn takes a second to begin each stream.
type slowConn struct{ grpc.ClientConnInterface }

func (c slowConn) NewStream(ctx context.Context, d *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	pause.For(ctx, time.Second)
	return c.ClientConnInterface.NewStream(ctx, d, method, options...)
}

// shareWithTeams gives each of some documents many teams, and returns another schema that gives the same answers.
func shareWithTeams(c *testcluster.Client, docs, teams int) *schema.Schema {
	c.MustWriteSchema(documents)
	var rows []string
	for i := range docs * teams {
		rows = append(rows, fmt.Sprintf("doc:%d#viewer@team:%d#member", i/teams, i))
	}
	c.MustWrite(testcluster.Touch(rows...))
	return must.Get(schema.Compile(strings.Replace(documents, "viewer + parent->view", sameButUnproved, 1)))
}

func TestAPlanKeepsToItsTimeInsideOneObject(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const limit = 5 * time.Second
		c := cluster.Nodes[0].Client()
		next, began := shareWithTeams(c, 1, 30), time.Now()
		report := must.Get(preview.Plan(t.Context(), slowConn{c.Conn}, next, preview.Limits{Time: limit}))
		if took := time.Since(began); took > limit+time.Second/10 || report.Verdict() != preview.Unproved || !report.Effects[0].Sampled {
			t.Errorf("after %v: %v", took, report.Verdict())
		}
	})
}

func TestAPlanWaitsOutAQuota(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(path, []byte("ci read,read-schema,concurrency=4,rate=10 limited\n"), 0o600))
	options := testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, path)) }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		node := cluster.Nodes[0]
		next, limited := shareWithTeams(node.Client(), 100, 1), testcluster.Connect(t, node.API, "limited", grpc.WithContextDialer(node.Dial))
		report, out := must.Get(preview.Plan(t.Context(), limited.Conn, next, preview.Limits{})), new(strings.Builder)
		if report.Print(out); !strings.Contains(out.String(), "doc#view, on all 100 objects, is the same.") {
			t.Errorf("the plan gave:\n%s", out)
		}
	})
}

func TestAReorderingChangesNoConditionalAnswer(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(documents)
		c.MustWrite(testcluster.Touch("doc:a#viewer@user:otto[office]"))
		reordered := must.Get(schema.Compile(strings.Replace(documents, "viewer + parent->view", "parent->view + viewer", 1)))
		if verdict := must.Get(preview.Plan(t.Context(), c.Conn, reordered, preview.Limits{})).Verdict(); verdict != preview.NoChange {
			t.Errorf("a reordering gave %q", verdict)
		}
	})
}
