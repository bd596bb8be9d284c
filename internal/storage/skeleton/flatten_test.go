package skeleton

import (
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
)

// largeSchemas gives, for each shape, the text around the repeated line, and that line with its number and the one before.
var largeSchemas = map[string]struct{ before, line, after string }{
	"chain": {
		"definition dir { relation parent: dir\n relation p_0: user\n", "permission p_%[1]d = p_%[2]d + parent->p_%[1]d\n", "}",
	},
	"exclusions": {
		"definition dir { relation parent: dir\n relation p_0: user\n", "permission p_%[1]d = parent->p_%[1]d - p_%[2]d\n", "}",
	},
	"definitions": {"", "definition t_%[1]d { relation viewer: user /* %[2]d */ }\n", ""},
	"wildcards": {
		"definition dir { relation parent: dir\n", "relation r_%[1]d: user:*\n permission p_%[1]d = r_%[1]d + parent->p_%[1]d // %[2]d\n", "}",
	},
}

func largeSchema(shape string, lines int) string {
	var text strings.Builder
	text.WriteString("definition user {}\ndefinition group { relation member: user | group#member }\n" + largeSchemas[shape].before)
	for i := range lines {
		fmt.Fprintf(&text, largeSchemas[shape].line, i+1, i)
	}
	return text.String() + largeSchemas[shape].after
}

func layOut(text string) *layout {
	wanted := wantedLayout(plan.Compile(must.Get(schema.Compile(text))), &ident.Cluster{}, nil)
	all := newTracks(wanted, true, 1<<30)
	for _, k := range wanted.plan.Kinds {
		for d := range directions {
			if wanted.wants(k, d) {
				all.begin(k, d)
			}
		}
	}
	return wanted.over(&all, 0)
}

func TestALargeSchemaIsLaidOutInLinearSpaceAndStillSearchesItsGroups(t *testing.T) {
	for shape := range largeSchemas {
		const lines = 4000
		l := layOut(largeSchema(shape, lines))
		parts := 0
		for _, s := range l.sets {
			parts += len(s.steps) + len(s.direct) + len(s.bars) + len(s.barKinds) + len(s.moves[down]) + len(s.moves[up])
		}
		if parts > 2*leastParts*lines {
			t.Errorf("%s: %d lines gave %d parts", shape, lines, parts)
		}
		if !l.sets[l.plan.Type("group").Relation("member").Index].nested {
			t.Errorf("%s: groups are not searched beside it", shape)
		}
	}
}

func BenchmarkLargeSchemas(b *testing.B) {
	for shape := range largeSchemas {
		for _, lines := range []int{2000, 8000, 20_000} {
			text := largeSchema(shape, lines)
			b.Run(fmt.Sprintf("%s/%d", shape, lines), func(b *testing.B) {
				for b.Loop() {
					layOut(text)
				}
			})
		}
	}
}
