package keyindex

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/platform/disk"
)

const (
	version = 2
	// The manifest is replaced by renaming a new one.
	manifestName    = "manifest"
	newManifestName = "manifest.new"
)

// manifest says which files are the index, and how far they reach. Any other file is left over from a crash.
type manifest struct {
	Version  int
	Secret   uint64
	Progress progress
	// NextFile and NextBlock are the first numbers that have not been used.
	NextFile, NextBlock uint64
	// Rows is in order of blocks.
	Rows   []rowFile
	Shards [shardCount]shardInfo
	Held   heldRanges
	// Pebble is set while older keys are in a database of version 1, and is that database's own progress.
	Pebble *pebbleProgress `cbor:",omitempty"`
}

type shardInfo struct {
	_           struct{} `cbor:",toarray"`
	Flushed     uint64
	Recent, Old *tableInfo
}

// names returns those of the files that the manifest needs, apart from Pebble's.
func (m *manifest) names() map[string]bool {
	names := map[string]bool{manifestName: true}
	for _, f := range m.Rows {
		names[f.name()] = true
	}
	for _, shard := range m.Shards {
		for _, t := range []*tableInfo{shard.Recent, shard.Old} {
			if t != nil {
				names[t.name()] = true
			}
		}
	}
	return names
}

// readManifest is given the names in the folder. It returns nil if no manifest has been written yet.
func (d *folder) readManifest(names []string) (*manifest, error) {
	encoded, err := disk.ReadChecked(d.fs, d.path(manifestName))
	switch {
	case err != nil:
		return nil, err
	case encoded == nil && (slices.Contains(names, manifestName) || slices.ContainsFunc(names, isDataFile)):
		return nil, fmt.Errorf("%w: their manifest is lost or damaged", disk.ErrCorrupt)
	case encoded == nil:
		return nil, nil
	}
	m := new(manifest)
	err = cbor.Unmarshal(encoded, m)
	switch {
	case m.Version > version:
		return nil, errNewerVersion(m.Version)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	}
	return m, nil
}

func errNewerVersion(found int) error {
	return fmt.Errorf("they are of version %d, but this program reads only up to version %d: upgrade it", found, version)
}

// writeManifest commits the files that the manifest names, whose contents must have been synced.
func (d *folder) writeManifest(m *manifest, hasNewFiles bool) error {
	encoded, err := cbor.Marshal(m)
	if err != nil {
		return err
	}
	file, err := disk.CreateChecked(d.fs, d.path(newManifestName), encoded)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if hasNewFiles { // A power cut could otherwise keep the new manifest without them.
		if err := disk.SyncDir(d.fs, d.dir); err != nil {
			return err
		}
	}
	if err := d.fs.Rename(d.path(newManifestName), d.path(manifestName)); err != nil {
		return err
	}
	return disk.SyncDir(d.fs, d.dir)
}

// removeUnused removes the files that a manifest on disk does not need.
func (d *folder) removeUnused(m *manifest) error {
	names, err := d.fs.List(d.dir)
	needed := m.names()
	for _, name := range names {
		if mayBePebbles := m.Pebble != nil && !isDataFile(name); needed[name] || mayBePebbles {
			continue
		}
		if info, statErr := d.fs.Stat(d.path(name)); statErr != nil || !info.IsDir() { // A mount has a lost+found.
			err = errors.Join(err, d.fs.Remove(d.path(name)))
		}
	}
	return err
}
