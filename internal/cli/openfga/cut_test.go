package openfga_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/cli/openfga"
	"quillhouse.example/pemba/internal/lab/knownbug"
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

func TestAStoreThatIsCutBeforeATuplesConditionIsRefused(t *testing.T) {
	knownbug.Expect(t, "import-changes-rows", "has lost its condition", func(t *testing.T) {
		path := storeOf(t, "s.fga.yaml", `model: |
  model
    schema 1.1
  type user
  type doc
    relations
      define viewer: [user, user with near]
  condition near(place: string) { place == "here" }
tuples:
- user: user:eve
  relation: viewer
  object: doc:plan
`)
		if store, err := openfga.Convert(path); err == nil && openfga.CheckEnds(path) == nil {
			t.Errorf("%v has lost its condition", store.Tuples)
		}
	})
}
