package driver

import (
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/bench/history"
	"quillhouse.example/pemba/internal/bench/report"
	"quillhouse.example/pemba/internal/bench/target"
	"quillhouse.example/pemba/internal/bench/workload"
	"quillhouse.example/pemba/internal/tuple"
)

// call is one call of one or more checks. The checks are computed when they are sent, and again for
// the few that are recorded.
type call struct {
	due   time.Duration
	draw  uint64
	class history.Class
	// token is nil for the classes that send none.
	token *ack
	// floor is a revision that the answer's snapshot should have reached.
	floor tuple.Revision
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
}

func (r *run) endpoint(n *target.Node) endpoint { return endpoint{r, n, r.regions[n]} }

func (e *endpoint) place(c *call) report.Call {
	return report.Call{Due: c.due, Region: e.region, Series: report.Series(c.class)}
}

// failed counts a call of n checks that got no reply.
func (e *endpoint) failed(c *call, code codes.Code, n int) {
	e.meter.Failed(e.place(c), e.node.Name, code, n)
}

// replied counts a call's outcomes, and records those that are in the sample or from too old a snapshot.
func (e *endpoint) replied(c *call, revision tuple.Revision, outcomes []outcome) {
	now := e.now()
	special := e.Sample > 0 && (c.class == history.Enemy || (revision < c.floor && !e.record.Opaque))
	answered, allowed := 0, 0
	for i, o := range outcomes {
		if o.code != codes.OK {
			e.failed(c, o.code, 1)
			continue
		}
		if answered++; o.answer == history.Allowed {
			allowed++
		}
		if special || (c.draw+uint64(i))*0x9e3779b97f4a7c15>>1 < e.sampled {
			check := history.Check{Query: e.query(c, i), Class: c.class, Node: e.node.Name, Sent: c.due, Done: now, Revision: revision, Answer: o.answer}
			if c.token != nil {
				check.AtLeast = c.token.Revision
			}
			e.keep(check)
		}
	}
	e.meter.Answered(e.place(c), now, answered, allowed)
}

// keep records a check, unless a server that is always stale has filled the record.
func (r *run) keep(check history.Check) {
	const slack = 1_000_000
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.record.Checks) < 2*r.Sample+slack {
		r.record.Checks = append(r.record.Checks, check)
	}
}
