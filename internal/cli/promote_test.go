package cli

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func TestARestoreEndsWithTheCommandThatPromotesIt(t *testing.T) {
	const readersKey = "0123456789abcdef0123456789abcdef"
	keyFile, backup := filepath.Join(t.TempDir(), "keys"), filepath.Join(t.TempDir(), "backup")
	must.Do(os.WriteFile(keyFile, []byte("reader read-only "+readersKey+"\n"), 0o600))
	serve := func() (*node.Node, string) {
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		n := must.Get(node.StartSingle(node.Config{
			Host:     node.Host{FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler)},
			Listener: listener, Keys: must.Get(auth.NewKeyring(testcluster.Key, keyFile)), MemoryBytes: 64 << 20,
		}))
		t.Cleanup(func() { _ = n.Close() })
		return n, listener.Addr().String()
	}
	expect := func(command, want string) string {
		t.Helper()
		var out strings.Builder
		if Main(strings.Fields(command), &out, &out); !strings.Contains(out.String(), want) {
			t.Fatalf("pemba %s said %q; want %q", command, out.String(), want)
		}
		return strings.TrimSpace(out.String())
	}
	t.Setenv(keyVariable, testcluster.Key)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	original, old := serve()
	restored, endpoint := serve()
	testcluster.Connect(t, old, testcluster.Key).MustWriteSchema("definition user {}")
	expect("backup "+backup+" --endpoint "+old, "")
	report := expect("restore "+backup+" --plaintext --endpoint "+endpoint, "pemba promote --endpoint "+endpoint+" --plaintext\n")
	command := strings.TrimPrefix(report[strings.LastIndex(report, "\n")+1:], "  pemba ")

	expect("status --endpoint "+endpoint, "awaits a promotion")
	expect(command+" --key "+readersKey, "403")
	expect(command+" --replaces production", "is not a cluster's ID")
	expect(command+" --replaces=", "--replaces is empty")
	if len(restored.Replica.Succession(restored.Feed.Epochs()).Identity().Replaces) > 0 {
		t.Fatal("a refused command has promoted the cluster")
	}
	outcome := expect(command, "The cluster is promoted")
	expect(command, outcome)
	expect(command, string(restored.ClusterID()))
	if report := expect("status --endpoint "+endpoint, "The cluster's ID is "+string(restored.ClusterID())); strings.Contains(report, "awaits") {
		t.Errorf("after the promotion, status says:\n%s", report)
	}
	expect("status --endpoint "+old, "The cluster's ID is "+string(original.ClusterID()))
}

func TestASuggestedCommandKeepsTheFlagsOfTLSAndNotTheKey(t *testing.T) {
	for want, flags := range map[string]clientFlags{
		"--endpoint '[::1]:1'":                            {key: "secret"},
		"--endpoint '[::1]:1' --tls":                      {tls: true},
		"--endpoint '[::1]:1' --tls-ca tls/ca.pem":        {tls: true, caFile: "tls/ca.pem"},
		`--endpoint '[::1]:1' --tls-ca 'Ana'\''s ca.pem'`: {caFile: "Ana's ca.pem"},
	} {
		if got := flags.forShell("[::1]:1"); got != want {
			t.Errorf("got %s; want %s", got, want)
		}
	}
}
