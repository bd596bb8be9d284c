package openfga_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/cli/openfga"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// drive passes `fga model test` too.
const drive = "drive.fga.yaml"

func TestAStoreGivesItsAnswersOnACluster(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, store := cluster.StartProxy("proxy", cluster.Nodes[0], "").Client(testcluster.Key), must.Get(openfga.Convert("testdata/"+drive))
		must.Do(cmp.Or(store.WriteSchema(t.Context(), c.Conn), store.WriteSchema(t.Context(), c.Conn)))
		importer := archive.Importer{Nodes: []grpc.ClientConnInterface{c.Conn}, Streams: 1, LedgerDir: t.TempDir()}
		must.Get(importer.Import(t.Context(), archive.File{Name: drive, Reader: store.Rows()}))
		for check, want := range map[string]bool{
			"doc:deal#can_read_relation@user:ana@acme.com": true,
			"doc:deal#can_read_relation@user:stranger":     false,
			"doc:news.md#can_read_relation@user:stranger":  true,
			"doc:news.md#can_read_relation@user:bob":       false,
		} {
			if c.MustAllow(wire.Latest(), check) != want {
				t.Errorf("%s is not %t", check, want)
			}
		}
		store.Schema += "definition other {}"
		if err := store.WriteSchema(t.Context(), c.Conn); err == nil || !strings.Contains(err.Error(), "has another schema") {
			t.Errorf("replacing the schema gave %v", err)
		}
	})
}

func TestAStoreIsTranslatedOrRefusedByName(t *testing.T) {
	const whole, firstTuple = "10 rows, 18 assertions", "\ntuples:\n"
	for _, test := range []struct{ old, new, want string }{
		{"\n", "\r\n", whole},
		{"user_type,", "\ufeffuser_type,", whole},
		{`"2030-01-01T00:00:00Z"`, "2030-01-01T00:00:00Z", whole},
		{firstTuple, firstTuple + `  - {user: "user:*", relation: member, object: "Team:all"}` + "\n", whole},
		{"", "", "the type Team is now team_type; the type ws is now ws_type; the condition in-term is now in_term; the relation canRead is now can_read_relation"},
		{"", "", "tuples of Team#member are now written to member_direct"},
		{"{sign: false}", "{sign: true}", `test "reading": doc:deal#sign@user:ana@acme.com with map[ip:11.1.1.1] is no, but the test expects true`},
		{`canRead: ["doc:news.md"]`, "canRead: []", "doc:news.md#can_read_relation@user:stranger is yes"},
		{`{users: ["user:*"]}`, "{users: []}", "ws_type:press#can_read_relation@user:* is yes"},
		{`"user:guest"]}}`, `"user:guest", "user:cy"]}}`, "@user:cy with"},
		{"blocked: true", "can_read_relation: false", `"can_read_relation"` + "` not found"},
		{`type: doc, assertions: {canRead: ["doc:news.md"], `, "type: dok, assertions: {", `"dok"` + "` not found"},
		{`[{type: user}], assertions: {canRead: {users: ["user:*"]}}`, "[{type: usr}], assertions: {canRead: {users: []}}", `"usr"` + "` not found"},
		{`user_filter: [{type: user}], `, "", "has no user_filter"},
		{"condition: {", "conditions: {", "field conditions not found"},
		{"name: in-term, ", "", "it has a context, but no condition"},
		{"condition_name", "condition", `tuples.csv: the column "condition" is unknown`},
		{"user:bob", "user:bøb", `the tuple doc:news.md#blocked@user:bøb: invalid subject id`},
		{"seats: 2", "seats: " + strings.Repeat("x", 26_000), "but the maximum is"},
		{"seats: 2", "seats: 9007199254740993", "would be rounded"},
		{"blocked: [user]", "blocked: [team#member]", "subjects of type `user` are not allowed on relation `doc#blocked`"},
		{"at: [ws]", "at: [ws, ws#canRead]", "doc#at is used after `from`"},
		{"ip.in_cidr(n)", "ip == ipaddress(n)", "on_site"},
		{"blocked: [user]", "blocked: [user] or sign", "contains itself, and a `but not` of doc:news.md leads to it"},
		{"but not blocked", "but blocked", "the model: "},
	} {
		dir := t.TempDir()
		for _, file := range must.Get(os.ReadDir("testdata")) {
			text := strings.ReplaceAll(string(must.Get(os.ReadFile("testdata/"+file.Name()))), test.old, test.new)
			must.Do(os.WriteFile(filepath.Join(dir, file.Name()), []byte(text), 0o600))
		}
		if got := outcomeOf(filepath.Join(dir, drive)); !strings.Contains(got, test.want) {
			t.Errorf("%q for %q gave %s\nwant %s", test.new, test.old, got, test.want)
		}
	}
}

func outcomeOf(path string) string {
	store, err := openfga.Convert(path)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%d rows, %d assertions; %s", len(store.Tuples), store.Assertions, strings.Join(store.Notes, "; "))
}

func TestAModelMayBeInModulesOrJSON(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fga.mod":    "schema: '1.2'\ncontents: [core.fga, more.fga]\n",
		"core.fga":   "module core\ntype user\ntype Org\n",
		"more.fga":   "module more\nextend type Org\n  relations\n    define isAdmin: [user]\n",
		"a.fga.yaml": "model_file: model.json\n",
		"model.json": `{"schema_version": "1.1", "type_definitions": [{"type": "user"}, {"type": "Org", "relations": {"isAdmin": {"this": {}}},
			"metadata": {"relations": {"isAdmin": {"directly_related_user_types": [{"type": "user"}]}}}}]}`,
	} {
		must.Do(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	for _, name := range []string{"fga.mod", "a.fga.yaml"} {
		if got := outcomeOf(filepath.Join(dir, name)); !openfga.Claims(name) || !strings.HasSuffix(got, "the type Org is now org; the relation isAdmin is now is_admin") {
			t.Errorf("%s gave %s", name, got)
		}
	}
}

func TestAFileThatIsCutInsideALineIsRefused(t *testing.T) {
	const model = "model\n  schema 1.1\ntype user\ntype doc\n  relations\n    define banned: [user]\n    define viewer: [user]"
	for _, test := range []struct{ store, name, start, rest string }{
		{"", "s.fga.yaml", "model_file: m.fga\ntuples:\n- user: user:eve\n  relation: viewer\n  object: doc:12", "345\n"},
		{"tuple_file: t.csv", "t.csv", "user_type,user_id,relation,object_type,object_id\nuser,eve,viewer,doc,12", "345\n"},
		{"tuple_file: t.json", "t.json", "[{\"user\": \"user:eve\",\n\"relation\": \"viewer\", \"object\": \"doc:12", `345"}]`},
		{"", "m.fga", model, " but not banned\n"},
	} {
		dir := t.TempDir()
		put := func(name, text string) { must.Do(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
		put("s.fga.yaml", "model_file: m.fga\n"+test.store)
		put("m.fga", model)
		for rest, want := range map[string]string{"": "the input ends inside this line", test.rest: " rows, 0 assertions"} {
			put(test.name, strings.Repeat("\n", 4096)+test.start+rest)
			if got := outcomeOf(filepath.Join(dir, "s.fga.yaml")); !strings.Contains(got, want) {
				t.Errorf("%q gave %s", test.start+rest, got)
			}
		}
	}
}

func storeOf(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestATableOfTuplesHasNoIDThatWasRewritten(t *testing.T) {
	store := storeOf(t, drive, `{tuple_file: t.csv, model: "model\n  schema 1.1\ntype user\ntype doc\n  relations\n    define banned: [user]"}`)
	must.Do(os.WriteFile(filepath.Join(filepath.Dir(store), "t.csv"), []byte("user_type,user_id,relation,object_type,object_id\nuser,1E+14,banned,doc,a\n"), 0o600))
	if got := outcomeOf(store); !strings.Contains(got, "rewritten this number") {
		t.Error(got)
	}
}

func TestTheSchemaTakesTheIDsThatOnlyTestsHave(t *testing.T) {
	store := must.Get(openfga.Convert(storeOf(t, drive, `model: "model\n  schema 1.1\ntype user\ntype doc\n  relations\n    define viewer: [user]"
tests: [{tuples: [{user: "user:ana@acme.com", relation: viewer, object: "doc:a"}]}, {name: plain}]`)))
	if !strings.HasPrefix(store.Schema, "use extended_ids") {
		t.Errorf("the schema is %s", store.Schema)
	}
}

func TestAParameterMayBeNamedAsAKeyword(t *testing.T) {
	store, err := openfga.Convert(storeOf(t, drive, `model: |
  model
    schema 1.1
  type user
  type doc
    relations
      define viewer: [user with may]
  condition may(permission: string, permission_value: map<string>, nil: list<string>) {
    "é permission" != permission && permission == permission_value.permission &&
      nil.exists(nil, nil == permission)
  }
tuples: [{user: "user:ana", relation: viewer, object: "doc:a", condition: {name: may, context: {nil: [read]}}}]
tests:
- check:
  - {user: "user:ana", object: "doc:a", context: {permission: read, permission_value: {permission: read}}, assertions: {viewer: true}}
  - {user: "user:ana", object: "doc:a", context: {permission: edit, permission_value: {permission: edit}}, assertions: {viewer: false}}
`))
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(store.Schema, `"é permission" != permission_value2 && permission_value2 == permission_value.permission`) ||
		!strings.Contains(store.Tuples[0].String(), `"nil_value"`) || !strings.Contains(strings.Join(store.Notes, ""), "permission is now permission_value2") {
		t.Errorf("the store is %+v", store)
	}
}

func FuzzConvert(f *testing.F) {
	f.Add(strings.Replace(string(must.Get(os.ReadFile("testdata/"+drive))), "tuple_files", "#", 1))
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "_file") {
			t.Skip("it could name any file on this machine")
		}
		path := filepath.Join(t.TempDir(), drive)
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		if store, err := openfga.Convert(path); err == nil && store.Schema == "" {
			t.Error("there is neither a schema nor an error")
		}
	})
}
