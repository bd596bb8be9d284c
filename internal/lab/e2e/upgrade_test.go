package e2e

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

var release = flag.String("release", "", "the binary of 96acf78: write "+releasedFile+" again with it, and check that it refuses what has been migrated")

// releasedFile holds what 96acf78 wrote: the directory of `pemba serve` after SIGKILL, a backup, and its tokens.
const releasedFile = "testdata/format1.zip"

const releasedSchema = `use expiration
caveat weekday(day int) { day < 6 }
definition user {}
definition doc { relation viewer: user | user with weekday | user with expiration }`

// releasedSteps are writes, and imports that are too large to pass through the log. A minus deletes.
func releasedSteps() [][]string {
	imported := func(first int) (texts []string) {
		for i := range 10_100 {
			texts = append(texts, viewer(first+i/100, i%100))
		}
		return texts
	}
	return [][]string{
		{viewer(1, 1), viewer(1, 2) + `[weekday:{"day":1}]`, viewer(1, 3) + "[expiration:2200-01-01T00:00:00Z]"},
		imported(100),
		{"-" + viewer(1, 1), "-" + viewer(100, 1), viewer(100, 2) + `[weekday:{"day":7}]`},
		imported(300),
		{"-" + viewer(300, 5), viewer(1, 1)},
	}
}

func serveWith(t *testing.T, binary, dir string, port int) (*program, *testcluster.Client) {
	p := startCommand(t, []string{binary, "serve", "--data", dir, "--listen", loopback(port), "--key", testcluster.Key})
	client := testcluster.Connect(t, loopback(port), testcluster.Key)
	p.awaitServing(client)
	return p, client
}

// serveAllHistory runs the node of `pemba serve`, but keeps its snapshots however old they have grown.
func serveAllHistory(t *testing.T, dir string, port int) (*node.Node, *testcluster.Client) {
	keys, err := auth.NewKeyring(testcluster.Key, "")
	must(t, err)
	listener, err := net.Listen("tcp", loopback(port))
	must(t, err)
	n, err := node.StartSingle(node.Config{
		Host:     node.Host{FS: vfs.Default, Dir: dir, Logger: slog.New(slog.DiscardHandler)},
		Listener: listener, Keys: keys, MemoryBytes: 64 << 20, History: 40 * 365 * 24 * time.Hour,
	})
	must(t, err)
	t.Cleanup(func() { _ = n.Close() })
	client := testcluster.Connect(t, loopback(port), testcluster.Key)
	for deadline := time.Now().Add(90 * time.Second); !n.API.Serving(); time.Sleep(20 * time.Millisecond) {
		if n.Err() != nil || time.Now().After(deadline) {
			t.Fatalf("the node does not serve: %v", n.Err())
		}
	}
	return n, client
}

func runWith(t *testing.T, binary string, client *testcluster.Client, args ...string) {
	t.Helper()
	address := strings.TrimPrefix(client.Conn.Target(), "passthrough:///")
	if output, code := startCommand(t, slices.Concat([]string{binary}, args, []string{"--endpoint", address, "--key", testcluster.Key})).wait(); code != 0 {
		t.Fatalf("%v: %s", args, output)
	}
}

// backedUpSteps is how many of the steps a backup holds.
const backedUpSteps = 3

// takeSteps takes the releasedSteps with a release's commands, makes a backup on the way, and returns each step's token.
func takeSteps(t *testing.T, binary string, client *testcluster.Client, backup string) (tokens []string) {
	client.MustWriteSchema(releasedSchema)
	for _, step := range releasedSteps() {
		if len(step) > 1000 {
			file := filepath.Join(t.TempDir(), "relationships.txt")
			must(t, os.WriteFile(file, []byte(strings.Join(step, "\n")+"\n"), 0o600))
			runWith(t, binary, client, "import", file)
			step = step[:1] // Writing it again changes nothing, and gives a token.
		}
		updates := testcluster.Touch(strings.Split(strings.ReplaceAll(strings.Join(step, " "), "-doc", "doc"), " ")...)
		for i := range updates {
			updates[i].Delete = step[i][0] == '-'
		}
		if tokens = append(tokens, client.MustWrite(updates).Token); len(tokens) == backedUpSteps {
			runWith(t, binary, client, "backup", backup)
		}
	}
	return tokens
}

func writeReleased(t *testing.T, port int) {
	root := t.TempDir()
	p, client := serveWith(t, *release, filepath.Join(root, "data"), port)
	tokens := takeSteps(t, *release, client, filepath.Join(root, "backup"))
	p.signal(syscall.SIGKILL)
	encoded, err := json.Marshal(tokens)
	must(t, errors.Join(err, os.WriteFile(filepath.Join(root, "tokens.json"), encoded, 0o600)))
	out, err := os.Create(releasedFile)
	must(t, err)
	archive := zip.NewWriter(out)
	must(t, errors.Join(archive.AddFS(os.DirFS(root)), archive.Close(), out.Close()))
}

// expectSteps fails unless the snapshot holds exactly what the first so many steps leave.
func expectSteps(t *testing.T, client *testcluster.Client, at *v1.Consistency, steps int) {
	t.Helper()
	want := map[string]string{}
	for _, text := range slices.Concat(releasedSteps()[:steps]...) {
		key, _, _ := strings.Cut(strings.TrimPrefix(text, "-"), "[")
		if want[key] = text; text[0] == '-' {
			delete(want, key)
		}
	}
	for _, key := range []string{viewer(1, 1), viewer(1, 2), viewer(1, 3), viewer(100, 1), viewer(100, 2), viewer(300, 5), viewer(400, 99)} {
		if allowed := want[key] != "" && !strings.Contains(want[key], `"day":7`); client.MustAllow(at, key) != allowed {
			t.Errorf("after %d steps, the check of %s should give %v", steps, key, allowed)
		}
	}
	stream, err := client.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{Consistency: at, RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}})
	must(t, err)
	for reply, err := stream.Recv(); !errors.Is(err, io.EOF); reply, err = stream.Recv() {
		must(t, err)
		got, err := wire.TupleOf(reply.Relationship)
		if must(t, err); want[got.Key.String()] != got.String() {
			t.Fatalf("after %d steps, %v is wrong or repeated", steps, got)
		}
		delete(want, got.Key.String())
	}
	if len(want) > 0 {
		t.Errorf("after %d steps, %d relationships are missing", steps, len(want))
	}
}

// expectHistory fails unless each token that takeSteps returned still names its snapshot.
func expectHistory(t *testing.T, client *testcluster.Client, tokens []string) {
	t.Helper()
	for i, token := range tokens {
		expectSteps(t, client, wire.Exactly(&v1.ZedToken{Token: token}), i+1)
	}
	expectSteps(t, client, wire.AtLeast(&v1.ZedToken{Token: tokens[len(tokens)-1]}), len(tokens))
}

// expectBackupToRestore restores the backup that takeSteps made into a new node.
func expectBackupToRestore(t *testing.T, backup string, port int) {
	t.Helper()
	_, client := serveWith(t, self(t), t.TempDir(), port)
	runWith(t, self(t), client, "restore", backup)
	expectSteps(t, client, wire.Latest(), backedUpSteps)
}

func TestWhatTheFirstReleaseWroteOpensWhole(t *testing.T) {
	t.Parallel()
	base, root := freePorts(t), t.TempDir()
	if *release != "" {
		writeReleased(t, base)
	}
	archive, err := zip.OpenReader(releasedFile)
	must(t, err)
	must(t, errors.Join(os.CopyFS(root, archive), archive.Close()))
	var tokens []string
	encoded, err := os.ReadFile(filepath.Join(root, "tokens.json"))
	must(t, errors.Join(err, json.Unmarshal(encoded, &tokens)))

	data := filepath.Join(root, "data")
	for start := range 2 {
		n, client := serveAllHistory(t, data, base+1+start)
		expectHistory(t, client, tokens)
		next := client.MustWrite(testcluster.Touch(viewer(1, 1)))
		if last := testcluster.Revision(&v1.ZedToken{Token: tokens[len(tokens)-1]}); testcluster.Revision(next) <= last {
			t.Errorf("the log went back from revision %d to %d", last, testcluster.Revision(next))
		}
		must(t, n.Close())
		if *release != "" {
			output, code := startCommand(t, []string{*release, "serve", "--data", data, "--listen", loopback(base), "--key", testcluster.Key}).wait()
			if code == 0 || !strings.Contains(output, "newer release") {
				t.Errorf("on migrated data, the release ended with code %d: %s", code, output)
			}
		}
	}

	expectBackupToRestore(t, filepath.Join(root, "backup"), base+3)
}
