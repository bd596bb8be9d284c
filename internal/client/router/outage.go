package router

import (
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
)

// waitForNode is how often a call looks again while no node is up.
const waitForNode = 10 * time.Millisecond

// refusalGrace is how long one node's refusal of the key waits for the others' verdicts. Their key files may be newer,
// and a refusal comes sooner than a greeting, for which a node must catch up.
const refusalGrace = time.Second

// outage is what a router knows of why no link is up, and the checks that wait for one.
type outage struct {
	mu sync.Mutex // guards the rest
	// links counts those that have been greeted and have not ended, and since is when one that has ended was last heard.
	links int
	since time.Time
	// trouble is why the node troubleAt last could not be used. An endpoint's is kept before any other's. A greeting clears it.
	trouble   error
	troubleAt *node
	// refusal is the last trouble that was a refusal of the key, by the node refusedBy.
	refusal   error
	refusedBy *node
	waiting   []Check
}

func (o *outage) addLinks(delta int, heard time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.links += delta
	if heard.After(o.since) {
		o.since = heard
	}
}

// noteTrouble takes nil for a greeting.
func (o *outage) noteTrouble(n *node, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err == nil || n.endpoint || o.trouble == nil || !o.troubleAt.endpoint { // Behind a balancer, no other address can be reached.
		o.trouble, o.troubleAt = err, n
	}
	switch {
	case err == nil:
		o.refusal = nil
	case keyRefused(err):
		o.refusal, o.refusedBy = err, n
	}
}

func (o *outage) refuser() *node {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.refusedBy
}

func keyRefused(err error) bool {
	return status.Code(err) == codes.PermissionDenied || status.Code(err) == codes.Unauthenticated
}

// Connected reports whether any link is up.
func (r *Router) Connected() bool { return r.routes.Load().first(0, 0) != nil }

// Refusal returns a node's refusal of the key, in the node's own words, unless some link is up.
func (r *Router) Refusal() error {
	if r.Connected() {
		return nil
	}
	r.outage.mu.Lock()
	defer r.outage.mu.Unlock()
	return r.outage.refusal
}

// keep holds a check for which no link is up, until the next try.
func (r *Router) keep(k *Check) {
	r.outage.mu.Lock()
	defer r.outage.mu.Unlock()
	r.outage.waiting = append(r.outage.waiting, *k)
	if len(r.outage.waiting) == 1 {
		time.AfterFunc(waitForNode, r.sendWaiting)
	}
}

func (r *Router) sendWaiting() {
	r.outage.mu.Lock()
	waiting := r.outage.waiting
	r.outage.waiting = nil
	r.outage.mu.Unlock()
	for i := range waiting {
		r.send(&waiting[i], nil)
	}
}

// hopeless returns why to stop waiting for a node to come up, or nil.
func (r *Router) hopeless(expires time.Time) error {
	r.outage.mu.Lock()
	refusal, lasted := r.outage.refusal, time.Since(r.outage.since)
	if r.outage.links > 0 { // The last one is only now ending.
		lasted = 0
	}
	r.outage.mu.Unlock()
	switch limit := r.group.config.MaxOutage; {
	case r.ctx.Err() != nil:
		return status.Error(codes.Canceled, "the client is closed")
	case refusal != nil && (lasted > refusalGrace || r.routes.Load().allFailed()):
		return refusal
	case limit > 0 && lasted > limit:
		return r.Explain(fault.Unavailable("no node can be reached"))
	case time.Now().After(expires):
		return r.Explain(fault.Unavailable("no node answered in time"))
	}
	return nil
}

// Explain adds the likely cause to the error that ended a wait.
func (r *Router) Explain(err error) error {
	failure := fault.From(err)
	r.outage.mu.Lock()
	defer r.outage.mu.Unlock()
	if o := &r.outage; o.trouble != nil {
		failure.Message += "; the last trouble with a node was: " + o.troubleAt.addr + ": " + status.Convert(o.trouble).Message()
	}
	return failure
}
