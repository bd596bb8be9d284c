package scenario_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"quillhouse.example/pemba/internal/lab/scenario"
)

func example(t testing.TB) string {
	text, err := os.ReadFile("../../../examples/sharing.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// run returns all that is wrong with a file.
func run(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "case.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Load(path)
	if err != nil {
		return err.Error()
	}
	failures, err := s.Run(1_800_000_000_000_000)
	if err != nil {
		return err.Error()
	}
	return strings.Join(failures, "\n")
}

func TestTheExamplePassesHoweverItIsSaved(t *testing.T) {
	clean := example(t)
	for name, text := range map[string]string{
		"clean":           clean,
		"CRLF and a BOM":  "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"trailing spaces": strings.ReplaceAll(clean, "\n", "  \n"),
		"blank lines":     strings.ReplaceAll(clean, "\n", "\n\n"),
	} {
		if problems := run(t, text); problems != "" {
			t.Errorf("%s: %s", name, problems)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ old, mistake, want string }{
		{"- doc:roadmap#view@user:ana", "- doc:roadmap#view@user:zoe", "line 42: doc:roadmap#view@user:zoe is no, not yes"},
		{"- doc:roadmap#view@user:bo", "- doc:roadmap#view@user:cy", "is conditional on [ip], not no"},
		{"- doc:roadmap#view@user:bo", "- doc:roadmap#veiw@user:bo", "`veiw` not found"},
		{"- doc:roadmap#view@user:bo", `- doc:roadmap#view@user:bo with {"ip": 1}`, "single quotes"},
		{"- doc:roadmap#view@user:bo", "- doc:roadmap#view@user:ana.", "extended_ids"},
		{"- doc:roadmap#view@user:bo", `- 'doc:roadmap#view@user:bo with {"note": "` + strings.Repeat("x", 5000) + `"}'`, "the maximum is 4096"},
		{"validation:", "validation:\n  doc:road.map#view: []", "extended_ids"},
		{"assertFalse:", "assertFalsy:", "assertFalsy not found"},
		{"validation:", "---\nvalidation:", "second YAML document"},
		{"validation:", "---\n# Nothing.\n---\n---\nvalidation:", "second YAML document"},
		{"group:eng#member@user:bo", "group:eng#member@doc:bo", "group:eng#member@doc:bo: subjects of type `doc` are not allowed"},
		{"group:eng#member@user:bo", "group:eng#member user:bo", `relationship "group:eng#member user:bo"`},
		{"group:eng#member@user:bo", "group:eng#member@user:bo\n  group:eng#member@user:bo", "group:eng#member@user:bo is listed twice"},
		{"parent->view) - banned", "parent->view) - baned", "no relation or permission `baned`"},
		{"is <group:eng#member>", "is <doc:roadmap#owner>", `found, but not expected: "[user:ana] is <group:eng#member>"`},
		{"[user:* - {user:bo}]", "[user:*]", `expected, but not found: "[user:*] is <doc:handbook#viewer>"`},
		{"[user:cy[...]]", "[user:cy]", `found, but not expected: "[user:cy[...]] is`},
	} {
		if got := run(t, strings.Replace(example(t), c.old, c.mistake, 1)); !strings.Contains(got, c.want) {
			t.Errorf("%q gave %q; want %q", c.mistake, got, c.want)
		}
	}
}

func TestImportsStartAtTheSchemasFolder(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, fstest.MapFS{
		"test.yaml":       {Data: []byte("schemaFile: schema/root.zed\nrelationships: doc:a#viewer@user:ana")},
		"schema/root.zed": {Data: []byte("use import\nimport \"user.zed\"\ndefinition doc { relation viewer: user }")},
		"schema/user.zed": {Data: []byte("definition user {}")},
	}); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"test.yaml", "schema/root.zed"} {
		s, err := scenario.Load(filepath.Join(dir, name))
		if err == nil {
			_, err = s.Run(0)
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(example(f))
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "schemaFile") {
			t.Skip("it would read other files")
		}
		if first, second := run(t, text), run(t, text); (first == "") != (second == "") {
			t.Errorf("one file gave both %q and %q", first, second)
		}
	})
}

func TestAValidationListsThoseWhomNoGrantNames(t *testing.T) {
	got := run(t, `schema: |-
  use self
  definition user { permission act_as = self }
  definition doc {
    relation owner: user
    relation viewer: user:*
    relation locked: user:*
    permission edit = owner->act_as
    permission view = viewer - (locked - owner)
  }
relationships: |-
  doc:plan#owner@user:ana
  doc:plan#viewer@user:*
  doc:plan#locked@user:*
validation:
  doc:plan#edit: []
  doc:plan#view: []
  doc:plan#viewer: ["[user:*] is <doc:plan#viewer>"]
  user:bo#act_as: []`)
	const want = `doc:plan#edit: found, but not expected: "[user:ana] is <doc:plan#edit>"
doc:plan#view: found, but not expected: "[user:ana] is <doc:plan#view>"
user:bo#act_as: found, but not expected: "[user:bo] is <user:bo#act_as>"`
	if got != want {
		t.Error(got)
	}
}
