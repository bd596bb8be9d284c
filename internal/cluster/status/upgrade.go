package status

import (
	"fmt"

	"quillhouse.example/pemba/internal/model/format"
)

// describeUpgrade says what keeps the cluster from the newest format, if anything does.
func (r *Report) describeUpgrade() string {
	if r.Format == 0 || r.Format >= format.Newest {
		return ""
	}
	var awaited []string
	for _, region := range r.Regions {
		for _, v := range region.voters() {
			if v.Format < format.Newest {
				awaited = append(awaited, v.Name)
			}
		}
		for _, n := range region.Nodes {
			if n.Format < format.Newest {
				awaited = append(awaited, n.Name)
			}
		}
	}
	if len(awaited) == 0 {
		return fmt.Sprintf("Every member has been upgraded, and the cluster is about to turn to format %d.", format.Newest)
	}
	return fmt.Sprintf("The cluster keeps format %d until these answer with a newer version, or are removed: %s.", r.Format, list(awaited))
}
