// Package driver sends a workload's traffic to a target, open-loop, and records what comes back.
//
// Calls arrive as a Poisson process, whatever the server does. A call's latency runs from the moment that
// it was due, so a stall in the server, the network or the generator counts against every call that it delays.
package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Config describes one generator's part of a run.
type Config struct {
	// Settings' rates are those of all its Generators, of which this is number Part, from zero.
	report.Settings
	Part int
	// Start, if set, is when the warm-up begins. It keeps several machines' seconds aligned.
	Start time.Time
	// Ready is set in a generator that another process supervises. It is called once the connections are open, and returns Start.
	Ready func() (time.Time, error)
	// CheckRegions are where checks go, or everywhere if empty. Writes always go everywhere.
	CheckRegions []string
	// Proxies, if there are any, take all the checks. Each serves one region, and those replace CheckRegions.
	Proxies []*target.Node
	// Consistent is the share of checks that are fully consistent.
	Consistent float64
	// LeanWrites sends the ordinary writes through the lean client, which needs plaintext, in place of grpc-go.
	LeanWrites bool
	// Timeout is each check's deadline.
	Timeout time.Duration
	// Sample is about how many answers all generators record between them. With zero nothing is read back either.
	Sample int
	// TrafficSeed decides the calls, as Settings.Seed does the data. Use another for each run and generator.
	TrafficSeed uint64
	// Servers are the local processes whose CPU time counts as the service's.
	Servers []Process
	// Measuring, if set, is told when the measured seconds begin and when they end.
	Measuring func(begun bool)
	// Beside, if set, runs from the run's time zero, beside the traffic. Nothing is read back until it returns.
	Beside func(ctx context.Context, origin time.Time)
	// Failures, if set, gets a line for each call of checks that fails.
	Failures *slog.Logger
	// Journal, if set, gets the run's pages. The result then lacks what they hold, and is not audited.
	Journal io.Writer
	// Changes, if set, stands in for the target's, for a run that outlasts the log's tail.
	Changes func(ctx context.Context, w *workload.World, after, through history.Snapshot, visit func(history.Change)) error
}

// Process is a server process on this machine.
type Process struct {
	Name, Region string
	// Role is report.RoleNode, report.RoleOther or report.RoleLinks.
	Role string
	PID  int
}

// Result is what one machine saw of a run.
type Result struct {
	// Record is nil for a machine that only measured its CPU time.
	Record      *history.Record
	Measurement *report.Measurement
}

const (
	maxBulk    = 250
	maxSeconds = 7200
	// parallelCalls is how many calls run at once before and after the measured part.
	parallelCalls = 64
	// scenarioWrites bounds the writes that scenarios add in a second.
	scenarioWrites = 300
)

// Check reports a setting that cannot be run.
func (c *Config) Check() error {
	switch {
	case clients()[c.Client] == nil:
		return fmt.Errorf("there is no client %q; choose from %v", c.Client, Clients())
	case !(c.Rate >= 1 && c.Rate <= 1e9 && c.WriteRate >= 0 && c.WriteRate <= 1e7):
		return errors.New("the rate of checks must be from 1 to a billion a second, and that of writes from 0 to 10 million")
	case !(c.SyncRate >= 0 && c.SyncRate*float64(c.Seconds) <= 1e9):
		return errors.New("a directory sync has from 0 to a billion updates")
	case !(c.LookupRate >= 0 && c.LookupRate <= 1e4):
		return errors.New("the rate of lookups must be from 0 to 10,000 a second")
	case c.Seconds < 1 || c.Warmup < 0 || c.Seconds+c.Warmup > maxSeconds:
		return fmt.Errorf("a run measures at least 1 s, and lasts at most %d s with its warm-up", maxSeconds)
	case c.Flood != 0 && !(c.Flood > c.Rate && c.Flood <= 1e9 && c.Warmup > 0):
		return errors.New("a flood is above the rate of checks, up to a billion a second, and needs a warm-up to take place in")
	case c.Bulk < 0 || c.Bulk > maxBulk:
		return fmt.Errorf("a bulk call has at most %d checks", maxBulk)
	case c.Bulk > 0 && c.Client == Stream:
		return errors.New("the stream client makes its own batches, and sends no bulk calls")
	case len(c.Proxies) > 0 && (c.Client == Stream || c.Retry):
		return errors.New("a proxy is for ordinary clients, and does their retries")
	case c.Retry && c.Client == Stream:
		return errors.New("the stream client makes its own retries")
	case c.Connections < 1 || c.Connections > 1024:
		return errors.New("a generator has from 1 to 1,024 connections to each node")
	case c.Part < 0 || c.Part >= c.Generators:
		return fmt.Errorf("there is no part %d of %d", c.Part+1, c.Generators)
	case !(c.Consistent >= 0 && c.Consistent <= 1) || c.Timeout < time.Millisecond || c.Sample < 0:
		return errors.New("the consistent share must be from 0 to 1, the timeout at least 1 ms, and the sample not negative")
	}
	return nil
}

// Regions returns the regions that get checks.
func (c *Config) Regions(t *target.Target) []string {
	switch {
	case len(c.Proxies) > 0:
		return (&target.Target{Nodes: c.Proxies}).Regions()
	case len(c.CheckRegions) > 0:
		return c.CheckRegions
	}
	return t.Regions()
}

// run is one run in progress.
type run struct {
	Config
	traffic *workload.Traffic
	// contexts holds the traffic's caveat contexts, or nil for one that is absent.
	contexts []*structpb.Struct
	target   *target.Target
	// checked are the nodes that get the checks, and regions gives each node's index in the meter.
	checked []*target.Node
	regions map[*target.Node]int
	// health is empty without Failover, and senderTo holds a sender for each node that has a line for single checks.
	health   map[*target.Node]*health
	senderTo map[*target.Node]*sender
	meter    *report.Meter
	acks     *acks
	// origin is time zero, and length when the last call is due.
	origin time.Time
	length time.Duration
	// items is the number of checks in a call.
	items int
	// sampled is the bound below which a check's hash has it recorded.
	sampled uint64
	// plotting is set while new-enemy sequences may still hand checks to the senders.
	plotting atomic.Bool

	// record lacks what the journal has.
	record  *history.Record
	journal journal
	// doubtAfter is a snapshot from before every write that failed, if any has.
	doubtAfter history.Snapshot
}

func (r *run) now() time.Duration { return time.Since(r.origin) }

// sleepUntil reports false if the context ends first.
func (r *run) sleepUntil(ctx context.Context, t time.Duration) bool {
	if wait := t - r.now(); wait > 0 {
		pause.For(ctx, wait)
	}
	return ctx.Err() == nil
}

// random returns the generator of one of the run's goroutines.
func (r *run) random(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(r.TrafficSeed, uint64(stream)))
}

// gap returns the time to the next of a Poisson process's arrivals.
func gap(random *rand.Rand, perSecond float64) time.Duration {
	return time.Duration(min(maxSeconds, random.ExpFloat64()/perSecond)*float64(time.Second) + 0.5)
}

// Run sends the traffic, and returns once every call has ended and the writes have been read back.
// If only the reading fails, the result comes with the error, and its record has no End.
func Run(ctx context.Context, w *workload.World, t *target.Target, c Config) (*Result, error) {
	r, err := newRun(w, t, c)
	if err != nil {
		return nil, err
	}
	writer := newWriter(r)
	if c.Failover {
		defer r.watchHealth(ctx, slices.Concat(r.enemyNodes(), writer.nodes))()
	}
	if c.Journal != nil {
		return r.drive(ctx, writer, c.Journal)
	}
	spool, err := NewSpool()
	if err != nil {
		return nil, err
	}
	defer spool.Close()
	result, err := r.drive(ctx, writer, spool)
	if err != nil {
		return nil, err
	}
	if err := spool.Complete(result); err != nil {
		return nil, err
	}
	return result, r.audit(ctx)
}

// drive sends the traffic, and returns once every call has ended.
func (r *run) drive(ctx context.Context, writer *writer, pages io.Writer) (*Result, error) {
	c := &r.Config
	if err := r.greet(ctx, r.serving(slices.Concat(r.checked, writer.nodes, c.Proxies))); err != nil {
		return nil, err
	}
	if c.Start.IsZero() && c.Ready == nil {
		r.awaitWarm(ctx)
	}
	writeLines := writer.dialWriteLines(ctx)
	defer writeLines.close()
	senders, err := r.connect(ctx, writer.nodes)
	if err != nil {
		return nil, err
	}
	if err := r.setOrigin(); err != nil {
		for _, s := range senders {
			s.close()
		}
		return nil, err
	}

	finishJournal := r.journal.start(pages, r.meter)
	var running sync.WaitGroup
	if r.traffic.Has(workload.NewEnemy) {
		r.plotting.Store(true)
		running.Go(func() {
			defer r.plotting.Store(false)
			writer.enemies(ctx)
		})
	}
	for _, s := range senders {
		running.Go(func() { s.send(ctx) })
	}
	running.Go(func() { writer.send(ctx, writeLines) })
	if c.LookupRate > 0 {
		running.Go(func() { r.lookups(ctx) })
	}
	if c.Beside != nil {
		running.Go(func() { c.Beside(ctx, r.origin) })
	}
	nodes, proxies := r.checked, r.Proxies
	if c.Ready != nil {
		nodes, proxies = nil, nil // The supervisor asks them.
	}
	observed := r.observe(ctx, nodes, proxies)
	running.Wait()
	if err := cmp.Or(finishJournal(), ctx.Err()); err != nil {
		return nil, err
	}
	measurement := r.meter.Measurement(c.Part)
	return &Result{r.record, measurement}, measurement.Add(observed)
}

// setOrigin fixes the run's time zero.
func (r *run) setOrigin() (err error) {
	fixed := !r.Start.IsZero()
	if r.Ready != nil {
		if r.Start, err = r.Ready(); err != nil {
			return err
		}
	}
	r.origin = time.Now()
	if r.Start.IsZero() {
		return nil
	}
	wait := r.Start.Sub(r.origin)
	if fixed && wait < -time.Second {
		return fmt.Errorf("the start time passed %s ago", -wait.Round(time.Second))
	}
	r.origin = r.origin.Add(wait)
	return nil
}

func newRun(w *workload.World, t *target.Target, c Config) (*run, error) {
	c.Spec, c.Proxied = w.Spec(), len(c.Proxies) > 0
	if c.Proxied {
		c.CheckRegions = c.Regions(t)
	}
	if err := c.Check(); err != nil {
		return nil, err
	}
	traffic, err := w.Traffic(c.Scenarios, c.Rate)
	if err != nil {
		return nil, err
	}
	regions := t.Regions()
	for _, region := range c.CheckRegions {
		if !slices.Contains(regions, region) {
			return nil, fmt.Errorf("there is no region %q; choose from %v", region, regions)
		}
	}
	r := &run{
		Config: c, traffic: traffic, target: t, checked: t.In(c.CheckRegions...), regions: map[*target.Node]int{},
		meter: report.NewMeter(c.Settings, regions), length: time.Duration(c.Warmup+c.Seconds) * time.Second,
		health: map[*target.Node]*health{}, senderTo: map[*target.Node]*sender{},
		items: max(1, c.Bulk), record: &history.Record{Spec: c.Spec},
	}
	for _, n := range slices.Concat(t.Nodes, c.Proxies) {
		r.regions[n] = slices.Index(regions, n.Region)
	}
	for _, arguments := range w.Contexts() {
		var encoded *structpb.Struct
		if arguments != nil {
			if encoded, err = structpb.NewStruct(arguments); err != nil {
				return nil, err
			}
		}
		r.contexts = append(r.contexts, encoded)
	}
	checks := c.Rate*float64(c.Seconds) + c.PeakRate()*float64(c.Warmup)
	const staleChecks = 1_000_000
	r.journal.maxChecks = 2*c.Sample + staleChecks
	r.sampled = uint64(min(1, float64(c.Sample)/checks) * (1 << 63))
	return r, nil
}

// greet finds the snapshot that the run starts from, and has every node reach it.
func (r *run) greet(ctx context.Context, nodes []*target.Node) (err error) {
	if r.record.Start, err = r.target.Head(ctx, r.askable(r.checked)...); err != nil {
		return fmt.Errorf("read the schema, which loading installs: %w", err)
	}
	r.record.Opaque = r.record.Start.Revision == 0
	r.acks = newAcks(r.record.Start, r.WriteRate+scenarioWrites, r.Generators)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for _, n := range nodes {
		group.Go(func() error {
			_, err := r.target.Head(ctx, n)
			return err
		})
	}
	return group.Wait()
}
