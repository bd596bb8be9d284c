package voter

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/voter/trailcopy"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// A voter whose log begins within the history copies the earlier records from the others, newest first, into files of
// their own. It asks for each page by the checksum of the record that follows it, and reads the pages only while its own
// log has the record that follows the newest. So they are always of the log's history, whatever has happened to the log.
//
// Raft and recovery know nothing of them, and no failure here stops the voter. A change of members waits for the copy.
// See copier.go.

const (
	trailFolder     = "trail"
	trailPageMethod = "voter.trailPage"
	trailPageBytes  = 2 << 20
	// trailPause separates two looks at whether the log has been replaced, and trailInterval two tries when it has not.
	trailPause    = 100 * time.Millisecond
	trailInterval = 15 * time.Second
)

type trail struct {
	copier
	folder trailcopy.Folder
	// settled is the tail's count of resets when this voter last had all that it could get.
	settled atomic.Uint64
	// copying is set from the first page that arrives until the voter has all that it can get.
	copying atomic.Bool
}

// trailQuestion asks for the records just before one. The answer has none if the voter has none.
type trailQuestion struct{ Before trailcopy.Link }

// ExpectsBulk implements mesh.BulkyReply.
func (trailQuestion) ExpectsBulk() {}

type trailAnswer struct{ Records []byte }

func (v *Voter) keepsTrail() bool { return v.config.History != 0 && v.config.Endpoint != nil }

func (v *Voter) startTrail() {
	v.trail.folder.FS, v.trail.folder.Dir = v.config.FS, v.config.FS.PathJoin(v.config.Dir, trailFolder)
	if v.keepsTrail() {
		v.workers.Go(v.completeTrail)
	}
	if v.config.Endpoint != nil {
		mesh.Handle(v.config.Endpoint, trailPageMethod, func(ctx context.Context, q trailQuestion) (trailAnswer, error) {
			records, err := v.recordsBefore(ctx, q.Before)
			if errors.Is(err, change.ErrTrimmed) {
				err = v.checkTrailIsReadable()
			}
			return trailAnswer{records}, err
		})
	}
}

// checkTrailIsReadable fails if records that were not found may be on this voter's disk all the same.
func (v *Voter) checkTrailIsReadable() error {
	unlisted := v.keepsTrail() && !v.trail.folder.Loaded()
	if unlisted || v.log.Err() != nil {
		return fault.Unavailable("voter %s cannot read its audit trail", v.config.Name)
	}
	return nil
}

// lacksTrail reports whether this voter may yet copy some of the trail, or has yet to look, as after every start.
func (v *Voter) lacksTrail() bool {
	resets := v.tail.resets.Load()
	unfinished := v.trail.settled.Load() != resets || v.trail.copying.Load()
	return v.keepsTrail() && unfinished && v.trail.skipped.Load() != resets
}

func (v *Voter) completeTrail() {
	due := func(sinceLastTry time.Duration) bool {
		interval := trailInterval
		if v.lacksTrail() { // Each try may fetch a page, so they grow rarer while they fail.
			interval = min(v.trail.age()/8, trailInterval)
		}
		return !v.status.Load().Recovering && sinceLastTry >= interval
	}
	v.trail.run(v.running, trailPause, due, func() error {
		resets := v.tail.resets.Load()
		copied, err := v.copyTrailPage()
		for ; copied; copied, err = v.copyTrailPage() {
			v.trail.note(nil)
		}
		if err == nil {
			v.trail.settled.Store(resets)
			v.trail.copying.Store(false)
		}
		return err
	})
}

// copyTrailPage drops the pages that are no longer wanted, and adds one if it can. It fails if a later try might.
func (v *Voter) copyTrailPage() (copied bool, _ error) {
	folder := &v.trail.folder
	if err := folder.Load(); err != nil {
		return false, err
	}
	_, state, index, _ := v.tail.read(math.MaxUint64, 0)
	var first run
	err := v.scanRuns(v.search(index, func(uint64, run) bool { return true }), index, func(r run) bool {
		first = r
		return r.last == r.after
	})
	if err != nil || first.last == first.after {
		return false, errors.Join(errors.New("the voter's log has no record yet"), err)
	}
	next, began := trailcopy.LinkTo(first.after+1, first.records), first.time
	oldest := state.Time - tuple.Time(v.config.History.Microseconds())
	room, err := v.copiedRoom()
	if err != nil {
		return false, err
	}
	keptBytes := room
	if pages := folder.Pages(); len(pages) > 0 && pages[len(pages)-1].Next != next {
		keptBytes = 0 // The log has been cut or replaced.
	}
	if err := folder.Trim(oldest, keptBytes); err != nil {
		return false, err
	}
	full := room == 0
	if len(folder.Pages()) > 0 {
		if next, began, err = folder.First(); err != nil {
			return false, err
		}
		full = folder.SizeBytes()+trailPageBytes > room
	}
	// A shortage may pass, so the share that it leaves is not all that this voter can keep.
	short := v.shortOfRoom()
	hasItsShare := full && !short
	if next.Revision == 1 || began < oldest || hasItsShare {
		return false, nil
	}
	records, err := v.askForTrail(next)
	if len(records) == 0 {
		return false, v.settleWithout(next, err)
	}
	page, err := trailcopy.PageOf(records, next)
	switch {
	case err != nil || page.Time < oldest:
		return false, err
	case short:
		return false, errShortOfRoom
	case folder.SizeBytes()+page.SizeBytes > room:
		return false, nil
	}
	v.trail.copying.Store(true)
	err = folder.Prepend(page, records)
	return err == nil, err
}

// settleWithout ends a copy for which no voter has supplied what comes before a record. All must have said that they have
// none, now or in an earlier run. Otherwise it returns the failure of those that have not.
func (v *Voter) settleWithout(first trailcopy.Link, failure error) error {
	switch known, err := v.trail.folder.BeginsAt(first); {
	case known:
		return nil
	case err != nil || failure != nil:
		return errors.Join(failure, err)
	}
	return v.trail.folder.NoteBeginning(first)
}

// copiedRoom is what the log's own entries leave of the archive's share.
func (v *Voter) copiedRoom() (uint64, error) {
	own, err := v.log.SizeFrom(0)
	share := min(v.archiveBytes(), math.MaxInt64) + v.trail.folder.SizeBytes()/archiveShare
	return share - min(own, share), err
}

// askForTrail returns a page from the nearest voter that has it. It fails if one that might have it gave no answer.
func (v *Voter) askForTrail(next trailcopy.Link) ([]byte, error) {
	var a trailAnswer
	down, failed := askInTurn(v.otherMembers(), func(p Peer) (_ bool, err error) {
		if p.Impairment > Slow {
			return false, errors.New("it was not asked")
		}
		a, err = callWithin[trailAnswer](v.running, pageTimeout, v.config.Endpoint, p.Addr, trailPageMethod, trailQuestion{next})
		return len(a.Records) > 0, err
	})
	return a.Records, errors.Join(down, failed)
}

// recordsBefore returns about a page of the records before one, if this voter has that same one.
func (v *Voter) recordsBefore(ctx context.Context, next trailcopy.Link) ([]byte, error) {
	record, _, err := v.ReadArchive(ctx, next.Revision-1, 1)
	if err != nil {
		return nil, err
	}
	if trailcopy.LinkTo(next.Revision, record) != next {
		return nil, fault.Unavailable("voter %s has another history than the one that asks it for the audit trail", v.config.Name)
	}
	last := next.Revision - 1
	_, _, index, _ := v.tail.read(math.MaxUint64, 0)
	var (
		parts [][]byte
		size  int
	)
	take := func(r run) bool {
		if r.after < last && last <= r.last {
			part := r.records[:len(r.records)-len(change.SkipRecords(r.records, int(last-r.after)))]
			parts, size, last = append(parts, part), size+len(part), r.after
		}
		return false
	}
	// The search may end at entries that are no batch, such as the one that opens a term. The walk back begins beyond those.
	start := v.search(index, func(_ uint64, r run) bool { return r.last >= last })
	err = v.scanRuns(start, index, take)
	for i := start; err == nil && i > 1 && size < trailPageBytes && ctx.Err() == nil; i-- {
		err = v.scanRuns(i-1, i-1, take) // An entry that cannot be read ends the page.
	}
	if len(parts) == 0 {
		r, err := v.copiedRun(last - 1)
		if errors.Is(err, change.ErrTrimmed) {
			// "None" ends a copy for good, so it is the word of the reader that serves the trail.
			r.records, r.last, err = v.ReadArchive(ctx, last-1, 1)
			r.after = last - 1
		}
		if err != nil {
			return nil, cmp.Or(ctx.Err(), err)
		}
		take(r)
	}
	slices.Reverse(parts)
	return slices.Concat(parts...), nil
}

// copiedPages returns the pages if they lead up to this voter's own log.
func (v *Voter) copiedPages() []trailcopy.Page {
	pages := v.trail.folder.Pages()
	if len(pages) == 0 {
		return nil
	}
	next := pages[len(pages)-1].Next
	_, _, index, _ := v.tail.read(math.MaxUint64, 0)
	if record, _, err := v.readDisk(next.Revision-1, index, 1); err != nil || trailcopy.LinkTo(next.Revision, record) != next {
		return nil
	}
	return pages
}

// copiedRun returns the page with the record that follows a revision, or change.ErrTrimmed.
func (v *Voter) copiedRun(after tuple.Revision) (run, error) {
	pages := v.copiedPages()
	i := sort.Search(len(pages), func(i int) bool { return pages[i].Next.Revision-1 > after })
	if i == len(pages) || pages[i].After > after {
		return run{}, change.ErrTrimmed
	}
	records, err := v.trail.folder.Read(pages[i])
	return run{after: pages[i].After, last: pages[i].Next.Revision - 1, records: records}, err
}

func (v *Voter) readCopied(after tuple.Revision, maxBytes int) ([]byte, tuple.Revision, error) {
	r, err := v.copiedRun(after)
	if err != nil {
		return nil, 0, err
	}
	found := run{after: after, last: after}
	found.extend(r, maxBytes)
	return found.records, found.last, nil
}

// sinceCopied is Since, for a time before the log's own records, which follow a revision.
func (v *Voter) sinceCopied(t tuple.Time, own tuple.Revision) (after tuple.Revision, whole bool, _ error) {
	pages := v.copiedPages()
	i := sort.Search(len(pages), func(i int) bool { return pages[i].Time >= t })
	if i == len(pages) {
		return own, i > 0, nil
	}
	encoded, err := v.trail.folder.Read(pages[i])
	if errors.Is(err, change.ErrTrimmed) {
		return pages[i].Next.Revision - 1, false, nil
	}
	records, decodeErr := change.DecodeRecords(encoded)
	if err := errors.Join(err, decodeErr); err != nil {
		return 0, false, err
	}
	earlier := sort.Search(len(records), func(j int) bool { return records[j].Time >= t })
	after = pages[i].After + tuple.Revision(earlier)
	return after, i > 0 || earlier > 0 || after == 0, nil
}
