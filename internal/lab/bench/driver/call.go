package driver

import (
	"iter"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// call is one call of one or more checks. The checks are computed when they are sent, and again for
// the few that are recorded.
type call struct {
	due   time.Duration
	draw  uint64
	class history.Class
	// retry marks a second try.
	retry bool
	// from is the region whose clients make the call.
	from int
	// token is zero for the classes that send none.
	token ack
	// floor is a revision that the answer's snapshot should have reached.
	floor tuple.Revision
}

func (c *call) hasToken() bool {
	return c.class != history.NoToken && c.class != history.FullyConsistent
}

// query returns one of the call's checks. With a fresh token, the first asks about the token's write.
func (r *run) query(c *call, item int) workload.Query {
	if item == 0 && (c.class == history.FreshToken || c.class == history.Enemy) {
		return c.token.probe
	}
	return r.traffic.Query(c.draw + uint64(item))
}

// outcome is what became of one check.
type outcome struct {
	answer history.Answer
	code   codes.Code
}

// endpoint is a node as the meter and the record know it.
type endpoint struct {
	*run
	node   *target.Node
	region int
	health *health
	// sender is set for a line's endpoint.
	sender *sender
}

func (r *run) endpoint(n *target.Node) endpoint {
	return endpoint{run: r, node: n, region: r.regions[n], health: r.health[n]}
}

// places yields where a call is counted.
func (e *endpoint) places(c *call) iter.Seq[report.Call] {
	return func(yield func(report.Call) bool) {
		place := report.Call{Due: c.due, Region: c.from, Series: report.Series(c.class)}
		if c.retry {
			place.Series = report.Retried
		}
		if yield(place) && !c.retry && c.from != e.region {
			place.Series = report.Moved
			yield(place)
		}
	}
}

func (e *endpoint) countFailed(c *call, code codes.Code, n int) {
	for place := range e.places(c) {
		e.meter.Failed(place, e.node.Name, code, n)
	}
	if e.Failures != nil {
		e.Failures.Info("a check failed", "due", c.due.Seconds(), "took", e.now()-c.due, "node", e.node.Name, "class", c.class, "code", code)
	}
}

// failed counts a call of n checks that got no reply, and has it retried if it should be.
func (e *endpoint) failed(c *call, code codes.Code, n int) {
	if e.countFailed(c, code, n); code != codes.Unavailable {
		return
	}
	e.health.refused(e.now())
	// A new-enemy check is a question to one node, and a fully consistent one is reported apart.
	if e.Retry && !c.retry && c.class < history.Enemy {
		again := errand{*c, *e}
		again.retry = true
		select {
		case e.sender.errands <- again:
		default: // It stays failed.
		}
	}
}

// replied counts a call's outcomes, and records those that are in the sample or from too old a snapshot.
func (e *endpoint) replied(c *call, revision tuple.Revision, outcomes []outcome) {
	e.repliedAt(e.now(), c, revision, outcomes)
}

func (e *endpoint) repliedAt(now time.Duration, c *call, revision tuple.Revision, outcomes []outcome) {
	special := e.Sample > 0 && (c.class == history.Enemy || (revision < c.floor && !e.record.Opaque))
	answered, allowed := 0, 0
	for i, o := range outcomes {
		if o.code != codes.OK {
			e.countFailed(c, o.code, 1)
			continue
		}
		if answered++; o.answer == history.Allowed {
			allowed++
		}
		if special || (c.draw+uint64(i))*0x9e3779b97f4a7c15>>1 < e.sampled {
			e.journal.addCheck(history.Check{
				Query: e.query(c, i), Class: c.class, Node: e.node.Name, Sent: c.due, Done: now,
				AtLeast: c.token.Revision, Revision: revision, Answer: o.answer,
			})
		}
	}
	e.health.answered()
	for place := range e.places(c) {
		e.meter.Answered(place, now, answered, allowed)
	}
}
