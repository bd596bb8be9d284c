package subproblem

import (
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
)

func TestALongChainOfPermissionsHasNoShapes(t *testing.T) {
	for length, fits := range map[int]bool{100: true, 8000: false} {
		var text strings.Builder
		text.WriteString("definition user {}\ndefinition dir { relation parent: dir\n relation p_0: user\n")
		for i := range length {
			fmt.Fprintf(&text, "permission p_%[1]d = p_%[2]d + parent->p_%[1]d\n", i+1, i)
		}
		if shapes := ShapesOf(plan.Compile(must.Get(schema.Compile(text.String() + "}")))); (shapes != nil) != fits {
			t.Errorf("a chain of %d has shapes: %t", length, shapes != nil)
		}
	}
}
