package openfga_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"quillhouse.example/pemba/internal/cli/openfga"
	"quillhouse.example/pemba/internal/lab/must"
)

func TestNoFileOfAStoreThatIsImportedMayLackItsLastNewline(t *testing.T) {
	files := map[string]string{
		"store.fga.yaml": "model_file: model/fga.mod\ntuple_file: one.csv\ntuple_files: [two.yaml]\n",
		"model/fga.mod":  "schema: '1.2'\ncontents:\n  - core.fga\n",
		"model/core.fga": "module core\ntype user\n",
		"one.csv":        "user_type,user_id\nuser,12\n",
		"two.yaml":       "- user: user:12\n",
	}
	dir := t.TempDir()
	must.Do(os.Mkdir(filepath.Join(dir, "model"), 0o700))
	put := func(name, text string) { must.Do(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	for name, text := range files {
		put(name, text)
	}
	must.Do(openfga.CheckEnds(filepath.Join(dir, "store.fga.yaml")))
	for name, text := range files {
		put(name, strings.TrimSuffix(text, "\n"))
		if err := openfga.CheckEnds(filepath.Join(dir, "store.fga.yaml")); err == nil || !strings.HasPrefix(err.Error(), name+": ") {
			t.Errorf("with %s cut, the store gave %v", name, err)
		}
		put(name, text)
	}
}

const conditionalModel = `model: |
  model
    schema 1.1
  type user
  type doc
    relations
      define banned: [user]
      define viewer: [user, user with near, user:*]
  condition near(place: string, places: list<string>) { place in places }
`

func TestAStoreThatIsCutBeforeATuplesConditionIsRefused(t *testing.T) {
	path := storeOf(t, "s.fga.yaml", conditionalModel+"tuples:\n"+eveViews)
	if store, err := openfga.Convert(path); err == nil && openfga.CheckEnds(path) == nil {
		t.Errorf("%v has lost its condition", store.Tuples)
	}
}

// imported returns the rows that an import of a store would send.
func imported(path string) (rows []string, _ error) {
	if err := openfga.CheckEnds(path); err != nil {
		return nil, err
	}
	store, err := openfga.Convert(path)
	if err != nil {
		return nil, err
	}
	for _, row := range store.Tuples {
		rows = append(rows, row.String())
	}
	return rows, nil
}

// storesWith returns a store that holds a list of tuples, and one that has them in a file.
func storesWith(t *testing.T, tuples string) []string {
	apart := storeOf(t, "s.fga.yaml", conditionalModel+"tuple_file: t.yaml\n")
	must.Do(os.WriteFile(filepath.Join(filepath.Dir(apart), "t.yaml"), []byte(tuples), 0o600))
	return []string{storeOf(t, "s.fga.yaml", conditionalModel+"tuples:\n"+tuples), apart}
}

const eveViews = "- user: user:eve\n  relation: viewer\n  object: doc:plan\n"

func TestNoCutBetweenLinesChangesATuple(t *testing.T) {
	for _, condition := range []string{
		"  condition:\n    name: near\n    context:\n      place: home\n      places:\n        - work\n        - home\n",
		"  # Only at work.\n\n  condition:\n    name: near\n    context: {places: [work]}\n",
		"  condition: {name: near,\n    context: {places: [work]}}\n",
		"  condition:\n    context:\n      place: the\n        office\n    name: near\n",
	} {
		whole := eveViews + condition + strings.Replace(eveViews, "eve", "bob", 1) + condition + "...\n"
		want, cut := must.Get(imported(storesWith(t, whole)[1])), ""
		for line := range strings.Lines(whole) {
			cut += line
			for _, path := range storesWith(t, cut) {
				if got, err := imported(path); !slices.Equal(got, want[:len(got)]) || (cut == whole && len(got) != 2) {
					t.Errorf("these tuples gave %q and %v:\n%s", got, err, cut)
				}
			}
		}
	}
}

func TestALastTupleThatCanHaveLostNothingIsImported(t *testing.T) {
	for _, tuples := range []string{
		strings.Replace(eveViews, "viewer", "banned", 1),
		strings.Replace(eveViews, "eve", "*", 1),
		"- {user: 'user:eve', relation: viewer, object: 'doc:plan'}\n",
		eveViews + "  condition: {name: near}\n",
		eveViews + "  condition:\n    name: near\n    context: {place: home}\n",
		"- condition:\n    name: near\n " + eveViews[1:],
		eveViews + "... # The end.\r\n\r\n",
	} {
		for _, path := range storesWith(t, tuples) {
			if got, err := imported(path); len(got) != 1 {
				t.Errorf("this tuple gave %q and %v:\n%s", got, err, tuples)
			}
		}
	}
}

func TestAnExportThatIsCutAmongItsTuplesIsRefused(t *testing.T) {
	export, cut := "name: drive\n"+conditionalModel+`tuples:
    - user: user:*
      relation: viewer
      object: doc:plan
    - user: user:eve
      relation: banned
      object: doc:plan
    - user: user:bob
      relation: viewer
      object: doc:plan
tests:
    - name: Tests
      check: []
`, ""
	for line := range strings.Lines(export) {
		cut += line
		windows := strings.ReplaceAll(cut, "\n", "\r\n")
		for form, text := range map[string]string{
			"LF": cut, "CRLF": windows, "CR": strings.ReplaceAll(cut, "\n", "\r"), "a byte order mark": "\ufeff" + cut, "a comment": "# From production.\n---\n" + cut,
			"UTF-16": must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)),
		} {
			if got, err := imported(storeOf(t, "s.fga.yaml", text)); len(got) != 3 && (len(got) > 0 || cut == export) {
				t.Errorf("with %s, and cut after %q, the export gave %q and %v", form, line, got, err)
			}
		}
	}
}
