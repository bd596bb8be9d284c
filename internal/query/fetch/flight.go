package fetch

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

var errRefused = errors.New("its owner does not serve it at this revision, or runs a release that lays out lists differently")

// question is a request in one of the forms that a source can be given it in. It is immutable.
type question struct {
	list.Name
	// relation is set for a subproblem.
	relation *plan.Relation
	at       *replica.Snapshot
	costly   bool
	// repeated is set if it follows a result that was of no use.
	repeated bool
}

func (q *question) set() subproblem.Set { return subproblem.Set{ID: q.ID, Relation: q.relation} }

// flightKey is equal for requests that want the same list, or the same result.
type flightKey struct {
	list.Key
	widening list.Widening
	relation *plan.Relation
}

// flight is one request on its way, with those that have joined it.
type flight struct {
	question
	key  flightKey
	view resident.View
	// hot is set if it has been wanted lately, so that a list is worth a copy. Most are not.
	hot bool
	// outdated is set if the node has a long copy, which a disk reader can bring up to date.
	outdated bool
	// within is as in Request.
	within time.Duration

	// The rest is the dispatcher's, until it is done.
	started time.Time
	waiters []Waiter
	// asked has a bit for each source that was asked in this turn, and open counts those yet to answer.
	asked uint64
	open  int
	// restsUntil is when the next turn begins, once every source has refused.
	restsUntil time.Time
	err        error
	done       bool
	// spent is set if it was done with no source left to answer.
	spent bool
}

var flights = sync.Pool{New: func() any { return new(flight) }}

func (f *Fetcher) newFlight(r *Request) *flight {
	fl := flights.Get().(*flight)
	*fl = flight{
		question: question{Name: r.Name, relation: r.Relation, at: r.View.Snapshot, costly: r.Costly},
		key:      flightKey{r.Key(), r.Widening, r.Relation}, view: r.View, within: r.Within,
		hot: r.Widening == 0 && f.Cache.Admits(&r.Name), waiters: append(fl.waiters, r.Waiter),
	}
	fl.SubjectName = strings.Clone(fl.SubjectName) // A source that is late reads it after the check has ended.
	if fl.hot {
		_, fl.outdated = fl.view.Outdated(fl.key.Key)
	}
	return fl
}

// isShared reports whether later requests may join it. A list that nobody has wanted lately is not worth the bookkeeping.
func (fl *flight) isShared() bool { return fl.hot || fl.Widening > 0 || fl.relation != nil }

// mayJoin reports whether an earlier flight for the same list will serve this one, and as soon.
func (fl *flight) mayJoin(earlier *flight) bool {
	return fl.view.Follows(&earlier.view) && (fl.costly || !earlier.costly)
}

// timeout returns how long after its start a source may still answer.
func (fl *flight) timeout() time.Duration {
	if fl.costly {
		return costlyTimeout
	}
	return flightTimeout
}

// land tells the waiters of a flight that is done, and appends those that the caller must resume.
func (fl *flight) land(ready []Waiter, a *Arrival) []Waiter {
	a.HasManyWaiters = len(fl.waiters) > 1
	for _, w := range fl.waiters {
		if w.Arrived(a) {
			ready = append(ready, w)
		}
	}
	a.releaseVersions()
	if fl.spent {
		fl.release()
	}
	return ready
}

func (fl *flight) release() {
	clear(fl.waiters)
	*fl = flight{waiters: fl.waiters[:0]}
	flights.Put(fl)
}

// reply is what a source has said to one request, and then what the asker makes of that.
type reply struct {
	number uint64
	// A peer gives a response, and the disk an arrival or an error.
	response response
	arrival  Arrival
	err      error

	request
	// again is set if the same source had better be asked in another form.
	again *question
}

// receive takes a source's replies, and the first byte of their frame. Judging them may take long, so it is done outside the lock.
func (f *Fetcher) receive(from *source, kind byte, replies []reply) {
	f.mu.Lock()
	for i := range replies {
		replies[i].request = from.pending.take(replies[i].number)
	}
	f.mu.Unlock()
	for i := range replies {
		if r := &replies[i]; r.flight != nil && r.err == nil {
			r.err = f.judge(from, r)
		}
	}
	f.step(func(d *dispatcher) {
		if kind != follows {
			d.acknowledged(from.peer, kind == acknowledgesCold)
		}
		d.settle(from, replies)
	})
}

// judge turns a reply into an arrival that is exact at the flight's revision, if it can.
func (f *Fetcher) judge(from *source, r *reply) (err error) {
	fl, q, a := r.flight, r.question, &r.arrival
	if from.peer != nil {
		*a = Arrival{Reading: resident.Reading{Key: fl.key.Key, List: r.response.list}, Trips: 1}
		if q.repeated {
			a.Trips++
		}
		var ok bool
		if a.From, a.Through, ok = r.response.span(q.at.Revision); !ok {
			r.again = fl.underEarlierSchema(q)
			return errRefused
		}
		switch r.response.instead {
		case solved:
			return f.judgeResult(r)
		case referred:
			return judgeReferral(r, from.peer)
		}
		if fl.Widening > 0 || len(a.List) > sharedListBytes {
			a.List = slices.Clone(a.List) // Its waiters share it, and it outlasts the frame.
		}
	}
	a.Widening, a.Long = fl.Widening, len(a.List) > sharedListBytes
	if a.Reading, err = fl.view.Advance(a.Reading); err == nil && fl.hot {
		fl.view.Adopt(a.Reading)
	}
	return err
}

func judgeReferral(r *reply, from *peer) error {
	q, a := r.question, &r.arrival
	if q.relation == nil || len(a.List) != 2 || le.Uint16(a.List) >= ident.Slots {
		return errMalformed
	}
	*a = Arrival{Result: subproblem.Result{Set: q.set()}, Referred: true, Home: ident.Slot(le.Uint16(a.List)), ByOwnCell: from.inCell, Trips: a.Trips}
	return nil
}

// judgeResult asks for the object's list in place of a result that it cannot read, or that the log has overtaken, since a list can be brought up to date.
func (f *Fetcher) judgeResult(r *reply) error {
	q, a := r.question, &r.arrival
	a.Result = subproblem.Result{Set: q.set(), From: a.From, Through: a.Through, Body: a.List}
	a.Reading = resident.Reading{}
	switch {
	case q.relation == nil:
		return errMalformed
	case !a.Result.WellFormed(q.at.Plan) || !f.Solver.Holds(&a.Result, q.at):
		f.stale.Add(1)
		r.again = &question{Name: q.Name, at: q.at, costly: q.costly, repeated: true}
		return resident.ErrBehind
	}
	a.Result.Through = q.at.Revision
	f.Solver.Keep(&a.Result, q.at)
	return nil
}

// underEarlierSchema asks for the list as it was before the last change of schema, if that left lists as they were.
// An owner that has not reached the change refuses requests under the new schema, since it cannot read them.
func (fl *flight) underEarlierSchema(refused *question) *question {
	view := fl.view
	view.Snapshot = refused.at
	before, ok := view.BeforeSchema()
	if !ok {
		return nil
	}
	name, ok := refused.Under(before.Plan)
	if !ok {
		return nil
	}
	return &question{Name: name, at: before.Snapshot, costly: refused.costly}
}
