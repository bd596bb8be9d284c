package bulk

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// proposalsPerValidation is how often one validation may end in a proposal that the log rejects. Rivals go in turn.
const proposalsPerValidation = 16

// Load is any number of relationships, to be committed at one revision, and at most once.
//
// The node that commits it keeps nothing between calls, and sends the log nothing for each row:
//
//  1. Survey (keep.go). Every node says for which slots it holds all the parts. Each slot needs a majority of regions.
//     Parts that lie in a spill are then sorted (sort.go), and the survey is repeated for the partition that they make.
//  2. Validate (validation.go). For each slot, one node checks that the schema admits the rows, and that none repeats
//     or exists. From then on it checks each write, import and schema that the log commits against them (follow.go).
//  3. Reserve. Once the validators have caught up with the log, its leader is asked to hold back writes to the
//     load's relations. The validators catch up with that point.
//  4. Commit. One Import record lists the parts, and claims that nothing was written to those relations since.
//
// The claims make it safe, and the reservation only lets it finish under steady writes. The record also conflicts
// with any other import since that point, and the validators report one of the same load before it. So a second commit
// of a load, however it races with the first, has to start again, and then finds the first in the store.
//
// A stream is short enough to be listed: its proposal has a fingerprint of each row, by which the log itself finds
// the writes that race with it. So it reserves nothing, and neither holds back writes nor conflicts with other streams.
type Load struct {
	// ID is zero for a stream and for a restore.
	ID store.ImportID
	// Where Parts repeat a relationship, the last one's row counts.
	Parts []store.ImportID
	// Spill names the one that has all the parts. If it is zero, each has been sorted alone.
	Spill store.ImportID
	// Resending is set if the client would rather stage a part again than have any node fetch the whole load.
	Resending bool
	// Named is set if the ID comes from loading.NamedLoad, so that a load of any rows under that name counts as this one.
	Named bool
	// Since is the revision of loading.Commit's token, or zero.
	Since tuple.Revision
	// Small is all the relationships of a load that has no parts.
	Small []tuple.Tuple
	// Overwrite allows rows that exist or repeat, so it needs no claims and no reservation.
	Overwrite bool
	// Backup is set if the rows are those of a restore (restore.go). Their commit ends it.
	Backup token.Lineage
}

// identity returns the ID that stands for every commit which counts as one of this load.
func (l Load) identity() store.ImportID {
	if l.Named {
		return store.ImportID(loading.ID(l.ID).AnyRun())
	}
	return l.ID
}

// LostError reports parts that too few nodes hold. The load can be committed once they have been staged again.
type LostError struct{ Parts []store.ImportID }

func (*LostError) Error() string { return "some parts of the import must be staged again" }

// Commit commits a load unless that has been done, and returns a revision at which it is there.
func (im *Importer) Commit(ctx context.Context, load Load) (revision tuple.Revision, repeated bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	load.Parts = atMostTwice(load.Parts)
	c := committer{Importer: im, load: load, life: partLife, failures: map[string]int{}}
	err := im.persist(ctx, func() (err error) {
		revision, err = c.attempt(ctx)
		return err
	})
	if err != nil {
		// If an earlier call's commit landed meanwhile, that is why the rows exist or the parts are gone.
		if _, lateErr := c.begin(ctx); c.committedAt == 0 {
			return 0, false, cmp.Or(lateErr, err)
		}
		revision = c.committedAt
	}
	if load.Spill != (store.ImportID{}) {
		_ = im.Keep(ctx, nil, []store.ImportID{load.Spill}) // Or else it expires.
	}
	return revision, c.committedAt != 0, nil
}

// atMostTwice keeps the last two mentions of each part. More would change no outcome, and each costs a reader.
func atMostTwice(parts []store.ImportID) (kept []store.ImportID) {
	mentions := map[store.ImportID]int{}
	for _, id := range slices.Backward(parts) {
		if mentions[id]++; mentions[id] <= 2 {
			kept = append(kept, id)
		}
	}
	slices.Reverse(kept)
	return kept
}

// committer is one call of Commit, or the commit of one stream.
type committer struct {
	*Importer
	load Load
	// life is how long the parts are kept after each survey.
	life time.Duration
	// creates has the sorted fingerprints of a stream's rows, and named its idempotency key.
	creates []uint64
	named   change.Idempotency

	// record names the partitions of the present attempt.
	record store.Load
	// mayHaveCommitted is set once a proposal has been made that was not certainly rejected.
	mayHaveCommitted bool
	// committedAt is set once the load is found in the store.
	committedAt tuple.Revision
	// failures counts those of each validator.
	failures map[string]int
	ticket   ticket
}

func (c *committer) isListed() bool { return len(c.creates) > 0 }

// begin returns a current snapshot, and looks for a commit of the load up to it.
func (c *committer) begin(ctx context.Context) (*replica.Snapshot, error) {
	snap, err := c.sync(ctx)
	if err != nil {
		return nil, err
	}
	switch {
	case c.isListed(), c.load.Backup == "" && snap.Restoring:
		return snap, snap.Usable()
	case c.load.Backup == "":
		return snap, c.lookBack(ctx, snap.Revision)
	case snap.Lineage != c.load.Backup:
		return nil, fault.New(codes.FailedPrecondition, "", "the restore of another backup has taken this one's place")
	case !snap.Restoring:
		c.committedAt = snap.Revision
	}
	return snap, nil
}

func (c *committer) lookBack(ctx context.Context, through tuple.Revision) (err error) {
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	if err = c.Replica.MergeLoadNames(ctx); err == nil {
		err = c.Replica.AwaitDisk(ctx, through)
	}
	if err == nil {
		c.committedAt, err = c.Store.CommittedAt(c.load.identity())
	}
	if errors.Is(err, store.ErrLoadsUnknown) {
		return fault.Unavailable("%v; try again, or use another node", err)
	}
	if err != nil || c.committedAt != 0 || c.load.Since == 0 {
		return err
	}
	resumed, err := c.Store.CommittedAsAnyRun(c.load.ID)
	if resumed > c.load.Since {
		c.committedAt = resumed
	}
	return err
}

func (c *committer) attempt(ctx context.Context) (tuple.Revision, error) {
	snap, err := c.begin(ctx)
	if err != nil || c.committedAt != 0 {
		return c.committedAt, err
	}
	if len(c.load.Parts) == 0 {
		return writeSmall(ctx, write.New(c.Replica, onceOnly{c.Feed, c}), c.load.Small, write.Request{Metadata: c.load.ID.Metadata()}, c.load.Overwrite)
	}
	c.record = store.Load{ID: c.load.ID, Parts: c.load.Parts}
	if c.load.Spill != (store.ImportID{}) {
		partition, err := c.sort(ctx, snap)
		if err != nil {
			return 0, err
		}
		c.record.Parts = []store.ImportID{partition}
	}
	held, err := c.surveyPartitions(ctx, snap)
	if err != nil {
		return 0, err
	}
	validators, err := c.openValidation(ctx, held, snap)
	if err != nil {
		return 0, err
	}
	defer validators.close()
	c.announce(ctx, held)
	if c.isListed() {
		return c.commitListed(ctx, held, snap, validators.claims)
	}
	for range proposalsPerValidation {
		var proposal change.Proposal
		if proposal, err = c.prepare(ctx, validators); err != nil || c.committedAt != 0 {
			return c.committedAt, err
		}
		proposal.Ticket = c.ticket.next()
		var revision tuple.Revision
		if revision, err = c.commitRecord(ctx, proposal); !errors.As(err, new(againError)) {
			return revision, err
		}
	}
	return 0, err
}

// surveyPartitions surveys what the record names.
func (c *committer) surveyPartitions(ctx context.Context, snap *replica.Snapshot) (holding, error) {
	held, err := c.survey(ctx, keeping{At: snap.Revision, Parts: c.record.Parts, Life: c.life})
	if c.load.Spill != (store.ImportID{}) && errors.As(err, new(*LostError)) { // The next attempt finds any parts that are lost.
		return held, againError{errors.New("too few nodes have sorted their rows")}
	}
	return held, err
}

// commitListed proposes a stream as of the snapshot at which its validation began.
func (c *committer) commitListed(ctx context.Context, held holding, snap *replica.Snapshot, claims []change.Absent) (tuple.Revision, error) {
	if held.routes.Revision > snap.Revision { // The log would reject it.
		return 0, againError{errors.New("the placement changed")}
	}
	if err := change.Permitted(ctx); err != nil {
		return 0, err
	}
	revision, err := c.commitRecord(ctx, change.Proposal{
		Idempotency: c.named, ReadAt: snap.Revision, Creates: c.creates, Until: after(snap.Time, stagingGrace),
		Absent: claims, Ticket: c.ticket.next(), Body: change.Body{Kind: change.Import, Data: c.record.RecordData()},
	})
	c.mayHaveCommitted = !errors.As(err, new(againError))
	return revision, err
}

// prepare returns the load's proposal, as of a revision that the validators have reached, unless it finds the load committed.
func (c *committer) prepare(ctx context.Context, validators *validators) (p change.Proposal, _ error) {
	snap, err := c.begin(ctx)
	if err != nil || c.committedAt != 0 {
		return p, err
	}
	held, err := c.surveyPartitions(ctx, snap) // The validation may have taken hours.
	if err != nil {
		return p, err
	}
	keptUntil := after(snap.Time, stagingGrace) // Even if another call abandons the parts.
	if snap, err = c.sync(ctx); err != nil {
		return p, err
	}
	p = change.Proposal{ReadAt: snap.Revision, Until: keptUntil, Absent: validators.claims, Body: change.Body{Kind: change.Import, Data: c.record.RecordData()}}
	if err := validators.catchUp(ctx, p.ReadAt); err != nil {
		return p, err
	}
	if len(p.Absent) > 0 {
		if p.ReadAt, err = c.reserve(ctx, p.Absent); err != nil {
			return p, againError{err}
		}
		if err := validators.catchUp(ctx, p.ReadAt); err != nil {
			_, _ = c.reserve(ctx, nil) // Or else it ends by itself.
			return p, err
		}
	}
	// The log rejects a placement that is newer than ReadAt.
	if _, err := c.Replica.Await(ctx, p.ReadAt); err != nil || c.Replica.Routes().Revision != held.routes.Revision {
		return p, againError{cmp.Or(err, errors.New("the placement changed"))}
	}
	return p, nil
}

// reserve replaces the leader's reservation, and returns the revision from which it holds.
func (c *committer) reserve(ctx context.Context, claims []change.Absent) (tuple.Revision, error) {
	return c.propose(ctx, change.Proposal{ReadAt: c.Replica.Head().Revision, Absent: claims, Body: change.Body{Kind: change.Tick}})
}

// onceOnly is the log as the write of a small load sees it.
type onceOnly struct {
	write.Log
	*committer
}

// Commit makes the write depend on one of its own rows. So any other commit of the load either comes before
// the write's snapshot, and is found, or conflicts with it.
func (o onceOnly) Commit(ctx context.Context, p change.Proposal) (change.Receipt, error) {
	if err := o.lookBack(ctx, p.ReadAt); err != nil || o.committedAt != 0 {
		return change.Receipt{Revision: o.committedAt}, err
	}
	p.Reads = append(p.Reads, p.Updates[rand.N(len(p.Updates))].Filter())
	return o.Log.Commit(ctx, p)
}
