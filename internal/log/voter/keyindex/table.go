package keyindex

import (
	"encoding/binary"
	"errors"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/disk"
)

const (
	// A page is a checksum, a count and entries. On average it has usualEntries, so that about one in fifteen is full.
	pageBytes       = 2 << 10
	pageHeaderBytes = checksumBytes + 4
	entryBytes      = 8
	pageEntries     = (pageBytes - pageHeaderBytes) / entryBytes
	usualEntries    = pageEntries * 90 / 100
)

type page [pageBytes]byte

var pages = sync.Pool{New: func() any { return new(page) }}

func (p *page) count() int {
	return min(int(binary.LittleEndian.Uint32(p[checksumBytes:])), pageEntries)
}

func (p *page) at(i int) entry {
	return entry(binary.LittleEndian.Uint64(p[pageHeaderBytes+i*entryBytes:]))
}

// tableInfo describes a table, which is a file of one shard's entries, in order.
//
// Hashes are spread evenly, so the page of a hash is computed, and a table needs no memory. Each of the first Homes pages is
// the home of an equal range of hashes. An entry whose home is full is in the next page that had room.
type tableInfo struct {
	_                   struct{} `cbor:",toarray"`
	Number              uint64
	Count, Homes, Pages uint64
	// End is above the block of every entry.
	End uint64
}

func (t *tableInfo) name() string { return fileName(t.Number, tableSuffix) }

func (t *tableInfo) home(e entry) uint64 { return e.scaled(t.Homes) }

// table is an open table, which never changes. Nil is an empty one.
type table struct {
	tableInfo
	folder *folder
	file   vfs.File
	// users counts its shard, and the lookups that are reading it.
	users atomic.Int32
}

func (d *folder) openTable(info *tableInfo) (*table, error) {
	if info == nil {
		return nil, nil
	}
	if err := d.checkSize(info.name(), int64(info.Pages)*pageBytes); err != nil {
		return nil, err
	}
	file, err := d.fs.Open(d.path(info.name()), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	t := &table{tableInfo: *info, folder: d, file: file}
	return t.acquire(), nil
}

func (t *table) info() *tableInfo {
	if t == nil {
		return nil
	}
	return &t.tableInfo
}

func (t *table) count() uint64 {
	if t == nil {
		return 0
	}
	return t.Count
}

func (t *table) acquire() *table {
	if t != nil {
		t.users.Add(1)
	}
	return t
}

func (t *table) release() {
	if t != nil && t.users.Add(-1) == 0 {
		_ = t.file.Close() // It was only read.
	}
}

// prefetch has the kernel begin to read the page that appendMatches will need.
func (t *table) prefetch(wanted entry) {
	if t != nil {
		_ = t.file.Prefetch(int64(t.home(wanted))*pageBytes, pageBytes) // It only saves time.
	}
}

// appendMatches appends the entries that have the wanted one's hash.
func (t *table) appendMatches(matches []entry, wanted entry) ([]entry, error) {
	if t == nil {
		return matches, nil
	}
	p := pages.Get().(*page)
	defer pages.Put(p)
	for place := t.home(wanted); place < t.Pages; place++ {
		if err := t.folder.readChecked(t.file, t.Number, place, pageBytes, p[:]); err != nil {
			return nil, err
		}
		count := p.count()
		i := sort.Search(count, func(i int) bool { return p.at(i).hash() >= wanted.hash() })
		for ; i < count && p.at(i).hash() == wanted.hash(); i++ {
			matches = append(matches, p.at(i))
		}
		if i < pageEntries {
			break
		}
	}
	return matches, nil
}

// source returns entries in order, some at a time, and none at the end. They last until its next call.
type source func() ([]entry, error)

func sourceOf(entries []entry) source {
	return func() (next []entry, _ error) {
		next, entries = entries, nil
		return next, nil
	}
}

// scan returns a source that reads the table through a buffer.
func (t *table) scan(buffer *chunk) source {
	if t == nil {
		return sourceOf(nil)
	}
	entries := make([]entry, 0, pageEntries)
	var unread []byte
	var place uint64
	return func() ([]entry, error) {
		for entries = entries[:0]; len(entries) == 0 && place < t.Pages; place, unread = place+1, unread[pageBytes:] {
			if len(unread) == 0 {
				unread = buffer[:min((t.Pages-place)*pageBytes, chunkBytes)]
				if err := t.folder.readChecked(t.file, t.Number, place, pageBytes, unread); err != nil {
					return nil, err
				}
			}
			p := (*page)(unread)
			entries = entries[:p.count()]
			for i := range entries {
				entries[i] = p.at(i)
			}
		}
		return entries, nil
	}
}

// merge passes on the entries of two sources in order, in runs. It is quickest if the second has most of them.
func merge(few, many source, emit func([]entry)) error {
	var a, b []entry
	for {
		var errA, errB error
		if len(a) == 0 {
			a, errA = few()
		}
		if len(b) == 0 {
			b, errB = many()
		}
		switch {
		case errA != nil || errB != nil:
			return errors.Join(errA, errB)
		case len(a)+len(b) == 0:
			return nil
		case len(a) == 0 || len(b) == 0:
			emit(a)
			emit(b)
			a, b = nil, nil
		}
		for len(a) > 0 && len(b) > 0 {
			before := 0
			for before < len(b) && b[before] < a[0] {
				before++
			}
			emit(b[:before])
			if b = b[before:]; len(b) > 0 {
				emit(a[:1])
				a = a[1:]
			}
		}
	}
}

// tableWriter fills a table's pages. It keeps its first error.
type tableWriter struct {
	tableInfo
	folder *folder
	file   vfs.File
	// live is the blocks that still exist. Entries of other blocks are left out.
	live blockRange
	// buffer holds the page being filled, which has filled entries, and before it the pages that have yet to be written.
	buffer *chunk
	filled int
	err    error
}

const chunkPages = chunkBytes / pageBytes

func (w *tableWriter) page() *page { return (*page)(w.buffer[w.Pages%chunkPages*pageBytes:]) }

func (w *tableWriter) add(entries []entry) {
	p := w.page()
	for _, e := range entries {
		if _, ok := e.newestIn(w.live); !ok {
			continue
		}
		for w.filled == pageEntries || w.Pages < w.home(e) {
			w.endPage()
			p = w.page()
		}
		binary.LittleEndian.PutUint64(p[pageHeaderBytes+w.filled*entryBytes:], uint64(e))
		w.filled++
	}
}

func (w *tableWriter) endPage() {
	p := w.page()
	binary.LittleEndian.PutUint32(p[checksumBytes:], uint32(w.filled))
	clear(p[pageHeaderBytes+w.filled*entryBytes:])
	w.folder.setChecksum(p[:], w.Number, w.Pages)
	w.Count, w.Pages, w.filled = w.Count+uint64(w.filled), w.Pages+1, 0
	if w.Pages%chunkPages == 0 {
		w.write(chunkPages)
	}
}

func (w *tableWriter) write(pages uint64) {
	if w.err == nil && pages > 0 {
		_, w.err = w.file.Write(w.buffer[:pages*pageBytes])
		w.folder.rest()
	}
}

// tableBytes is about the size of a table of so many entries.
func tableBytes(count uint64) int64 { return int64(count/usualEntries+1) * pageBytes }

// writeTable merges fewCount entries with those of a table, into a durable new table.
func (d *folder) writeTable(number uint64, few source, fewCount uint64, many *table, live blockRange) (*table, error) {
	w := &tableWriter{folder: d, live: live, buffer: chunks.Get().(*chunk)}
	w.Number, w.Homes, w.End = number, uint64(tableBytes(fewCount+many.count())/pageBytes), live.end
	input := chunks.Get().(*chunk)
	defer chunks.Put(input)
	defer chunks.Put(w.buffer)
	var err error
	if w.file, err = d.create(w.name(), disk.CompactionCategory); err != nil {
		return nil, err
	}
	err = merge(few, many.scan(input), w.add)
	for w.filled > 0 || w.Pages < w.Homes {
		w.endPage()
	}
	w.write(w.Pages % chunkPages)
	if err := errors.Join(err, w.err, w.file.Sync(), w.file.Close()); err != nil {
		return nil, err
	}
	return d.openTable(&w.tableInfo)
}
