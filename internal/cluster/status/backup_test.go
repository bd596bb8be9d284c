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
