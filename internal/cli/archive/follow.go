package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	// pollInterval is from one request for changes to the next, and so about how far a backup trails.
	pollInterval = 500 * time.Millisecond
	// A node that sends nothing for firstSilence is left for the next. That doubles while all fail, in case they are only slow.
	firstSilence = 3 * time.Second
	maxSilence   = time.Minute
)

// Follower keeps a continuous backup current.
//
// It takes a new base when the changes since the last are as large as that, or when that is older than Keep. So a
// restore reads at most about twice the data, and the directory holds at most about twice what changed within Keep, and two bases.
type Follower struct {
	Nodes   []grpc.ClientConnInterface
	Storage Storage
	Dir     string
	// Keep is how far back a restore must be able to reach.
	Keep   time.Duration
	Logger *slog.Logger

	// now, if set, replaces this machine's clock.
	now func() time.Time
	// basing is held while bases are taken or removed. It guards unfinished, the last base if that has failed.
	basing     sync.Mutex
	unfinished base
	// reached is the last whole change that is on the disk.
	reached atomic.Pointer[trail.Change]
	// appended is what has been committed of the last file of changes, unless that is written whole at
	// each commit. endsFile asks for another file, since that one is damaged.
	appended atomic.Pointer[changesFile]
	endsFile atomic.Bool
	// markedAfter is for the progress, and is set only once.
	markedAfter atomic.Uint64
	// quotaDue is when a base's call, which the key's quota has refused, will be made again. Polls give
	// way until then, or they could take all of a small rate.
	quotaDue atomic.Pointer[time.Time]
	// damage has what tend has found wrong with the files of bases, so that it reads each only once.
	damage map[tuple.Revision]error
}

// Run takes a first base, unless the directory has one, and then follows the cluster until ctx ends. It outlasts any
// failure that may pass.
func (f *Follower) Run(ctx context.Context) error {
	lock, err := f.claim()
	if err != nil {
		return err
	}
	defer lock.Close()
	f.damage, ctx = map[tuple.Revision]error{}, context.WithValue(ctx, quotaDueKey{}, &f.quotaDue)
	w := newChangesWriter(f.Storage, f.Dir)
	defer w.close()
	if f.now != nil {
		w.now = f.now
	}
	err = f.resume(ctx, w)
	if err == nil {
		f.Logger.Info("following the cluster", "from", w.last.Time.UTC(), "token", w.last.Token)
		f.reached.Store(new(w.last))
		group, running := errgroup.WithContext(ctx)
		group.Go(func() error { return f.follow(running, w) })
		group.Go(func() error { return f.tend(running) })
		err = group.Wait()
	}
	if ctx.Err() != nil && w.file != nil && !isOfStorage(err) {
		f.Logger.Info("stopped", "reached", w.last.Time.UTC(), "token", w.last.Token)
		return nil
	}
	return err
}

// claim makes the directory a continuous backup, unless it is one, and keeps other followers out of it.
func (f *Follower) claim() (io.Closer, error) {
	if err := f.Storage.ensureDir(f.Dir); err != nil {
		return nil, err
	}
	entries, err := f.Storage.list(f.Dir)
	if err != nil {
		return nil, err
	}
	begun := hasEntry(entries, continuousFile)
	if !begun && !hasOnly(entries, lockFile, unfinishedFile, "lost+found") {
		return nil, fmt.Errorf("%s holds other files; a continuous backup needs a directory of its own", f.Dir)
	}
	lock, err := f.Storage.lockDir(f.Dir, fmt.Errorf("another backup is following into %s; stop it first, or give this one a directory of its own", f.Dir))
	if err != nil {
		return nil, err
	}
	if begun {
		return lock, nil
	}
	if err := (progress{}).save(f.Storage, f.Dir); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (f *Follower) resume(ctx context.Context, w *changesWriter) error {
	c, err := f.Storage.listContinuous(f.Dir)
	w.ahead, w.markedAfter = c.reached.Ahead, c.reached.MarkedAfter
	f.markedAfter.Store(uint64(w.markedAfter))
	switch {
	case err != nil:
		return err
	case len(c.bases) == 0 && len(c.changes) > 0:
		return errors.Join(c.damageAfter(0), fmt.Errorf("the backup in %s is damaged: it has changes, but no base; follow into a new directory", f.Dir))
	case len(c.bases) == 0:
		return f.start(ctx, w)
	case len(c.changes) == 0 && c.reached.Token != "":
		return fmt.Errorf("the backup in %s is damaged: its files of changes are missing; follow into a new directory", f.Dir)
	case len(c.changes) == 0:
		return w.begin(c.bases[len(c.bases)-1].position())
	}
	last := c.changes[len(c.changes)-1].path
	if f.Storage.Bucket != nil {
		return w.takeOver(last, c.reached, c.bases[len(c.bases)-1].position())
	}
	return w.open(last, c.reached)
}

// start takes the first base. It reports a wrong endpoint at once, and outlasts the lack of a schema, or any later failure that may pass.
func (f *Follower) start(ctx context.Context, w *changesWriter) error {
	nodes, err := f.willing(ctx)
	if err != nil {
		return err
	}
	if _, err := chooseSnapshot(ctx, nodes, loading.Backup{}); err != nil && status.Code(err) != codes.NotFound {
		return explain(err, nil)
	}
	warning := rate.Sometimes{Interval: time.Minute}
	for {
		b, err := f.takeBase(ctx, loading.Backup{})
		if err == nil {
			return w.begin(b.position())
		}
		if isLasting(err) || !pause.For(ctx, pollInterval) {
			return err
		}
		warning.Do(func() {
			f.Logger.Warn("the first base cannot be taken yet, and the backup will keep trying", "cause", err)
		})
	}
}

// isLasting reports whether a base would fail in the same way until the operator steps in.
func isLasting(err error) bool {
	return isOfStorage(err) || errors.Is(err, errNoTime) || errors.Is(err, errKeyRefused)
}

// startOver takes a base, and goes on from there. If the cluster gives none for now, it stays where it was.
func (f *Follower) startOver(ctx context.Context, w *changesWriter) error {
	f.Logger.Warn("the cluster no longer has the next changes, so the backup will have a gap until a new base", "after", w.last.Time.UTC())
	b, err := f.takeBase(ctx, loading.Backup{After: w.last.Token})
	switch {
	case err == nil:
		return w.begin(b.position())
	case isLasting(err):
		return err
	}
	f.Logger.Warn("no base could be taken", "cause", err)
	return nil
}

var errKeyRefused = errors.New("a continuous backup needs a read-only key with no list of types")

// willing returns the nodes that do not refuse the backup's key, or errKeyRefused if they all do.
func (f *Follower) willing(ctx context.Context) (nodes []grpc.ClientConnInterface, refusal error) {
	for _, node := range f.Nodes {
		if err := keyRefusalOf(ctx, node); err != nil {
			refusal = fmt.Errorf("%w: %w", errKeyRefused, plain(err))
		} else {
			nodes = append(nodes, node)
		}
	}
	if len(nodes) == 0 {
		return nil, refusal
	}
	return nodes, nil
}

// keyRefusalOf makes the calls that between them need all that a backup does. The export and the
// request for changes have no token, so a node that takes the key refuses them for that, and does no work.
func keyRefusalOf(ctx context.Context, node grpc.ClientConnInterface) error {
	for _, probe := range []func(context.Context) error{
		func(ctx context.Context) error {
			_, err := loading.Client{Conn: node}.Backup(ctx, loading.Backup{})
			return err
		},
		func(ctx context.Context) error {
			request := &v1.ExportBulkRelationshipsRequest{Consistency: wire.Exactly(new(v1.ZedToken))}
			rows, err := v1.NewPermissionsServiceClient(node).ExportBulkRelationships(ctx, request)
			if err == nil {
				_, err = rows.Recv()
			}
			return err
		},
		func(ctx context.Context) error {
			return receiveChunks(ctx, node, trail.FollowMethod, trail.Follow{}, firstSilence, func([]byte) error { return io.EOF })
		},
	} {
		err := patiently(ctx, func(grpc.ClientConnInterface) error {
			ctx, cancel := context.WithTimeout(ctx, firstSilence)
			defer cancel()
			return probe(ctx)
		})(node)
		switch status.Code(err) {
		case codes.PermissionDenied, codes.Unauthenticated:
			return err
		case codes.DeadlineExceeded: // The others would only wait as long again.
			return nil
		}
	}
	return nil
}

// errNoTime refuses a base that would pass for any earlier moment.
var errNoTime = errors.New("the node runs an older release than this program; upgrade the cluster first")

func (f *Follower) takeBase(ctx context.Context, request loading.Backup) (b base, err error) {
	f.basing.Lock()
	defer f.basing.Unlock()
	nodes, err := f.willing(ctx)
	if err != nil {
		return b, err
	}
	snapshot, err := chooseSnapshot(ctx, nodes, request)
	if err != nil {
		return b, explain(err, nil)
	}
	if snapshot.Time.IsZero() {
		return b, errNoTime
	}
	b.in, b.revision = f.Storage, token.RevisionOf(snapshot.Token)
	b.dir = join(f.Dir, fmt.Sprintf(basePattern, b.revision))
	unfinished, err := f.prepareBase(b)
	if f.unfinished = (base{}); err == nil {
		b.Manifest, err = f.Storage.save(ctx, nodes, unfinished, snapshot, loading.Member{}, func(int) {})
		if err != nil && !isOfStorage(err) { // The failure was a node's, so the base has no manifest.
			f.unfinished = b
		}
	}
	if err == nil && unfinished != b.dir {
		err = rename(unfinished, b.dir)
	} else if err == nil {
		_, err = f.Storage.writeFile(b.dir, finishedFile, func(io.Writer) error { return nil })
	}
	if err != nil {
		return b, err
	}
	f.Logger.Info("saved a base", "relationships", b.Relationships, "token", b.Snapshot)
	return b, nil
}

// prepareBase returns the empty directory that a base is to be written in. A bucket cannot rename one, so there a base
// has its name from the start, and counts once it has its manifest.
func (f *Follower) prepareBase(b base) (string, error) {
	if f.Storage.Bucket == nil {
		unfinished := join(f.Dir, unfinishedBase)
		return unfinished, cmp.Or(os.RemoveAll(unfinished), makeDir(unfinished, syncDir))
	}
	// Each try has a new name, so those that fail would pile up for as long as none succeeds.
	if last := f.unfinished; last.dir != "" && last.revision < b.revision {
		if err := f.Storage.removeFromBucket(last.dir); err != nil {
			return "", err
		}
	}
	return b.dir, f.Storage.makeWay(b.dir)
}

// streak counts the polls that have failed in a row, each at the node after the last.
type streak struct {
	failures int
	// refusals is how many of the last were refused, and sinceGone how many there have been since a node said that the changes are gone.
	refusals, sinceGone int
}

func (s *streak) add(err error) {
	s.failures++
	if s.refusals++; !isRefusal(err) {
		s.refusals = 0
	}
	if s.sinceGone > 0 || status.Code(err) == codes.OutOfRange {
		s.sinceGone++
	}
}

// follow neither gives up nor makes a gap on the word of one node, before it has asked the others.
func (f *Follower) follow(ctx context.Context, w *changesWriter) error {
	var failed streak
	warning := rate.Sometimes{Interval: time.Hour}
	for node, next := 0, time.Now(); pause.For(ctx, time.Until(next)); {
		next = time.Now().Add(pollInterval)
		silence := min(firstSilence<<min(failed.failures/len(f.Nodes), 8), maxSilence)
		before := w.last.Token
		if due := f.quotaDue.Load(); due != nil && time.Since(*due) < pollInterval/2 {
			continue
		}
		err := f.poll(ctx, f.Nodes[node], silence, w)
		switch _, fromNode := status.FromError(err); {
		case !fromNode:
			return err
		case ctx.Err() != nil:
		case err == nil:
			if failed.failures > 0 {
				f.Logger.Info("following again")
			}
			failed = streak{}
		case status.Code(err) == codes.InvalidArgument:
			return fmt.Errorf("the cluster has another history than the backup in %s, so keep that, and follow into a new directory: %w", f.Dir, plain(err))
		default:
			if failed.failures == 0 {
				f.Logger.Warn("the backup cannot get changes, and will keep trying", "cause", plain(err))
			}
			if w.last.Token != before { // What was gone elsewhere has come from here.
				failed.sinceGone = 0
			}
			failed.add(err)
			node = (node + 1) % len(f.Nodes)
		}
		switch len(f.Nodes) {
		case failed.refusals:
			return explain(err, nil)
		case failed.sinceGone:
			failed.sinceGone = 0
			if err := f.startOver(ctx, w); err != nil {
				return err
			}
		}
		if isInFuture(&w.last, w.now()) {
			warning.Do(func() {
				f.Logger.Warn("the log's time is ahead of this machine's clock, so a restore by any time until now will need --accept-times; correct the clocks that are wrong",
					"log_time", w.last.Time.UTC())
			})
		}
		f.reached.Store(new(w.last))
		if f.Storage.canAppend() {
			f.appended.Store(&changesFile{in: f.Storage, path: join(f.Dir, w.name), sizeBytes: w.wholeBytes})
		}
	}
	return ctx.Err()
}

// poll saves the changes that a node has, as far as they are whole.
func (f *Follower) poll(ctx context.Context, node grpc.ClientConnInterface, silence time.Duration, w *changesWriter) error {
	w.markedAfter = tuple.Revision(f.markedAfter.Load())
	if f.endsFile.Swap(false) || w.isFull() || w.last.Time.UTC().Sub(w.first.Time.UTC()) > f.Keep/4 {
		if err := w.begin(w.last); err != nil {
			return err
		}
	}
	committedBytes := w.sizeBytes
	err := receiveChunks(ctx, node, trail.FollowMethod, trail.Follow{After: w.last.Token, Time: w.last.Time.UTC()}, silence, w.append)
	if w.sizeBytes != committedBytes {
		err = cmp.Or(w.commit(), err)
	}
	return err
}

// receiveChunks saves each encoded chunk of a call, unless the node is silent for too long.
func receiveChunks(ctx context.Context, node grpc.ClientConnInterface, method string, asked any, silence time.Duration, save func([]byte) error) error {
	request, err := loading.Encode(asked)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()
	stream, err := node.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method, grpc.MaxCallRecvMsgSize(maxChunkMessage))
	if err == nil {
		_ = stream.SendMsg(request) // The first receive says why it failed.
	}
	for err == nil {
		var message wrapperspb.BytesValue
		if err = stream.RecvMsg(&message); err == nil {
			watchdog.Stop()
			err = save(message.GetValue())
			watchdog.Reset(silence)
		}
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case status.Code(err) == codes.Canceled:
		return status.Errorf(codes.Unavailable, "the node sent nothing for %v", silence)
	}
	return err
}
