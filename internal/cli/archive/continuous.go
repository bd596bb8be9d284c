package archive

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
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
	// These are renamed when they are whole.
	unfinishedBase = "unfinished-base"
	unfinishedFile = "unfinished"
)

func changesName(after tuple.Revision) string { return fmt.Sprintf(changesPattern, after) }

// continuous is what such a directory holds, oldest first.
type continuous struct {
	bases   []base
	changes []changesFile
}

type base struct {
	Manifest
	dir      string
	revision tuple.Revision
}

// position returns the base's snapshot as a change, for others to follow.
func (b base) position() trail.Change {
	return trail.Change{Token: b.Snapshot, Time: tuple.TimeOf(b.Time), Kind: change.Tick}
}

type changesFile struct {
	path      string
	after     tuple.Revision
	sizeBytes int64
}

type formatFile struct {
	Format int `json:"format"`
}

// listContinuous fails with fs.ErrNotExist if the directory is no continuous backup.
func listContinuous(dir string) (c continuous, _ error) {
	var marked formatFile
	text, err := os.ReadFile(filepath.Join(dir, continuousFile))
	if err = cmp.Or(err, json.Unmarshal(text, &marked)); err != nil {
		return c, fmt.Errorf("read the backup's %s: %w", continuousFile, err)
	}
	if marked.Format != continuousFormat {
		return c, fmt.Errorf("the backup has format %d, and this release reads only %d; use a newer one", marked.Format, continuousFormat)
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return c, err
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if revision, ok := revisionIn(entry.Name(), basePattern); ok {
			manifest, err := readManifest(path)
			if err != nil {
				return c, err
			}
			c.bases = append(c.bases, base{Manifest: manifest, dir: path, revision: revision})
		} else if after, ok := revisionIn(entry.Name(), changesPattern); ok {
			info, err := entry.Info()
			if err != nil {
				return c, err
			}
			c.changes = append(c.changes, changesFile{path: path, after: after, sizeBytes: info.Size()})
		}
	}
	return c, nil
}

func revisionIn(name, pattern string) (revision tuple.Revision, ok bool) {
	_, err := fmt.Sscanf(name, pattern, &revision)
	return revision, err == nil && name == fmt.Sprintf(pattern, revision)
}

// changesFrom returns the files that may hold changes after a revision.
func (c continuous) changesFrom(revision tuple.Revision) []changesFile {
	later := slices.IndexFunc(c.changes, func(f changesFile) bool { return f.after > revision })
	if later < 0 {
		later = len(c.changes)
	}
	return c.changes[max(later-1, 0):]
}
