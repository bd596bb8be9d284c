package status

import (
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

// progress is how much of the log one voter or node had when it answered.
type progress struct {
	revision tuple.Revision
	// logTime is the log's own time for that revision, or zero if it is unknown.
	logTime tuple.Time
	// heardAt is by the gatherer's clock, so no two machines' clocks are compared.
	heardAt time.Time
}

// lag returns how far p was behind the most advanced of the others, in the log's time.
//
// They answer at different moments, so one that answered later is not credited with what the log did in between. A
// single record is no lag: it is on its way, and on an idle log it would count as half a second.
func (p progress) lag(others []progress) (lag time.Duration) {
	for _, other := range others {
		if p.logTime != 0 && other.revision > p.revision+1 {
			ahead := time.Duration(other.logTime-p.logTime) * time.Microsecond
			lag = max(lag, ahead-max(0, other.heardAt.Sub(p.heardAt)))
		}
	}
	return lag
}

// measureLags sets the lag of every voter and node against all the others, since a whole region may be behind.
func (r *Report) measureLags() {
	r.LagUnknown = r.cutOffFromLog() || r.farFromLog()
	var all []progress
	var lagsMillis []*int64
	for _, region := range r.Regions {
		for _, v := range region.voters() {
			all, lagsMillis = append(all, v.progress), append(lagsMillis, &v.LagMillis)
		}
		for i, n := range region.Nodes {
			all, lagsMillis = append(all, n.progress), append(lagsMillis, &region.Nodes[i].LagMillis)
		}
	}
	for i, p := range all {
		*lagsMillis[i] = p.lag(all).Milliseconds()
	}
}
