package write

import (
	"hash/crc32"
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// bookmarks remembers where this node's last few partial deletions stopped, for the clients that send no cursor.
// Like Deletion.After, a bookmark only saves time.
type bookmarks [64]atomic.Pointer[bookmark]

type bookmark struct {
	filter string
	after  replica.Cursor
}

func (b *bookmarks) place(filter string) *atomic.Pointer[bookmark] {
	return &b[crc32.ChecksumIEEE([]byte(filter))%uint32(len(b))]
}

func (b *bookmarks) of(f tuple.Filter) replica.Cursor {
	filter := f.String()
	if kept := b.place(filter).Load(); kept != nil && kept.filter == filter {
		return kept.after
	}
	return ""
}

// markEnd notes where a deletion that has committed stopped. A complete one leaves the start.
func (w *Writer) markEnd(m *matches) {
	next := bookmark{filter: m.filter.String()}
	if m.more && len(m.found) > 0 {
		next.after = w.graph.CursorAfter(m.filter, m.found[len(m.found)-1].Key)
	}
	if next.after != m.after {
		w.bookmarks.place(next.filter).Store(&next)
	}
}
