package audit

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// A restored cluster inherits the trail, the idempotency keys and the names of loads of its backup, as Write records that have no
// updates. They come before the restore ends, and change no row. The Metadata of each is change.InheritedMark, and then a trail.Chunk,
// the metadata of a load or, in a record that only bears a key, nothing.

const (
	// inheritingKeys is how many keys are proposed at once, and busyPause how long one that the log had no room for waits.
	inheritingKeys = 1024
	busyPause      = 20 * time.Millisecond
	// inheritingKeyBytes is about what a proposal and its goroutine take.
	inheritingKeyBytes = 5 << 10
)

func isInherited(r *change.Record) bool {
	return r.Kind == change.Write && bytes.HasPrefix(r.Metadata, []byte{change.InheritedMark})
}

// isLack reports whether a record only says what a restore lacked.
func isLack(r *change.Record) bool {
	load, _ := store.LoadIn(r.Metadata)
	return loading.ID(load).IsLack()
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
	}
	if err := budget.FromContext(ctx).Await(ctx, inheritingKeys*inheritingKeyBytes); err != nil {
		return err
	}
	inherited := func(content []byte) change.Proposal {
		return change.Proposal{ReadAt: at.Revision, Body: change.Body{Kind: change.Write, Metadata: append([]byte{change.InheritedMark}, content...)}}
	}
	var keys []*trail.Key
	var loads []loading.ID
	for i := range chunk.Changes {
		c := &chunk.Changes[i]
		if c.Key != nil {
			keys = append(keys, c.Key)
		}
		if c.Load != (loading.ID{}) {
			loads = append(loads, c.Load)
		}
		c.Key, c.Load = nil, loading.ID{}
	}
	chunk.Changes = slices.DeleteFunc(chunk.Changes, func(c trail.Change) bool { return c.Kind == change.Tick })
	if len(chunk.Changes) > 0 {
		if err := t.commit(ctx, inherited(chunk.Encode())); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inheritingKeys)
	for _, key := range keys {
		p := inherited(nil)
		p.Idempotency, p.Result = change.Idempotency{Key: key.Key, Digest: key.Digest}, key.Result
		group.Go(func() error { return t.commit(ctx, p) })
	}
	for _, load := range loads {
		group.Go(func() error { return t.commit(ctx, inherited(store.ImportID(load).Metadata())) })
	}
	return group.Wait()
}

func (t *Trail) commit(ctx context.Context, p change.Proposal) error {
	_, _ = rand.Read(p.ID[:]) // It never fails.
	p.CommitBefore(change.AuthorIn(ctx).Until(&p))
	for {
		if err := cmp.Or(change.Permitted(ctx), t.Replica.CheckRoom(&p)); err != nil {
			return err
		}
		_, err := t.Log.Commit(ctx, p)
		_, refused := errors.AsType[change.Refusal](err)
		switch {
		case errors.Is(err, change.ErrKeyReused):
			return nil // The old cluster had forgotten the key, and took it again.
		case errors.Is(err, change.ErrBusy):
			pause.For(ctx, busyPause) // Commit fails once the context has ended.
		case refused:
			return fault.Unavailable("the log did not take the backup's trail: %v", err)
		default:
			return err
		}
	}
}

// CheckNothingInherited refuses a backup if another restore may have given its keys to a cluster that is being restored.
// One that began below format.Level5 has left no change.Heir, so only the trail can tell.
func (t *Trail) CheckNothingInherited(ctx context.Context, at *replica.Snapshot, backup token.Lineage) error {
	after, whole, err := t.start(ctx, Selection{})
	through := at.Revision
	switch {
	case err != nil:
		return err
	case at.Lineage == backup:
		through = at.SchemaRevision
	case !whole:
		return change.ErrHeir
	}
	var restoring token.Lineage // A restore may begin twice, the second time to add its change.Heir.
	return t.replay(ctx, after, through, func(r *change.Record) error {
		if change.BeginsRestore(r) {
			origin, _, err := change.SplitSchema(r.Text)
			restoring = origin.Lineage
			return err
		}
		if _, isLoad := store.LoadIn(r.Metadata); isInherited(r) && restoring != backup && !isLoad { // The stores drop those.
			return change.ErrHeir
		}
		return nil
	})
}

// listInherited visits the selected changes from before a restore. If any were inherited, it returns the last inherited record.
func (t *Trail) listInherited(ctx context.Context, after tuple.Revision, head *replica.Snapshot, s *Selection, visit func(Change) error) (last tuple.Revision, _ error) {
	if head.Lineage == "" {
		return 0, nil
	}
	h := heritage{selection: s, visit: visit, ends: s.boundaries(), level: format.Newest}
	err := t.replay(ctx, after, head.Revision, func(r *change.Record) error {
		switch {
		case r.Kind == change.Placement:
			h.level = formatOf(r.Data)
		case isInherited(r):
			err := h.list(r)
			if h.begun {
				last, h.restored = r.Revision, max(r.Time, r.Latest)
			}
			return err
		case r.Kind == change.Write, r.Kind == change.Import:
			return errDone
		}
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, errDone):
		return 0, err
	case last == 0 && s.namesInherited():
		return 0, errForgotten()
	}
	return last, h.checkPeriod()
}

// heritage lists inherited changes.
type heritage struct {
	selection *Selection
	visit     func(Change) error
	// listed is the last whole change that has been seen. A restore that was resumed has sent some twice.
	listed tuple.Revision
	begun  bool
	// ends are those of the selection's period. Every inherited change was made before the time restored.
	ends     []*change.Boundary
	restored tuple.Time
	// level is the format of the records that are being read, as far as they have shown it.
	level format.Level
}

func (h *heritage) checkPeriod() error {
	for _, b := range h.ends {
		if err := b.Check(periodAdvice); err != nil && b.At < h.restored {
			return err
		}
	}
	return nil
}

func (h *heritage) list(r *change.Record) error {
	s := h.selection
	if _, isLoad := store.LoadIn(r.Metadata); isLoad || len(r.Metadata) == 1 || s.First != 0 {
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
	for _, b := range h.ends {
		b.Note(c.Kind, c.Time, c.Latest)
		if h.level < format.Level6 { // A restore by version 6 did not mark the changes that lacked marks.
			b.NoteUnmarked()
		}
	}
	if !s.picksInherited(c) {
		return nil
	}
	r, err := c.Record()
	if err != nil {
		return err
	}
	found := Change{Record: r, InheritedAt: c.Token, Difference: c.Difference}
	if s.Filter != (tuple.Filter{}) && r.Kind != change.Schema {
		found.Updates = slices.DeleteFunc(r.Updates, func(u tuple.Update) bool { return !s.Filter.Matches(u.Key) })
		found.Gap = r.Kind == change.Import
		if len(found.Updates) == 0 && !found.Gap && !s.isConcernedBy(&r) {
			return nil
		}
	}
	return h.visit(found)
}

func (s *Selection) namesInherited() bool { return s.FirstInherited != 0 || s.LastInherited != 0 }

func (s *Selection) picksInherited(c *trail.Change) bool {
	earlier := Selection{First: s.FirstInherited, Last: s.LastInherited, Since: s.Since, Until: s.Until, Author: s.Author}
	return earlier.picks(&change.Record{Revision: c.Revision(), Time: c.Time, Body: change.Body{Author: c.Author}})
}
