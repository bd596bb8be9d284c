package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/list"
)

// Observer hears of every record, whoever owns it. Calls never overlap, and each comes before its head is
// published. They must be quick, and must neither modify nor keep the records, their updates or their changes.
// They may keep payloads, but no names: those lie in memory that the next records reuse.
type Observer interface {
	// Apply gives the next records in order. A Schema, Import or Placement record is always the last of its call,
	// so all its changes were resolved under the plan of the head before.
	Apply(records []list.Resolved, head *Snapshot)
	// Reset is called first, as soon as the node has a head, and after any gap in the records.
	Reset(head *Snapshot)
}

type observers struct {
	mu  sync.Mutex // guards all, and makes telling them and publishing the head one step
	all []Observer
}

// Observe adds an observer.
func (r *Replica) Observe(o Observer) {
	r.observers.mu.Lock()
	defer r.observers.mu.Unlock()
	r.observers.all = append(r.observers.all, o)
	if head := r.Head(); head.Revision != 0 {
		o.Reset(head)
	}
}

// follower is the state of the loop that takes records from the log.
type follower struct {
	*Replica
	identity ident.Cluster
	// at is the last record taken. It is published as the head only once there is a placement, so no
	// relationship can be written before the first placement, and that placement's slots start out whole.
	at Snapshot
	// weight is that of the records since the store was last asked for room.
	weight int64
	// spell is the records that have come without a gap.
	spell pace.Spell
}

func (r *Replica) follow(ctx context.Context) error {
	f := &follower{Replica: r, at: *r.Head()}
	if err := f.resume(ctx); err != nil {
		return err
	}
	for {
		var fatal error
		err := r.log.FollowBorrowed(ctx, f.at.Revision, func(records []change.Record) error {
			f.spell.Step()
			fatal = f.take(ctx, records)
			f.spell.Pause()
			return fatal
		})
		if fatal == nil && errors.Is(err, change.ErrTrimmed) {
			fatal = f.startOver(ctx)
		} else if fatal == nil && !pause.For(ctx, retryPause) {
			fatal = ctx.Err()
		}
		if fatal != nil {
			return fatal
		}
	}
}

// resume continues from the disk, once the log has shown that the disk holds a prefix of it.
func (f *follower) resume(ctx context.Context) error {
	onDisk := f.store.Checkpoint()
	inLog, err := persist(ctx, f.log.Checkpoint)
	if err != nil {
		return err
	}
	f.identity = inLog.Cluster
	if onDisk.Revision == 0 {
		return nil
	}
	if onDisk.Cluster != inLog.Cluster {
		return fmt.Errorf("the data in %s belongs to cluster %x, but the log is that of cluster %x. %s",
			f.config.Dir, onDisk.Cluster.Name, inLog.Cluster.Name, change.ForeignAdvice)
	}
	if inLog.Revision < onDisk.Revision {
		committed, err := persist(ctx, f.log.Probe)
		if err != nil {
			return err
		}
		if committed < onDisk.Revision {
			return fmt.Errorf("the data in %s is at revision %d, but the log ends at %d, so the log has lost records. %s",
				f.config.Dir, onDisk.Revision, committed, change.LostAdvice)
		}
	}
	if inLog.Epochs().Through(onDisk.Revision) != onDisk.Epochs() {
		return f.errDiverged(onDisk)
	}
	if err := f.matchLog(ctx, onDisk, inLog); err != nil {
		return err
	}
	f.logger.Info("the log has vouched for the disk", "revision", onDisk.Revision, "log", inLog.Revision)
	f.disk.announce()
	return f.jump(onDisk)
}

// matchLog checks that the disk's last record is the log's, and not one that the log lost before it used the
// revision again. Two such records never bear the same time. It covers the losses that no epoch marks.
func (f *follower) matchLog(ctx context.Context, onDisk, inLog change.Checkpoint) error {
	matches, err := persist(ctx, func(ctx context.Context) (matches bool, _ error) {
		errSeen := errors.New("the record has been seen")
		err := f.log.Follow(ctx, onDisk.Revision-1, func(records []change.Record) error {
			matches = records[0].Time == onDisk.Time
			return errSeen
		})
		switch {
		case errors.Is(err, change.ErrTrimmed):
			return inLog.MayHave(onDisk.AllTerms().Stamp(onDisk.Revision)), nil
		case errors.Is(err, errSeen):
			return matches, nil
		default:
			return false, err
		}
	})
	if err == nil && !matches {
		return f.errDiverged(onDisk)
	}
	return err
}

func (f *follower) errDiverged(onDisk change.Checkpoint) error {
	return fmt.Errorf("the data in %s ends with a revision %d that is not the log's, so the log has lost records. %s",
		f.config.Dir, onDisk.Revision, change.LostAdvice)
}

// startOver discards the disk, which the log has moved past, and follows from the log's present.
func (f *follower) startOver(ctx context.Context) error {
	checkpoint, err := persist(ctx, f.log.Checkpoint)
	if err != nil || checkpoint.Revision <= f.at.Revision {
		pause.For(ctx, retryPause)
		return err
	}
	p, err := placement.Decode(checkpoint.Placement)
	if err != nil {
		return err
	}
	if len(p.Members()) == 1 && p.Member(f.config.Self.Name) != nil {
		return fmt.Errorf("the data in %s ends at revision %d, the log no longer has the records after it, "+
			"and there is no other node to copy from: restore the whole data directory from one backup", f.config.Dir, f.at.Revision)
	}
	f.logger.Warn("the log has moved past this disk, so its slots will be copied from other nodes",
		"disk", f.at.Revision, "log", checkpoint.Revision)
	if err := f.disk.reset(ctx, checkpoint); err != nil {
		return err
	}
	return f.jump(checkpoint)
}

// jump moves to a checkpoint without the records that led to it.
func (f *follower) jump(to change.Checkpoint) error {
	at, err := f.snapshotOf(to)
	if err != nil {
		return err
	}
	if to.PlacementRevision != 0 {
		if err := f.place(to.PlacementRevision, to.Time, to.Placement); err != nil {
			return err
		}
	}
	f.at = at
	f.publish(nil)
	return nil
}

func (f *follower) take(ctx context.Context, records []change.Record) error {
	start := 0
	for i := range records {
		record := &records[i]
		if record.Revision != f.at.Revision+1 {
			return fmt.Errorf("the log sent revision %d after %d", record.Revision, f.at.Revision)
		}
		f.at.Revision, f.at.Time = record.Revision, record.Time
		var err error
		switch record.Kind {
		case change.Schema:
			err = f.schemas.set(&f.at, record.Revision, record.Text)
		case change.Placement:
			f.at.Format = record.Format()
			first := f.Routes().Placement == nil
			if err = f.place(record.Revision, record.Time, record.Data); err == nil && first {
				err = f.disk.begin(ctx, f.Routes().Placement.Slots(f.config.Self.Name))
			}
		case change.Import:
		default:
			if i < len(records)-1 {
				continue
			}
		}
		if err != nil {
			return err
		}
		batch := records[start : i+1]
		start = i + 1
		weight := f.disk.weigh(batch)
		if err := f.awaitRoom(ctx, weight); err != nil {
			return err
		}
		resolved, err := f.store.Follow(batch)
		if err != nil {
			return err
		}
		f.publish(resolved)
		if err := f.disk.enqueue(ctx, batch, weight); err != nil {
			return err
		}
	}
	return nil
}

// awaitRoom lets a node whose merges cannot keep up fall behind the log, rather than run out of memory.
func (f *follower) awaitRoom(ctx context.Context, weight int64) error {
	const weightPerLook = queueCapacity / 16
	if f.weight += weight; f.weight < weightPerLook {
		return nil
	}
	f.weight = 0
	f.awaitsRoom.Store(true)
	defer f.awaitsRoom.Store(false)
	f.disk.advanced.Notify() // A copy may be waiting for these records.
	return f.store.AwaitRoom(ctx)
}

func (f *follower) place(revision tuple.Revision, at tuple.Time, encoded []byte) error {
	p, err := placement.Decode(encoded)
	if err != nil {
		return fmt.Errorf("revision %d: %w", revision, err)
	}
	routes := newRoutes(f.config.Self, p, revision)
	switch routes.Time = at; {
	case routes.lists(f.config.Self):
	case f.Routes().lists(f.config.Self):
		routes.listedAt = f.Head().Time
	default:
		routes.listedAt = f.Routes().listedAt
	}
	f.router.place(routes)
	relays := map[string]string{}
	for _, m := range routes.Region() {
		if m.State != placement.Failed && m.State != placement.Out {
			relays[m.Addr] = m.Machine
		}
	}
	f.log.SetRelays(routes.Self.Addr, relays)
	return nil
}

// publish tells the observers of the records that led to f.at, or of a gap if there are none, and makes it the head.
func (f *follower) publish(records []list.Resolved) {
	if f.Routes().Placement == nil {
		return
	}
	head := new(f.at)
	head.AwaitsUpgrade = head.Format < f.oldest
	f.observers.mu.Lock()
	defer f.observers.mu.Unlock()
	if f.Cluster() == nil {
		f.cluster.Store(&f.identity)
		records = nil
	}
	for _, o := range f.observers.all {
		if records == nil {
			o.Reset(head)
		} else {
			o.Apply(records, head)
		}
	}
	f.head.Store(head)
	f.newHead.Notify()
}

// persist repeats a call to the log until it succeeds or the context ends.
func persist[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	for {
		result, err := call(ctx)
		if err == nil {
			return result, nil
		}
		if !pause.For(ctx, retryPause) {
			return result, ctx.Err()
		}
	}
}
