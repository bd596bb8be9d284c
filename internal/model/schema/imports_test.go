package schema

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestImportsAreFollowed(t *testing.T) {
	files := fstest.MapFS{}
	for name, text := range map[string]string{
		"user.zed":       "\ufeffdefinition user {}\r\n",
		"teams/own.zed":  "use partial\nimport 'team.zed'\npartial owned { relation owner: team#member with expiration }",
		"teams/team.zed": "definition team { relation member: user }",
		"self.zed":       "use self\ndefinition own { permission itself = self } // no last line feed",
		"loop.zed":       `import "./loop.zed"`,
		"typo.zed":       "definition typo {\n\trelation member: usr\n}",
	} {
		files[name] = &fstest.MapFile{Data: []byte(text)}
	}
	const flags = "use import\nuse expiration\n"
	s, err := CompileWithImports(flags+`import "user.zed"; import "teams/own.zed" // a note`+"\nimport \"./user.zed\"\ndefinition doc { ...owned }", files)
	if err != nil || s.Definition("doc").Relation("owner") == nil || len(s.Definitions) != 3 {
		t.Fatal(s, err)
	}
	if joined, err := Compile(s.Text); err != nil || !joined.Expires || len(joined.Definitions) != 3 {
		t.Errorf("joined as\n%s\nit gave %v", s.Text, err)
	}
	for text, cause := range map[string]string{
		`import "user.zed"`:            "use import",
		flags + `import "missing.zed"`: "schema line 3, column 1: open missing.zed",
		flags + `import "loop.zed"`:    "loop.zed imports itself",
		flags + `import "typo.zed"`:    "typo.zed line 2, column 19",
		flags + `import "../user.zed"`: "within this file's folder",
		flags + `import "self.zed"; definition doc { relation self: own }`: "with its files joined",
		flags + `import user`: "in quotes",
		flags + `import`:      "in quotes",
		flags + `import "user.zed" definition user {}`: "declared twice",
	} {
		if _, err := CompileWithImports(text, files); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: %v", text, err)
		}
	}
}
