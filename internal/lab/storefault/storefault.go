// Package storefault holds what the simulation and package chaos know of a node's files: how to tell what work
// a node was doing on them, how to damage them, and how to turn them back into those of the last release.
//
// Every dir is a node's data folder.
package storefault

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/disk"
)

// Work is something that a store does with segments. It is named by a function that is on the stack meanwhile,
// so the store needs no hooks. A fault that waits for some work fails if it never sees it.
type Work string

// The kinds of work.
const (
	MergingBase   Work = "store.(*Store).mergeBase"
	MergingLayers Work = "store.(*Store).mergeImports"
	Staging       Work = "store.(*Store).Stage"
	Receiving     Work = "store.(*Store).Ingest"
	Sending       Work = "store.(*Store).Export"
	Migrating     Work = "store.(*Store).migrateShard"
	ReadingList   Work = "store.(*Store).Read"
)

// In reports whether a printed stack shows the work.
func (w Work) In(stack string) bool { return strings.Contains(stack, string(w)+"(") }

// IsSegment reports whether a path is a segment's.
func IsSegment(path string) bool { return strings.HasSuffix(path, ".segment") }

// Segments returns the paths of a node's segments.
func Segments(fs vfs.FS, dir string) (paths []string, _ error) {
	dir = fs.PathJoin(dir, "store", "segments")
	names, err := fs.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, fs.PathJoin(dir, name))
	}
	return paths, disk.IgnoreNotExist(err)
}

func setAsidePath(fs vfs.FS, dir string) string { return fs.PathJoin(dir, "store.corrupt") }

// WasSetAside reports whether the node has given up a store as corrupt. It then refills, so its answers would not show it.
func WasSetAside(fs vfs.FS, dir string) bool {
	_, err := fs.Stat(setAsidePath(fs, dir))
	return err == nil
}

// RemoveSetAside durably removes the store that the node has given up.
func RemoveSetAside(fs vfs.FS, dir string) error {
	folder, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(fs.RemoveAll(setAsidePath(fs, dir)), folder.Sync(), folder.Close())
}

// Damage is something that befalls one segment.
type Damage func(fs vfs.FS, path string, random *rand.Rand) error

// Strike damages each of a node's segments.
func (damage Damage) Strike(fs vfs.FS, dir string, random *rand.Rand) error {
	paths, err := Segments(fs, dir)
	if err == nil && len(paths) == 0 {
		return errors.New("the node has no segment to damage")
	}
	for _, path := range paths {
		err = errors.Join(err, disk.IgnoreNotExist(damage(fs, path, random))) // It may have been merged meanwhile.
	}
	return err
}

// Lose removes a segment. Only a node that opens its store can notice.
func Lose(fs vfs.FS, path string, _ *rand.Rand) error { return fs.Remove(path) }

// Shorten replaces a segment with a part of it. Only a node that opens its store can notice.
func Shorten(fs vfs.FS, path string, random *rand.Rand) error {
	data, err := disk.ReadFile(fs, path)
	if err != nil {
		return err
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data[:random.IntN(max(len(data), 1))])
	return errors.Join(err, file.Sync(), file.Close())
}

// Rot flips a bit near the start of each page, in place. That is seldom padding, and mostly an object's ID: the
// block stays well formed, and only its checksum shows that a list has gone.
func Rot(fs vfs.FS, path string, random *rand.Rand) error {
	const pageBytes, idBytes = 4 << 10, 16
	data, err := disk.ReadFile(fs, path)
	if err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for page := 0; page+idBytes <= len(data) && err == nil; page += pageBytes {
		at := page + random.IntN(idBytes)
		_, err = file.WriteAt([]byte{data[at] ^ 1<<random.IntN(8)}, int64(at))
	}
	return errors.Join(err, file.Sync(), file.Close())
}
