package audit

import (
	"context"
	"errors"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/replica"
)

const periodAdvice = "Select by tokens, which `pemba audit` lists if you give it no period, or a wider one"

// boundaries returns one for each end that the selection's period has.
func (s *Selection) boundaries() (ends []*change.Boundary) {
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
		if err := b.Check(periodAdvice); err != nil {
			return err
		}
	}
	return nil
}

// CheckAsOf refuses the last snapshot that bears a time through asOf, if it may hold a change that was made later.
func (t *Trail) CheckAsOf(ctx context.Context, at *replica.Snapshot, asOf tuple.Time) error {
	if err := t.Replica.AwaitDisk(ctx, at.Revision); err != nil {
		return err
	}
	latest, err := t.Replica.Store().LatestAt(at.Revision)
	if err != nil || latest <= asOf {
		return err
	}
	if err := budget.FromContext(ctx).Await(ctx, replayBytes); err != nil {
		return err
	}
	b := &change.Boundary{At: asOf}
	if err := t.settle(ctx, b, at.Revision, at.Revision); errors.Is(err, change.ErrTrimmed) {
		b.NoteUnknown(at.Time, latest)
	} else if err != nil {
		return err
	}
	return b.Check("Give a time before or after the doubt. `pemba audit` shows which changes were made in it")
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
