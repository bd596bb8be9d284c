// Package storefault holds what the simulation and package chaos know of a node's files: how to tell what work
// a node was doing on them, how to damage them, and how to turn them back into those of the last release.
//
// Every dir is a node's data folder.
package storefault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Work is something that a store does with its files. It is named by a function that is on the stack meanwhile,
// so the store needs no hooks. A fault that waits for some work fails if it never sees it.
type Work string

// The kinds of work.
const (
	MergingBase   Work = "store.(*merger).mergeBase"
	MergingLayers Work = "store.(*merger).mergeImports"
	Joining       Work = "store.(*merger).join"
	Staging       Work = "store.(*staging).Stage"
	Receiving     Work = "store.(*Store).Ingest"
	Sending       Work = "store.(*Store).Export"
	Migrating     Work = "store.(*migration).migrateShard"
	Saving        Work = "store.(*Store).Sync"
	ReadingList   Work = "store.(*Store).Read"
)

// In reports whether a printed stack shows the work.
func (w Work) In(stack string) bool { return strings.Contains(stack, string(w)+"(") }

// IsSegment reports whether a path is a segment's.
func IsSegment(path string) bool { return strings.HasSuffix(path, ".segment") }

// IsHistory reports whether a path is that of a file of the history.
func IsHistory(path string) bool { return strings.HasSuffix(path, ".history") }

// IsDelta reports whether a path is that of a file of the delta.
func IsDelta(path string) bool { return strings.HasSuffix(path, ".rows") }

// Files returns the paths of one kind of a node's files.
type Files func(fs vfs.FS, dir string) ([]string, error)

// Segments returns the paths of a node's segments.
func Segments(fs vfs.FS, dir string) ([]string, error) {
	return pathsIn(fs, fs.PathJoin(dir, "store", "segments"), IsSegment)
}

// History returns the paths of the files of a node's history.
func History(fs vfs.FS, dir string) ([]string, error) {
	return pathsIn(fs, fs.PathJoin(dir, "store", "segments"), IsHistory)
}

// Delta returns the paths of the files of a node's delta.
func Delta(fs vfs.FS, dir string) ([]string, error) {
	return pathsIn(fs, fs.PathJoin(dir, "store", "delta"), IsDelta)
}

func pathsIn(fs vfs.FS, dir string, selected func(string) bool) (paths []string, _ error) {
	names, err := fs.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if selected(name) {
			paths = append(paths, fs.PathJoin(dir, name))
		}
	}
	return paths, disk.IgnoreNotExist(err)
}

// Watch returns what waits until a node on a real disk has begun n more such files than it has now, and
// reports false if the context ends first.
func (files Files) Watch(dir string) (await func(ctx context.Context, n int) bool) {
	seen := map[string]bool{}
	look := func() int {
		paths, _ := files(vfs.Default, dir) // The next look may do better.
		for _, path := range paths {
			seen[path] = true
		}
		return len(seen)
	}
	before := look()
	return func(ctx context.Context, n int) bool {
		for look() < before+n {
			if !pause.For(ctx, time.Millisecond) {
				return false
			}
		}
		return true
	}
}

// AwaitDelta waits until a node on a real disk begins, extends or removes a file of its delta, and reports false if the context ends first.
func AwaitDelta(ctx context.Context, dir string) bool {
	look := func() (sizes []int64) {
		paths, _ := Delta(vfs.Default, dir) // The next look may do better.
		for _, path := range paths {
			if info, err := vfs.Default.Stat(path); err == nil {
				sizes = append(sizes, info.Size())
			}
		}
		return sizes
	}
	for before := look(); slices.Equal(look(), before); {
		if !pause.For(ctx, time.Millisecond) {
			return false
		}
	}
	return true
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

// Damage is something that befalls one file.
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
	return replace(fs, path, data[:random.IntN(max(len(data), 1))])
}

// SwapFor returns the damage that puts a sound segment, the oldest of another node's, in the place of one. Only a
// node that opens its store can notice.
func SwapFor(from vfs.FS, dir string) (Damage, error) {
	paths, err := Segments(from, dir)
	if len(paths) == 0 {
		return nil, errors.Join(errors.New("the node has no segment to give"), err)
	}
	sound, err := disk.ReadFile(from, slices.MinFunc(paths, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }))
	return func(fs vfs.FS, path string, _ *rand.Rand) error { return replace(fs, path, sound) }, err
}

func replace(fs vfs.FS, path string, data []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// RotRecords flips a bit in the first record of each page, in place. A node that used it would give wrong answers.
func RotRecords(fs vfs.FS, path string, random *rand.Rand) error {
	const idBytes = 16
	return rot(fs, path, random, func([]byte) int { return random.IntN(idBytes) })
}

// RotChecksums flips a bit in the last byte before each page's padding, in place. The records stay well formed,
// so a node notices only if it verifies what it reads.
func RotChecksums(fs vfs.FS, path string, random *rand.Rand) error {
	return rot(fs, path, random, func(page []byte) int { return max(len(bytes.TrimRight(page, "\x00"))-1, 0) })
}

func rot(fs vfs.FS, path string, random *rand.Rand, choose func(page []byte) int) error {
	const pageBytes = 4 << 10
	data, err := disk.ReadFile(fs, path)
	if err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for page := 0; page+pageBytes <= len(data) && err == nil; page += pageBytes {
		at := page + choose(data[page:page+pageBytes])
		_, err = file.WriteAt([]byte{data[at] ^ 1<<random.IntN(8)}, int64(at))
	}
	return errors.Join(err, file.Sync(), file.Close())
}
