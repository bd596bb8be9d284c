package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// Until chooses a moment of a continuous backup, by its token or its time. The zero value is the last.
type Until struct {
	Token string
	Time  time.Time
	// AcceptTimes goes with Time. It goes by the times that changes bear, even where those may be wrong.
	AcceptTimes bool
}

// excludes reports whether a change comes after the moment.
func (u Until) excludes(c *trail.Change) bool {
	if u.Token != "" {
		return c.Revision() > token.RevisionOf(u.Token)
	}
	return !u.Time.IsZero() && c.Time.UTC().After(u.Time)
}

// Moment is what a restore brings back: a base, and any changes to it. All of it has been checked.
type Moment struct {
	// Rows is the number of relationships, or -1 if that is not known.
	Rows int
	// Time is zero for a backup of an early release.
	Time time.Time
	// Warnings tell the operator of damage that the moment does without, and of what it lacks besides rows.
	Warnings []string

	base base
	// moreDirs has the other parts of a divided backup that this machine restores.
	moreDirs []string
	lineage  token.Lineage
	schema   string
	// The moment holds the changes through end, from the files.
	end   tuple.Revision
	files continuous
	heritage
	// The changes through doubtedThrough may bear wrong times, even if they have no mark of that.
	doubtedThrough tuple.Revision
	// Those through unmarkedThrough come before the oldest base, and nothing shows their format.
	unmarkedThrough tuple.Revision
	// schemaChanged is set if the base's schema is not the moment's.
	schemaChanged bool
	baseSchema    string
}

// Open checks a backup of either kind, and finds a moment in it.
func (s Storage) Open(dir string, until Until) (*Moment, error) {
	return s.OpenPart(dir, until, loading.Member{})
}

// OpenPart is Open for one of the machines that share a restore. If there are several, the backup must be a divided one.
func (s Storage) OpenPart(dir string, until Until, machine loading.Member) (m *Moment, err error) {
	entries, err := s.list(dir)
	switch parts := partsIn(entries); {
	case errors.Is(err, syscall.ENOTDIR):
		return nil, fmt.Errorf("%s is a file; name the backup's directory", dir)
	case err != nil:
		return nil, fmt.Errorf("open the backup: %w", err)
	case len(parts) > 0:
		m, err = s.openDivided(dir, parts, machine)
	case machine.Of > 1:
		return nil, fmt.Errorf("%s has no parts, or was not divided; --part needs a backup that was taken with --part", dir)
	case hasEntry(entries, continuousFile):
		return s.openContinuous(dir, until)
	case hasChanges(entries):
		return nil, fmt.Errorf("%s lacks its %s, which says how far its changes must reach. To restore those that are there, "+
			`which may not be all, write {"format":%d} into that file`, dir, continuousFile, continuousFormat)
	default:
		if m, err = momentOf(base{in: s, dir: dir}); err == nil && m.base.Part.Of > 1 {
			return nil, fmt.Errorf("%s is only part %v of a backup; name the directory that it is in", dir, m.base.Part)
		}
	}
	if err != nil {
		return nil, err
	}
	if until != (Until{}) {
		return nil, fmt.Errorf("%s holds only one snapshot; --until needs a backup that was taken with --follow", dir)
	}
	m.chooseKeys(maxInheritedKeys, m.Time)
	return m, nil
}

// maxTimeAhead is as far as a cluster lets the log's time be ahead of its clocks.
const maxTimeAhead = 5 * time.Second

func isInFuture(c *trail.Change, now time.Time) bool {
	return !c.Time.UTC().Before(now.Add(maxTimeAhead))
}

func (s Storage) openContinuous(dir string, until Until) (*Moment, error) {
	c, err := s.listContinuous(dir)
	if err != nil {
		return nil, err
	}
	m, err := c.lastSoundBase(dir, until)
	if err != nil {
		return nil, errors.Join(c.damageAfter(0), err)
	}
	if len(c.changes) == 0 {
		return nil, fmt.Errorf("%s has no files of changes. The base %s can be restored by itself", dir, m.base.dir)
	}
	m.files, m.Rows = c, -1
	found := &search{Moment: m, until: until, now: time.Now().UTC(), last: m.base.position(), boundary: change.Boundary{At: tuple.TimeOf(until.Time)}}
	if err := found.run(); err != nil {
		return nil, errors.Join(c.damageAfter(m.base.revision), err)
	}
	if err := c.damageAfter(m.end); err != nil && until == (Until{}) { // That base was the last moment.
		return nil, found.advise(err)
	}
	for _, b := range c.damaged {
		m.Warnings = append(m.Warnings, fmt.Sprintf("The restore does not need a base that is damaged: %v.", b.damage))
	}
	if until == (Until{}) && m.Time.After(found.now.Add(maxTimeAhead)) {
		return nil, fmt.Errorf("the backup ends at %s, which is in the future, and lacks the grants and bans that expire by then. "+
			"If this machine's clock is right, the cluster's was wrong. Restore with --until %s --accept-times to end before that, "+
			"or with --until %s to keep the later writes, and then write what is lacking again",
			m.Time.UTC().Format(time.RFC3339Nano), found.now.Format(time.RFC3339), found.last.Token)
	}
	return m, nil
}

// lastSoundBase returns the moment of the last base that is sound and not too late. It sets aside any that it finds damaged.
func (c *continuous) lastSoundBase(dir string, until Until) (*Moment, error) {
	for _, b := range slices.Backward(slices.Clone(c.bases)) {
		if until.excludes(new(b.position())) {
			continue
		}
		m, err := momentOf(b)
		if err == nil || bucket.IsOutage(err) {
			return m, err
		}
		c.setAside(b.revision, err)
	}
	switch {
	case len(c.bases) > 0:
		return nil, fmt.Errorf("the backup begins later than that, at %s", c.bases[0].Time.Format(time.RFC3339Nano))
	case len(c.damaged) > 0:
		return nil, fmt.Errorf("%s has no sound base", dir)
	}
	return nil, fmt.Errorf("%s is not a finished backup: it has no base", dir)
}

func momentOf(b base) (_ *Moment, err error) {
	if b.Manifest, err = b.in.VerifyBackup(b.dir); err != nil {
		return nil, err
	}
	text, err := b.in.readFile(join(b.dir, schemaFile))
	if err != nil {
		return nil, err
	}
	m := &Moment{Rows: b.Relationships, Time: b.Time, base: b, schema: string(text), baseSchema: string(text), end: b.revision}
	if m.lineage, err = b.Lineage.Then(b.Snapshot); err != nil {
		return nil, fmt.Errorf("the snapshot in the backup's %s: %w", manifestFile, err)
	}
	m.heritage = heritage{keysAt: map[int64]int{}, clients: map[string]bool{}, lacksLoads: b.heritageFile() == "" && b.Part.Index == 0}
	return m, b.eachKey(func(c *trail.Change) error {
		m.noteKey(c)
		m.noteLoad(c)
		return nil
	})
}

var errReached = errors.New("the moment has been reached")

// each visits, in order, the changes of some files up to the moment.
func (m *Moment) each(files []changesFile, visit func(*trail.Change) error) error {
	for _, file := range files {
		if file.after >= m.end {
			break
		}
		end, err := file.read(func(chunk *trail.Chunk) error {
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
		}
		if err := cmp.Or(err, end.flaw); err != nil {
			return err
		}
	}
	if m.end > m.base.revision {
		return errors.New("the backup's changes were cut short while they were being restored")
	}
	return nil
}
