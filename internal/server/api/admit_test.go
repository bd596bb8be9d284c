package api_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/api"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// withLimits gives a cluster a key with each kind of limit. A key's secret is its name.
func withLimits(t *testing.T, o testcluster.Options) testcluster.Options {
	path := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(path, []byte("free read-write free\ntyped read-write:doc typed\nmetered read-write,rate=1000000,concurrency=1 metered\n"), 0o600))
	o.Configure = func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, path)) }
	return o
}

func TestAdmissionOnAFastPathAllocatesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // Allocations are counted for the whole process, so no other test may run.
		cluster := testcluster.Start(t, withLimits(t, testcluster.Options{}))
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(documents)
		written, server := c.MustWrite(testcluster.Touch(anaViews)), cluster.Nodes[0].Node.API
		c.MustAllow(wire.AtLeast(written), anaMayView)
		row, greeting := tuple.MustParse(anaViews), server.Greeting()
		items := []wire.Check{{Resource: row.Resource, Permission: "view", Subject: row.Subject}}
		for _, secret := range []string{"free", "typed", "metered"} {
			h := api.Headers{"authorization": "Bearer " + secret}
			for _, name := range []string{checkstream.HistoryHeader, checkstream.ClockHeader} {
				h[name] = greeting[name][0]
			}
			for name, call := range map[string]func() error{
				"check":            server.FastCall(v1.PermissionsService_CheckPermission_FullMethodName, h, &wire.Checks{Items: items}, nil),
				"check with token": server.FastCall(v1.PermissionsService_CheckPermission_FullMethodName, h, &wire.Checks{Token: written.GetToken(), Items: items}, nil),
				"bulk check":       server.FastCall(v1.PermissionsService_CheckBulkPermissions_FullMethodName, h, &wire.Checks{Items: slices.Repeat(items, 9)}, nil),
				"write":            server.FastCall(v1.PermissionsService_WriteRelationships_FullMethodName, h, nil, []tuple.Update{{Tuple: row}, {Tuple: row}}),
			} {
				if allocations := testing.AllocsPerRun(200, func() { must.Do(call()) }); allocations > 0 {
					t.Errorf("a %s by the key %q takes %v allocations", name, secret, allocations)
				}
			}
		}
	})
}

func TestAKeyWithAQuotaStaysOnTheFastWritePath(t *testing.T) {
	simulate(t, withLimits(t, testcluster.Options{Regions: 3}), func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		p := cluster.Nodes[0]
		c := connectAs(t, p, "metered")
		must.Do(writeMany(t, c, 1)) // The first after a pause needs a goroutine under any key, to look at the disk.
		for _, voter := range cluster.Voters {
			cluster.Network.Delay(p.Name, voter.Name, 200*time.Millisecond)
		}
		first := make(chan error)
		go func() { first <- writeMany(t, c, 1) }()
		time.Sleep(100 * time.Millisecond)
		if held := p.Node.Budget.Usage().HeldBytes[budget.Writes]; held == 0 || held >= budget.CallBytes {
			t.Errorf("the write holds %d bytes, and one with a goroutine holds at least %d", held, budget.CallBytes)
		}
		wantError(t, writeMany(t, c, 1), codes.ResourceExhausted, fault.OverQuota, "1 calls at once")
		must.Do(<-first)
		must.Do(writeMany(t, c, 1))
	})
}

func TestAWriteThatGetsNoMemoryGivesBackItsPlaceInTheQuota(t *testing.T) {
	simulate(t, withLimits(t, testcluster.Options{}), func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
		p := cluster.Nodes[0]
		c := connectAs(t, p, "metered")
		must.Do(writeMany(t, c, 1))
		for full := false; !full; {
			hog := p.Node.Budget.Open("metered", budget.Writes)
			defer hog.Close()
			full = hog.Take(budget.CallBytes) != nil
		}
		for range 2 { // So many updates need a goroutine.
			wantError(t, writeMany(t, c, 40), codes.Unavailable, "", "overloaded")
		}
	})
}

func TestNoCallGoesRoundAdmission(t *testing.T) {
	allowed := map[string]string{
		"caller.go keyLocked":          "it looks again at the key of a call that has been admitted",
		"greeting.go answerRoutingKey": "that is a second key, which makes no call",
		"port.go Identify":             "the port charges a connection before it has a call",
	}
	admitting := regexp.MustCompile(`Keys\.Authorize$|[kK]ey\.(Spend|Begin)$|\.Account$|proved\.Now$`)
	for _, name := range must.Get(filepath.Glob("*.go")) {
		if strings.HasSuffix(name, "_test.go") || name == "admit.go" {
			continue
		}
		for _, declaration := range must.Get(parser.ParseFile(token.NewFileSet(), name, nil, 0)).Decls {
			function, ok := declaration.(*ast.FuncDecl)
			if !ok || allowed[name+" "+function.Name.Name] != "" {
				continue
			}
			for node := range ast.Preorder(function) {
				if selector, ok := node.(*ast.SelectorExpr); ok && admitting.MatchString(types.ExprString(selector)) {
					t.Errorf("%s in %s uses %s, which is for admit.go", function.Name, name, types.ExprString(selector))
				}
			}
		}
	}
}
