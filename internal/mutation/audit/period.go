package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/replica"
)

const periodAdvice = "Select by tokens, which `pemba audit` lists if you give it no period, or a later one"

// boundaries returns one for each end of the selection's period that must be checked.
func (s *Selection) boundaries() (ends []*change.Boundary) {
	if s.AcceptTimes {
		return nil
	}
	if s.Since != 0 {
		ends = append(ends, &change.Boundary{At: s.Since - 1})
	}
	if s.Until != 0 {
		ends = append(ends, &change.Boundary{At: s.Until})
	}
	return ends
}

// checkPeriod refuses a period if a change in the trail, up to a snapshot, may or may not have been made in it.
func (t *Trail) checkPeriod(ctx context.Context, head *replica.Snapshot, s *Selection) error {
	for _, b := range s.boundaries() {
		last, whole, err := t.Log.Since(ctx, b.At+1)
		if err == nil && whole {
			err = t.settle(ctx, b, min(last, head.Revision), head.Revision)
		}
		if err != nil && !errors.Is(err, change.ErrTrimmed) {
			return err
		}
		if err := cmp.Or(t.noteLater(ctx, b, last, head.Revision), b.Check(periodAdvice)); err != nil {
			return err
		}
	}
	return nil
}

// CheckAsOf refuses the last snapshot that bears a time through asOf, unless it holds just the changes that were made by then.
func (t *Trail) CheckAsOf(ctx context.Context, at, head *replica.Snapshot, asOf tuple.Time) error {
	if err := budget.FromContext(ctx).Await(ctx, replayBytes); err != nil {
		return err
	}
	b := &change.Boundary{At: asOf}
	if err := t.noteLater(ctx, b, at.Revision, head.Revision); err != nil {
		return err
	}
	latest, err := t.Replica.Store().LatestAt(at.Revision)
	if err == nil && latest > asOf {
		err = t.settle(ctx, b, at.Revision, at.Revision)
	}
	if errors.Is(err, change.ErrTrimmed) {
		b.NoteUnknown(at.Time, latest)
	} else if err != nil {
		return err
	}
	return b.Check("Give a time after the doubt, which `pemba audit` shows")
}

// timelineStep is how many revisions of the timeline are searched between two pauses.
const timelineStep = 1 << 12

// noteLater tells a boundary of the doubts that its last record and those after it cast on all before them. It searches
// the node's timeline, and the much larger log only where that does not reach.
func (t *Trail) noteLater(ctx context.Context, b *change.Boundary, last, head tuple.Revision) error {
	if err := t.Replica.AwaitDisk(ctx, head); err != nil {
		return err
	}
	store, step := t.Replica.Store(), pace.Pacer(ctx)
	whole := store.HasTimeline()
	for after := max(last, store.Oldest()); whole && after < store.Applied(); after += timelineStep {
		step()
		ahead, err := store.AheadIn(after, after+timelineStep)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if ahead > b.At {
			b.Note(change.Tick, ahead, change.Ahead)
			return nil
		}
	}
	inForce, err := store.PlacementFrom(last)
	if err != nil {
		return err
	}
	if formatOf(inForce) < format.Level5 {
		b.NoteUnmarked()
	}
	unsearched := head
	if whole {
		unsearched = min(store.Oldest(), head) // It may have moved during the search.
	}
	if unsearched <= last {
		return nil
	}
	// A placement of format.Level5 may be the one that raised the format, unless a term of that level began before it.
	// A search from the log's start need not guess, since it meets any placement of a lower level.
	terms := store.Checkpoint().Terms
	mayFollowLowerLevel := func(r *change.Record) bool {
		return last > 0 && !slices.ContainsFunc(terms.Through(r.Revision), func(t token.Term) bool { return t.Lasting })
	}
	return t.replay(ctx, last, unsearched, func(r *change.Record) error {
		if r.Time > b.At {
			b.Note(r.Kind, r.Time, r.Latest)
		}
		if r.Kind != change.Placement {
			return nil
		}
		if level := formatOf(r.Data); level < format.Level5 || (level == format.Level5 && mayFollowLowerLevel(r)) {
			b.NoteUnmarked()
		}
		return nil
	})
}

// formatOf returns the format of an encoded placement. A new cluster has none yet, and will begin with the newest.
func formatOf(encoded []byte) format.Level {
	p, err := placement.Decode(encoded)
	if err != nil {
		return format.Newest
	}
	return p.Format()
}

// settle gives a boundary the records around it, through a revision, going as far back from one that is not past it as is needed.
func (t *Trail) settle(ctx context.Context, b *change.Boundary, from, through tuple.Revision) error {
	step := pace.Pacer(ctx)
	var oldest change.Record
	for back := tuple.Revision(1); through > 0 && !b.IsSettled(); back *= 2 {
		after := from - min(back, from)
		err := t.Log.Replay(ctx, after, through, func(records []change.Record) error {
			if first := &records[0]; first.Revision == after+1 {
				oldest = change.Record{Time: first.Time, Latest: first.Latest}
			}
			for i := range records {
				step()
				r := &records[i]
				if b.Note(r.Kind, r.Time, r.Latest); r.Time > b.At {
					return errDone
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errDone) {
			b.NoteUnknown(oldest.Time, oldest.Latest)
			return err
		}
		through = after // If it is not settled, those records have made no difference.
	}
	return nil
}
