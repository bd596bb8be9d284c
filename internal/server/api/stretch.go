package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// The newest stretches are kept for watchers that are a little behind, up to keptStretchBytes and keptStretches.
	keptStretchBytes, keptStretches = 16 << 20, 256
	// updateBytes is a decoded update beyond its text.
	updateBytes = 192
	// New records gather for gatherPerWatcher for each watcher, so that waking them all takes a small part of a core.
	gatherPerWatcher = 50 * time.Microsecond
	// A watcher that is over farRecords behind reads large stretches. Only farReads of those are under way at once, since
	// they cannot be charged for until they have arrived.
	farRecords, farReads = 1024, 2
)

// stretches lets a node's watchers read and decode each part of the log once between them.
type stretches struct {
	read func(ctx context.Context, after tuple.Revision) ([]change.Record, error)
	head func() tuple.Revision
	far  chan struct{}

	mu       sync.Mutex // guards the fields below, and each stretch's payers
	watchers int
	// kept has the stretches in the order in which they were read.
	kept []*stretch
	// reading has those that are being read, by the revision that they follow.
	reading map[tuple.Revision]*stretch
	// front is the furthest revision that a read has reached, and frontAt is when.
	front   tuple.Revision
	frontAt time.Time
}

// stretch is the records after one revision, through another. Nobody may change them.
type stretch struct {
	after tuple.Revision
	// read is closed once the next three are set. There are no records if the read failed.
	read      chan struct{}
	last      tuple.Revision
	records   []change.Record
	sizeBytes int
	// Each key pays for it once, for as long as any of its watchers holds it.
	payers map[string]*payer
}

type payer struct {
	grant    *budget.Grant
	watchers int
}

func newStretches(read func(context.Context, tuple.Revision) ([]change.Record, error), head func() tuple.Revision) *stretches {
	return &stretches{read: read, head: head, far: make(chan struct{}, farReads), reading: map[tuple.Revision]*stretch{}}
}

// follow delivers every record after a revision to one of a key's watchers, until ctx ends or something fails.
func (ss *stretches) follow(ctx context.Context, key string, after tuple.Revision, deliver func([]change.Record) error) error {
	ss.count(1)
	defer ss.count(-1)
	for ctx.Err() == nil {
		s, waited, err := ss.after(ctx, after)
		if err != nil {
			return err
		}
		err = ss.hold(ctx, key, s, func() error {
			if waited {
				pace.Yield(ctx) // One that reads ahead of others is charged for that instead, so that they catch up.
			}
			return deliver(s.records[after-s.after:])
		})
		if err != nil {
			return err
		}
		after = s.last
	}
	return ctx.Err()
}

func (ss *stretches) count(watchers int) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.watchers += watchers
	if ss.watchers == 0 {
		ss.kept, ss.front = nil, 0
	}
}

// after returns a stretch that has the record after a revision, and whether the watcher has mostly waited for it.
// If another's read fails, one of those that waited for it tries.
func (ss *stretches) after(ctx context.Context, revision tuple.Revision) (_ *stretch, waited bool, _ error) {
	for {
		s, found := ss.find(revision)
		if !found {
			far := revision+farRecords < ss.head()
			err := ss.load(ctx, s, far)
			ss.finish(s)
			return s, !far, err
		}
		select {
		case <-s.read:
		default:
			waited = true
			select {
			case <-s.read:
			case <-ctx.Done():
				return nil, false, ctx.Err()
			}
		}
		if s.records != nil {
			return s, waited, nil
		}
	}
}

// find returns the stretch that reaches furthest, so that watchers fall into step, or else one that is being read.
// If there is neither it returns a new one, which the caller must load and finish.
func (ss *stretches) find(revision tuple.Revision) (best *stretch, found bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if revision < ss.front {
		for _, s := range ss.kept {
			if s.after <= revision && revision < s.last && (best == nil || s.last > best.last) {
				best = s
			}
		}
	}
	if best = cmp.Or(best, ss.reading[revision]); best != nil {
		return best, true
	}
	ss.reading[revision] = &stretch{after: revision, read: make(chan struct{}), payers: map[string]*payer{}}
	return ss.reading[revision], false
}

func (ss *stretches) load(ctx context.Context, s *stretch, far bool) error {
	if far {
		select {
		case ss.far <- struct{}{}:
			defer func() { <-ss.far }()
		case <-ctx.Done():
			return ctx.Err()
		}
	} else {
		pause.For(ctx, ss.gatherTime(s.after))
	}
	records, err := ss.read(ctx, s.after)
	if err != nil {
		return err
	}
	s.records, s.last = records, records[len(records)-1].Revision
	for i := range records {
		r := &records[i]
		s.sizeBytes += updateBytes*(1+len(r.Updates)) + textBytes(r.Updates) + len(r.Metadata) + len(r.Data) + len(r.Text)
	}
	return nil
}

func (ss *stretches) gatherTime(after tuple.Revision) time.Duration {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if after < ss.front {
		return 0
	}
	return time.Duration(ss.watchers-1)*gatherPerWatcher - time.Since(ss.frontAt)
}

// finish ends the reading of a stretch. Older ones are forgotten, unless some key is paying for them.
func (ss *stretches) finish(s *stretch) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	close(s.read)
	delete(ss.reading, s.after)
	if s.records == nil {
		return
	}
	if s.last > ss.front {
		ss.front, ss.frontAt = s.last, time.Now()
	}
	ss.kept = append(ss.kept, s)
	count, sizeBytes := 0, 0
	for i, newer := range slices.Backward(ss.kept) {
		if len(newer.payers) > 0 {
			continue
		}
		if count >= keptStretches || sizeBytes >= keptStretchBytes {
			ss.kept = slices.Delete(ss.kept, i, i+1)
		}
		count, sizeBytes = count+1, sizeBytes+newer.sizeBytes
	}
}

// hold has the key pay for a stretch during a use of it, which lasts for as long as the client stalls.
func (ss *stretches) hold(ctx context.Context, key string, s *stretch, use func() error) error {
	if budget.Excess(s.sizeBytes) == 0 {
		return use()
	}
	// Whoever finds it unpaid waits for the memory. Several may, and the first to get it pays.
	if !ss.join(key, s, nil) {
		grant := budget.FromContext(ctx).Sibling()
		if err := grant.Await(ctx, s.sizeBytes); err != nil {
			return err
		}
		ss.join(key, s, &payer{grant: grant})
	}
	defer ss.leave(key, s)
	return use()
}

// join counts a watcher in, and reports false if the key has not paid and there is no offer to.
func (ss *stretches) join(key string, s *stretch, offer *payer) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	switch paid := s.payers[key] != nil; {
	case !paid && offer == nil:
		return false
	case !paid:
		s.payers[key] = offer
	case offer != nil:
		offer.grant.Close()
	}
	s.payers[key].watchers++
	return true
}

func (ss *stretches) leave(key string, s *stretch) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	p := s.payers[key]
	p.watchers--
	if p.watchers == 0 {
		p.grant.Close()
		delete(s.payers, key)
	}
}
