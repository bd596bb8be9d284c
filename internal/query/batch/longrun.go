package batch

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// longRun is the most entries of a listed run that are numbered before they are needed.
const longRun = list.MaxNumbered

// unreadRun is the rest of a long run. Each entry from next on gets a visit like this one.
type unreadRun struct {
	visit
	// run is an index of the check's listed runs.
	run, next int
}

// followLongRun tests a run against the subject's few sets if it can. Otherwise it reads the run piece by piece,
// since a subject that is in very many sets is often found in the first.
func (e *Evaluator) followLongRun(c *checking, index int, v visit) {
	run := &c.listed.runs[index]
	if e.sought(v.goal) == nil {
		return
	}
	mayNarrow := v.action&bounded != 0 && c.subject.Count <= longRecord && c.spend(c.subject.Count)
	if mayNarrow && e.climbFromSubject(c) {
		if chosen, narrowed := e.narrower.NarrowListToGroups(run.Run); narrowed {
			e.counts.NarrowedRuns++
			for _, i := range chosen {
				e.followEntry(c, run, i, v)
			}
			return
		}
	}
	c.unread = append(c.unread, unreadRun{visit: v, run: index})
}

// readPiece goes on with the newest of a check's unread runs. Each piece is larger than all before it, up to a limit.
func (e *Evaluator) readPiece(c *checking) {
	last := len(c.unread) - 1
	u := c.unread[last]
	run := &c.listed.runs[u.run]
	end := min(u.next+min(u.next+skeleton.Overlap/2, longRecord), run.Len())
	if c.unread[last].next = end; end == run.Len() || e.sought(u.goal) == nil {
		c.unread = c.unread[:last]
	}
	e.counts.Pieces++
	for first := u.next; first < end && e.sought(u.goal) != nil; first += skeleton.Overlap {
		ids := make([]ident.ID, 0, skeleton.Overlap)
		for i := first; i < min(first+skeleton.Overlap, end); i++ {
			ids = append(ids, run.ID(i))
		}
		e.Graph.Warm(ids)
		for i := range ids {
			e.followEntry(c, run, first+i, u.visit)
		}
	}
}

func (e *Evaluator) followEntry(c *checking, run *listedRun, i int, v visit) {
	if id := run.ID(i); c.spend(1) {
		v.vertex = c.number(e.Graph.Find(id), id)
		e.followGuarded(v, run.Payload(i))
	}
}
