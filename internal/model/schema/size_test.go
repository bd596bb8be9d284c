package schema

import (
	"fmt"
	"strings"
	"testing"
)

// The parts of such a schema grow as the square of its text.
func TestManyArrowsOverManyTypesAreRefusedButStillCompile(t *testing.T) {
	for side, refused := range map[int]bool{300: false, 320: true} {
		var types, allowed, permissions []string
		for i := range side {
			types = append(types, fmt.Sprintf("definition type%d { relation viewer: type0 }", i))
			allowed = append(allowed, fmt.Sprintf("type%d", i))
			permissions = append(permissions, fmt.Sprintf("permission view%d = parent->viewer", i))
		}
		s, err := Compile(fmt.Sprintf("%s\ndefinition doc { relation parent: %s\n%s }",
			strings.Join(types, "\n"), strings.Join(allowed, " | "), strings.Join(permissions, "\n")))
		if err != nil {
			t.Fatal(err)
		}
		if err := s.CheckNew(); (err != nil) != refused || refused && !strings.Contains(err.Error(), "the maximum is 100000") {
			t.Errorf("%d arrows over as many types gave %v", side, err)
		}
	}
}
