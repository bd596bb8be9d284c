package archive

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// A continuous backup is a directory of bases, each an ordinary backup, and of files of changes. Each is named for the
// revision that it has, or begins after. One file's changes go on from the last one's, or else from a base.
const (
	continuousFormat = 1
	continuousFile   = "continuous.json"
	lockFile         = "lock"
	basePattern      = "base-%020d"
	changesPattern   = "changes-%020d"
	// finishedFile follows the manifest of a base in a bucket, so that a lost manifest does not pass
	// for an unfinished base.
	finishedFile = "finished"
	// These are renamed when they are whole.
	unfinishedBase = "unfinished-base"
	unfinishedFile = "unfinished"
)

func changesName(after tuple.Revision) string { return fmt.Sprintf(changesPattern, after) }

// continuous is what such a directory holds, oldest first.
type continuous struct {
	bases []base
	// damaged has the other bases, of which only the names can be trusted.
	damaged []base
	// unfinished has the bases in a bucket that were being written or removed.
	unfinished []base
	changes    []changesFile
	reached    progress
}

type base struct {
	Manifest
	in       Storage
	dir      string
	revision tuple.Revision
	damage   error
}

// position returns the base's snapshot as a change, for others to follow.
func (b base) position() trail.Change {
	return trail.Change{Token: b.Snapshot, Time: tuple.TimeOf(b.Time), Kind: change.Tick}
}

type changesFile struct {
	in        Storage
	path      string
	after     tuple.Revision
	sizeBytes int64
	version   string
	// startBytes is where reading begins, if what comes before is damaged and not needed.
	startBytes int64
}

// progress is the content of continuousFile. It names a change that is on the disk, with all before it, or none until
// the first base is whole. So files that end earlier are damaged, and a flaw after it is what a crash has left.
type progress struct {
	Format int       `json:"format"`
	Token  string    `json:"token,omitempty"`
	Time   time.Time `json:"time,omitzero"`
	Ahead  ahead     `json:"ahead,omitzero"`
	// MarkedAfter is the revision of a base with keys, which may have been removed. Later changes are of
	// format 5 or above, and so show any doubt about their times. Version 7 does not say.
	MarkedAfter tuple.Revision `json:"marked_after,omitzero"`
}

// ahead names the last change whose time was in the future by the follower's clock when it was saved. The log marks such
// changes only once the voters' clocks are put right, and the backup may have ended by then.
type ahead struct {
	Token string    `json:"token"`
	Time  time.Time `json:"time"`
}

func (p progress) revision() tuple.Revision { return token.RevisionOf(p.Token) }

func (p progress) save(in Storage, dir string) error {
	p.Format = continuousFormat
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return in.replaceFile(dir, continuousFile, bytes.NewReader(append(text, '\n')))
}

// shortfall reports files that end with an earlier change. The flaw that ends them may be nil.
func (p progress) shortfall(last *trail.Change, flaw error) error {
	return fmt.Errorf("the backup had reached %s, but its changes end at %s: %w", p.Time.Format(time.RFC3339Nano), timeText(last),
		cmp.Or(flaw, errors.New("the last file is missing or cut short")))
}

func timeText(c *trail.Change) string { return c.Time.UTC().Format(time.RFC3339Nano) }

// listContinuous fails with fs.ErrNotExist if the directory is no continuous backup.
func (s Storage) listContinuous(dir string) (c continuous, _ error) {
	text, err := s.readFile(join(dir, continuousFile))
	if err = cmp.Or(err, json.Unmarshal(text, &c.reached)); err != nil {
		return c, fmt.Errorf("read the backup's %s: %w", continuousFile, err)
	}
	if c.reached.Format != continuousFormat {
		return c, fmt.Errorf("the backup has format %d, and this release reads only %d; use a newer one", c.reached.Format, continuousFormat)
	}
	entries, err := s.list(dir)
	if err != nil {
		return c, err
	}
	for _, entry := range entries {
		path := join(dir, entry.Name)
		if revision, ok := revisionIn(entry.Name, basePattern); ok {
			manifest, err := s.readBaseManifest(path)
			switch {
			case bucket.IsOutage(err):
				return c, err
			case s.Bucket != nil && errors.Is(err, errUnfinished):
				c.unfinished = append(c.unfinished, base{dir: path, revision: revision})
			case err != nil:
				c.damaged = append(c.damaged, base{dir: path, revision: revision, damage: err})
			case token.RevisionOf(manifest.Snapshot) != revision:
				return c, fmt.Errorf("%s holds another snapshot than its name says; give it back its name", path)
			default:
				c.bases = append(c.bases, base{Manifest: manifest, in: s, dir: path, revision: revision})
			}
		} else if after, ok := revisionIn(entry.Name, changesPattern); ok {
			c.changes = append(c.changes, changesFile{in: s, path: path, after: after, sizeBytes: entry.SizeBytes, version: entry.Version})
		}
	}
	return c, nil
}

// readBaseManifest fails with errUnfinished only for a base that has not been finished, or is being removed.
func (s Storage) readBaseManifest(dir string) (Manifest, error) {
	m, err := s.readManifest(dir)
	if s.Bucket == nil || !errors.Is(err, errUnfinished) {
		return m, err
	}
	entries, listErr := s.list(dir)
	switch {
	case listErr != nil || !hasEntry(entries, finishedFile):
		return m, cmp.Or(listErr, err)
	case hasEntry(entries, manifestFile): // It has been finished meanwhile.
		return s.readManifest(dir)
	}
	return m, fmt.Errorf("%s has lost its %s", dir, manifestFile)
}

// hasChanges reports whether a directory holds a file of changes.
func hasChanges(entries []bucket.Entry) bool {
	return slices.ContainsFunc(entries, func(e bucket.Entry) bool {
		_, ok := revisionIn(e.Name, changesPattern)
		return ok
	})
}

func revisionIn(name, pattern string) (revision tuple.Revision, ok bool) {
	_, err := fmt.Sscanf(name, pattern, &revision)
	return revision, err == nil && name == fmt.Sprintf(pattern, revision)
}

// setAside counts the base of a revision among the damaged.
func (c *continuous) setAside(revision tuple.Revision, damage error) {
	if i := slices.IndexFunc(c.bases, func(b base) bool { return b.revision == revision }); i >= 0 {
		c.damaged = append(c.damaged, base{dir: c.bases[i].dir, revision: revision, damage: damage})
		c.bases = slices.Delete(c.bases, i, i+1)
	}
}

// damageAfter returns what is wrong with the bases after a revision.
func (c *continuous) damageAfter(revision tuple.Revision) (err error) {
	for _, b := range c.damaged {
		if b.revision > revision {
			err = errors.Join(err, b.damage)
		}
	}
	return err
}

// changesFrom returns the files that may hold changes after a revision.
func (c *continuous) changesFrom(revision tuple.Revision) []changesFile {
	later := slices.IndexFunc(c.changes, func(f changesFile) bool { return f.after > revision })
	if later < 0 {
		later = len(c.changes)
	}
	return c.changes[max(later-1, 0):]
}
