package audit

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/storage/replica"
)

// A restored cluster inherits the trail and the idempotency keys of its backup, as Write records that have no updates.
// They come before the restore ends, change nothing, and age like any others. The Metadata of each is inheritedMark,
// with which no client's can begin, and then either a trail.Chunk or, in a record that only bears a key, nothing.
const inheritedMark = 0

const (
	// inheritingKeys is how many keys are proposed at once, and busyPause how long one that the log had no room for waits.
	inheritingKeys = 2048
	busyPause      = 20 * time.Millisecond
)

func isInherited(r *change.Record) bool {
	return r.Kind == change.Write && bytes.HasPrefix(r.Metadata, []byte{inheritedMark})
}

func errInherited() error {
	return fault.New(codes.OutOfRange, "", "the selection begins before this cluster was restored, and a backup holds no snapshots to undo to; "+
		"select later changes, or restore again with --until")
}

// Inherit adds some of a backup's changes to the trail, and has the log remember their keys. It is safe to repeat.
// The snapshot must be current.
func (t *Trail) Inherit(ctx context.Context, at *replica.Snapshot, backup token.Lineage, chunk *trail.Chunk) error {
	switch {
	case at.Lineage != backup:
		return fault.New(codes.FailedPrecondition, "", "the restore of another backup has taken this one's place")
	case !at.Restoring:
		return nil
	case at.Format < format.Level3:
		return fault.Unavailable("restoring a continuous backup needs every voter and node to run this release; finish the upgrade first")
	}
	var keys []*trail.Key
	for i := range chunk.Changes {
		if c := &chunk.Changes[i]; c.Key != nil {
			keys, c.Key = append(keys, c.Key), nil
		}
	}
	inherited := func(content []byte) change.Proposal {
		return change.Proposal{ReadAt: at.Revision, Body: change.Body{Kind: change.Write, Metadata: append([]byte{inheritedMark}, content...)}}
	}
	if err := t.commit(ctx, inherited(chunk.Encode())); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inheritingKeys)
	for _, key := range keys {
		p := inherited(nil)
		p.Idempotency, p.Result = change.Idempotency{Key: key.Key, Digest: key.Digest}, key.Result
		group.Go(func() error { return t.commit(ctx, p) })
	}
	return group.Wait()
}

func (t *Trail) commit(ctx context.Context, p change.Proposal) error {
	_, _ = rand.Read(p.ID[:]) // It never fails.
	for {
		_, err := t.Log.Commit(ctx, p)
		if errors.Is(err, change.ErrKeyReused) {
			return nil // The old cluster had forgotten the key, and took it again.
		}
		if !errors.Is(err, change.ErrBusy) || !pause.For(ctx, busyPause) {
			return err
		}
	}
}

// CheckReplaceable refuses to let another restore take the place of one that has begun to inherit. The log would
// answer the repeat of a write as if it had been saved, though the other backup may lack it.
func (t *Trail) CheckReplaceable(ctx context.Context, restoring *replica.Snapshot) error {
	return t.replay(ctx, restoring.SchemaRevision, restoring.Revision, func(r *change.Record) error {
		if !isInherited(r) {
			return nil
		}
		return fault.New(codes.FailedPrecondition, "", "the restore of another backup, or of another moment, is too far along to be replaced; "+
			"finish it with --resume, or restore into a new cluster")
	})
}

// heritage lists inherited changes.
type heritage struct {
	selection *Selection
	visit     func(Change) error
	// listed is the last whole change that has been seen. A restore that was resumed has sent some twice.
	listed tuple.Revision
	begun  bool
}

func (h *heritage) list(r *change.Record) error {
	s := h.selection
	if len(r.Metadata) == 1 || s.First != 0 {
		return nil
	}
	chunk, err := trail.DecodeChunk(r.Metadata[1:])
	if err != nil {
		return err
	}
	if first := &chunk.Changes[0]; !h.begun && s.Since < first.Time && s.FirstInherited < first.Revision() {
		err = h.visit(Change{Record: change.Record{Time: first.Time}, Gap: true})
	}
	h.begun = true
	for i := 0; err == nil && i < len(chunk.Changes); i++ {
		err = h.offer(&chunk.Changes[i])
	}
	return err
}

func (h *heritage) offer(c *trail.Change) error {
	s, revision := h.selection, c.Revision()
	if revision <= h.listed {
		return nil
	}
	if !c.More {
		h.listed = revision
	}
	if revision < s.FirstInherited || s.LastInherited != 0 && revision > s.LastInherited ||
		c.Time < s.Since || s.Until != 0 && c.Time > s.Until || s.Author != "" && s.Author != c.Author {
		return nil
	}
	r, err := c.Record()
	if err != nil {
		return err
	}
	found := Change{Record: r, Inherited: c}
	if s.Filter != (tuple.Filter{}) {
		found.Updates, found.Gap = matching(r.Updates, s.Filter), r.Kind == change.Import
		if len(found.Updates) == 0 && !found.Gap && (r.Filter == nil || !concerns(*r.Filter, s.Filter)) {
			return nil
		}
	}
	return h.visit(found)
}
