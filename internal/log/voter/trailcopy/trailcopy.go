// Package trailcopy keeps the records that a voter has copied from another's archive, in files beside its log.
//
// Invariant: the pages hold consecutive records. They are added at the old end and dropped from it, so a copy that is
// interrupted or short of room has the newest. Nothing but the audit trail depends on them, and any may be lost.
package trailcopy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// Link names one record of one history.
type Link struct {
	Revision tuple.Revision
	Sum      uint32
}

// LinkTo names the first of some encoded records.
func LinkTo(revision tuple.Revision, records []byte) Link {
	return Link{revision, crc32.ChecksumIEEE(firstOf(records))}
}

func firstOf(records []byte) []byte {
	return records[:len(records)-len(change.SkipRecords(records, 1))]
}

// Page describes a file, which holds the records above After and before Next.
type Page struct {
	After tuple.Revision
	Next  Link
	// Time is that of its last record.
	Time      tuple.Time
	SizeBytes uint64
}

const nameFormat = "%d-%d-%d-%d-%d"

func (p Page) name() string {
	return fmt.Sprintf(nameFormat, p.After, p.Next.Revision, p.Next.Sum, p.Time, p.SizeBytes)
}

// PageOf describes encoded records, which must be those just before next.
func PageOf(encoded []byte, next Link) (Page, error) {
	records, err := change.DecodeRecords(encoded)
	if err != nil {
		return Page{}, err
	}
	after := next.Revision - 1 - tuple.Revision(len(records))
	if len(records) == 0 || records[0].Revision != after+1 {
		return Page{}, fmt.Errorf("a page of %d records does not end before revision %d", len(records), next.Revision)
	}
	return Page{After: after, Next: next, Time: records[len(records)-1].Time, SizeBytes: uint64(len(encoded))}, nil
}

// Folder is the pages in a directory. Loaded, Pages, OnDisk and Read may be called at any time,
// and the rest by one goroutine.
type Folder struct {
	FS  vfs.FS
	Dir string

	pages atomic.Pointer[[]Page]
	// suspect is set when a page is found damaged, until Trim has looked at them all.
	suspect atomic.Bool
}

// Pages returns the pages, oldest first. The slice must not be changed.
func (f *Folder) Pages() []Page {
	if pages := f.pages.Load(); pages != nil {
		return *pages
	}
	return nil
}

// Loaded reports whether Pages is what the directory holds.
func (f *Folder) Loaded() bool { return f.pages.Load() != nil }

// Load finds the pages, unless it has already, and removes any file that does not lead up to the newest.
func (f *Folder) Load() error {
	if f.Loaded() {
		return nil
	}
	pages, err := f.OnDisk()
	if err != nil {
		return err
	}
	first := max(len(pages)-1, 0)
	for first > 0 && pages[first-1].Next.Revision == pages[first].After+1 {
		first--
	}
	return f.keep(pages, first)
}

// OnDisk lists the pages that have a file, oldest first, even if they have been dropped.
func (f *Folder) OnDisk() (pages []Page, _ error) {
	names, err := f.FS.List(f.Dir)
	if disk.IgnoreNotExist(err) != nil {
		return nil, err
	}
	for _, name := range names {
		var p Page
		if _, err := fmt.Sscanf(name, nameFormat, &p.After, &p.Next.Revision, &p.Next.Sum, &p.Time, &p.SizeBytes); err == nil && name == p.name() {
			pages = append(pages, p)
		}
	}
	slices.SortFunc(pages, func(a, b Page) int { return cmp.Compare(a.After, b.After) })
	return pages, nil
}

// Read returns a page's records, or change.ErrTrimmed if its file is gone or damaged.
func (f *Folder) Read(p Page) ([]byte, error) {
	data, err := disk.ReadChecked(f.FS, f.path(p))
	if err != nil {
		return nil, err
	}
	if records, named := bytes.CutPrefix(data, []byte(p.name())); named {
		return records, nil
	}
	f.suspect.Store(true)
	return nil, change.ErrTrimmed
}

// First names the oldest record, and gives its time. There must be a page.
func (f *Folder) First() (Link, tuple.Time, error) {
	p := f.Pages()[0]
	encoded, err := f.Read(p)
	if err != nil {
		return Link{}, 0, err
	}
	records, err := change.DecodeRecords(firstOf(encoded))
	if err != nil {
		return Link{}, 0, err
	}
	return LinkTo(p.After+1, encoded), records[0].Time, nil
}

// Prepend saves a page that ends where the oldest begins.
func (f *Folder) Prepend(p Page, records []byte) error {
	if err := f.FS.MkdirAll(f.Dir, 0o700); err != nil {
		return err
	}
	file, err := disk.CreateChecked(f.FS, f.path(p), append([]byte(p.name()), records...))
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), disk.SyncDir(f.FS, f.Dir), disk.SyncDir(f.FS, f.FS.PathDir(f.Dir)))
	}
	if err != nil {
		return errors.Join(err, disk.IgnoreNotExist(f.FS.Remove(f.path(p))))
	}
	f.pages.Store(new(append([]Page{p}, f.Pages()...)))
	return nil
}

// NoteBeginning records that no voter has the records before one.
func (f *Folder) NoteBeginning(first Link) error {
	file, err := disk.CreateChecked(f.FS, f.beginningPath(), fmt.Append(nil, first))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), disk.SyncDir(f.FS, f.FS.PathDir(f.Dir)))
}

// BeginsAt reports whether a record is the last that NoteBeginning was given. A damaged note counts as none.
func (f *Folder) BeginsAt(first Link) (bool, error) {
	noted, err := disk.ReadChecked(f.FS, f.beginningPath())
	return string(noted) == fmt.Sprint(first), err
}

func (f *Folder) beginningPath() string { return f.Dir + ".beginning" }

// Trim drops the newest page that is damaged, ends before a time or takes the total past maxBytes, and all before it.
func (f *Folder) Trim(oldest tuple.Time, maxBytes uint64) error {
	pages, suspect := f.Pages(), f.suspect.Load()
	damaged := func(p Page) bool { return suspect && f.damaged(p) }
	first := len(pages)
	for ; first > 0; first-- {
		p := pages[first-1]
		if p.Time < oldest || p.SizeBytes > maxBytes || damaged(p) {
			break
		}
		maxBytes -= p.SizeBytes
	}
	if suspect {
		f.suspect.Store(false)
	}
	return f.keep(pages, first)
}

func (f *Folder) damaged(p Page) bool {
	_, err := f.Read(p)
	return errors.Is(err, change.ErrTrimmed)
}

// SizeBytes is what the pages take.
func (f *Folder) SizeBytes() (size uint64) {
	for _, p := range f.Pages() {
		size += p.SizeBytes
	}
	return size
}

// keep removes the pages before the first. If it cannot, the next Load finds them again.
func (f *Folder) keep(pages []Page, first int) error {
	f.pages.Store(new(pages[first:]))
	for _, p := range pages[:first] {
		if err := disk.IgnoreNotExist(f.FS.Remove(f.path(p))); err != nil {
			f.pages.Store(nil)
			return err
		}
	}
	return nil
}

func (f *Folder) path(p Page) string { return f.FS.PathJoin(f.Dir, p.name()) }
