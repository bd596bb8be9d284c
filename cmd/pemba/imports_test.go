package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "quillhouse.example/pemba/"

// layers lists the top folders from the bottom up, as docs/internals/architecture.md does.
// A package may import only from its own folder and those before it.
var layers = []string{"model", "protocol", "platform", "log", "storage", "cluster", "query", "mutation", "server", "client", "proxy", "lab", "cli", "cmd", "tools", "examples"}

// bans are the further rules, which hold through any chain of imports.
var bans = []struct{ from, to, reason string }{
	{"lab/reference", "query storage", "the oracle must share no evaluation code with what it judges"},
	{"client", "platform/mesh storage model/schema", "applications link it, and should not link the server"},
	{"cmd", "github.com/authzed/spicedb", "it links dozens of modules, for a parser that we have"},
	{"cmd", "github.com/jackc", "only an example uses PostgreSQL"},
}

// shorten returns model/plan for our internal/model/plan, and any other module's path as it is.
func shorten(path string) (short string, ours bool) {
	if path, ours = strings.CutPrefix(path, module); ours {
		path = strings.TrimPrefix(path, "internal/")
	}
	return path, ours
}

func isUnder(path, folder string) bool { return strings.HasPrefix(path+"/", folder+"/") }

func layerOf(path string) int {
	return slices.IndexFunc(layers, func(folder string) bool { return isUnder(path, folder) })
}

func TestImportsRunOneWay(t *testing.T) {
	listing, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		from, _ := shorten(paths[0])
		if layerOf(from) < 0 {
			t.Errorf("%s is in no layer: add its folder here and to docs/internals/architecture.md", from)
			continue
		}
		for _, path := range paths[1:] {
			to, ours := shorten(path)
			if ours && layerOf(to) > layerOf(from) {
				t.Errorf("%s depends on %s, which is in a later layer", from, to)
			}
			for _, ban := range bans {
				if isUnder(from, ban.from) && slices.ContainsFunc(strings.Fields(ban.to), func(folder string) bool { return isUnder(to, folder) }) {
					t.Errorf("%s depends on %s: %s", from, to, ban.reason)
				}
			}
		}
	}
}

// Conditions name time zones, and the container holds nothing but the program.
func TestTheProgramCarriesTimeZones(t *testing.T) {
	listing, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil || !slices.Contains(strings.Fields(string(listing)), "time/tzdata") {
		t.Errorf("time/tzdata is not linked: %v", err)
	}
}
