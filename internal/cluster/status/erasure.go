package status

import "quillhouse.example/pemba/internal/model/tuple"

// Erasure says which disks may still have the relationships that had been removed by some revision.
type Erasure struct {
	// Holding names the voters and nodes that have yet to clear them, and Silent those that do not answer.
	Holding []string `json:"holding"`
	Silent  []string `json:"silent"`
	// Complete is set if there are none of either, and the members are known.
	Complete bool `json:"complete"`
}

// Erasure returns how far the processes have come with what had been removed by a revision.
func (r *Report) Erasure(revision tuple.Revision) (e Erasure) {
	note := func(name string, reachable, cleared bool) {
		if !reachable {
			e.Silent = append(e.Silent, name)
		} else if !cleared {
			e.Holding = append(e.Holding, name)
		}
	}
	hasNodes := false
	for _, region := range r.Regions {
		for _, v := range region.voters() {
			note(v.Name, v.Reachable, v.purged >= revision)
		}
		for _, n := range region.Nodes {
			note(n.Name, n.Reachable, n.purged >= revision && n.MissingSlots == 0)
			hasNodes = true
		}
	}
	e.Complete = r.Leader != "" && hasNodes && len(e.Holding)+len(e.Silent) == 0
	return e
}
