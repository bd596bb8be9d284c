package status

import (
	"fmt"
	"strings"
	"testing"
)

func TestABackupThatHasStoppedIsAProblem(t *testing.T) {
	for ages, late := range map[[2]float64]bool{{0, 0}: false, {900, 1}: false, {0, 100}: false, {0, 200}: true, {900, 200}: true} {
		nodes := make([]Node, len(ages))
		for i, age := range ages {
			nodes[i].BackupAgeSeconds = age
		}
		if problems := diagnose(&Report{Regions: []Region{{Nodes: nodes}}}); strings.Contains(fmt.Sprint(problems), "continuous backup") != late {
			t.Errorf("with the ages %v, the problems are %q", ages, problems)
		}
	}
}

func TestABackupThatStaysOverAMinuteBehindNeedsALook(t *testing.T) {
	for age, want := range map[float64]bool{0: false, 59: false, 61: true, 179: true, 200: false} {
		var n Node
		n.BackupAgeSeconds = age
		if got := gatherWarnings(&Report{Regions: []Region{{Nodes: []Node{n}}}}); (len(got) > 0) != want {
			t.Errorf("at an age of %v s, the warnings are %q", age, got)
		}
	}
}
