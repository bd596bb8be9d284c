package describe

import (
	"fmt"
	"strings"

	"quillhouse.example/pemba/internal/model/schema"
)

// Lines is Diff for people: the declarations that only old has, and those that only next has, each on one line.
func Lines(old, next *schema.Schema) (removed, added []string) {
	compare(declarations(old), declarations(next), func(line string) string { return line },
		func(line string) { removed = append(removed, line) }, func(line string) { added = append(added, line) }, func(_, _ string) {})
	return removed, added
}

func declarations(s *schema.Schema) (lines []string) {
	if s == nil {
		return nil
	}
	for _, c := range s.Caveats {
		var parameters []string
		for _, p := range c.Parameters {
			parameters = append(parameters, p.Name+" "+p.Type.String())
		}
		lines = append(lines, fmt.Sprintf("caveat %s(%s) { %s }", c.Name, strings.Join(parameters, ", "), c.Compiled))
	}
	for _, d := range s.Definitions {
		lines = append(lines, "definition "+d.Name)
		for _, r := range d.Relations {
			if r.Expr != nil {
				lines = append(lines, fmt.Sprintf("permission %s#%s = %s", d.Name, r.Name, r.Expr))
				continue
			}
			var allowed []string
			for _, a := range r.Allowed {
				allowed = append(allowed, a.String())
			}
			lines = append(lines, fmt.Sprintf("relation %s#%s: %s", d.Name, r.Name, strings.Join(allowed, " | ")))
		}
	}
	return lines
}
