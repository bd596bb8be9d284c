package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestATraceFindsTheBanOrConditionAmongManySiblings(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(tracedSchema)
		must.Get(importAll(t, c, slices.Concat(
			numbered("folder:shared#parent@folder:p%d", 2500), numbered("folder:shared#viewer@group:g%d#member", 2500),
			[]string{"folder:p999#parent@folder:top", "folder:top#viewer@user:bob", "folder:top#banned@user:bob", `group:g999#member@user:ana[near:{"km":9,"limit":5}]`},
		)...))
		for user, want := range map[string]string{"bob": "yes folder:top#banned@user:bob", "ana": "no group:g999#member@user:ana [near"} {
			if got := outline(traceOf(t, c, "folder:shared#view@user:"+user, nil), ""); !strings.Contains(got, want) {
				t.Errorf("the trace of %s should show %q, and gave%s", user, want, got)
			}
		}
	})
}

func TestATraceLeavesACycleForTheGrant(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema(`caveat near(km int) { km < 5 }
			definition user {}
			definition team { relation member: user | user with near }
			definition group { relation member: user | group#member | team#member }`)
		// The way out is of a later kind for ring0, after the ways that are kept for few, and on a later page for many.
		rows := []string{
			"team:t#member@user:ana", "team:t#member@user:bob[near]", "group:zz#member@team:t#member",
			"group:ring0#member@team:t#member", "group:few#member@group:zz#member", "group:many#member@group:zz#member",
		}
		for i := range 10 {
			rows = append(rows, fmt.Sprintf("group:ring%d#member@group:ring%d#member", i, (i+1)%10))
		}
		for hub, spokes := range map[string]int{"few": 40, "many": 1100} {
			rows = slices.Concat(rows, numbered("group:"+hub+"#member@group:"+hub+"%d#member", spokes), numbered("group:"+hub+"%d#member@group:"+hub+"#member", spokes))
		}
		must.Get(importAll(t, c, rows...))
		grants := map[string]string{"ana": "yes team:t#member@user:ana", "bob": "conditional team:t#member@user:bob"}
		for user, groups := range map[string][]string{"ana": {"ring0", "ring3", "few", "many"}, "bob": {"ring0", "ring3", "few", "few7"}} {
			for _, group := range groups {
				if got := outline(traceOf(t, c, "group:"+group+"#member@user:"+user, nil), ""); !strings.Contains(got, grants[user]) || strings.Contains(got, "cut: ") {
					t.Errorf("the trace of %s in %s should show %q and no cut, and gave%s", user, group, grants[user], got)
				}
			}
		}
	})
}
