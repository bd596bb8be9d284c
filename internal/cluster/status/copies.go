package status

import (
	"slices"

	"quillhouse.example/pemba/internal/cluster/controller"
)

// judgeCopies reports a shortage of copies. Too few regions with nodes are only noted for as long as the log is known to
// have every row, and ample room.
func (r *Report) judgeCopies(nodes *controller.Status) {
	hasTrouble := func(v *Voter) bool { return v.Trimmed > 0 || (v.Reachable && !v.logIsSmall) }
	logSuffices := !slices.ContainsFunc(r.Regions, func(region Region) bool { return slices.ContainsFunc(region.voters(), hasTrouble) })
	switch {
	case nodes.Shortage == "", r.farFromLog(): // From afar, few copies are known.
	case nodes.LogMaySuffice && logSuffices:
		r.Layout = nodes.Shortage
	default:
		r.Problems = append(r.Problems, nodes.Shortage)
	}
}
