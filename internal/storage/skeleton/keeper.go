package skeleton

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
	"quillhouse.example/pemba/internal/storage/store"
)

var (
	errGap      = errors.New("the node has skipped a part of the log")
	errReplaced = errors.New("another has been read to replace it")
)

// Source is what a keeper needs of its node, as a replica.Replica provides it.
type Source interface {
	saved.Log
	Cluster() *ident.Cluster
	Pin(tuple.Revision) (release func())
	EachEdge(ctx context.Context, q replica.EdgeQuery, visit func([]list.Edge) error) error
}

// Config is what a keeper is made from.
type Config struct {
	Source Source
	// Opening, unless it is nil, lets the keeper restore its file before the first Reset. It publishes nothing until then.
	Opening *replica.Opening
	// Counter, unless it is nil, spares the keeper reading a type that cannot fit.
	Counter Counter
	// Peers, unless it is nil, may spare it reading a large graph by giving it their files, and take turns with it to read one.
	Peers Peers
	// LargeObjects, unless it is zero, is the size of a large graph. It is for tests.
	LargeObjects int
	// MaxBytes bounds the skeleton. It leaves out subjects, and then whole types, to keep within that.
	MaxBytes int
	// MaxObjects, unless it is zero, lowers the number of objects that can be numbered. It is for tests.
	MaxObjects int
	// LeastNumbers makes links as wide as so many objects would need. It is for tests and measurements.
	LeastNumbers int
	// SubjectRoom returns about what all subjects would add to the skeleton, and the size up to which it may have them.
	// Without it the skeleton has none.
	SubjectRoom func() (neededBytes, maxBytes int)
	// Reserve is told how much memory the skeleton takes, now and then.
	Reserve func(sizeBytes int)
	// Pacer returns what a piece of background work calls between its steps. Healer does so for work
	// without which checks are dearer. If it is nil, such work never waits.
	Pacer, Healer func() func()
	// Saturated, unless it is nil, reports whether checks are queueing for the processors.
	Saturated func() bool
	// The skeleton is saved in File, unless that has no FS, and the changes since in a directory beside it.
	File   saved.File
	Logger *slog.Logger
}

// Keeper keeps a node's skeleton. It is a replica.Observer, and so edits it before each head is published.
//
// A graph is extended while it serves, and so nearly always lasts as long as the node. One that has run out of lanes,
// is mostly garbage, or cannot catch up with imports goes on serving what it has while its successor is read beside it.
type Keeper struct {
	config Config
	// serving is the first of followers.
	serving atomic.Pointer[follower]
	// replaced is notified whenever a follower publishes, or is dropped.
	replaced pause.Signal
	wake     chan struct{}
	// vouched is closed by the first Reset.
	vouched         chan struct{}
	prospect        atomic.Pointer[Prospect]
	prospectChanged pause.Signal
	// sizeBytes is the sum of the followers' graphs, and chargedBytes that of all charges.
	sizeBytes, chargedBytes atomic.Int64
	// leastChargeBytes is the constant, unless a test has lowered it before the keeper ran.
	leastChargeBytes int
	saves            atomic.Int64
	readAhead        atomic.Int64
	// unsaved records the log's changes since the last save.
	unsaved *saved.Changes
	// yield is called between the slices of a flood, and of other work that must not give way to checks.
	yield func()

	mu sync.Mutex // Guards the rest, and each follower's backlog. It is taken before a follower's lock.
	// head is the last that the keeper was told of, or before that the opening's.
	head      *replica.Snapshot
	isVouched bool
	// followers holds at most two: the one that serves, and its successor.
	followers []*follower
	// running also counts those that have been dropped, until they have ended.
	running int
	changes []stamped
	// omitted is what has not fitted under the head's plan.
	omitted omissions
	// subjects has the pause of a graph that ended for want of room, until the next has taken it over.
	subjects subjectKeeping
	// The next graph has at least so many numbers. Only tests set the least bits of its lanes, those of its banks, and the size of its pieces.
	numbers, laneBits, bankBits, pieceBytes int
	// failingSince is when the attempts that have all failed began. No other begins before retryAt.
	failingSince, retryAt time.Time
	rest                  time.Duration
	// copyable is set if a peer's file is to be tried before the next graph, and copiedAt is when that was last done.
	copyable *copyableError
	copiedAt time.Time
}

// omissions is what a graph leaves out for want of room. Its map is immutable.
type omissions struct {
	types map[string]bool
	// unfitBytes is what all types needed by the counts when they did not fit. It is zero until that is known.
	unfitBytes int
}

// published is a graph, and the last snapshot that it is exact for.
type published struct {
	graph   *Graph
	layout  *Layout
	through *replica.Snapshot
}

// leastNumbers is Config.LeastNumbers for a whole program. Only scripts/measure/large.sh sets it, with the linker's -X.
var leastNumbers string

// NewKeeper returns a keeper that holds nothing until it observes a replica, and runs.
func NewKeeper(config Config) *Keeper {
	if linked, err := strconv.Atoi(leastNumbers); err == nil {
		config.LeastNumbers = linked
	}
	k := &Keeper{config: config, unsaved: newUnsaved(&config), wake: make(chan struct{}, 1), yield: runtime.Gosched, numbers: config.LeastNumbers}
	k.leastChargeBytes, k.vouched = leastChargeBytes, make(chan struct{})
	if config.Opening != nil {
		k.head = config.Opening.Head
		k.unsaved.Reset(k.head)
	}
	if config.Peers != nil {
		config.Peers.ShowTurn(FileName, k.turn)
	}
	if config.Peers != nil && config.File.FS != nil {
		config.Peers.ShareSaved(FileName, k.writeCopy)
	}
	return k
}

// eachEdge reads with no more goroutines than the budget has room for.
func (k *Keeper) eachEdge(ctx context.Context, q replica.EdgeQuery, visit func([]list.Edge) error) error {
	q.MostReaders = workers(k.config.MaxBytes)
	return k.config.Source.EachEdge(ctx, q, visit)
}

func (k *Keeper) published() *published {
	if f := k.serving.Load(); f != nil {
		return f.published.Load()
	}
	return nil
}

// View returns the skeleton at a snapshot that the node has applied. It holds nothing if the snapshot is more than a
// few seconds old, or the skeleton has not reached it.
func (k *Keeper) View(s *replica.Snapshot) View {
	p := k.published()
	if p == nil || s.Revision > p.through.Revision || s.Plan != p.layout.Plan {
		return View{}
	}
	v := View{p.graph, p.layout, s.Revision, s.Time, true}
	return v.Remaining()
}

// Await is View, but first waits for a skeleton that is behind the snapshot, for as long as the context lasts.
func (k *Keeper) Await(ctx context.Context, s *replica.Snapshot) View {
	_ = k.replaced.Until(ctx, func() bool { // The view says whether it has come.
		p := k.published()
		return p == nil || p.through.Revision >= s.Revision
	})
	return k.View(s)
}

// Newest returns the last snapshot that the skeleton has reached, or nil.
func (k *Keeper) Newest() *replica.Snapshot {
	if p := k.published(); p != nil {
		return p.through
	}
	return nil
}

// HasForgotten reports whether some of the skeleton is exact only for later snapshots.
func (k *Keeper) HasForgotten(s *replica.Snapshot) bool {
	p := k.published()
	return p != nil && max(p.graph.oldest[innerPart].Load(), p.graph.oldest[subjectPart].Load()) > uint64(s.Revision)
}

// State is how a keeper is doing.
type State struct {
	Usage
	// Reading is set while links of inner objects are on their way, and Filling unless they have been failing to come.
	// Behind is set while an import's are.
	Reading, Filling, Behind bool
	// Lacking is Filling, but not for the successor of a graph that has all its links. Bare is Lacking,
	// with no graph that has ever had them.
	Lacking, Bare bool
	// Subjects is set while it has every subject.
	Subjects bool
	// AwaitsSubjects is set until it has first read them all, or has decided to do without.
	// A later try of subjects that it has shed is not awaited, since they will probably not fit.
	AwaitsSubjects bool
	// Omitted counts the types that do not fit, in whole or in part.
	Omitted int
	// Restored is set if the graph that serves came from the file, and Saves counts the times that that has been written.
	Restored bool
	Saves    int
	// ReadAhead counts the imports whose links it had before their commits.
	ReadAhead int
}

// State returns the keeper's present state.
func (k *Keeper) State() (s State) {
	k.mu.Lock()
	defer k.mu.Unlock()
	// Nodes that start together refuse each other at first, which is no reason to serve without a skeleton.
	hopeful := k.failingSince.IsZero() || time.Since(k.failingSince) < keptTicks*tick
	s.ReadAhead = int(k.readAhead.Load())
	if s.Saves = int(k.saves.Load()); len(k.followers) == 0 {
		s.Reading = k.head == nil || k.head.Format >= format.Level2
		s.Filling = s.Reading && hopeful
		s.Lacking, s.Bare = s.Filling, s.Filling
		return s
	}
	f := k.followers[0]
	f.mu.Lock()
	defer f.mu.Unlock()
	s.Usage, s.Subjects, s.Behind = f.graph.Usage, f.hasSubjects(), f.behind
	s.Omitted = len(f.omitted.types) + len(f.cut)
	s.Reading = f.awaitsRead(innerPart) || f.spent.Load() || f.replaying
	s.Restored = f.restored && !f.replaying
	s.Filling = s.Reading && hopeful
	s.Lacking = s.Filling && (f.awaitsRead(innerPart) || f.replaying || f.arrears[innerPart].lacksLinks.Load())
	s.Bare = s.Lacking && (!f.filled.Load() || f.replaying)
	s.AwaitsSubjects = hopeful && f.awaitsSubjects() && !f.retriesSubjects()
	for _, r := range f.reads[innerPart] {
		s.Behind = s.Behind || (r.imported && r.isAwaited())
	}
	return s
}

// Reset implements replica.Observer.
func (k *Keeper) Reset(head *replica.Snapshot) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.isVouched {
		k.isVouched = true
		defer close(k.vouched)
		if opening := k.config.Opening; opening != nil && opening.Is(head) {
			return
		}
	}
	k.head = head
	k.unsaved.Reset(head)
	for len(k.followers) > 0 {
		k.drop(k.followers[0], errGap)
	}
	pause.Wake(k.wake)
}

// drop gives up a graph. The caller holds k.mu.
func (k *Keeper) drop(f *follower, cause error) {
	f.end(cause)
	k.followers = slices.DeleteFunc(slices.Clone(k.followers), func(other *follower) bool { return other == f })
	if len(k.followers) > 0 {
		k.serving.Store(k.followers[0])
	} else {
		k.serving.Store(nil)
	}
	f.backlog = nil
	f.backlogCharge.release()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.replace(nil)
	f.reserve(0)
	pause.Wake(k.wake)
}

// Apply implements replica.Observer.
func (k *Keeper) Apply(records []list.Resolved, head *replica.Snapshot) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unsaved.Apply(records, head)
	b := batch{head: head, changes: k.changes[:0], replans: head.Plan != k.head.Plan}
	b.imported = importedBy(records[len(records)-1].Record, head)
	for i := range records {
		b.changes = appendChanges(b.changes, &records[i])
	}
	if b.replans {
		k.omitted = omissions{}
	}
	if head.Format != k.head.Format {
		pause.Wake(k.wake)
	}
	k.head = head
	for _, f := range k.followers {
		if err := f.follow(b); err != nil {
			k.drop(f, err)
		}
	}
	if len(k.followers) > 1 && int(k.sizeBytes.Load()) > withSlack(k.config.MaxBytes) {
		k.drop(k.followers[0], errFull)
	}
	if len(b.changes) <= sliceLinks {
		clear(b.changes)
		k.changes = b.changes
	}
}

// Run restores, copies or reads a skeleton and tends it, and another whenever that is called for, until the context ends.
func (k *Keeper) Run(ctx context.Context) {
	for copyable := k.runUntilCopyable(ctx, true); copyable != nil; {
		copyable = k.runUntilCopyable(ctx, k.copyFile(pace.Heal(ctx), copyable.objects))
	}
}

// runUntilCopyable returns nil once the context has ended. With mayRestore, it begins with the file.
func (k *Keeper) runUntilCopyable(ctx context.Context, mayRestore bool) *copyableError {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	start := func(f *follower) {
		if f != nil {
			running.Go(func() { k.ended(ctx, f, f.run()) })
		}
	}
	if k.config.File.FS != nil {
		if mayRestore && k.config.File.Exists() {
			k.unsaved.Recover(ctx)
		}
		running.Go(func() { k.unsaved.Run(ctx) })
		var account saving
		if mayRestore {
			var f *follower
			f, account = k.restore(ctx)
			start(f)
		}
		running.Go(func() { k.keepSaving(ctx, account) })
	}
	for k.awaitLog(ctx) == nil && ctx.Err() == nil {
		if copyable := k.takeCopyable(); copyable != nil {
			return copyable
		}
		start(k.begin(ctx, k.awaitTurn(ctx)))
		select {
		case <-k.wake:
		case <-ctx.Done():
		}
	}
	return nil
}

func (k *Keeper) takeCopyable() (copyable *copyableError) {
	k.mu.Lock()
	defer k.mu.Unlock()
	copyable, k.copyable = k.copyable, nil
	return copyable
}

// begin starts a graph if one is needed, and the cluster's nodes may be asked for it. It ends one that has been succeeded.
func (k *Keeper) begin(ctx context.Context, hasTurn bool) *follower {
	k.mu.Lock()
	defer k.mu.Unlock()
	if n := len(k.followers); n > 0 && k.followers[n-1].filled.Load() {
		k.failingSince = time.Time{}
		if n > 1 && !k.followers[0].servesBetterThan(k.followers[1]) {
			k.drop(k.followers[0], errReplaced)
		}
	}
	needed := k.running == 0 || (hasTurn && k.running == 1 && len(k.followers) == 1 && k.followers[0].spent.Load())
	if !needed || k.copyable != nil || k.head == nil || k.head.Format < format.Level2 || time.Now().Before(k.retryAt) {
		return nil
	}
	for _, f := range k.followers {
		k.numbers = max(k.numbers, int(f.neededNumbers.Load()))
	}
	f := newFollower(ctx, k, k.head, k.omitted)
	if f.subjectKeeping, k.subjects = k.subjects, (subjectKeeping{}); len(k.followers) > 0 {
		f.inheritPause(k.followers[0])
	}
	f.beginGraph()
	k.add(f)
	return f
}

func (k *Keeper) newGraph(at tuple.Revision, s shape) *Graph {
	g := newGraph(at, s, k.config.MaxBytes, k.config.MaxObjects)
	g.pieceBytes = cmp.Or(k.pieceBytes, g.pieceBytes)
	return g
}

// add has a follower told of the log. The caller holds k.mu.
func (k *Keeper) add(f *follower) {
	k.followers = append(k.followers, f)
	k.running++
	k.serving.Store(k.followers[0])
}

// ended learns from why a graph has ended.
func (k *Keeper) ended(ctx context.Context, f *follower, cause error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.drop(f, cause)
	k.running--
	if ctx.Err() == nil && f.graph.Objects > 0 {
		k.config.Logger.Info("gave up a skeleton", "cause", cause)
	}
	var full *fullError
	var narrow narrowError
	switch {
	case errors.As(cause, &k.copyable):
		k.failingSince = time.Time{}
	case errors.As(cause, &full):
		k.omitted = full.omitted
	case errors.As(cause, &narrow):
		k.numbers = max(k.numbers, narrow.numbers)
	case errors.Is(cause, errFull), errors.Is(cause, errCrowded):
		if len(k.followers) == 0 {
			k.subjects = subjectKeeping{subjectsPause: f.subjectsPause, subjectsAfter: f.subjectsAfter}
		} else if !f.filled.Load() { // The next would find no more room beside it.
			k.drop(k.followers[0], cause)
		}
	case !f.filled.Load() && !errors.Is(cause, errGap):
		if k.failingSince.IsZero() {
			k.failingSince, k.rest = f.began, 0
		}
		// The rests double, up to what an attempt takes. One that was long and failed once is not the fault of the next.
		rest := max(tick/4, min(time.Since(f.began), 2*k.rest))
		k.retryAt, k.rest = time.Now().Add(rest), rest
		time.AfterFunc(rest, func() { pause.Wake(k.wake) })
	}
}

// withSlack allows for the edits that wait to be folded.
func withSlack(maxBytes int) int { return maxBytes + maxBytes/8 }

// appendChanges appends those of a record that a graph may keep.
func appendChanges(changes []stamped, record *list.Resolved) []stamped {
	for i := range record.Changes {
		if c := &record.Changes[i]; c.Kind != nil && mayKeepAny(c.Kind) {
			edge := list.Edge{Kind: c.Kind, Resource: c.ResourceID, Subject: c.SubjectID, Payload: c.Payload}
			changes = append(changes, stamped{edge, record.Revision, c.Delete})
		}
	}
	return changes
}

// importedBy returns the kinds that a record may have imported and that a graph may keep, or nil.
func importedBy(record *change.Record, head *replica.Snapshot) *imported {
	if record.Kind != change.Import {
		return nil
	}
	load, _ := store.LoadOf(record)            // One that cannot be read names no kinds.
	if record.Revision < head.SchemaRevision { // It names them as another plan does.
		load.Touched = nil
	}
	touched := list.DecodeInnerKinds(load.Touched, head.Plan) // A graph keeps only inner objects' relationships.
	found := &imported{parts: load.Parts, large: list.DecodeTouched(load.Touched, head.Plan) == nil, at: time.Now()}
	for _, k := range head.Plan.Kinds {
		if mayKeepAny(k) && (touched == nil || touched.Kinds()[k]) {
			found.kinds = append(found.kinds, k)
		}
	}
	if found.kinds == nil {
		return nil
	}
	return found
}
