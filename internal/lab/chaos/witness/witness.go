// Package witness makes the calls that the benchmark's traffic lacks, and judges them and the log as a whole.
//
// It adds a few types to the benchmark's schema. Registers take writes with preconditions and fully consistent
// reads, and must be linearizable. Pages, binders and teams form a small, deep graph with cycles, bans and caveats
// that changes all the time, and are checked, looked up and read in every consistency mode. Leases expire.
// Parcels are bulk imports, and crates the largest writes.
//
// Two watchers follow the log throughout, and must agree. What they saw must be exactly the writes that were
// acknowledged, plus whole writes whose outcome was unknown. Every answer is then compared with the reference
// evaluator on that log, and every node's data at the end with what the log leaves.
package witness

import (
	"context"
	_ "embed" // For the schema.
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

//go:embed witness.zed
var definitions string

const (
	// CallTimeout outlasts the service's own limits, so that what it does on reaching them is seen.
	CallTimeout = 8 * time.Second
	// retryTimeout leaves the Go client time for another try after one that reached those limits.
	retryTimeout = 3 * CallTimeout
	// slowTimeout is for the calls before and after the faults, which must succeed.
	slowTimeout = time.Minute
)

// Witness is one run's further clients and their record.
type Witness struct {
	// Further, if it is set before Run, adds changes, covers, grants, assumed relationships, the trail, HTTP and retries.
	Further *Further

	target *target.Target
	world  *workload.World
	schema *schema.Schema
	// start is the snapshot from which the log is followed, and base is what it holds.
	start history.Snapshot
	base  map[tuple.Key]bool

	watchers  [2]*watcher
	watching  sync.WaitGroup
	stop      context.CancelFunc
	registers [registerCount]register
	origin    time.Time
	// reshapes counts the calls of Reshape.
	reshapes atomic.Int64

	mu sync.Mutex // guards everything below
	// writes is in the order of their ends.
	writes    []write
	readings  []reading
	swaps     []operation
	leases    []lease
	sightings []sighting
	imports   []parcel
	refusals  []Refusal
	result    Result
}

// write is one request to write.
type write struct {
	updates    []tuple.Update
	sent, done time.Duration
	// Snapshot is zero unless the write was acknowledged.
	history.Snapshot
	// rejected is set if the service said that it had not applied it.
	rejected bool
}

// Open adds the witness's types and data to a loaded, idle cluster, and starts to follow its log.
func Open(ctx context.Context, t *target.Target, world *workload.World) (*Witness, error) {
	w := &Witness{target: t, world: world, base: map[tuple.Key]bool{}, result: newResult()}
	if err := w.install(ctx); err != nil {
		return nil, fmt.Errorf("add the witness's schema and data: %w", err)
	}
	if err := export(ctx, t.Nodes[0], w.start, func(k tuple.Key) { w.base[k] = true }); err != nil {
		return nil, fmt.Errorf("export the data before the faults: %w", err)
	}
	ctx, w.stop = context.WithCancel(ctx)
	for i := range w.watchers {
		w.watchers[i] = &watcher{at: w.start}
		w.watching.Go(func() { w.watchers[i].follow(ctx, t.Nodes, i*len(t.Nodes)/len(w.watchers)) })
	}
	return w, nil
}

func (w *Witness) install(ctx context.Context) (err error) {
	text := "use expiration\n\n" + w.world.Schema() + definitions
	if w.schema, err = schema.Compile(text); err != nil {
		return err
	}
	updates, err := wire.Updates(append(firstGraph(), w.firstValues()...))
	if err != nil {
		return err
	}
	conn := w.target.Nodes[0].Conn()
	// Nothing else writes these yet, so a repeat is harmless.
	return persist(ctx, func(ctx context.Context) error {
		if _, err := v1.NewSchemaServiceClient(conn).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: text}); err != nil {
			return err
		}
		reply, err := v1.NewPermissionsServiceClient(conn).WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: updates})
		w.start = target.SnapshotOf(reply.GetWrittenAt())
		return err
	})
}

// persist repeats a call for as long as the service is unavailable, up to slowTimeout.
func persist(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	for {
		if err := call(ctx); status.Code(err) != codes.Unavailable || !pause.For(ctx, retryPause) {
			return err
		}
	}
}

// Close stops following the log.
func (w *Witness) Close() {
	w.stop()
	w.watching.Wait()
}

// Run makes calls, open-loop and to every node whatever its state, until stop is closed and they have ended.
func (w *Witness) Run(ctx context.Context, origin time.Time, seed uint64, stop <-chan struct{}) {
	w.origin = origin
	var calls sync.WaitGroup
	type client struct {
		every, timeout time.Duration
		call           func(context.Context, *rand.Rand, *target.Node)
	}
	clients := []client{
		{20 * time.Millisecond, CallTimeout, w.useRegister},
		{50 * time.Millisecond, CallTimeout, w.editGraph},
		{10 * time.Millisecond, CallTimeout, w.reader(usualReads)},
		{time.Second, CallTimeout, w.grantLease},
		{50 * time.Millisecond, CallTimeout, w.checkLease},
		{40 * time.Second, slowTimeout, w.importParcels},
	}
	if w.Further != nil {
		clients = append(clients, client{200 * time.Millisecond, CallTimeout, w.reader(furtherReads)}, client{300 * time.Millisecond, retryTimeout, w.swapFurther})
	}
	for i, client := range clients {
		calls.Go(func() {
			draws := rand.New(rand.NewPCG(seed, uint64(i+1)))
			for ctx.Err() == nil {
				random := rand.New(rand.NewPCG(draws.Uint64(), 0))
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, client.timeout)
					defer cancel()
					client.call(ctx, random, w.target.Nodes[random.IntN(len(w.target.Nodes))])
				})
				select {
				case <-stop:
					return
				case <-time.After(1 + time.Duration(draws.Int64N(2*int64(client.every)))):
				}
			}
		})
	}
	calls.Wait()
}

func (w *Witness) now() time.Duration { return time.Since(w.origin) }

// write sends one write, and records it.
func (w *Witness) write(ctx context.Context, by way, updates []tuple.Update, conditions ...*v1.Precondition) write {
	out := write{updates: updates, sent: w.now()}
	converted, err := wire.Updates(updates)
	if err == nil {
		var token *v1.ZedToken
		token, err = by.send(ctx, by.conn, &v1.WriteRelationshipsRequest{Updates: converted, OptionalPreconditions: conditions})
		out.Snapshot = target.SnapshotOf(token)
	}
	// After a try of unknown outcome, the Go client reports a failed precondition as unknown too. But the service has answered.
	unsettled := by.node.Region == "" && Excusable(status.Code(err)) && strings.Contains(err.Error(), "unable to satisfy write precondition")
	if out.rejected = len(conditions) > 0 && status.Code(err) == codes.FailedPrecondition; !out.rejected && !unsettled {
		w.answered(by.what, by.node, out.sent, err)
	}
	return w.record(out)
}

func (w *Witness) record(out write) write {
	w.mu.Lock()
	defer w.mu.Unlock()
	out.done = w.now()
	w.writes = append(w.writes, out)
	return out
}

// answered counts a call's outcome, and reports whether it succeeded. A fault may only make a call unavailable or late.
func (w *Witness) answered(what string, node *target.Node, sent time.Duration, err error) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch code := status.Code(err); {
	case err == nil:
		w.result.Answered[what]++
	case Excusable(code):
		w.result.Refused[what]++
		if code == codes.DeadlineExceeded && w.now()-sent < CallTimeout/2 { // A read after a write has only the time that is left.
			break
		}
		w.refusals = append(w.refusals, Refusal{
			What: fmt.Sprintf("%s refused a %s: %v", node.Name, what, err), Region: node.Region, Sent: sent, Done: w.now(), NeedsLog: !slices.Contains(plainCalls, what),
		})
	default:
		w.result.fail(WrongError, "%s failed a %s at %s: %v", node.Name, what, w.now().Round(time.Millisecond), err)
	}
	return err == nil
}

// plainCalls need no leader.
var plainCalls = slices.Concat(usualReads, furtherReads, []string{leaseCall, strangersCall})

const leaseCall, strangersCall = "lease check", "check of strangers"

// Refusals returns those so far, in the order of their ends. Later ones are only ever added.
func (w *Witness) Refusals() []Refusal {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clip(w.refusals)
}

// Excusable reports whether a fault may make a valid call end with the code.
func Excusable(code codes.Code) bool {
	return code == codes.Unavailable || code == codes.DeadlineExceeded
}
