package witness

import (
	"context"
	"fmt"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	retryPause = 50 * time.Millisecond
	// A watcher moves to another node after a silence, so that the log is not trimmed past it, and after a
	// stint, so that resuming is tested.
	silence, stint = 2 * time.Second, 5 * time.Second
)

// entry is one write in the log. A bulk import has no updates.
type entry struct {
	revision tuple.Revision
	updates  []*v1.RelationshipUpdate
}

// watcher follows the log through one node after another.
type watcher struct {
	mu      sync.Mutex // guards everything below
	at      history.Snapshot
	entries []entry
	// err is why it cannot go on.
	err error
}

func (w *watcher) follow(ctx context.Context, nodes []*target.Node, turn int) {
	// Nodes are listed by region, and a whole region may be silent.
	stride := 1 + len(nodes)/4
	for i := 0; pause.For(ctx, retryPause); i++ {
		node := nodes[(turn+i*stride+i/len(nodes))%len(nodes)]
		err := w.watch(ctx, node)
		w.mu.Lock()
		if code := status.Code(err); code != codes.Canceled && !Excusable(code) {
			w.err = fmt.Errorf("watch on %s after revision %d: %w", node.Name, w.at.Revision, err)
		}
		failed := w.err != nil
		w.mu.Unlock()
		if failed {
			return
		}
	}
}

func (w *watcher) watch(ctx context.Context, node *target.Node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, timer := time.Now(), time.AfterFunc(silence, cancel)
	defer timer.Stop()
	stream, err := v1.NewWatchServiceClient(node.Conn()).Watch(ctx, &v1.WatchRequest{
		OptionalStartCursor: tokenOf(w.at), // Only this goroutine changes it.
		OptionalUpdateKinds: []v1.WatchKind{v1.WatchKind_WATCH_KIND_INCLUDE_RELATIONSHIP_UPDATES, v1.WatchKind_WATCH_KIND_INCLUDE_CHECKPOINTS},
	})
	var begun unfinished
	return each(stream, err, func(reply *v1.WatchResponse) {
		if time.Since(began) < stint {
			timer.Reset(silence)
		}
		if err := w.take(&begun, reply); err != nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.err = fmt.Errorf("%s %w", node.Name, err)
		}
	})
}

// unfinished is what one stream has sent of an import or a large write, which come in several messages.
type unfinished struct {
	updates  []*v1.RelationshipUpdate
	isImport bool
}

// take adds a message to the log. A commit's messages must come together, and only the last may name its revision.
func (w *watcher) take(begun *unfinished, reply *v1.WatchResponse) error {
	updates, isImport := reply.GetUpdates(), target.IsImport(reply)
	whole := len(updates)
	switch {
	case isImport:
		whole = parcelSize
	case len(updates) > 0 && isCrate(updates[0]):
		updates, whole = abridged(updates), crateCount
	}
	continues := len(begun.updates) > 0
	interrupts := continues && (begun.isImport != isImport || whole <= len(begun.updates))
	updates = append(begun.updates, updates...)
	partial := len(updates) < whole
	if *begun = (unfinished{}); partial {
		*begun = unfinished{updates, isImport}
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	before := w.at.Revision
	w.at = target.SnapshotOf(reply.GetChangesThrough())
	switch through := w.at.Revision; {
	case through < before || (through == before && len(updates) > 0 && !partial):
		return fmt.Errorf("sent revision %d after %d", through, before)
	case interrupts || (continues && partial && through > before):
		return fmt.Errorf("went on to revision %d in the middle of a commit", through)
	case partial || len(updates) == 0:
	case !isImport:
		w.entries = append(w.entries, entry{through, updates})
	case isParcel(updates):
		w.entries = append(w.entries, entry{revision: through})
	default:
		return fmt.Errorf("did not send each row of an import once, at revision %d", through)
	}
	return nil
}

// through waits until the watcher has passed a revision, and returns the log up to it. With an error, it
// returns what there is.
func (w *watcher) through(ctx context.Context, revision tuple.Revision) ([]entry, error) {
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	for {
		w.mu.Lock()
		at, entries, err := w.at.Revision, w.entries, w.err
		w.mu.Unlock()
		if err == nil && at < revision {
			if pause.For(ctx, retryPause) {
				continue
			}
			err = fmt.Errorf("a watch did not get from revision %d to %d: %w", at, revision, ctx.Err())
		}
		for len(entries) > 0 && entries[len(entries)-1].revision > revision {
			entries = entries[:len(entries)-1]
		}
		return entries, err
	}
}

// Changes is target.Target's Changes, from what has been watched, since the log's own start is trimmed.
func (w *Witness) Changes(ctx context.Context, world *workload.World, after, through history.Snapshot, visit func(history.Change)) error {
	entries, err := w.watchers[0].through(ctx, through.Revision)
	for _, e := range entries {
		if change := target.ChangeOf(world, e.revision, e.updates); e.revision > after.Revision && len(change.Updates) > 0 {
			visit(change)
		}
	}
	return err
}
