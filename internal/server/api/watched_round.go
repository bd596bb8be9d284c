package api

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/watching"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// checksPerStep are evaluated together. Up to stepsAtOnce steps run side by side, and their
	// changes are sent before the next.
	checksPerStep, stepsAtOnce = 1024, 4
	// waitingAtOnce bounds a stream's slow checks that are under way, and wait for a peer or a disk.
	waitingAtOnce = 256
	// changesBytes is where a message of changes is cut.
	changesBytes = 256 << 10
)

// watchRound makes checks at one snapshot, and sends the answers that have changed. Quick checks
// are made in steps. Each slow one has a goroutine, and the stream's own gets its outcome.
type watchRound struct {
	*watchStream
	ctx    context.Context
	number int
	began  time.Time
	snap   *replica.Snapshot
	at     *v1.ZedToken
	// close abandons the slow checks.
	close func()

	changed bool
	// passing is a failure that a later round may not have. It is no answer, so it is not sent, and nor is a checkpoint.
	passing error
	// changes have yet to be sent.
	changes      []*watching.CheckChange
	changesBytes int

	// queued has the positions of the slow checks that have not begun, and running counts those that have.
	queued  [checkSpeeds][]int32
	running [checkSpeeds]int
	ended   chan slowOutcome
	workers sync.WaitGroup
}

type slowOutcome struct {
	check.Outcome
	position int32
	// was is the speed under which it was queued, and is the one that it has shown.
	was, is checkSpeed
}

// newRound returns a round at the present snapshot, which must be closed.
func (w *watchStream) newRound(ctx context.Context) (*watchRound, error) {
	snap, err := w.reach(ctx, consistency{token.AtLeastAsFresh, w.stamp(w.least)})
	if err != nil {
		return nil, err
	}
	snap = w.prefer(snap, w.least)
	w.least, w.rounds = snap.Revision, w.rounds+1
	r := &watchRound{watchStream: w, number: w.rounds, began: time.Now(), snap: snap, at: w.token(snap.Revision), ended: make(chan slowOutcome)}
	ctx, cancel := context.WithCancel(ctx)
	unpin := w.Replica.Pin(snap.Revision)
	r.ctx, r.close = ctx, func() {
		cancel()
		r.workers.Wait()
		unpin()
	}
	return r, nil
}

// suits reports whether the round's snapshot may answer a request's checks.
func (r *watchRound) suits(edit *watchEdit) bool {
	return edit.head.Revision <= r.snap.Revision ||
		(edit.least <= r.snap.Revision && edit.head.SchemaRevision == r.snap.SchemaRevision && r.proved.Rather(r.snap, edit.head) == r.snap)
}

// makeAll makes the quick checks, and begins the slow ones. New checks go ahead of the rest.
func (r *watchRound) makeAll() error {
	if err := r.makeQuick(0, r.joinQuick); err != nil {
		return err
	}
	r.queue(r.positions(0, r.lacks))
	return nil
}

// joinQuick applies the requests that the round suits, and makes their quick checks.
func (r *watchRound) joinQuick() error {
	from := len(r.checks)
	if err := r.applyAll(r.ctx, r.edits.take(r.suits)); err != nil {
		return err
	}
	return r.makeQuick(from, nil)
}

// join is joinQuick for a round that has begun its slow checks.
func (r *watchRound) join() error {
	from := len(r.checks)
	if err := r.joinQuick(); err != nil {
		return err
	}
	r.queue(r.positions(from, r.lacks))
	return nil
}

// makeBeside makes the quick checks, while an earlier round waits for slow ones. If that has begun
// them all, the slow ones that it has finished get some time too.
func (r *watchRound) makeBeside(earlier *watchRound) error {
	err := r.makeQuick(0, nil)
	if err != nil || r.changed || len(earlier.queued[costlyCheck])+len(earlier.queued[waitingCheck]) > 0 {
		return err
	}
	r.queue(r.positions(0, func(c *watchedCheck) bool { return r.lacks(c) && !earlier.lacks(c) }))
	for enough := time.After(roundInterval / 2); r.isBusy() && err == nil; {
		select {
		case o := <-r.ended:
			err = r.settleSlow(&o)
		case <-enough:
			r.queued = [checkSpeeds][]int32{}
			return nil
		}
	}
	return err
}

// makeQuick makes the quick checks from one position on. Unless it is nil, between is called between their steps.
func (r *watchRound) makeQuick(from int, between func() error) error {
	isQuick := func(c *watchedCheck) bool { return c.speed == quickCheck && r.lacks(c) }
	for some := range slices.Chunk(r.positions(from, isQuick), checksPerStep*min(stepsAtOnce, runtime.GOMAXPROCS(0))) {
		if err := r.hurry(some); err != nil {
			return err
		}
		if between != nil {
			if err := between(); err != nil {
				return err
			}
		}
	}
	return nil
}

// hurry makes the checks at some positions, except for those that turn out to be slow.
func (r *watchRound) hurry(positions []int32) error {
	var outcomes [stepsAtOnce][]check.Outcome
	step := func(n int) (err error) {
		defer fault.Contain(&err)
		some := positions[n*checksPerStep : min((n+1)*checksPerStep, len(positions))]
		requests := make([]check.Request, len(some))
		for i, position := range some {
			requests[i] = r.checks[position].Request
			requests[i].Hurried = true
		}
		outcomes[n], err = r.checkAll(r.ctx, r.snap, requests)
		return err
	}
	var others errgroup.Group
	for n := 1; n*checksPerStep < len(positions); n++ {
		others.Go(func() error { return step(n) })
	}
	if err := cmp.Or(step(0), others.Wait()); err != nil {
		return err
	}
	for i, position := range positions {
		c, o := &r.checks[position], &outcomes[i/checksPerStep][i%checksPerStep]
		if c.speed = speedOf(o); c.speed != quickCheck {
			continue
		}
		if err := r.settle(c, o); err != nil {
			return err
		}
	}
	return r.flush()
}

func speedOf(hurried *check.Outcome) checkSpeed {
	switch {
	case hurried.Err == nil:
	case errors.Is(hurried.Err, check.ErrCostly):
		return costlyCheck
	case errors.Is(hurried.Err, check.ErrWaits):
		return waitingCheck
	}
	return quickCheck
}

func (r *watchRound) lacks(c *watchedCheck) bool { return c.round < r.number }

// queue begins some slow checks. Those that have gone longest without an answer come first.
func (r *watchRound) queue(positions []int32) {
	slices.SortStableFunc(positions, func(a, b int32) int { return cmp.Compare(r.checks[a].round, r.checks[b].round) })
	for _, position := range positions {
		speed := r.checks[position].speed
		r.queued[speed] = append(r.queued[speed], position)
	}
	r.beginQueued()
}

// beginQueued runs no more costly checks than there are processors, which leaves the key room for others.
func (r *watchRound) beginQueued() {
	for speed, most := range [checkSpeeds]int{quickCheck: waitingAtOnce, costlyCheck: max(2, runtime.GOMAXPROCS(0)), waitingCheck: waitingAtOnce} {
		for queued := &r.queued[speed]; len(*queued) > 0 && r.running[speed] < most; *queued = (*queued)[1:] {
			if position := (*queued)[0]; !r.checks[position].removed {
				r.running[speed]++
				request := r.checks[position].Request
				r.workers.Go(func() { r.makeSlow(request, slowOutcome{position: position, was: checkSpeed(speed)}) })
			}
		}
	}
}

// makeSlow hurries a check first, to learn whether it is still slow.
func (r *watchRound) makeSlow(request check.Request, o slowOutcome) {
	pace.Yield(r.ctx)
	request.Hurried = true
	o.Outcome = r.makeOne(request)
	if o.is = speedOf(&o.Outcome); o.is != quickCheck {
		request.Hurried = false
		o.Outcome = r.makeOne(request)
	}
	select {
	case r.ended <- o:
	case <-r.ctx.Done():
	}
}

func (r *watchRound) makeOne(request check.Request) (o check.Outcome) {
	defer fault.Contain(&o.Err)
	outcomes, err := r.checkAll(r.work.In(r.ctx), r.snap, []check.Request{request})
	if err != nil {
		return check.Outcome{Err: err}
	}
	return outcomes[0]
}

func (r *watchRound) settleSlow(o *slowOutcome) error {
	r.running[o.was]--
	r.beginQueued()
	c := &r.checks[o.position]
	c.speed = o.is
	return cmp.Or(r.settle(c, &o.Outcome), r.flush())
}

func (r *watchRound) isBusy() bool { return r.running != [checkSpeeds]int{} }

// failCostly gives an error to the checks that the round still lacks, if all are costly, and their
// work has held up the checkpoint. It reports whether it did. A wait may mean that this node is at fault.
func (r *watchRound) failCostly() (failed bool, _ error) {
	lacking := r.positions(0, r.lacks)
	isOther := func(i int32) bool { return r.checks[i].speed != costlyCheck }
	if r.passing != nil || r.work.Total() < costlyWork || slices.ContainsFunc(lacking, isOther) {
		return false, nil
	}
	tooCostly := status.New(codes.ResourceExhausted, "this node cannot keep up with the stream's costly checks; watch fewer, or give them a stream of their own")
	for _, position := range lacking {
		if err := r.tell(&r.checks[position], new(check.Outcome), tooCostly); err != nil {
			return false, err
		}
	}
	return true, r.flush()
}

// settle takes a check's outcome at the round's snapshot.
func (r *watchRound) settle(c *watchedCheck, o *check.Outcome) error {
	c.round = max(c.round, r.number)
	var failure *status.Status
	switch {
	case c.removed:
		return nil
	case o.Err != nil:
		failure = statusOf(conceal(r.caller.lastKey(), r.caller.name, o.Err))
		if slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled}, failure.Code()) {
			r.passing = cmp.Or(r.passing, o.Err)
			return nil
		}
	}
	return r.tell(c, o, failure)
}

// tell adds a change, unless the client has been told of this answer or failure already.
func (r *watchRound) tell(c *watchedCheck, o *check.Outcome, failure *status.Status) error {
	permissionship := permissionshipOf(o.Answer)
	told := string(loggedOutcomes[permissionship]) + strings.Join(o.Missing, ",")
	if failure != nil {
		told = failure.Code().String() + fault.ReasonOf(failure)
	}
	if told == c.told {
		return nil
	}
	c.told, r.changed = told, true
	if r.Decisions != nil {
		d := r.caller.newDecision(r.stream.Context(), incoming{r.stream.Context()}, failure)
		d.Resource, d.Permission, d.Subject, d.Context = c.Resource, c.Permission, c.Subject, c.encodedContext
		d.Outcome, d.Missing, d.Token = loggedOutcomes[permissionship], o.Missing, r.at.GetToken()
		r.Decisions.Record(&d)
	}
	change := &watching.CheckChange{Index: c.index}
	if failure != nil {
		change.Answer = &watching.CheckChange_Error{Error: failure.Proto()}
	} else {
		change.Answer, change.MissingRequiredContext = &watching.CheckChange_Permissionship{Permissionship: permissionship}, o.Missing
	}
	if r.changes, r.changesBytes = append(r.changes, change), r.changesBytes+change.SizeVT(); r.changesBytes < changesBytes {
		return nil
	}
	return r.flush()
}

func (r *watchRound) flush() error {
	changes := r.changes
	if r.changes, r.changesBytes = nil, 0; len(changes) == 0 {
		return nil
	}
	return r.stream.SendMsg(&watching.WatchChecksResponse{CheckedAt: r.at, Changes: changes})
}
