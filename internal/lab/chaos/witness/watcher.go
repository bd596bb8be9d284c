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
	// imported holds the rows so far of an import, which this stream must give whole, once each, before it moves on.
	imported := map[tuple.Key]bool{}
	// A large write comes in several messages, of which only the last has its revision.
	var crates []*v1.RelationshipUpdate
	return each(stream, err, func(reply *v1.WatchResponse) {
		if time.Since(began) < stint {
			timer.Reset(silence)
		}
		if updates := reply.GetUpdates(); len(updates) > 0 && isCrate(updates[0]) {
			if crates = append(crates, abridged(updates)...); len(crates) < crateCount {
				return
			}
			reply.Updates, crates = crates, nil
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		through := target.SnapshotOf(reply.GetChangesThrough())
		moved, rows := through.Revision > w.at.Revision, len(imported)
		isImport := target.IsImport(reply)
		for i := 0; isImport && i < len(reply.GetUpdates()); i++ {
			imported[keyOf(reply.GetUpdates()[i].GetRelationship())] = true
		}
		partial := isImport && len(imported) < parcelSize
		switch {
		case through.Revision < w.at.Revision || len(reply.GetUpdates()) > 0 && !moved && !partial:
			w.err = fmt.Errorf("%s sent revision %d after %d", node.Name, through.Revision, w.at.Revision)
		case len(imported) != rows+len(reply.GetUpdates()) && isImport || len(imported) > parcelSize || rows > 0 && (!isImport || partial && moved):
			w.err = fmt.Errorf("%s did not send each row of an import once, by revision %d", node.Name, through.Revision)
		case isImport && !partial:
			w.entries = append(w.entries, entry{revision: through.Revision})
			clear(imported)
		case !isImport && len(reply.GetUpdates()) > 0:
			w.entries = append(w.entries, entry{through.Revision, reply.GetUpdates()})
		}
		w.at = through
	})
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
