package plan

import (
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/schema"
)

func TestTheEndOfALongChainOfPermissionsHasNoShape(t *testing.T) {
	for length, fits := range map[int]bool{100: true, 8000: false} {
		var text strings.Builder
		text.WriteString("definition user {}\ndefinition dir { relation parent: dir\n relation p_0: user\n")
		for i := range length {
			fmt.Fprintf(&text, "permission p_%[1]d = p_%[2]d + parent->p_%[1]d\n", i+1, i)
		}
		dir := Compile(must.Get(schema.Compile(text.String() + "}"))).Type("dir")
		if last := dir.Relation(fmt.Sprint("p_", length)).Shape; last.IsUnion != fits || (last.Relations != nil) != fits {
			t.Errorf("the end of a chain of %d has a shape of %d relations", length, len(last.Relations))
		}
		if near := dir.Relation("p_10").Shape; !near.IsUnion || len(near.Steps) != 10 || len(near.Held) != 1 || len(near.Listed) != 1 {
			t.Errorf("the tenth of a chain of %d has the shape %+v", length, near)
		}
	}
}

func TestShapesStaySmallWhenManyPermissionsNameOneLargeUnion(t *testing.T) {
	var text strings.Builder
	text.WriteString("definition user {}\ndefinition dir { relation parent: dir\n permission all = nil")
	for i := range 1000 {
		fmt.Fprintf(&text, " + parent->p_%d", i)
	}
	for i := range 2000 {
		fmt.Fprintf(&text, "\npermission p_%d = all", i)
	}
	steps := 0
	for _, r := range Compile(must.Get(schema.Compile(text.String() + "}"))).Relations {
		steps += len(r.Shape.Steps)
	}
	if steps > shapeParts {
		t.Errorf("the shapes have %d steps", steps)
	}
}
