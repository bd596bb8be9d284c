package write

import (
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// judgeByTime must come before an attempt decides anything by what has or has not expired. It refuses the attempt if
// this node knows that the log's time is in doubt, and has the leader reject it if only the leader knows.
func (w *Writer) judgeByTime(a *attempt) error {
	if a.snap.Schema == nil || !a.snap.Schema.Expires {
		return nil
	}
	a.judgesByTime = true
	a.proposal.CommitBefore(change.Forever)
	return w.log.CheckTime(a.snap.Time)
}

// waiveTime lets an attempt commit while the log's time is in doubt, unless it has judged anything by that.
// So access can still be revoked, though a deletion may then count a match that expires meanwhile.
// Below format.Level7 the leader then cannot refuse the call for being late, so the node must know
// that it is not.
func (w *Writer) waiveTime(a *attempt, lateAt tuple.Time) {
	if !a.proposal.DependsOnExpiry() || a.judgesByTime || w.log.CheckTime(w.graph.Head().Time) == nil {
		return
	}
	if a.snap.Format >= format.Level7 {
		a.proposal.Until, a.proposal.OnlyDeadline = lateAt, true
	} else if latest, known := w.latestTime(); known && (lateAt == 0 || latest < lateAt) {
		a.proposal.Until = 0
	}
}

// latestTime returns a time that the log had not passed at the call, if the node can prove one.
func (w *Writer) latestTime() (_ tuple.Time, known bool) {
	const maxStaleness = 5 * time.Second
	known = w.graph.Fresh()
	return w.graph.Head().Time + tuple.Time(maxStaleness.Microseconds()), known
}
