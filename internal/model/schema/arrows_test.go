package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/schema"
)

func TestDeadArrowsAndWhatTheyWiden(t *testing.T) {
	const frame = `use partial
definition user {}
definition org { relation admin: user }
partial filed {
	relation parent: folder | org
	relation viewer: user
}
definition folder {
	...filed
	relation banned: user
	%s
}
definition doc {
	...filed
	%s
}`
	// Each dead arrow is given as its permission and the one that it widens.
	for _, c := range []struct{ folder, doc, want string }{
		{"", "permission view = viewer - parent->banned", ""},
		{"", "permission view = viewer - parent.all(banned)", ""},
		{"", "permission view = viewer - nil", ""},
		{"", "permission view = viewer - parent->baned", "view:view"},
		{"", "permission view = viewer - parent.any(baned)", "view:view"},
		{"", "permission view = viewer - parent.all(baned)", "view:view"},
		{"", "permission view = viewer - viewer->banned", "view:view"},
		{"", "permission view = viewer - parent->banned - parent->baned", "view:view"},
		{"", "permission view = viewer - (parent->banned + parent->baned)", "view:view"},
		{"", "permission view = viewer - (viewer & parent->baned)", "view:view"},
		{"", "permission view = viewer - (parent->baned - viewer)", "view:view"},
		{"", "permission view = viewer - (viewer - (viewer - parent->baned))", "view:view"},
		{"", "permission view = viewer + parent->veiw & parent.all(veiw)", "view: view:"},
		{"", "permission view = parent->veiw - viewer", "view:"},
		{"", "permission view = viewer - (parent->banned - parent->pardoned)", "view:"},
		{"", "permission view = viewer - out; permission out = far; permission far = parent->baned", "far:view"},
		{"", "permission view = viewer - out; permission out = viewer - parent->pardoned", "out:out"},
		{"", "permission view = viewer - (viewer - far); permission far = parent->pardoned", "far:"},
		{"", "permission view = viewer - out; permission out = viewer - far; permission far = parent->pardoned", "far:out"},
		{"permission out = banned + parent->out + parent->baned", "permission view = viewer + parent->out", "out:"},
		{"permission out = banned + parent->out + parent->baned", "permission view = viewer - parent->out", "out:view"},
		{"permission out = parent->baned", "permission view = viewer - parent.all(out)", "out:view"},
		{"permission out = parent->baned", "relation barred: folder#out; permission view = viewer - barred", "out:view"},
		// An arrow ignores the relation of the usersets on its left.
		{"permission out = parent->baned", "relation home: folder#out; permission view = viewer - home->banned", "out:"},
	} {
		s, err := schema.Compile(fmt.Sprintf(frame, c.folder, c.doc))
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		widens := false
		for _, d := range s.DeadArrows() {
			got, widens = append(got, d.In.Name+":"+d.Widens.Name), widens || d.Widening()
		}
		if err := s.CheckArrows(); strings.Join(got, " ") != c.want || (err != nil) != widens {
			t.Errorf("%q and %q gave %q, %v; want %q", c.folder, c.doc, got, err, c.want)
		}
	}
}

func BenchmarkManyArrowsOverManyTypes(b *testing.B) {
	var types, allowed, permissions []string
	for i := range 3000 {
		types = append(types, fmt.Sprintf("definition type%d { relation ban: type0; relation own%d: type0 }", i, i))
		allowed = append(allowed, fmt.Sprint("type", i))
		permissions = append(permissions, fmt.Sprintf("permission may%d = parent->own%d - parent->ban", i, i))
	}
	s, err := schema.Compile(fmt.Sprintf("%s\ndefinition doc {\nrelation parent: %s\n%s\n}",
		strings.Join(types, "\n"), strings.Join(allowed, " | "), strings.Join(permissions, "\n")))
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if err := s.CheckArrows(); err != nil {
			b.Fatal(err)
		}
	}
}
