package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "quillhouse.example/pemba/"

// layers lists the top-level packages from the bottom up, as docs/architecture.md does.
// A package may import only from its own layer and those below.
var layers = []struct{ name, packages string }{
	{"vocabulary", "tuple ident fault change token wire checkstream pause"},
	{"language", "condition schema"},
	{"plumbing", "disk mesh credentials config auth meter front gateway"},
	{"log", "voter feed"},
	{"data", "placement store replica steward"},
	{"operations", "check lookup write bulk status"},
	{"services", "api console"},
	{"assembly", "node"},
	{"tools", "client reference scenario randomcase netem local demo archive bench chaos testcluster sim e2e tools examples"},
	{"commands", "cli cmd"},
}

// bans are the further rules, which hold through any chain of imports.
var bans = []struct{ from, to, reason string }{
	{"reference", "check lookup store", "the oracle must share no evaluation code with what it judges"},
	{"client", "mesh store schema", "applications link it, and should not link the server"},
	{"cmd", "github.com/authzed/spicedb", "it links dozens of modules, for a parser that we have"},
}

// topLevel returns check for internal/check/plan, and cmd for cmd/pemba.
func topLevel(path string) (name string, ours bool) {
	path, ours = strings.CutPrefix(path, module)
	name, _, _ = strings.Cut(strings.TrimPrefix(path, "internal/"), "/")
	return name, ours
}

func layerOf(name string) int {
	return slices.IndexFunc(layers, func(l struct{ name, packages string }) bool {
		return slices.Contains(strings.Fields(l.packages), name)
	})
}

func TestImportsRunOneWay(t *testing.T) {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		from, _ := topLevel(paths[0])
		if layerOf(from) < 0 {
			t.Errorf("%s is in no layer: add it here and to docs/architecture.md", from)
			continue
		}
		for _, path := range paths[1:] {
			to, ours := topLevel(path)
			if ours && layerOf(to) > layerOf(from) {
				t.Errorf("%s (%s) depends on %s (%s), which is above it", paths[0], layers[layerOf(from)].name, path, layers[layerOf(to)].name)
			}
			for _, ban := range bans {
				if ban.from == from && (ours && slices.Contains(strings.Fields(ban.to), to) || strings.HasPrefix(path, ban.to)) {
					t.Errorf("%s depends on %s: %s", paths[0], path, ban.reason)
				}
			}
		}
	}
}
