package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// A restored cluster inherits the trail of the newest files, until they pass these limits. At 20,000 writes a second that is
// nearly seven minutes.
const (
	maxInheritedChanges = 8 << 20
	maxInheritedBytes   = 1 << 30
)

// search moves a Moment from its base to where it was asked to be, and checks every file up to there.
type search struct {
	*Moment
	until Until
	now   time.Time
	// last is the last change that the moment holds, and next the one after it, once that has been read.
	last trail.Change
	next *trail.Change
	// read is the revision of the last whole change that has been read, which may be before the base.
	read tuple.Revision
	// unbrokenSince is the time from which no change is missing.
	unbrokenSince tuple.Time
	// tallies has one for each file that has been read.
	tallies []tally
	// boundary is at the time that was asked for, if any. It has had the changes through the revision noted.
	boundary change.Boundary
	noted    tuple.Revision
}

// tally counts what a file would add to a restored cluster's trail.
type tally struct{ changes, sizeBytes int }

func (s *search) run() error {
	for i, file := range s.files.changes {
		if file.after != s.read && s.mayFollowGap(file) {
			s.read, s.trailAfter, s.unbrokenSince = file.after, file.after, 0
		}
		s.tallies = append(s.tallies, tally{})
		err := s.readFile(i)
		if errors.Is(err, errReached) {
			break
		}
		if bucket.IsOutage(err) {
			return err
		}
		if err != nil {
			return s.advise(err)
		}
	}
	if err := s.findDoubts(); err != nil {
		return err
	}
	s.chooseTrail()
	s.chooseKeys(maxInheritedKeys, s.followedSince())
	return s.settle()
}

// advise adds to a report of damage what can be restored all the same.
func (s *search) advise(damage error) error {
	if s.read < s.base.revision {
		return fmt.Errorf("%w. That is before the base %s. Move the earlier bases and the files of changes before %s out of the directory, "+
			"or restore that base by itself", damage, s.base.dir, s.files.changesFrom(s.base.revision)[0].path)
	}
	return fmt.Errorf("%w. To restore what comes before that, and lose the rest, add --until %s", damage, s.last.Token)
}

func (s *search) readFile(i int) error {
	file := s.files.changes[i]
	end, err := file.read(func(chunk *trail.Chunk) (err error) {
		if token.RevisionOf(chunk.After) != s.read {
			return fmt.Errorf("the backup lacks the changes that lead up to %s, in %s", timeText(&chunk.Changes[0]), file.path)
		}
		for j := 0; err == nil && j < len(chunk.Changes); j++ {
			s.tallies[i].count(&chunk.Changes[j])
			err = s.take(&chunk.Changes[j])
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case end.flaw != nil && s.stepOver(i, end):
		return s.readFile(i)
	case i < len(s.files.changes)-1:
		return end.flaw
	case s.read < s.files.reached.revision():
		return s.files.reached.shortfall(&s.last, end.flaw)
	}
	return nil
}

// stepOver moves the start of the first file past a flaw, if that has cost only changes from before the oldest base.
// A base is taken in the middle of a file, so those cannot be moved away as earlier files can.
func (s *search) stepOver(i int, end fileEnd) bool {
	oldest := s.files.bases[0].revision
	if i > 0 || s.files.changes[i].after >= oldest {
		return false
	}
	rest, wholeAfter, found := s.files.changes[i].pastFlaw(end.flawAt, s.read)
	if !found || wholeAfter > oldest {
		return false
	}
	s.files.changes[i], s.read, s.trailAfter, s.unbrokenSince = rest, rest.after, wholeAfter, 0
	s.Warnings = append(s.Warnings, fmt.Sprintf("The audit trail lacks some changes from before the base: %v.", end.flaw))
	return true
}

// mayFollowGap reports whether the moment can do without the changes just before a file. Those before the oldest base
// are removed. And the follower begins a file at a new base when the cluster no longer has the changes that lead there.
func (s *search) mayFollowGap(file changesFile) bool {
	atEarlierBase := file.after <= s.base.revision &&
		slices.ContainsFunc(slices.Concat(s.files.bases, s.files.damaged), func(b base) bool { return b.revision == file.after })
	return atEarlierBase || file.after <= s.files.bases[0].revision
}

func (t *tally) count(c *trail.Change) {
	if c.Kind == change.Write {
		t.changes++
		t.sizeBytes += len(c.Updates) + len(c.Metadata)
	}
}

// take moves the moment past a change, or returns errReached.
func (s *search) take(c *trail.Change) (err error) {
	revision := c.Revision()
	s.noteAhead(c)
	if revision > s.read { // The Tick that begins a file only repeats a position.
		s.noteTime(c)
	}
	if revision > s.end {
		if len(c.Lineage) > 0 {
			if s.lineage, err = token.Lineage(c.Lineage).Then(c.Token); err != nil {
				return err
			}
		}
		if s.until.excludes(c) {
			s.next = c
			return errReached
		}
	}
	if c.More {
		return nil
	}
	s.read, s.unbrokenSince = revision, cmp.Or(s.unbrokenSince, c.Time)
	if s.noteLoad(c); s.base.addsKey(c) {
		s.noteKey(c)
	}
	if revision > s.end {
		s.last, s.end, s.Time = *c, revision, c.Time.UTC()
		if c.Kind == change.Schema {
			s.schema, s.schemaChanged = c.Schema, true
		}
		if c.Kind == change.Import && c.Load == (loading.ID{}) && !s.base.hasKeys() { // A node of the fifth release may have sent it.
			s.lacksLoads = true
		}
	}
	if s.until.Token != "" && revision == token.RevisionOf(s.until.Token) {
		return errReached
	}
	return nil
}

func (s *search) noteTime(c *trail.Change) {
	if s.until.Time.IsZero() {
		return
	}
	if s.noted < s.read {
		s.boundary.NoteUnknown(min(c.Time, tuple.TimeOf(s.base.Time)), c.Latest)
	}
	s.boundary.Note(c.Kind, c.Time, c.Latest)
	s.noted = c.Revision()
}

// noteAhead notes a change that shows that the log's time was ahead: of the voters' clocks, or of this machine's.
func (s *search) noteAhead(c *trail.Change) {
	if c.Latest != change.Ahead && !isInFuture(c, s.now) {
		return
	}
	s.doubtedThrough = max(s.doubtedThrough, c.Revision())
	if c.Time > s.boundary.At {
		s.boundary.Note(c.Kind, c.Time, change.Ahead)
	}
}

// findDoubts looks past the moment for what casts doubt on the times until then.
func (s *search) findDoubts() error {
	// A base has keys from format.Level5 on, and the follower takes such a base as soon as it can.
	if !s.base.hasKeys() {
		s.doubtedThrough = s.end
		s.boundary.NoteUnmarked()
	} else if first := slices.IndexFunc(s.files.bases, base.hasKeys); first > 0 {
		s.doubtedThrough = max(s.doubtedThrough, s.files.bases[first].revision)
	}
	oldest := s.files.bases[0].revision
	s.unmarkedThrough = min(cmp.Or(s.files.reached.MarkedAfter, oldest), oldest)
	if seen := s.files.reached.Ahead; seen.Token != "" {
		s.noteAhead(&trail.Change{Token: seen.Token, Time: tuple.TimeOf(seen.Time), Latest: change.Ahead})
	}
	if s.until == (Until{}) {
		return nil
	}
	for _, file := range s.files.changesFrom(s.read) {
		_, err := file.read(func(chunk *trail.Chunk) error {
			for i := range chunk.Changes {
				s.noteAhead(&chunk.Changes[i])
			}
			return nil
		})
		if bucket.IsOutage(err) { // The moment does not need these, so it is not refused for their damage.
			return err
		}
	}
	return nil
}

// followedSince returns the time from which the moment has every change.
func (s *search) followedSince() time.Time {
	if s.read < s.base.revision || s.unbrokenSince == 0 {
		return s.base.Time
	}
	return s.unbrokenSince.UTC()
}

func (s *search) chooseTrail() {
	var later tally
	for i, t := range slices.Backward(s.tallies) {
		if later.changes >= maxInheritedChanges || later.sizeBytes >= maxInheritedBytes {
			s.trailAfter = max(s.trailAfter, s.files.changes[i+1].after)
		}
		later = tally{later.changes + t.changes, later.sizeBytes + t.sizeBytes}
	}
}

// settle checks that the moment is the one that was asked for, and decides which tokens it holds.
func (s *search) settle() error {
	asked, through := token.RevisionOf(s.until.Token), s.end
	switch {
	case asked == 0 && s.until.Time.Equal(s.Time): // It must be the same moment once the backup has grown.
	case s.next != nil:
		// Checks may have been given tokens between the two changes, and those name the same data.
		through = cmp.Or(asked, s.next.Revision()-1)
	case asked > s.end || s.until.Time.After(s.Time):
		return fmt.Errorf("the backup does not reach that far: it ends at %s, with the token %s; leave out --until to restore all of it",
			timeText(&s.last), s.last.Token)
	}
	doubt := s.boundary.Check("The last change that bears a time until then has the token " + s.last.Token + ", so give --until that token or another")
	if doubt != nil && !s.until.Time.IsZero() && !s.until.AcceptTimes {
		return doubt
	}
	s.lineage = s.lineage.Through(through)
	if !s.lineage.Holds(s.last.Token) {
		return errors.New("the backup's changes are of another history than its base, so its files have been mixed with another backup's")
	}
	if s.until.Token != "" && !s.lineage.Holds(s.until.Token) {
		return errors.New("the token is not from the history that this backup holds")
	}
	return nil
}
