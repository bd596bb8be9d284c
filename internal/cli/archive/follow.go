package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

const (
	// pollInterval is from one request for changes to the next, and so about how far a backup trails.
	pollInterval = 500 * time.Millisecond
	// A node that sends nothing for firstSilence is left for the next. That doubles while all fail, in case they are only slow.
	firstSilence = 3 * time.Second
	maxSilence   = time.Minute
	// tendInterval is how often the need for a new base is judged.
	tendInterval = 10 * time.Second
	// changesFileBytes is where a file of changes is ended, as it also is after a quarter of Keep.
	changesFileBytes = 16 << 20
	// leastChangesBytes is how much may follow a base, however small that is, before another is taken.
	leastChangesBytes = 64 << 20
)

// Follower keeps a continuous backup current.
//
// It takes a new base when the changes since the last are as large as that, or when that is older than Keep. So a
// restore reads at most about twice the data, and the directory holds at most about twice what changed within Keep, and two bases.
type Follower struct {
	Nodes []grpc.ClientConnInterface
	Dir   string
	// Keep is how far back a restore must be able to reach.
	Keep   time.Duration
	Logger *slog.Logger

	// basing is held while bases are taken or removed.
	basing sync.Mutex
	// reached is the last whole change that is on the disk.
	reached atomic.Pointer[trail.Change]
}

// Run takes a first base, unless the directory has one, and then follows the cluster until ctx ends. It outlasts any
// failure that may pass.
func (f *Follower) Run(ctx context.Context) error {
	lock, err := f.claim()
	if err != nil {
		return err
	}
	defer lock.Close()
	w := newChangesWriter(f.Dir)
	defer w.close()
	err = f.resume(ctx, w)
	if err == nil {
		f.Logger.Info("following the cluster", "from", w.last.Time.UTC(), "token", w.last.Token)
		f.reached.Store(new(w.last))
		group, running := errgroup.WithContext(ctx)
		group.Go(func() error { return f.follow(running, w) })
		group.Go(func() error { return f.tend(running) })
		err = group.Wait()
	}
	if ctx.Err() != nil && w.file != nil {
		f.Logger.Info("stopped", "reached", w.last.Time.UTC(), "token", w.last.Token)
		return nil
	}
	return err
}

// claim makes the directory a continuous backup, unless it is one, and keeps other followers out of it.
func (f *Follower) claim() (io.Closer, error) {
	if err := os.MkdirAll(f.Dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(f.Dir)
	if err != nil {
		return nil, err
	}
	has := func(e fs.DirEntry) bool { return e.Name() == continuousFile }
	foreign := func(e fs.DirEntry) bool {
		return !slices.Contains([]string{lockFile, unfinishedFile, "lost+found"}, e.Name())
	}
	if !slices.ContainsFunc(entries, has) && slices.ContainsFunc(entries, foreign) {
		return nil, fmt.Errorf("%s holds other files; a continuous backup needs a directory of its own", f.Dir)
	}
	lock, err := vfs.Default.Lock(filepath.Join(f.Dir, lockFile))
	if _, cannotCreate := errors.AsType[*fs.PathError](err); cannotCreate {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("another backup is following into %s; stop it first, or give this one a directory of its own", f.Dir)
	}
	if slices.ContainsFunc(entries, has) {
		return lock, nil
	}
	if err := cmp.Or(progress{}.save(f.Dir), syncDir(filepath.Dir(filepath.Clean(f.Dir)))); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (f *Follower) resume(ctx context.Context, w *changesWriter) error {
	c, err := listContinuous(f.Dir)
	switch {
	case err != nil:
		return err
	case len(c.bases) == 0 && len(c.changes) > 0:
		return fmt.Errorf("the backup in %s is damaged: it has changes, but no base; follow into a new directory", f.Dir)
	case len(c.bases) == 0:
		return f.start(ctx, w)
	case len(c.changes) == 0 && c.reached.Token != "":
		return fmt.Errorf("the backup in %s is damaged: its files of changes are missing; follow into a new directory", f.Dir)
	case len(c.changes) == 0:
		return w.begin(c.bases[len(c.bases)-1].position())
	}
	return w.open(c.changes[len(c.changes)-1].path, c.reached)
}

// start takes the first base. It reports a wrong endpoint or key at once, and outlasts any later failure, or the lack of a schema.
func (f *Follower) start(ctx context.Context, w *changesWriter) error {
	switch snapshot, err := chooseSnapshot(ctx, f.Nodes, loading.Backup{}); {
	case status.Code(err) == codes.NotFound:
	case err != nil:
		return explain(err, nil)
	case snapshot.Time.IsZero(): // Such a base would pass for any earlier moment.
		return errors.New("the node runs an older release than this program; upgrade the cluster first")
	}
	for warned := false; ; warned = true {
		b, err := f.takeBase(ctx, loading.Backup{})
		if err == nil {
			return w.begin(b.position())
		}
		if _, local := errors.AsType[*fs.PathError](err); local || !pause.For(ctx, pollInterval) {
			return err
		}
		if !warned {
			f.Logger.Warn("the first base cannot be taken yet, and the backup will keep trying", "cause", err)
		}
	}
}

// startOver takes a base, and goes on from there.
func (f *Follower) startOver(ctx context.Context, w *changesWriter) error {
	b, err := f.takeBase(ctx, loading.Backup{After: w.last.Token})
	if err != nil {
		return err
	}
	return w.begin(b.position())
}

func (f *Follower) takeBase(ctx context.Context, request loading.Backup) (b base, err error) {
	f.basing.Lock()
	defer f.basing.Unlock()
	unfinished := filepath.Join(f.Dir, unfinishedBase)
	if err := os.RemoveAll(unfinished); err != nil {
		return b, err
	}
	if b.Manifest, err = backUp(ctx, f.Nodes, unfinished, request, loading.Member{}, func(int) {}); err != nil {
		return b, err
	}
	b.revision = token.RevisionOf(b.Snapshot)
	b.dir = filepath.Join(f.Dir, fmt.Sprintf(basePattern, b.revision))
	if err := cmp.Or(os.Rename(unfinished, b.dir), syncDir(f.Dir)); err != nil {
		return b, err
	}
	f.Logger.Info("saved a base", "relationships", b.Relationships, "token", b.Snapshot)
	return b, nil
}

func (f *Follower) follow(ctx context.Context, w *changesWriter) error {
	node, failures := 0, 0
	for next := time.Now(); pause.For(ctx, time.Until(next)); {
		next = time.Now().Add(pollInterval)
		silence := min(firstSilence<<min(failures/len(f.Nodes), 8), maxSilence)
		err := f.poll(ctx, f.Nodes[node], silence, w)
		switch _, fromNode := status.FromError(err); {
		case ctx.Err() != nil:
		case err == nil:
			if failures > 0 {
				f.Logger.Info("following again")
			}
			failures = 0
		case status.Code(err) == codes.OutOfRange:
			f.Logger.Warn("the cluster no longer has the next changes, so the backup will have a gap until a new base", "after", w.last.Time.UTC())
			if err := f.startOver(ctx, w); err != nil {
				f.Logger.Warn("no base could be taken", "cause", err)
			}
		case status.Code(err) == codes.InvalidArgument:
			return fmt.Errorf("the cluster has another history than the backup in %s, so keep that, and follow into a new directory: %w", f.Dir, plain(err))
		case !fromNode || isRefusal(err):
			return explain(err, nil)
		default:
			if failures == 0 {
				f.Logger.Warn("the backup cannot get changes, and will keep trying", "cause", plain(err))
			}
			node, failures = (node+1)%len(f.Nodes), failures+1
		}
		f.reached.Store(new(w.last))
	}
	return ctx.Err()
}

// poll saves the changes that a node has, as far as they are whole.
func (f *Follower) poll(ctx context.Context, node grpc.ClientConnInterface, silence time.Duration, w *changesWriter) error {
	if w.sizeBytes >= changesFileBytes || w.last.Time.UTC().Sub(w.first.Time.UTC()) > f.Keep/4 {
		if err := w.begin(w.last); err != nil {
			return err
		}
	}
	committedBytes := w.sizeBytes
	request, err := loading.Encode(trail.Follow{After: w.last.Token, Time: w.last.Time.UTC()})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()
	stream, err := node.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, trail.FollowMethod, grpc.MaxCallRecvMsgSize(maxChunkMessage))
	if err == nil {
		_ = stream.SendMsg(request) // The first receive says why it failed.
	}
	for err == nil {
		var message wrapperspb.BytesValue
		if err = stream.RecvMsg(&message); err == nil {
			watchdog.Stop()
			err = w.append(message.GetValue())
			watchdog.Reset(silence)
		}
	}
	switch {
	case errors.Is(err, io.EOF):
		err = nil
	case status.Code(err) == codes.Canceled:
		err = status.Errorf(codes.Unavailable, "the node sent nothing for %v", silence)
	}
	if w.sizeBytes != committedBytes {
		err = cmp.Or(w.commit(), err)
	}
	return err
}

// tend takes new bases and removes what is too old, beside the following.
func (f *Follower) tend(ctx context.Context) error {
	for pause.For(ctx, min(tendInterval, f.Keep/4)) {
		c, err := listContinuous(f.Dir)
		if err != nil {
			return err
		}
		reached := f.reached.Load()
		if c.needsBase(reached.Revision(), reached.Time.UTC().Add(-f.Keep)) {
			// A base that was ahead of the changes might be of a history that the cluster then loses, and they do not follow.
			if _, err := f.takeBase(ctx, loading.Backup{After: reached.Token, Exactly: true}); err != nil && ctx.Err() == nil {
				f.Logger.Warn("no new base could be taken, so the changes go on growing", "cause", err)
			}
		}
		if err := f.prune(c, reached.Time.UTC().Add(-f.Keep)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (c continuous) needsBase(reached tuple.Revision, oldest time.Time) bool {
	newest := c.bases[len(c.bases)-1]
	var baseBytes, changesBytes int64
	if info, err := os.Stat(filepath.Join(newest.dir, relationshipsFile)); err == nil {
		baseBytes = info.Size()
	}
	for _, file := range c.changesFrom(newest.revision) {
		changesBytes += file.sizeBytes
	}
	return reached > newest.revision && (newest.Time.Before(oldest) || changesBytes > max(baseBytes, leastChangesBytes))
}

// prune keeps the last base from before a time, and all that follows it.
func (f *Follower) prune(c continuous, oldest time.Time) error {
	f.basing.Lock()
	defer f.basing.Unlock()
	for ; len(c.bases) > 1 && c.bases[1].Time.Before(oldest); c.bases = c.bases[1:] {
		doomed := filepath.Join(f.Dir, unfinishedBase) // So that no half of a base is ever seen.
		if err := cmp.Or(os.RemoveAll(doomed), os.Rename(c.bases[0].dir, doomed), syncDir(f.Dir), os.RemoveAll(doomed)); err != nil {
			return err
		}
	}
	for _, file := range c.changes[:len(c.changes)-len(c.changesFrom(c.bases[0].revision))] {
		if err := os.Remove(file.path); err != nil {
			return err
		}
	}
	return nil
}
