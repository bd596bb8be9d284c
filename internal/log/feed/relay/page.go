package relay

import (
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/invariants"
)

const (
	// pageBytes holds any batch but that of one large record.
	pageBytes = message.BatchBytes
	// sparePages wait to be filled again.
	sparePages = 2
)

// page holds the records of consecutive batches, end to end.
type page struct {
	bytes []byte
	// holders counts its batches in the window, its borrowers, and the pool while that fills it.
	holders int
	// kept is set once a reader may keep a part of it for any time. Only the collector then frees it.
	kept bool
}

// pagePool lets a node receive the log without making garbage. Its window's lock guards it, and its pages.
type pagePool struct {
	filling *page
	spare   []*page
}

// copyIn moves a batch's records to a page, which the batch then holds.
func (p *pagePool) copyIn(b *Batch) {
	if full := p.filling; full != nil && len(full.bytes)+len(b.Records) > pageBytes {
		b.paddingBytes, p.filling = pageBytes-len(full.bytes), nil
		p.release(full)
	}
	if p.filling == nil {
		p.filling = p.take()
	}
	start := len(p.filling.bytes)
	p.filling.bytes = append(p.filling.bytes, b.Records...)
	p.filling.holders++
	b.Records, b.page = p.filling.bytes[start:], p.filling
}

func (p *pagePool) take() *page {
	last := len(p.spare) - 1
	if last < 0 {
		return &page{bytes: make([]byte, 0, pageBytes), holders: 1}
	}
	taken := p.spare[last]
	p.spare, taken.bytes, taken.holders = p.spare[:last], taken.bytes[:0], 1
	return taken
}

// release ends one hold on a page, which may be nil.
func (p *pagePool) release(held *page) {
	if held == nil {
		return
	}
	held.holders--
	if invariants.Enabled {
		invariants.Assert(held.holders >= 0, "a page of the log has been released too often")
	}
	if held.holders == 0 && !held.kept && len(p.spare) < sparePages {
		invariants.Poison(held.bytes)
		p.spare = append(p.spare, held)
	}
}
