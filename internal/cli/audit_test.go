package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func TestAuditAndUndo(t *testing.T) {
	file := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(file, []byte("job read-write:doc job\nsupport read-only support\nfront check front\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	keys, err := auth.NewKeyring(testcluster.Key, file)
	if err != nil {
		t.Fatal(err)
	}
	p := testcluster.Start(t, testcluster.Options{Loopback: true, Configure: func(c *node.Config) { c.Keys = keys }}).Nodes[0]
	admin, job := p.Client(), testcluster.Connect(t, p.API, "job")
	admin.MustWriteSchema(testcluster.LedgerSchema + "\ndefinition team { relation member: user }")
	admin.MustWrite(testcluster.Touch("doc:plan#viewer@user:ana", "team:eng#member@user:ana"))
	why, _ := structpb.NewStruct(map[string]any{"ticket": "clean\nup"})
	if _, err := job.DeleteRelationships(t.Context(), &v1.DeleteRelationshipsRequest{
		RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}, OptionalTransactionMetadata: why,
	}); err != nil {
		t.Fatal(err)
	}
	admin.MustWrite(testcluster.Touch("doc:menu#viewer@user:bob"))
	job.MustWrite(testcluster.Delete("doc:menu#viewer@user:bob"))

	times, tokens := regexp.MustCompile(`\d{4}-[\d-]+T[\d:.]+Z`), regexp.MustCompile(`AQAA[\w-]{30}`)
	for _, c := range []struct{ key, command, want string }{
		{"support", "audit --subject user:ana", `TIME  TOKEN  default  schema
  @ user
  + definition user {}
  @ doc
  + definition doc { relation viewer: user ; }
  @ team
  + definition team { relation member: user ; }
TIME  TOKEN  default  write
  + doc:plan#viewer@user:ana
  + team:eng#member@user:ana
TIME  TOKEN  job  delete  doc:?#?@?:?  {"ticket":"clean\nup"}
  - doc:plan#viewer@user:ana
`},
		{"job", "audit --object doc:plan --by default --since 1h --json", `{"kind":"schema","time":"TIME","token":"TOKEN","key":"default",` +
			`"edits":[{"name":"doc","lines":["+ definition doc { relation viewer: user ; }"]}]}` + "\n" +
			`{"kind":"write","time":"TIME","token":"TOKEN","key":"default","touched":["doc:plan#viewer@user:ana"]}` + "\n"},
		{"support", "audit --object doc:none", "TIME  TOKEN  default  schema\n"},
		{"support", "audit --object doc:none --by job --until 1h", "No change matches.\n"},
		{"job", "audit --subject user:ana", `pemba: the key "job" is limited to some types`},
		{"job", "undo --since 1h --object team", `pemba: the key "job" has no access to the type "team"`},
		{"front", "audit", `pemba: the key "front" lacks the audit access`},
		{"support", "undo --since 1h --apply", `pemba: the key "support" is read-only`},
		{"support", "undo", "pemba: an undo needs the token of a write, or a time"},
		{"support", "undo --since 1h --by=", "pemba: --by is empty"},
		{"support", "undo --since 1h --object doc:", `pemba: "doc:" has an empty part`},
		{"support", "undo --since 1h --object #viewer", `pemba: "#viewer" has an empty part`},
		{"support", "undo --since 1h --subject :ana", `pemba: ":ana" has an empty part`},
		{"support", "backup " + t.TempDir() + " --as-of=", "pemba: --as-of is empty"},
		{"support", "backup " + t.TempDir() + "/new --as-of 0001-01-01T00:00:00Z", "pemba: TIME is before the start of the cluster's history"},
		{"support", "undo --since 1h --until 0001-01-01T00:00:00Z", "pemba: the range ends before it begins"},
		{"support", "undo --since 1h --until 2h", "pemba: the range ends before it begins"},
		{"support", "undo nonsense", "pemba: invalid token"},
		{"support", "undo --since 1h --by job", "  + doc:menu#viewer@user:bob\n  + doc:plan#viewer@user:ana\nThis would restore 2 relationships, remove 0 and skip 0. " +
			"Nothing was changed: add --apply to do it, with the tokens TOKEN TOKEN in place of the times.\n"},
		{"job", "undo --since 1h --by job --object doc:plan --apply", "written at TOKEN\n  + doc:plan#viewer@user:ana\nRestored 1 relationships, removed 0 and skipped 0.\n"},
		{"support", "audit --since 1h --by job --object doc:plan#viewer", `TIME  TOKEN  job  delete  doc:?#?@?:?  {"ticket":"clean\nup"}
  - doc:plan#viewer@user:ana
TIME  TOKEN  job  write  {"pemba_undo":{"key":"job","object":"doc:plan","since":"`},
		{"job", "undo --since 1h --by default --object doc:plan", "The change of the schema at TOKEN is not undone.\n  = doc:plan#viewer@user:ana  (superseded by TOKEN)\nThis would restore 0 relationships, remove 0 and skip 1. Nothing was changed: add --apply --allow-skips"},
		{"job", "undo --since 1h --by default --object doc:plan --apply --allow-skips", "The change of the schema at TOKEN is not undone.\n  = doc:plan#viewer@user:ana  (superseded by TOKEN)\nRestored 0 relationships, removed 0 and skipped 1.\n"},
	} {
		var out strings.Builder
		code := Main(append(strings.Fields(c.command), "--endpoint", p.API, "--key", c.key), &out, &out)
		if got := tokens.ReplaceAllString(times.ReplaceAllString(out.String(), "TIME"), "TOKEN"); !strings.HasPrefix(got, c.want) || (code != 0) != strings.HasPrefix(c.want, "pemba:") {
			t.Errorf("%s with the key %s exited with %d:\n%s", c.command, c.key, code, got)
		}
	}
	if !admin.MustAllow(wire.Latest(), "doc:plan#viewer@user:ana") || admin.MustAllow(wire.Latest(), "doc:menu#viewer@user:bob") {
		t.Error("the undo did not restore just the one document")
	}
}

func TestTheTrailBeginsAtARestore(t *testing.T) {
	const ban = "doc:plan#viewer@user:eve"
	old, restored := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0], testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	old.Client().MustWriteSchema(testcluster.LedgerSchema)
	old.Client().MustWrite(testcluster.Touch(ban))
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	dir := filepath.Join(t.TempDir(), "backup")
	for _, c := range []struct {
		node          *testcluster.Process
		command, want string
	}{
		{old, "backup " + dir, "Saved"},
		{restored, "restore " + dir, "Imported"},
		{restored, "audit --since 2h", "The trail begins at"},
		{restored, "undo --since 2h --object doc#viewer --apply", "does not reach back that far"},
	} {
		var out strings.Builder
		Main(append(strings.Fields(c.command), "--endpoint", c.node.API, "--key", testcluster.Key), &out, &out)
		if !strings.Contains(out.String(), c.want) {
			t.Errorf("%s gave %s", c.command, &out)
		}
	}
	if !restored.Client().MustAllow(wire.Latest(), ban) {
		t.Error("the undo removed a row of the backup")
	}
}
