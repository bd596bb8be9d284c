package api_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
)

// unprovedUses lists the functions that may look at a head which is not proved recent, and why.
var unprovedUses = map[string]string{
	"admit.go snapshotForUpdates": "the log rejects a write whose schema is outdated",
	"attempt.go Leases":           "a time that is too old only has an attempt rejected",
	"caller.go Permitted":         "the leader judges the same limit",
	"caller.go Until":             "a time that is too old only has an attempt rejected",
	"convert.go tupleOf":          "a restore's own calls have waited for its start",
	"greeting.go greeting":        "a time that is too old only has a try refused",
	"handover.go handOver":        "the peer proves its own snapshot",
	"health.go canAnswer":         "it also asks whether the head is fresh",
	"restore.go unlessRestoring":  "it refuses only by the latest",
	"stream.go awaitRestore":      "it only has a client greet again",
	"watch.go start":              "it refuses only by the latest",
}

func TestNoCallGoesRoundTheProofOfItsSnapshot(t *testing.T) {
	// A head's place in the log, and the lineage that tokens are spelt with, decide no answer.
	harmless := regexp.MustCompile(`Replica\.Head\(\)\.(Revision|Lineage)$`)
	unproved := regexp.MustCompile(`Replica\.(Head|Sync)$`)
	for _, name := range must.Get(filepath.Glob("*.go")) {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		for _, declaration := range must.Get(parser.ParseFile(token.NewFileSet(), name, nil, 0)).Decls {
			function, ok := declaration.(*ast.FuncDecl)
			if !ok || unprovedUses[name+" "+function.Name.Name] != "" {
				continue
			}
			ast.Inspect(function, func(node ast.Node) bool {
				selector, ok := node.(*ast.SelectorExpr)
				if ok && unproved.MatchString(types.ExprString(selector)) {
					t.Errorf("%s in %s takes a snapshot from %s, and not from package proved", function.Name, name, types.ExprString(selector))
				}
				return !ok || !harmless.MatchString(types.ExprString(selector))
			})
		}
	}
}

// deafen keeps all news of the log from a node for the rest of a test.
func deafen(t *testing.T, cluster *testcluster.Cluster, p *testcluster.Process) {
	for _, other := range cluster.Processes() {
		if other != p {
			cluster.Network.Cut(other.Name, p.Name)
			t.Cleanup(func() { cluster.Network.Heal(other.Name, p.Name) })
		}
	}
}

func TestAnAuthZENBatchIsNotDeniedByAnOldSchema(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const batch = `{"subject": {"type": "user", "id": "ana@acme.com"}, "action": {"name": "view"}, "evaluations": [{"resource": {"type": "doc", "id": "plan"}}]}`
		behind := cluster.Nodes[2]
		want := func(status int, part string) {
			t.Helper()
			if code, text := overHTTP(t.Context(), behind, testcluster.Key, http.MethodPost, "/access/v1/evaluations", batch); code != status || !strings.Contains(text, part) {
				t.Errorf("got %d %s", code, text)
			}
		}
		want(http.StatusOK, "invalid subject id")
		deafen(t, cluster, behind)
		c.MustWriteSchema("use extended_ids\n" + documents)
		want(http.StatusGatewayTimeout, "") // It waits for the log for longer than this caller does.
	})
}

func TestANodeThatHasMissedTheRiseOfTheFormatDemandsNoUpgrade(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3, Format: format.Level3}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		behind := cluster.Nodes[2]
		time.Sleep(time.Second)
		behind.Stop()
		old := behind.CopyDisk()
		behind.Start()
		cluster.RaiseFormat()
		behind.Stop()
		for _, voter := range cluster.Voters {
			cluster.Network.Delay(voter.Name, behind.Name, 300*time.Millisecond)
		}
		behind.Disk = old
		behind.Start()
		cluster.Await("a change through the node", func() bool {
			code, text := overHTTP(t.Context(), behind, testcluster.Key, http.MethodPost, "/v1/relationships/change", `{"deleteObjects": [{"objectType": "user", "objectId": "eve"}]}`)
			if code != http.StatusOK && code != http.StatusServiceUnavailable && code != http.StatusGatewayTimeout {
				t.Fatalf("got %d %s", code, text)
			}
			return code == http.StatusOK
		})
	})
}
