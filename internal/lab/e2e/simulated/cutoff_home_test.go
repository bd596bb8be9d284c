package simulated

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestACheckGoesOnWithoutHomesThatAreCutOffFromTheLog(t *testing.T) {
	inChangingTangle(t, 2, func(*meshed) {}, func(m tangled) {
		m.compareLattices(m.edit())
		for _, p := range m.Nodes[2:] {
			if p.Cell == m.asker.Cell && p != m.asker {
				m.Network.Cut(m.Voters[0].Name, p.Name)
			}
		}
		m.compareLattices(m.cut(testcluster.Delete))
	})
}
