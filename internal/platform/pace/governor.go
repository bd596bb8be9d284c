package pace

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// leastShare is the part of the cores that no flood of checks can take from paced work, and again from writers.
	leastShare = 1.0 / 16
	// guaranteedShare is the part that Healing has besides, so that it takes at most twice as long as on an idle node.
	guaranteedShare = 1.0 / 2

	// A check that queues for longer than lateDelay is in danger of taking 10 ms. That is tested once in each probeInterval.
	lateDelay     = 3 * time.Millisecond
	probeInterval = 20 * time.Millisecond
	// The writers' share is multiplied by shareCut after an interval in which checks were late, and otherwise grows by shareGain.
	shareCut, shareGain = 0.85, 0.005
)

// Processors tells when the process has time to spare.
type Processors interface {
	// Idle reports whether a processor is free now, beside the caller's. It is safe for concurrent use.
	Idle() bool
	// Await waits for as long as a request that arrived now would wait to be read, and reports false if that is over the limit.
	Await(limit time.Duration) bool
	// AwaitRest waits, up to the limit, while checks that have arrived need every processor.
	AwaitRest(limit time.Duration)
}

// Simulated is Processors on a simulated clock, on which work would take no time, and so never end a slice.
type Simulated interface {
	// Stepper returns what one pacer calls first, to pass the time of a step.
	Stepper() func()
}

// Governor paces one node's work.
type Governor struct {
	processors Processors
	started    time.Time
	busy       atomic.Bool
	saturated  atomic.Bool
	wake       chan struct{}

	mu        sync.Mutex // guards the fields below
	queue     queue
	guarantee guarantee
	// guaranteeDue fires when the guarantee allows the next of the slices that wait for it.
	guaranteeDue *time.Timer
	// stopped is set once Run has returned, and nothing waits any more.
	stopped bool
	// share is the part of the cores that writers may use.
	share float64
}

// New returns a governor, which must be Run. Without processors it needs no Run, and nothing ever waits.
func New(processors Processors) *Governor {
	return &Governor{processors: processors, started: time.Now(), wake: make(chan struct{}, 1), share: 1}
}

func (g *Governor) clock() time.Duration { return time.Since(g.started) }

// SetBusy says whether the node is answering checks. Slices give way in either case.
func (g *Governor) SetBusy(busy bool) {
	if g.busy.Swap(busy) != busy {
		pause.Wake(g.wake)
	}
}

// Busy reports what SetBusy was last told. It is for choices between ways of working, and not for their pace.
func (g *Governor) Busy() bool { return g.busy.Load() }

// Saturated reports whether checks have had to queue for a processor for a quarter of a second or more. It ends about as long after that does.
func (g *Governor) Saturated() bool { return g.saturated.Load() && g.Busy() }

// Cores returns how many cores a class may use for work that cannot wait for slices. That is infinite, unless checks have lately had to queue.
func (g *Governor) Cores(class Class) float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.share == 1 {
		return math.Inf(1)
	}
	return max(g.share*float64(runtime.GOMAXPROCS(0)), Owner{Class: class}.rule().leastCores)
}

// rest follows a slice, and keeps its worker within the rule's mostShare.
func (g *Governor) rest(r *rule, worked time.Duration) {
	if r.mostShare > 0 && g.processors != nil && g.Busy() {
		time.Sleep(time.Duration(float64(worked)/(r.mostShare*float64(runtime.GOMAXPROCS(0)))) - worked)
	}
}

// await waits until a slice of the job may begin. It reports false if the job would have to wait, and join does not let it.
func (g *Governor) await(j *job, owner Owner, worked time.Duration, join func(*queue, *job, Owner, time.Duration, time.Duration) *waiter) bool {
	rule := owner.rule()
	if g.processors == nil || rule.exempt {
		return true
	}
	g.mu.Lock()
	now, othersWait := g.clock(), g.queue.firstGuaranteed() != nil
	if g.stopped || (g.queue.empty() && g.processors.Idle()) ||
		(rule.guaranteed && !othersWait && g.guarantee.take(worked, g.guaranteed(), false, now)) {
		g.mu.Unlock()
		return true
	}
	w := join(&g.queue, j, owner, worked, now)
	if w != nil && rule.guaranteed {
		w.worked = worked
		g.admitGuaranteed()
	}
	g.mu.Unlock()
	if w == nil {
		return false
	}
	pause.Wake(g.wake)
	select {
	case <-w.admitted:
	case <-j.done:
		g.mu.Lock()
		defer g.mu.Unlock()
		g.queue.remove(w)
	}
	return true
}

func (g *Governor) guaranteed() share {
	s := share{guaranteedShare * float64(runtime.GOMAXPROCS(0)), mostArrears}
	if g.Busy() && !g.Saturated() {
		s.arrears = briefArrears
	}
	return s
}

// admitGuaranteed begins the slices that the guarantee allows, and sets a timer for the rest.
// The caller holds g.mu.
func (g *Governor) admitGuaranteed() {
	now, share := g.clock(), g.guaranteed()
	w := g.queue.firstGuaranteed()
	for ; w != nil && g.guarantee.take(w.worked, share, true, now); w = g.queue.firstGuaranteed() {
		g.queue.begin(w)
	}
	switch wait := g.guarantee.usedUntil - now; {
	case w == nil:
	case g.guaranteeDue != nil:
		g.guaranteeDue.Reset(wait)
	default:
		g.guaranteeDue = time.AfterFunc(wait, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.admitGuaranteed()
		})
	}
}

// Run begins the slices that wait, and watches how long checks queue, until the context ends.
func (g *Governor) Run(ctx context.Context) error {
	if g.processors == nil {
		return nil
	}
	defer g.stop()
	var delay delay
	for admitted := g.clock(); ctx.Err() == nil; {
		began := g.clock()
		limit, forSlice := g.mostWait()
		idle := g.processors.Await(limit)
		now := g.clock()
		if late, ended := delay.observe(began, now, idle); ended {
			g.adjust(late)
		}
		if forSlice {
			g.processors.AwaitRest(limit - (now - began))
			now = g.clock()
		}
		select {
		case <-g.wake: // It would begin a probe just before a lone worker's next slice, and so hold that up.
		default:
		}
		missed := slicesIn(now - admitted - limit)
		if admitted = now; !g.admit(missed) {
			g.sleep(ctx)
			admitted = g.clock()
		}
	}
	return nil
}

// mostWait returns how long to wait for a free processor. After that a slice begins anyway, which gives the least share.
func (g *Governor) mostWait() (limit time.Duration, forSlice bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.queue.empty() {
		return probeInterval, false
	}
	return time.Duration(float64(g.queue.takeCost()) / leastShare / float64(runtime.GOMAXPROCS(0))), true
}

// slicesIn returns how many the least share comes to in a time by which the governor itself was late. On a crowded
// machine a thread takes milliseconds to wake, and one slice for each waking would be far less than that share.
func slicesIn(lateness time.Duration) int {
	return int(float64(min(max(lateness, 0), probeInterval)) * leastShare * float64(runtime.GOMAXPROCS(0)) / float64(slice))
}

// admit begins one slice, those that were missed, and one for each processor that is still free. It reports whether others wait.
// One slice for each trip through the poller would keep only about five cores at work.
func (g *Governor) admit(missed int) (more bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.queue.admit()
	g.queue.makeUp(missed)
	for g.queue.mayMakeUp() && g.processors.Idle() {
		g.queue.admit()
	}
	return !g.queue.empty()
}

// sleep waits until a slice does, or a probe is due. A node that has no checks needs none, and its writers no limit.
func (g *Governor) sleep(ctx context.Context) {
	var due <-chan time.Time
	if g.Busy() {
		due = time.After(probeInterval)
	} else {
		g.adjust(false)
	}
	select {
	case <-g.wake:
	case <-due:
	case <-ctx.Done():
	}
}

func (g *Governor) adjust(late bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !g.Busy():
		g.share = 1
	case late:
		g.share = max(g.share*shareCut, leastShare)
	default:
		g.share = min(g.share+shareGain, 1)
	}
	g.saturated.Store(g.share < 2*leastShare)
}

func (g *Governor) stop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stopped = true
	for !g.queue.empty() {
		g.queue.admit()
	}
}

// delay finds the intervals in which a check could have been late.
type delay struct {
	// waited is the time spent in Await since it last found a processor.
	waited      time.Duration
	intervalEnd time.Duration
	late        bool
}

func (d *delay) observe(began, now time.Duration, idle bool) (late, intervalEnded bool) {
	d.waited += now - began
	d.late = d.late || d.waited > lateDelay
	if idle {
		d.waited = 0
	}
	if now < d.intervalEnd {
		return false, false
	}
	late, d.late, d.intervalEnd = d.late, false, now+probeInterval
	return late, true
}
