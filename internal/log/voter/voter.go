// Package voter runs one member of the Raft group that orders every change.
//
// A voter holds no graph. It takes proposals, has the leader resolve them into numbered records (package
// sequence), keeps those on disk (package raftlog) and hands them to readers once a majority has them.
// After every start it is a suspect, until the others have vouched for it (package recovery).
//
// One goroutine, the core, owns all of the state and does no waiting: other goroutines write the disk and
// carry messages, and everything reaches the core through its inbox.
package voter

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter/keyindex"
	"quillhouse.example/pemba/internal/log/voter/lapse"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/raftlog"
	"quillhouse.example/pemba/internal/log/voter/watermark"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// Config describes a voter.
type Config struct {
	// Name is this voter's name in Members.
	Name string
	// Members founds the group on a first start. Later it only says where to find voters. Empty means this voter alone.
	Members []Member
	FS      vfs.FS
	Dir     string
	// Endpoint reaches the other voters. A lone voter needs none.
	Endpoint *mesh.Endpoint
	// Private says that no other voter can ever reach the endpoint, so a restart need not listen for any.
	Private bool
	// History is how long records stay on disk after they are trimmed, for ReadArchive. See archive.go.
	History time.Duration
	// Clock is the wall clock. The default is time.Now.
	Clock func() time.Time
	// Boot reads the time since the machine started. Only tests set it.
	Boot func() Boot
	// HardwareClock reads the seconds of the machine's battery clock, or returns zero. Only tests set it.
	HardwareClock func() int64
	// Birth says when a file was made, or returns zero. Only tests set it.
	Birth func(path string) uint64
	// Watermark takes the place of the machine's shared memory. Only tests set it.
	Watermark watermark.Memory
	Format    format.Limit
	// MemoryBytes is about what the voter holds under heavy writes. The default is FullMemoryBytes.
	MemoryBytes int
	// Version is the program's, for Status.
	Version string
	Logger  *slog.Logger
}

// Voter is one running member of the log. Its methods may be called concurrently.
type Voter struct {
	config Config
	log    *raftlog.Log
	tail   tail
	keys   *keyindex.Index
	status atomic.Pointer[Status]
	// awareness is what the next greeting says of rollbacks.
	awareness atomic.Pointer[life.Awareness]
	inbox     chan func(*core)
	// onwardTrip is a time.Duration. See SetOnwardTrip.
	onwardTrip atomic.Int64
	// followed is a tuple.Revision. See SetFollowed.
	followed atomic.Uint64
	// limitsHere is set by SetLimits.
	limitsHere atomic.Pointer[[]int]
	// archiveFrom is the first entry that the archive wants.
	archiveFrom atomic.Uint64
	// purged is as in Status.
	purged atomic.Uint64
	// ungreeted counts the streams from voters that have yet to say who they are.
	ungreeted  atomic.Int64
	trail      trail
	room       disk.Gauge
	logIsLarge atomic.Bool
	// majorityLeast is a change.Need. tickRoom sets it, and isShortAlone.
	majorityLeast atomic.Uint32
	isShortAlone  atomic.Bool
	// hasRefused says that a proposal has found no room since the last warning.
	hasRefused atomic.Bool
	// keysCopy fails only for keys that no voter within reach has.
	keysCopy copier
	// departed is nil unless a voter that has left may alone have keys.
	departed atomic.Pointer[departed]
	// leavesKeys is set while new idempotency keys are not stored. See tickKeys.
	leavesKeys atomic.Bool
	// hardware follows the HardwareClock.
	hardware *hardwareclock.Clock
	marking  *marking
	watch    lapse.Watch
	// bootClock is as in lapse.Reading.
	bootClock uint64

	// running ends when the voter is closed or has failed.
	running context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
	closed  sync.Once
}

var errStopped = fault.Unavailable("the log voter has stopped")

// Open starts a voter on the data in config.Dir, which it creates if need be.
func Open(config Config) (*Voter, error) {
	config, self, err := config.complete()
	if err != nil {
		return nil, err
	}
	if config.isReachable() {
		config.Endpoint.Favor(raftService)
	}
	v := &Voter{config: config, inbox: make(chan func(*core), 4096), bootClock: config.bootClockName()}
	v.running, v.stop = context.WithCancelCause(context.Background())
	if config.History == 0 {
		v.archiveFrom.Store(math.MaxUint64)
	}
	space := disk.Measure(config.FS, config.Dir)
	v.room.Note(space, 0)
	v.hardware = hardwareclock.Start(v.running, config.HardwareClock, config.Logger)
	v.workers.Go(v.keepWatch) // It begins first, since a voter that resumes may be paused as it loads.
	c, err := v.openCore(self)
	if err != nil {
		v.stop(err)
		v.workers.Wait()
		return nil, err
	}
	c.start()
	if owed := c.owedMemory; owed != nil {
		v.workers.Go(func() { v.rebuildMemory(owed) })
	}
	v.workers.Go(func() { v.stop(c.run()) })
	v.workers.Go(func() { v.writeDisk(c.toDisk) })
	v.workers.Go(func() { v.saveAnchors(c.clock.anchors) })
	v.workers.Go(func() { v.saveBirths(c.newBirths) })
	v.startKeys()
	v.startTrail()
	if v.marking.kept != nil {
		v.workers.Go(v.regainWatermark)
	}
	if space.TotalBytes != 0 {
		v.workers.Go(v.watchRoom)
		v.workers.Go(v.reclaimRoom)
	}
	if config.History != 0 {
		v.workers.Go(v.ageArchive)
		v.workers.Go(v.keepPurging)
	}
	if config.Endpoint != nil {
		config.Endpoint.HandleStream(raftService, v.receive)
		v.handleAdmin(config.Endpoint)
	}
	return v, nil
}

// Close stops the voter and releases its disk.
func (v *Voter) Close() {
	v.closed.Do(func() {
		v.stop(errStopped)
		v.workers.Wait()
		v.closeKeys()
		v.closeLog()
		// Damage that was met while running might not be met by the next start, until it stopped the voter again.
		if cause := v.log.Err(); v.refillable(cause) {
			if err := v.setAside(cause); err != nil {
				v.config.Logger.Error("the damaged log could not be set aside; empty its folder", "cause", err)
			}
		}
	})
}

// Done is closed once the voter has failed or been closed.
func (v *Voter) Done() <-chan struct{} { return v.running.Done() }

// Err returns the failure that stopped the voter, such as a full disk, or nil.
func (v *Voter) Err() error {
	if err := context.Cause(v.running); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}

// Propose commits a proposal and returns its receipt, which for an id or a key that is already committed is the
// first one. It waits through elections. A change.Refusal is a rejection; after any other error the proposal
// may or may not be committed.
func (v *Voter) Propose(ctx context.Context, p change.Proposal) (change.Receipt, error) {
	if p.ID == (change.RequestID{}) {
		rand.Read(p.ID[:])
	}
	return v.ProposeEncoded(ctx, change.AppendProposal(nil, &p))
}

// ProposeEncoded is Propose for a proposal that is encoded already, and has an id. It keeps the bytes.
func (v *Voter) ProposeEncoded(ctx context.Context, encoded []byte) (change.Receipt, error) {
	caller := v.NewCaller(ctx)
	caller.unwindowed = true
	caller.Propose([]Submission{{Encoded: encoded}})
	return caller.onlyOutcome()
}

// Trim discards the records through a revision, on every voter. It returns change.ErrConflict if the
// placement is no longer the one committed at placementRevision.
func (v *Voter) Trim(ctx context.Context, through, placementRevision tuple.Revision) error {
	t := &trim{Through: through, Placement: placementRevision}
	rand.Read(t.ID[:])
	caller := v.NewCaller(ctx)
	v.post(ctx, func(c *core) { c.requests.submit([]*pending{{request: request{Trim: t}, id: t.ID, caller: caller}}) })
	_, err := caller.onlyOutcome()
	return err
}

// waiter is a caller that the core answers at most once.
type waiter struct {
	gone    <-chan struct{}
	results chan result
}

type result struct {
	change.Receipt
	err error
}

func (w waiter) answer(revision tuple.Revision, err error) {
	w.results <- result{change.Receipt{Revision: revision}, err}
}

func (w waiter) abandoned() bool {
	select {
	case <-w.gone:
		return true
	default:
		return false
	}
}

// await has the core run start, and waits for it to answer the waiter.
func (v *Voter) await(ctx context.Context, start func(*core, waiter)) (change.Receipt, error) {
	w := waiter{gone: ctx.Done(), results: make(chan result, 1)}
	v.post(ctx, func(c *core) { start(c, w) })
	select {
	case r := <-w.results:
		return r.Receipt, r.err
	case <-ctx.Done():
		return change.Receipt{}, ctx.Err()
	case <-v.running.Done():
		return change.Receipt{}, errStopped
	}
}

// post has the core run a step, unless the context or the voter ends first.
func (v *Voter) post(ctx context.Context, step func(*core)) {
	select {
	case v.inbox <- step: // Alone, this takes no lock but the inbox's.
		return
	default:
	}
	select {
	case v.inbox <- step:
	case <-ctx.Done():
	case <-v.running.Done():
	}
}
