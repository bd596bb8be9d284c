package router

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
)

// waitForNode is how often a router looks whether its waiting checks can be sent, or have ended.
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
	// changed, unless it is nil, is closed once a call that waits for a link has reason to look again.
	changed chan struct{}
}

// nextChange returns a channel that is closed after the next change of the links, the routes or a refusal of the key.
func (o *outage) nextChange() <-chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.changed == nil {
		o.changed = make(chan struct{})
	}
	return o.changed
}

// noteChange is for a new link or new routes.
func (o *outage) noteChange() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.announce()
}

// announce needs the mutex.
func (o *outage) announce() {
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

func (o *outage) addLinks(delta int, heard time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.announce()
	o.links += delta
	if heard.After(o.since) {
		o.since = heard
	}
}

// noteTrouble takes nil for a greeting.
func (o *outage) noteTrouble(n *node, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// Behind a balancer, no other address can be reached. The refusal of a cluster needs the operator, so it stays while its node gives it.
	hidesRefusal := wrongCluster(o.trouble) && o.troubleAt.endpoint && o.troubleAt != n && o.troubleAt.failed.Load()
	if err == nil || o.trouble == nil || (!hidesRefusal && (n.endpoint || !o.troubleAt.endpoint)) {
		o.trouble, o.troubleAt = err, n
	}
	switch {
	case err == nil:
		o.refusal = nil
	case keyRefused(err):
		o.refusal, o.refusedBy = err, n
	}
	if o.refusal != nil { // It stands as soon as every node has failed.
		o.announce()
	}
}

func (o *outage) refuser() *node {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.refusedBy
}

// refusalOfCluster returns the last trouble, if that was with a node of a cluster that the group does not follow.
func (o *outage) refusalOfCluster() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !wrongCluster(o.trouble) {
		return nil
	}
	return fmt.Errorf("%s: %w", o.troubleAt.addr, o.trouble)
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

// sendWaiting sends the checks that can now go or fail. It makes one look at the nodes for all of them.
func (r *Router) sendWaiting() {
	now := time.Now()
	allLeave := r.Connected() || r.hopeless(now.Add(CheckTimeout)) != nil
	var leaving []Check
	o := &r.outage
	o.mu.Lock()
	if allLeave {
		leaving, o.waiting = o.waiting, nil
	}
	for i := len(o.waiting) - 1; i >= 0; i-- {
		if k, last := &o.waiting[i], len(o.waiting)-1; now.After(k.Expires) || (k.Context != nil && k.Context.Err() != nil) {
			leaving = append(leaving, *k)
			*k, o.waiting[last], o.waiting = o.waiting[last], Check{}, o.waiting[:last]
		}
	}
	if len(o.waiting) > 0 {
		time.AfterFunc(waitForNode, r.sendWaiting)
	}
	o.mu.Unlock()
	for i := range leaving {
		r.send(&leaving[i], nil)
	}
}

// awaitChange waits until a channel from nextChange is closed, or until time alone could make a call hopeless.
func (r *Router) awaitChange(ctx context.Context, changed <-chan struct{}, expires time.Time) {
	o, wait := &r.outage, time.Until(expires)
	o.mu.Lock()
	if limit := r.group.config.MaxOutage; o.links == 0 && limit > 0 {
		wait = min(wait, limit-time.Since(o.since))
	}
	if o.links == 0 && o.refusal != nil {
		wait = min(wait, refusalGrace-time.Since(o.since))
	}
	o.mu.Unlock()
	timer := time.NewTimer(wait + time.Millisecond)
	defer timer.Stop()
	select {
	case <-changed:
	case <-timer.C:
	case <-ctx.Done():
	case <-r.ctx.Done():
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
