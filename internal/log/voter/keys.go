package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter/keyindex"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// The leader's memory has every idempotency key of the last minute, and rejects a proposal whose snapshot is older
// than the moment at which it forgot one. So the voter that takes a proposal need only look in its index as of that
// snapshot, and between them they miss no key. That is done outside the core, and spread over the voters.
//
// A voter that is refilled from a snapshot copies the index of another, and has the others look meanwhile. So does one
// that has left new keys to the others while its disk was short of space, unless its own log has them. If no voter has some of the keys, as after most
// disks were lost, any request might be a retry. Those with a key are then refused until the operator accepts repeats.

const (
	keysFolder      = "keys"
	discardedSuffix = ".discarded"
	findKeyMethod   = "voter.findKey"
	keyPageMethod   = "voter.keyPage"
	// keyPause separates two looks for a voter to copy keys from.
	keyPause = 250 * time.Millisecond
	// keySurveyTimeout is how long the voters have to say what their indexes hold.
	keySurveyTimeout = 2 * time.Second
	// leaveKeysTicks is long enough for the others to report a shortage that has struck them too.
	leaveKeysTicks = int(5 * time.Second / tickInterval)
)

var (
	errSourceLostKeys = errors.New("the voter that they are copied from has lost some meanwhile")
	errKeysLost       = errors.New("no voter has them all")
)

// keyQuestion is put to another voter's index, which must have reached a revision of the same history.
type keyQuestion struct {
	Lineage [8]byte
	AsOf    tuple.Revision
	// Key is what findKeyMethod looks for. Without one it only says whether the index is complete.
	Key change.Idempotency
	// From is the position of a page.
	From []byte
}

type pageQuestion keyQuestion

// ExpectsBulk implements mesh.BulkyReply.
func (pageQuestion) ExpectsBulk() {}

type keyAnswer struct {
	Incomplete bool
	// Gap says what an index that is Incomplete lacks.
	Gap     keyindex.Gap
	Receipt change.Receipt
	Rows    []keyindex.Row
	Next    []byte
}

// lacking returns the part of a gap that the answering voter cannot fill. One of version 6 does not say which that is.
func (a *keyAnswer) lacking(of keyindex.Gap) keyindex.Gap {
	if a.Incomplete && a.Gap.Empty() {
		return of
	}
	return of.Overlap(a.Gap)
}

func (v *Voter) keysDir() string { return v.config.FS.PathJoin(v.config.Dir, keysFolder) }

// openKeys discards a corrupt index, if there are others to copy from.
func (v *Voter) openKeys() (err error) {
	config := keyindex.Config{
		FS: v.config.FS, Dir: v.keysDir(), MemoryBytes: v.config.bufferBytes() / 2, Logger: v.config.Logger, LeaveToOthers: v.leavesKeys.Load,
	}
	if err := v.config.FS.RemoveAll(v.keysDir() + discardedSuffix); err != nil {
		return err
	}
	v.keys, err = keyindex.Open(config)
	if v.mayDiscardKeys(err) {
		if err = v.discardKeys(err); err == nil {
			v.keys, err = keyindex.Open(config)
		}
	}
	return v.adviseOnKeys(err, v.mayDiscardKeys(err))
}

// adviseOnKeys tells the operator what to do about damage, unless the voter will copy another's keys by itself.
func (v *Voter) adviseOnKeys(err error, willCopy bool) error {
	if disk.IsCorrupt(err) && !willCopy {
		// Not wrapped: the log itself is sound.
		return fmt.Errorf("%s; to go on without the older idempotency keys, remove %s, and then see `pemba status`", err.Error(), v.keysDir())
	}
	return err
}

// mayDiscardKeys goes by the log as well as the config file, which may still list voters that have been removed.
// The core must not be running.
func (v *Voter) mayDiscardKeys(cause error) bool {
	if !v.refillable(cause) {
		return false
	}
	members, err := v.loggedMembers()
	return err != nil || !members.OnlyVoter(Member{Name: v.config.Name}.ID()) // A log that cannot be read is refilled too.
}

// discardKeys takes all the files away at once, since what a crash left of them could pass for a whole index.
func (v *Voter) discardKeys(cause error) error {
	v.config.Logger.Error("discarding the idempotency keys, to copy those of another voter", "cause", cause)
	fs, discarded := v.config.FS, v.keysDir()+discardedSuffix
	if err := fs.Rename(v.keysDir(), discarded); err != nil {
		return err
	}
	if err := disk.SyncDir(fs, v.config.Dir); err != nil {
		return err
	}
	return fs.RemoveAll(discarded)
}

func (v *Voter) closeKeys() {
	v.keys.Close()
	if cause := v.keys.Err(); v.mayDiscardKeys(cause) {
		if err := v.discardKeys(cause); err != nil {
			v.config.Logger.Error("the damaged idempotency keys could not be removed", "cause", err)
		}
	}
}

// startKeys keeps the index, and offers it to the other voters.
func (v *Voter) startKeys() {
	v.workers.Go(func() {
		if err := v.keys.Run(v.running); err != nil {
			hasOthers := slices.ContainsFunc(v.Status().Peers, func(p Peer) bool { return p.Name != v.config.Name && p.Votes() })
			v.stop(v.adviseOnKeys(err, v.refillable(err) && hasOthers))
		}
	})
	v.workers.Go(v.completeKeys)
	if v.config.Endpoint == nil {
		return
	}
	mesh.Handle(v.config.Endpoint, findKeyMethod, func(ctx context.Context, q keyQuestion) (a keyAnswer, err error) {
		a, err = v.keysAsOf(ctx, q)
		if err == nil && !a.Incomplete && q.Key.Keyed() {
			a.Receipt, err = v.keys.Find(ctx, q.Key)
		}
		return a, err
	})
	mesh.Handle(v.config.Endpoint, keyPageMethod, func(ctx context.Context, q keyQuestion) (a keyAnswer, err error) {
		if a, err = v.keysAsOf(ctx, q); err == nil {
			a.Rows, a.Next, err = v.keys.Page(ctx, q.From)
		}
		return a, err
	})
}

// keysAsOf waits until the index can answer another voter, and says what it lacks.
func (v *Voter) keysAsOf(ctx context.Context, q keyQuestion) (keyAnswer, error) {
	if err := v.reachKeys(ctx, q.AsOf); err != nil {
		return keyAnswer{}, err
	}
	if v.Lineage() != q.Lineage {
		return keyAnswer{}, fault.Unavailable("voter %s has another history than the one that asks it for keys", v.config.Name)
	}
	gap := v.keys.Gap()
	return keyAnswer{Incomplete: !gap.Empty(), Gap: gap}, nil
}

// reachKeys waits until the index has been given a revision, or all that is committed.
func (v *Voter) reachKeys(ctx context.Context, revision tuple.Revision) error {
	if v.keys.Reached() >= revision {
		return nil
	}
	head, err := v.Confirm(ctx)
	if err == nil && v.keys.Reached() < head.Revision { // It has come by a snapshot, and no batch has followed yet.
		return fault.Unavailable("voter %s is being refilled", v.config.Name)
	}
	return err
}

// hasKeysAsOf reports whether findKey can do without the other voters.
func (v *Voter) hasKeysAsOf(revision tuple.Revision) bool {
	return v.keys.Reached() >= revision && v.keys.Incomplete() == 0
}

// findKey returns the receipt of an earlier request with a proposal's key, or none if the leader must judge.
func (v *Voter) findKey(ctx context.Context, named change.Idempotency, readAt tuple.Revision) (change.Receipt, error) {
	if err := v.reachKeys(ctx, readAt); err != nil {
		return change.Receipt{}, err
	}
	// Before that, another voter would accept a late copy of what this one refuses.
	if checkpoint := v.Checkpoint(); checkpoint.Format() < format.Level3 {
		return change.Receipt{}, nil
	}
	for v.keys.Incomplete() != 0 {
		if receipt, known, err := v.findKeyElsewhere(ctx, keyQuestion{AsOf: readAt, Key: named}); known {
			return receipt, err
		}
		if v.keysAreLost() {
			return change.Receipt{}, change.ErrKeysLost
		}
		if !pause.For(ctx, keyPause) {
			return change.Receipt{}, ctx.Err()
		}
		if v.running.Err() != nil {
			return change.Receipt{}, errStopped
		}
	}
	if v.keys.IsBehind() && v.room.Least() == change.Essential { // The search would wait for room.
		return change.Receipt{}, change.ErrNoRoom
	}
	return v.keys.Find(ctx, named)
}

// findKeyElsewhere is findKey on any other voter that has all the keys. It reports whether one answered.
func (v *Voter) findKeyElsewhere(ctx context.Context, q keyQuestion) (receipt change.Receipt, known bool, refusal error) {
	_, _ = askInTurn(v.keepers(), func(p Peer) (bool, error) { // The caller tries again, whatever has failed.
		a, err := v.askForKey(ctx, p.Addr, q)
		receipt, refusal = a.Receipt, change.Restore(err)
		known = errors.Is(refusal, change.ErrKeyReused) || (err == nil && !a.Incomplete)
		return known, nil
	})
	return receipt, known, refusal
}

func (v *Voter) askForKey(ctx context.Context, addr string, q keyQuestion) (keyAnswer, error) {
	q.Lineage = v.lineageAt(addr)
	return callWithin[keyAnswer](ctx, keySurveyTimeout, v.config.Endpoint, addr, findKeyMethod, q)
}

// tickKeys keeps the index from filling a disk that is short of space. If most disks are, writes are refused, which
// does that. If not they go on, so this voter leaves their keys to a majority that has room and has all the others.
func (c *core) tickKeys() {
	keepers := 0
	if c.shortOfRoom() {
		for _, p := range c.healthyVoters() {
			if c.isUp(p.id) && p.report.Least == change.Adding && !p.report.LacksKeys && c.inTouch(p) {
				keepers++
			}
		}
	}
	if keepers == 0 || keepers < c.life.Membership().Quorum() {
		c.neededForKeysAt = c.ticks
	}
	c.leavesKeys.Store(c.ticks-c.neededForKeysAt > leaveKeysTicks)
}

// completeKeys copies the keys that this voter never stored, whenever there are any.
func (v *Voter) completeKeys() {
	due := func(time.Duration) bool { return v.keys.AwaitIncomplete(v.running) }
	v.keysCopy.run(v.running, keyPause, due, func() error {
		missed := v.keys.Gap()
		var stuck, failed error
		if !v.rereadKeys(missed) {
			stuck, failed = v.copyKeys(missed)
		}
		if err := errors.Join(stuck, failed); err != nil {
			v.config.Logger.Debug("the idempotency keys were not copied", "cause", err)
		} else {
			v.keys.Complete(missed)
			v.departed.Store(nil)
		}
		return stuck
	})
}

// lacksKeys reports whether the index has yet to be copied, or to learn that it must be.
func (c *core) lacksKeys() bool {
	hasGap := c.keys.Reached() < c.machine.Revision || c.keys.Incomplete() != 0
	return c.machine.Format() >= format.Level3 && hasGap
}

// copyKeys fills a gap from the nearest voter that has all of it, or else from all that have a part. It is stuck if
// some part is left, which a voter that is down may have or which is lost, until the operator gives that up.
func (v *Voter) copyKeys(gap keyindex.Gap) (stuck, failed error) {
	votes := slices.ContainsFunc(v.Status().Peers, func(p Peer) bool { return p.Name == v.config.Name && !p.Learner })
	// sources holds what each voter lacks of the gap, and left what they all do.
	sources, left := map[string]keyindex.Gap{}, gap
	down, failed := askInTurn(v.keepers(), func(p Peer) (bool, error) {
		a, err := v.askForKey(v.running, p.Addr, keyQuestion{AsOf: gap.Through})
		if err != nil {
			return false, err
		}
		lacking := a.lacking(gap)
		if lacking.Empty() {
			clear(sources)
		}
		sources[p.Addr], left = lacking, left.Overlap(lacking)
		return lacking.Empty(), nil
	})
	switch {
	case left.Empty():
	case failed != nil || !votes:
		return nil, errors.New("no voter that has them all answers")
	case uint64(gap.Through) != v.keysCopy.skipped.Load():
		return cmp.Or(down, errKeysLost), nil
	}
	v.keysCopy.note(nil)
	for _, addr := range slices.Sorted(maps.Keys(sources)) {
		if err := v.copyKeysFrom(addr, gap, sources[addr]); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// copyKeysFrom merges the keys of a voter that has said what it lacks of a gap.
func (v *Voter) copyKeysFrom(addr string, gap, lacking keyindex.Gap) error {
	for q := (pageQuestion{AsOf: gap.Through}); ; {
		if v.shortOfRoom() {
			return errShortOfRoom
		}
		q.Lineage = v.lineageAt(addr)
		a, err := callWithin[keyAnswer](v.running, pageTimeout, v.config.Endpoint, addr, keyPageMethod, q)
		if err != nil {
			return err
		}
		if !a.lacking(gap).Within(lacking) {
			return errSourceLostKeys
		}
		if err := v.keys.Merge(v.running, a.Rows); err != nil || len(a.Next) == 0 {
			return err
		}
		q.From = a.Next
	}
}
