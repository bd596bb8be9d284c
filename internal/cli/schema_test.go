package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func TestAnOpenFGAStoreIsImportedAndItsSchemaChanged(t *testing.T) {
	const store = "openfga/testdata/drive.fga.yaml"
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	node := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	expect := func(status int, want string, args ...string) {
		t.Helper()
		out := new(strings.Builder)
		if got := Main(append(args, "--endpoint", node.API, "--key", testcluster.Key), out, out); got != status || !strings.Contains(out.String(), want) {
			t.Fatalf("%v exited with %d and said:\n%s\nwant %d and %q", args, got, out, status, want)
		}
	}
	var translated, notes strings.Builder
	if Main([]string{"validate", store}, &translated, &notes) != 0 {
		t.Fatal(notes.String())
	}
	unbanned := filepath.Join(t.TempDir(), "schema.zed")
	must.Do(os.WriteFile(unbanned, []byte(strings.Replace(translated.String(), " - blocked", "", 1)), 0o600))

	expect(0, "Imported 10 relationships", "import", store)
	expect(3, "user:bob on 1, such as doc:news.md", "schema", "plan", unbanned)
	expect(0, "Wrote the schema", "schema", "write", unbanned)
	expect(0, "No answer would change", "schema", "plan", unbanned)
	expect(1, "has another schema", "import", store)
}

func TestTeamsDeployTheirPartsAndTheTrailShowsEachDifference(t *testing.T) {
	dir := t.TempDir()
	save := func(name, text string) string {
		must.Do(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	keys := save("keys", "billing write-schema,audit:billing/* billing\ndocs write-schema:docs/* docs\n")
	api := testcluster.Start(t, testcluster.Options{Loopback: true, Configure: func(c *node.Config) {
		c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keys))
	}}).Nodes[0].API
	expect := func(key string, status int, want string, args ...string) string {
		t.Helper()
		out := new(strings.Builder)
		if got := Main(append(args, "--endpoint", api, "--key", key), out, out); got != status || !strings.Contains(out.String(), want) {
			t.Fatalf("%v exited with %d and said:\n%s\nwant %d and %q", args, got, out, status, want)
		}
		return out.String()
	}
	const admin, account = testcluster.Key, "definition billing/account {\n  relation payer: user\n  permission view = payer\n}\n"
	expect(admin, 0, "Wrote", "schema", "write", save("base.zed", "definition user {}\r\n"))
	save("account.zed", account)
	expect("billing", 0, "Wrote", "schema", "write", save("billing.zed", "use import\nimport \"account.zed\"\n"))
	expect(admin, 0, account, "schema", "read", "--types", "billing/*", "--save-token", filepath.Join(dir, "token"))
	readAt := strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(dir, "token")))))
	expect("billing", 0, "Wrote", "schema", "write", "--read-at", readAt, save("billing.zed", strings.Replace(account, "= payer", "= nil", 1)))
	docs := save("docs.zed", "definition docs/doc {\n  relation viewer: billing/account#view\n}\n")
	expect("docs", 1, "has changed since it was read", "schema", "write", docs, "--read-at", readAt)
	expect("docs", 1, "--read-at is empty", "schema", "write", docs, "--read-at", "")
	expect(admin, 0, "docs/doc", "schema", "plan", docs, "--types", "docs/*")
	expect("docs", 0, "Wrote", "schema", "write", docs)
	expect(admin, 4, "would alter `docs/doc#viewer`", "schema", "plan", filepath.Join(dir, "account.zed"), "--types", "billing/*")
	expect("billing", 1, "would alter `docs/doc#viewer`", "schema", "write", filepath.Join(dir, "account.zed"))
	save("typo.zed", "\ndefinition doc { relation viewer: nobody }")
	expect(admin, 1, "typo.zed line 2", "schema", "write", save("whole.zed", "use import\nimport \"typo.zed\"\n"))

	const edit = "  billing  schema\n  @ billing/account\n  -   permission view = payer\n  +   permission view = nil\n"
	all := expect(admin, 0, edit, "audit")
	if strings.Count(all, "@ user\n  + definition user {}\n") != 1 || strings.Count(all, "@ ") != 4 {
		t.Errorf("the trail is:\n%s", all)
	}
	changed := strings.Fields(all[:strings.Index(all, edit)])
	expect(admin, 0, edit, "audit", changed[len(changed)-1])
	if own := expect("billing", 0, edit, "audit", "--object", "billing/account"); strings.Contains(own, "docs/doc") {
		t.Errorf("billing's key is shown:\n%s", own)
	}
}

// lossyConn loses the reply to its first call.
type lossyConn struct {
	grpc.ClientConnInterface
	lost func()
}

func (c *lossyConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	err := c.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
	if lost := c.lost; lost != nil {
		c.lost = nil
		lost()
		return status.Error(codes.Unavailable, "the node went down")
	}
	return err
}

func TestASchemaWhoseReplyIsLostIsWrittenOnce(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const later = "definition later {}"
		client := cluster.Nodes[0].Client()
		must.Get(sendSchema(t.Context(), &lossyConn{client.Conn, func() { client.MustWriteSchema(later) }}, "definition first {}"))
		if text := must.Get(client.ReadSchema(t.Context(), &v1.ReadSchemaRequest{})).GetSchemaText(); text != later {
			t.Errorf("the retry has put back %q", text)
		}
	})
}
