package lookup

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

func (t *Tree) String() string {
	if t.Op == schema.OpNil {
		return fmt.Sprint(t.Subjects)
	}
	parts := make([]string, len(t.Children))
	for i, child := range t.Children {
		parts[i] = child.String()
	}
	symbol := map[schema.Op]string{schema.OpUnion: " + ", schema.OpIntersect: " & ", schema.OpExclude: " - "}[t.Op]
	return "(" + strings.Join(parts, symbol) + ")"
}

func (w *world) expand(t *testing.T, text string) (*Tree, error) {
	set, err := tuple.ParseSubject(text)
	if err != nil {
		t.Fatal(err)
	}
	return w.tinyEngine().Expand(t.Context(), w.snapshot, set)
}

func TestExpand(t *testing.T) {
	w := generated(strings.Fields(`doc:d#parent@folder:a doc:d#parent@folder:b folder:a#viewer@group:g#member
		folder:a#banned@user:ana folder:b#viewer@user:bo folder:b#parent@folder:b`), 3, "doc:d#viewer@user:u%d")
	for set, want := range map[string]string{
		"doc:d#viewer":          "[user:u0 user:u1 user:u2]",
		"doc:d#open":            "(([user:u0 user:u1 user:u2] - []) & [])",
		"folder:b#reach":        "([user:bo] + ([folder:b#reach]))",
		"doc:d#view_everywhere": "(((([group:g#member] + ()) - [user:ana]) & (([user:bo] + ([folder:b#view])) - [])))",
	} {
		if tree, err := w.expand(t, set); err != nil || tree.String() != want {
			t.Errorf("%s expands to %v, %v; want %s", set, tree, err, want)
		}
	}
}

func TestExpandRefusesATreeThatExplodes(t *testing.T) {
	var diamonds []string
	for i := range 40 {
		for _, pair := range []string{"aa", "ab", "ba", "bb"} {
			diamonds = append(diamonds, fmt.Sprintf("folder:%c%d#parent@folder:%c%d", pair[0], i, pair[1], i+1))
		}
	}
	if _, err := generated(diamonds, 0).expand(t, "folder:a0#reach"); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("2^40 paths gave %v; want RESOURCE_EXHAUSTED", err)
	}
}
