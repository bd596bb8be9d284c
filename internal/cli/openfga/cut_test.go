package openfga

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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
	must.Do(CheckEnds(filepath.Join(dir, "store.fga.yaml")))
	for name, text := range files {
		put(name, strings.TrimSuffix(text, "\n"))
		if err := CheckEnds(filepath.Join(dir, "store.fga.yaml")); err == nil || !strings.HasPrefix(err.Error(), name+": ") {
			t.Errorf("with %s cut, the store gave %v", name, err)
		}
		put(name, text)
	}
}
