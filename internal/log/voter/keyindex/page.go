package keyindex

import (
	"encoding/binary"

	"quillhouse.example/pemba/internal/model/fault"
)

// pageRows is about how many rows one Page looks at.
const (
	pageRows   = 1 << 15
	pageBlocks = pageRows / 42
)

// errForeignPosition has the reader begin again.
var errForeignPosition = fault.Unavailable("the idempotency keys have been replaced or upgraded since their first page was read")

// pagePosition is where a reader of all the rows has reached. It reads those in Pebble first, and then the blocks in order.
type pagePosition struct {
	// secret tells the index apart from one that has replaced it.
	secret uint64
	// blocks are those that are left, of the ones that there were at the start.
	blocks blockRange
	// inPebble is empty once Pebble has been read.
	inPebble []byte
}

func (p pagePosition) encode() (b []byte) {
	for _, n := range []uint64{p.secret, p.blocks.first, p.blocks.end} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return append(b, p.inPebble...)
}

// decodePagePosition refuses a position of version 1, which has 20 bytes.
func decodePagePosition(b []byte) (p pagePosition, ok bool) {
	for _, n := range []*uint64{&p.secret, &p.blocks.first, &p.blocks.end} {
		if len(b) < 8 {
			return p, false
		}
		*n, b = binary.BigEndian.Uint64(b), b[8:]
	}
	p.inPebble = b
	return p, true
}

// page visits some rows from a position on, and returns the next position. That is empty at the start and at the end.
func (s *store) page(from []byte, visit func(Row)) (next []byte, _ error) {
	files, pebble, err := s.contents()
	if err != nil {
		return nil, err
	}
	p, ok := decodePagePosition(from)
	if len(from) == 0 {
		p = pagePosition{secret: s.secret, blocks: blocksOf(files), inPebble: generationKey(0)}
	} else if !ok || p.secret != s.secret {
		return nil, errForeignPosition
	}
	if pebble != nil && len(p.inPebble) > 0 {
		p.inPebble, err = pebble.page(p.inPebble, visit)
		err = s.excusePebble(err)
	} else {
		p.inPebble = nil
		p.blocks.first, err = s.scan(files, p.blocks, pageBlocks, visit)
	}
	if err != nil || (len(p.inPebble) == 0 && p.blocks.first >= p.blocks.end) {
		return nil, err
	}
	return p.encode(), nil
}
