package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// Until chooses a moment of a continuous backup, by its token or its time. The zero value is the last.
type Until struct {
	Token string
	Time  time.Time
}

// excludes reports whether a change comes after the moment.
func (u Until) excludes(c *trail.Change) bool {
	return u.Token != "" && c.Revision() > token.RevisionOf(u.Token) || !u.Time.IsZero() && c.Time > tuple.TimeOf(u.Time)
}

// Moment is what a restore brings back: a base, and any changes to it. All of it has been checked.
type Moment struct {
	// Rows is the number of relationships, or -1 if that is not known.
	Rows int
	// Time is zero for a backup of an early release.
	Time time.Time
	// Torn says that the last changes were being written when the backup stopped, and are left out.
	Torn bool

	base    base
	lineage token.Lineage
	schema  string
	// The moment holds the changes through end, from the files. Those from the index inherited on go into the audit trail.
	end       tuple.Revision
	files     continuous
	inherited int
	// schemaChanged is set if the base's schema is not the moment's.
	schemaChanged bool
}

// Open checks a backup of either kind, and finds a moment in it.
func Open(dir string, until Until) (*Moment, error) {
	if _, err := os.Stat(filepath.Join(dir, continuousFile)); errors.Is(err, fs.ErrNotExist) {
		m, err := momentOf(base{dir: dir})
		if err == nil && until != (Until{}) {
			return nil, fmt.Errorf("%s holds only one snapshot; --until needs a backup that was taken with --follow", dir)
		}
		return m, err
	}
	c, err := listContinuous(dir)
	if err != nil {
		return nil, err
	}
	if len(c.bases) == 0 {
		return nil, fmt.Errorf("%s is not a finished backup: it has no base", dir)
	}
	usable := slices.DeleteFunc(slices.Clone(c.bases), func(b base) bool { return until.excludes(new(b.position())) })
	if len(usable) == 0 {
		return nil, fmt.Errorf("the backup begins later than that, at %s", c.bases[0].Time.Format(time.RFC3339Nano))
	}
	m, err := momentOf(usable[len(usable)-1])
	if err != nil {
		return nil, err
	}
	m.files, m.Rows = c, -1
	return m, m.advance(until)
}

func momentOf(b base) (_ *Moment, err error) {
	if b.Manifest, err = VerifyBackup(b.dir); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(b.dir, schemaFile))
	if err != nil {
		return nil, err
	}
	m := &Moment{Rows: b.Relationships, Time: b.Time, base: b, schema: string(text), end: b.revision}
	if m.lineage, err = b.Lineage.Then(b.Snapshot); err != nil {
		return nil, fmt.Errorf("the snapshot in the backup's %s: %w", manifestFile, err)
	}
	return m, nil
}

// The audit trail of a restored cluster gets the newest files that hold no more than this. At 20,000 writes a second
// it is over the five minutes for which an idempotency key is promised.
const (
	maxInheritedChanges = 8 << 20
	maxInheritedBytes   = 1 << 30
)

var errReached = errors.New("the moment has been reached")

// advance moves from the base to the chosen moment, and checks every file up to it.
func (m *Moment) advance(until Until) error {
	last := m.base.position()
	var next *trail.Change
	var reached tuple.Revision
	changes, sizes := make([]int, len(m.files.changes)), make([]int, len(m.files.changes))
	take := func(c *trail.Change) error {
		switch {
		case c.Revision() <= last.Revision():
		case until.excludes(c):
			next = c
			return errReached
		case !c.More:
			m.take(&last, c)
			last = *c
		}
		return nil
	}
	for i, file := range m.files.changes {
		// The follower begins a file at a base when the cluster no longer has the changes that lead there.
		if file.after <= m.files.bases[0].revision || file.after <= m.base.revision && m.files.hasBase(file.after) {
			reached = file.after
		}
		end, err := readChanges(file.path, func(chunk *trail.Chunk) (err error) {
			if token.RevisionOf(chunk.After) != reached {
				return fmt.Errorf("the backup lacks the changes between %s and %s, where %s begins",
					last.Time.UTC().Format(time.RFC3339Nano), chunk.Changes[0].Time.UTC().Format(time.RFC3339Nano), file.path)
			}
			for j := 0; err == nil && j < len(chunk.Changes); j++ {
				c := &chunk.Changes[j]
				if c.Kind == change.Write {
					changes[i], sizes[i] = changes[i]+1, sizes[i]+len(c.Updates)+len(c.Metadata)
				}
				err = take(c)
			}
			if !chunk.Last().More {
				reached = chunk.Last().Revision()
			}
			return err
		})
		if errors.Is(err, errReached) || until.Token != "" && last.Revision() == token.RevisionOf(until.Token) && reached >= last.Revision() {
			break
		}
		switch isLast := i == len(m.files.changes)-1; {
		case err != nil:
			return err
		case isLast && end.sealed:
			// A follower that is still running may have begun it since the directory was listed.
			if _, err := os.Stat(filepath.Join(filepath.Dir(file.path), changesName(reached))); err != nil {
				return errNextMissing(file.path)
			}
		default:
			m.Torn = isLast && end.torn // In another file, a lost frame shows as a gap before the next.
		}
	}
	m.inherited = len(changes)
	for count, size := 0, 0; m.inherited > 0 && count < maxInheritedChanges && size < maxInheritedBytes; {
		m.inherited--
		count, size = count+changes[m.inherited], size+sizes[m.inherited]
	}
	return m.settle(until, &last, next)
}

func (c continuous) hasBase(revision tuple.Revision) bool {
	return slices.ContainsFunc(c.bases, func(b base) bool { return b.revision == revision })
}

// take moves the moment from one change to the next.
func (m *Moment) take(last, c *trail.Change) {
	m.end, m.Time = c.Revision(), c.Time.UTC()
	if token.SameEpoch(last.Token, c.Token) {
		m.lineage = m.lineage.Through(m.end)
	} else if lineage, err := m.lineage.Then(c.Token); err == nil {
		m.lineage = lineage
	}
	if c.Kind == change.Schema {
		m.schema, m.schemaChanged = c.Schema, true
	}
}

// settle checks that the moment between two changes is the one that was asked for. There may be no next.
func (m *Moment) settle(until Until, last, next *trail.Change) error {
	asked := token.RevisionOf(until.Token)
	switch {
	case until == Until{}:
		return nil
	case asked == last.Revision():
		next = last
	case next == nil && (until.Token != "" || until.Time.After(m.Time)):
		return fmt.Errorf("the backup does not reach that far: it ends at %s, with the token %s; leave out --until to restore all of it",
			m.Time.Format(time.RFC3339Nano), last.Token)
	case next == nil:
		return nil
	}
	if until.Token != "" && !token.SameEpoch(until.Token, next.Token) {
		return errors.New("the token is not from the history that this backup holds")
	}
	// Checks may have been given tokens between the two, and those name the same data.
	if through := cmp.Or(asked, next.Revision()-1); through > m.end && token.SameEpoch(last.Token, next.Token) {
		m.lineage = m.lineage.Through(through)
	}
	return nil
}

// each visits, in order, the changes of some files up to the moment.
func (m *Moment) each(files []changesFile, visit func(*trail.Change) error) error {
	for _, file := range files {
		if file.after >= m.end {
			break
		}
		_, err := readChanges(file.path, func(chunk *trail.Chunk) error {
			for i := range chunk.Changes {
				c := &chunk.Changes[i]
				if c.Revision() > m.end {
					return errReached
				}
				if err := visit(c); err != nil {
					return err
				}
			}
			if last := chunk.Last(); last.Revision() == m.end && !last.More {
				return errReached
			}
			return nil
		})
		if errors.Is(err, errReached) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
