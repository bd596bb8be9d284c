package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

var marks = map[v1.CheckDebugTrace_Permissionship]string{
	v1.CheckDebugTrace_PERMISSIONSHIP_HAS_PERMISSION: "yes", v1.CheckDebugTrace_PERMISSIONSHIP_NO_PERMISSION: "no",
	v1.CheckDebugTrace_PERMISSIONSHIP_CONDITIONAL_PERMISSION: "conditional", v1.CheckDebugTrace_PERMISSIONSHIP_UNSPECIFIED: "error",
}

func isNote(step *v1.CheckDebugTrace) bool {
	return step.PermissionType == v1.CheckDebugTrace_PERMISSION_TYPE_UNSPECIFIED
}

func stepsOf(step *v1.CheckDebugTrace) []*v1.CheckDebugTrace {
	steps := []*v1.CheckDebugTrace{step}
	for _, part := range step.GetSubProblems().GetTraces() {
		steps = append(steps, stepsOf(part)...)
	}
	return steps
}

func setOf(step *v1.CheckDebugTrace) string {
	return wire.ObjectOf(step.Resource).String() + "#" + step.Permission
}

func outline(step *v1.CheckDebugTrace, indent string) string {
	text := marks[step.Result] + " " + setOf(step)
	if isNote(step) {
		text = step.Permission
	}
	if info := step.CaveatEvaluationInfo; info.GetCaveatName() != "" {
		text += fmt.Sprintf(" [%s: %s, %v, %s]", info.CaveatName, info.Expression, info.Context.AsMap(), info.Result)
	}
	text = "\n" + indent + text
	for _, part := range step.GetSubProblems().GetTraces() {
		text += outline(part, indent+"  ")
	}
	return text
}

// traceOf fails unless a client that reads only 100 nested messages can read the reply.
func traceOf(t *testing.T, c *testcluster.Client, text string, context map[string]any) *v1.CheckDebugTrace {
	t.Helper()
	request := checkRequest(wire.Latest(), text)
	request.WithTracing, request.Context = true, must.Get(structpb.NewStruct(context))
	reply := must.Get(c.CheckPermission(t.Context(), request))
	if err := (proto.UnmarshalOptions{RecursionLimit: 100}).Unmarshal(must.Get(proto.Marshal(reply)), reply); err != nil {
		t.Fatal(err)
	}
	return reply.DebugTrace.Check
}

const tracedSchema = `caveat near(km int, limit int) { km < limit }
definition user {}
definition group { relation member: user | user with near | group#member }
definition folder {
	relation parent: folder
	relation viewer: user | user:* | group#member | group#member with near
	relation banned: user | group#member | folder#view
	relation signed: user | user with near
	permission view = (viewer + parent->view) - banned
	permission print = view & signed
}`

func TestATraceShowsTheRuleThatDecided(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(tracedSchema)
		c.MustWrite(testcluster.Touch("folder:open#viewer@user:*", "folder:open#banned@group:out#member", "group:out#member@user:bob",
			`folder:office#viewer@group:out#member[near:{"limit":5}]`,
			"folder:odd#viewer@user:ana", "folder:odd#banned@folder:odd#view", `folder:odd#signed@user:ana[near:{"limit":5}]`))
		for _, test := range []struct {
			check   string
			context map[string]any
			want    string
		}{
			{"folder:open#view@user:ana", nil, `
yes folder:open#view
  view = (viewer + parent->view) - banned: granted by viewer, not excluded by banned
  yes folder:open#viewer
    yes folder:open#viewer@user:*
  no folder:open#banned
    no group:out#member`},
			{"folder:open#view@user:bob", nil, `
no folder:open#view
  view = (viewer + parent->view) - banned: excluded by banned
  yes folder:open#banned
    yes group:out#member
      yes group:out#member@user:bob`},
			{"folder:open#print@user:ana", nil, `
no folder:open#print
  print = view & signed: lacks signed
  no folder:open#signed`},
			{"folder:office#viewer@user:bob", map[string]any{"km": 9, "other": 1}, `
no folder:office#viewer
  no folder:office#viewer@group:out#member [near: km < limit, map[km:9 limit:5], RESULT_FALSE]
    yes group:out#member
      yes group:out#member@user:bob`},
			{"folder:office#viewer@user:bob", nil, `
conditional folder:office#viewer
  conditional folder:office#viewer@group:out#member [near: km < limit, map[limit:5], RESULT_MISSING_SOME_CONTEXT]
    yes group:out#member
      yes group:out#member@user:bob`},
			{"folder:odd#print@user:ana", nil, `
conditional folder:odd#print
  print = view & signed: depends on view, depends on signed
  error folder:odd#view
    this ends in an error if it is checked alone
  conditional folder:odd#signed
    conditional folder:odd#signed@user:ana [near: km < limit, map[limit:5], RESULT_MISSING_SOME_CONTEXT]`},
		} {
			if got := outline(traceOf(t, c, test.check, test.context), ""); got != test.want {
				t.Errorf("%s gave%s\nwant%s", test.check, got, test.want)
			}
		}
	})
}

func TestACutTraceSaysSoAndKeepsTheDecidingStep(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		rows := slices.Concat(numbered("folder:wide#viewer@group:w%d#member", 2500), []string{
			"folder:200#viewer@user:*", "folder:150#banned@user:bob", "folder:mesh#viewer@group:0_0#member", "group:30_0#member@user:ana",
			"group:w999#member@user:ana", `group:w7#member@user:bob[near:{"km":9,"limit":5}]`,
		})
		for i := range 200 {
			rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:%d", i, i+1))
		}
		for i := range 30 * 20 * 3 {
			level, group, child := i/60, i/3%20, i%3
			rows = append(rows, fmt.Sprintf("group:%d_%d#member@group:%d_%d#member", level, group, level+1, (3*group+child)%20))
		}
		c.MustWriteSchema(tracedSchema)
		must.Get(importAll(t, c, rows...))
		for check, want := range map[string]struct {
			step string
			cut  bool
		}{
			"folder:0#view@user:ana":    {"yes folder:200#viewer@user:*", true},
			"folder:0#view@user:bob":    {"yes folder:150#banned@user:bob", true},
			"folder:wide#view@user:ana": {"yes group:w999#member@user:ana", false},
			"folder:wide#view@user:bob": {"no folder:wide#viewer", true},
			"folder:mesh#view@user:ana": {"yes group:30_0#member@user:ana", false},
			"folder:mesh#view@user:bob": {"no group:0_0#member", true},
		} {
			trace := traceOf(t, c, check, nil)
			if got := outline(trace, ""); !strings.Contains(got, want.step) || strings.Contains(got, "cut: ") != want.cut || len(stepsOf(trace)) > 200 {
				t.Errorf("%s should show %+v, and gave%s", check, want, got)
			}
		}
	})
}

// rests reports whether a step that holds comes down to relationships, without going round a cycle.
func rests(step *v1.CheckDebugTrace, explained map[string]*v1.CheckDebugTrace, above []string) bool {
	if step.GetWasCachedResult() {
		step = explained[setOf(step)]
	}
	if step.Source == "" && slices.Contains(above, setOf(step)) {
		return false
	}
	parts := step.GetSubProblems().GetTraces()
	grounded := step.Source == "pemba:relationship"
	for _, part := range parts {
		if isNote(part) && (strings.Contains(part.Permission, "excluded by") || strings.Contains(part.Permission, "self")) {
			return true // What holds inside an exclusion is not what the step rests on.
		}
		if !isNote(part) {
			if grounded = marks[part.Result] == "yes" && rests(part, explained, append(above, setOf(step))); !grounded {
				return false
			}
		}
	}
	return grounded
}

func TestEveryStepOfATraceAgreesWithTheReference(t *testing.T) {
	compareTraces(t, testcluster.Options{Nodes: 2})
}

func TestTracesAgreeWithTheReferenceWithoutASkeleton(t *testing.T) {
	compareTraces(t, testcluster.Options{Nodes: 3, Cells: 1, Configure: func(c *node.Config) { c.Thresholds.SkeletonBytes = 1 }})
}

func compareTraces(t *testing.T, o testcluster.Options) {
	seen := map[string]int{}
	simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		for seed := range uint64(40) {
			now := tuple.TimeOf(time.Now())
			random := randomcase.Generate(seed, randomcase.Options{Now: now, FailingConditions: seed%3 == 0, Steps: 1})
			var at *v1.ZedToken
			for _, step := range random.Steps {
				if step.Schema != nil {
					at = cluster.Nodes[0].MustStoreSchema(step.Schema.Text)
				} else {
					at = c.MustWrite(step.Updates)
				}
			}
			history, revision := random.History(), tuple.Revision(len(random.Steps))
			truth, stored := history.At(revision, now), history.Tuples(revision, now)
			for _, q := range random.Queries {
				reply, err := c.CheckPermission(t.Context(), &v1.CheckPermissionRequest{
					Consistency: wire.AtLeast(at), Resource: wire.Object(q.Resource), Permission: q.Permission, Subject: wire.Subject(q.Subject),
					Context: must.Get(structpb.NewStruct(q.Context)), WithTracing: true,
				})
				if _, want := truth.Check(q); (err != nil) != (want != nil) {
					t.Fatalf("seed %d: %v gave %v, want %v", seed, q, err, want)
				} else if err != nil {
					continue
				}
				root, explained, cut := reply.DebugTrace.Check, map[string]*v1.CheckDebugTrace{}, false
				fail := func(what string, step *v1.CheckDebugTrace) {
					t.Fatalf("seed %d: %v: %s %s%s\n%s", seed, q, setOf(step), what, outline(root, ""), random.Describe(len(random.Steps)))
				}
				for _, step := range stepsOf(root) {
					seen[step.Source]++
					seen[step.CaveatEvaluationInfo.GetResult().String()]++
					cut = cut || step.Source == "pemba:cut"
					if step.Source == "pemba:relationship" && !slices.ContainsFunc(stored, func(r tuple.Tuple) bool { return r.Key.String() == setOf(step) }) {
						fail("is not stored", step)
					}
					if step.Source != "" {
						continue
					}
					result, err := truth.Check(reference.Query{Resource: wire.ObjectOf(step.Resource), Permission: step.Permission, Subject: q.Subject, Context: q.Context})
					want := map[bool]string{true: result.Answer.String(), false: "error"}[err == nil]
					if marks[step.Result] != want || !slices.Equal(step.CaveatEvaluationInfo.GetPartialCaveatInfo().GetMissingRequiredContext(), result.Missing) {
						fail(fmt.Sprint("should be ", want, result.Missing), step)
					}
					if seen[want]++; step.GetWasCachedResult() {
						seen["repeat"]++
					} else {
						explained[setOf(step)] = step
					}
				}
				for _, step := range explained {
					if marks[step.Result] == "yes" && !cut && !rests(step, explained, nil) {
						fail("rests on nothing", step)
					}
				}
				seen[fmt.Sprint("cut ", cut)]++
			}
			for _, d := range truth.Schema.Definitions {
				must.Get(c.DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: d.Name}}))
			}
		}
	})
	t.Log(seen)
	for _, kind := range []string{"yes", "no", "conditional", "repeat", "pemba:relationship", "RESULT_TRUE", "RESULT_FALSE", "RESULT_UNEVALUATED"} {
		if seen[kind] == 0 || seen["cut true"] > seen["cut false"]/10 {
			t.Fatalf("%q never came up, or many traces were cut: %v", kind, seen)
		}
	}
}

func TestATraceShowsALimitedKeyNeitherOtherTypesNorTheSchema(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, _ func(string)) {
		admin := connectAs(t, p, testcluster.Key)
		admin.MustWriteSchema(strings.Replace(tenants, "relation viewer: user", "relation viewer: user:* with graded | people/team#staff with graded", 1))
		const graded = `[graded:{"grades":{"art":2},"of":"art"}]`
		admin.MustWrite(testcluster.Touch("docs/doc:memo#viewer@people/team:classified#staff"+graded, "docs/doc:flyer#viewer@user:*"+graded))
		for id, want := range map[string]string{"memo": "", "flyer": "\n    yes docs/doc:flyer#viewer@user:* [graded: , map[grades:map[art:2] of:art], RESULT_TRUE]"} {
			want = fmt.Sprintf("\nyes docs/doc:%s#view\n  granted by viewer\n  yes docs/doc:%[1]s#viewer%s\n  cut: this key is shown no steps of other types", id, want)
			if got := outline(traceOf(t, connectAs(t, p, "docs"), "docs/doc:"+id+"#view@user:ana", nil), ""); got != want {
				t.Errorf("got%s\nwant%s", got, want)
			}
		}
	})
}

func TestTheTracesOfALargeBulkCheckAreCutSoThatItIsAnswered(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(documents + "\n// " + strings.Repeat("x", 1<<20) + "\ndefinition other {}")
		c.MustWrite(testcluster.Touch(anaViews))
		check := checkRequest(wire.Latest(), anaMayView)
		items := slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{{Resource: check.Resource, Permission: check.Permission, Subject: check.Subject}}, 2000)
		reply, err := c.CheckBulkPermissions(t.Context(), &v1.CheckBulkPermissionsRequest{Consistency: wire.Latest(), Items: items, WithTracing: true}, grpc.MaxCallRecvMsgSize(32<<20))
		if err != nil {
			t.Fatal(err)
		}
		first, last := reply.Pairs[0].GetItem(), reply.Pairs[len(items)-1].GetItem()
		if whole := first.DebugTrace; whole.SchemaUsed == "" || strings.Contains(outline(whole.Check, ""), "cut") {
			t.Errorf("the first trace is not whole: %v", whole.Check)
		}
		if last.Permissionship != first.Permissionship || !strings.Contains(last.DebugTrace.Check.String(), "cut:") {
			t.Errorf("the last item is %.1000v", last)
		}
	})
}
