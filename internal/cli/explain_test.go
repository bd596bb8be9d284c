package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/decisions"
)

func TestADecisionIsExplainedAtItsOwnSnapshotAndWithItsContext(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema("caveat office(floor int) { floor == 3 }\ndefinition user {}\ndefinition doc { relation viewer: user with office }")
		shared := c.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana[office]"))
		c.MustWrite(testcluster.Delete("doc:plan#viewer@user:ana"))
		for inputs, reproduced := range map[string]bool{`"context":{"floor":3}`: true, `"inputsOmitted":true`: false} {
			var e decisions.Event
			must.Do(json.Unmarshal(fmt.Appendf(nil, `{"data":{"resourceType":"doc","resourceId":"plan","permission":"viewer",
				"subjectType":"user","subjectId":"ana",%s,"outcome":"allowed","token":%q}}`, inputs, shared.GetToken()), &e))
			var out strings.Builder
			err := explainDecision(t.Context(), c, &e, &out)
			if (err == nil) != reproduced || strings.Contains(out.String(), `yes: doc:plan#viewer@user:ana if office({"floor":3})`) != reproduced {
				t.Errorf("with %s: %v\n%s", inputs, err, out.String())
			}
		}
	})
}

func TestExplainSkipsItsOwnReplays(t *testing.T) {
	cmd := newExplainCommand()
	cmd.SetArgs([]string{"--key", "secret", "--endpoint", "127.0.0.1:1"})
	cmd.SetIn(strings.NewReader(`{"data":{"resourceType":"doc","resourceId":"plan","outcome":"allowed","exact":true,"replay":true}}`))
	cmd.SetOut(t.Output())
	cmd.SetErr(t.Output())
	if err := cmd.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), "no check that was answered") {
		t.Errorf("got %v", err)
	}
}
