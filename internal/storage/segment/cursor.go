package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/row"
)

var errMalformed = fmt.Errorf("%w: a segment has a malformed record", disk.ErrCorrupt)

// Cursor reads a segment's rows in order. It is for one goroutine, which must keep the segment open.
type Cursor struct {
	segment *Segment
	blocks  blockReader
	err     error

	// table is nil unless the cursor is at a row. It is the segment's table with the given number.
	table         *Table
	number, block int
	// endBlock, unless it is zero, is the block of the table at which the cursor ends without reading it.
	endBlock int
	// records is what follows the record in its block, and rows what follows the row in its record.
	records, record, rows record
	anchor                ident.ID
	state                 rowState
	// peer is the row's, still packed.
	peer, payload []byte
	// starts is the memory of bisect.
	starts []record
	// text is that of the block at textOffset, unless it is empty.
	text       []byte
	textOffset int64

	// key is the position or, in the history, the version's key. name is empty in a record of deletions.
	key, value, name []byte
	// These are the lengths of the key up to the peer and up to the version, and of the value up to the payload.
	runEnd, positionEnd, nameEnd int
	// spelledRun is the run that the key has, or zero if it does not yet have the record's anchor.
	spelledRun int
}

// Reset points the cursor at a segment, or at none. It keeps its memory.
func (c *Cursor) Reset(s *Segment) {
	c.segment, c.table, c.err, c.text, c.endBlock = s, nil, nil, c.text[:0], 0
	c.blocks.forget()
}

// HeldBytes returns the size of the buffers that Reset keeps.
func (c *Cursor) HeldBytes() int { return cap(c.blocks.buffer) + cap(c.text) + cap(c.value) }

// LimitReadAhead keeps what the cursor reads at once, and so its memory, to so many bytes or to one block.
func (c *Cursor) LimitReadAhead(sizeBytes int) { c.blocks.limit = max(int64(sizeBytes), 1) }

// Valid reports whether the cursor is at a row. If not, it has passed the last or met an error.
func (c *Cursor) Valid() bool { return c.table != nil }

// Err returns the error that ended the cursor, if any.
func (c *Cursor) Err() error { return c.err }

// Position returns the row's position. It is valid until the cursor moves, and so is Value.
func (c *Cursor) Position() row.Position { return c.key[:c.positionEnd] }

// Value returns the row's value.
func (c *Cursor) Value() []byte { return c.value }

// Anchor returns the ID of the row's anchor.
func (c *Cursor) Anchor() ident.ID { return c.anchor }

// Revision returns the revision that the row was added with.
func (c *Cursor) Revision() tuple.Revision { return c.state.revision }

// Until returns the revision that replaced the row, or zero unless the segment is of the history.
func (c *Cursor) Until() tuple.Revision { return c.state.until }

func (c *Cursor) stop(err error) bool {
	c.table, c.err = nil, err
	return false
}

// Next moves a valid cursor to the next row, and reports whether there is one.
func (c *Cursor) Next() bool { return c.advance() && c.spell() }

// advance is Next, but leaves the position and the value to spell.
func (c *Cursor) advance() bool { return (len(c.rows.bytes) > 0 || c.nextRecord()) && c.parseRow() }

// Seek moves to the first row at or after a key, and reports whether there is one. The key may be a
// part of a position or, in the history, a version's.
func (c *Cursor) Seek(key []byte) bool {
	if c.err != nil {
		return false
	}
	tables := c.segment.Tables
	table := key
	if n := row.TableLen(key); n > 0 {
		table = key[:n]
	}
	number, found := c.segment.findTable(table)
	if number == len(tables) {
		return c.stop(nil)
	}
	if !found {
		return c.enter(number, 0)
	}
	var padded [row.IDBytes]byte
	copy(padded[:], key[len(table):])
	sought := row.ReadID(padded[:])
	first, last := tables[number].rows.span(sought.Hi)
	// An anchor of many blocks is searched by their first rows.
	block := first + sort.Search(last-first, func(i int) bool {
		return c.err != nil || bytes.Compare(c.firstRow(number, first+i+1), key) > 0
	})
	if c.err != nil {
		return false
	}
	if onward := c.Valid() && c.number == number && c.block == block && bytes.Compare(c.key, key) <= 0; !onward && !c.enter(number, block) {
		return false
	}
	if c.anchor.Hi < sought.Hi {
		c.bisect(sought.Hi)
		for c.Valid() && c.nextRecord() && c.number == number && c.anchor.Hi < sought.Hi {
		}
		if !c.Valid() || !c.readRow() {
			return false
		}
	}
	for bytes.Compare(c.key, key) < 0 && c.Next() {
	}
	return c.Valid()
}

// bisectStride is how far apart the records are that bisect chooses among. Noting each would cost more than hashing a few.
const bisectStride = 8

// bisect passes over most of the block's records whose anchors are below an ID's high half, and hashes the names of only a few.
func (c *Cursor) bisect(hi uint64) {
	c.starts = append(c.starts[:0], c.records)
	for passed := 0; len(c.records.bytes) > 0; passed++ {
		if passed == len(c.starts)*bisectStride {
			c.starts = append(c.starts, c.records)
		}
		if !c.cutRecord() {
			return
		}
	}
	n := sort.Search(len(c.starts)-1, func(i int) bool {
		c.records = c.starts[i+1]
		return !c.Valid() || !c.nextRecord() || c.anchor.Hi >= hi
	})
	c.records = c.starts[n]
}

// firstRow returns the first position of a block, or nil after an error. It may move the cursor.
func (c *Cursor) firstRow(number, block int) []byte {
	known := &c.segment.Tables[number].firstRows
	if position, ok := known.Load(block); ok {
		return position.([]byte)
	}
	if !c.enter(number, block) {
		return nil
	}
	known.Store(block, bytes.Clone(c.key))
	return c.key
}

// enter moves to the first row of a block.
func (c *Cursor) enter(number, block int) bool {
	c.standBefore(number, block)
	return c.nextRecord() && c.readRow()
}

func (c *Cursor) standBefore(number, block int) {
	c.table, c.number, c.block, c.records = c.segment.Tables[number], number, block-1, record{}
}

// nextBlock moves to just before the first record of the next block.
func (c *Cursor) nextBlock() bool {
	if c.block++; c.endBlock > 0 && c.block >= c.endBlock {
		return c.stop(nil)
	}
	if c.block == c.table.rows.len() {
		if c.number++; c.number == len(c.segment.Tables) {
			return c.stop(nil)
		}
		c.table, c.block = c.segment.Tables[c.number], 0
	}
	block, err := c.blocks.read(c.segment, c.table.rows, c.block)
	if err != nil {
		return c.stop(err)
	}
	compressed, records, ok := cutText(block)
	if offset := c.table.rows.extent(c.block).offset(); len(c.text) == 0 || offset != c.textOffset {
		if c.text, c.textOffset = c.text[:0], offset; len(compressed) > 0 {
			c.text, err = textDecoder.DecodeAll(compressed, c.text)
		}
	}
	c.records = record{records, c.text}
	return (ok && err == nil) || c.stop(errMalformed)
}

// cutRecord moves the next of the block's records to rows.
func (c *Cursor) cutRecord() (ok bool) {
	if c.rows.bytes, c.records.bytes, ok = row.Cut(c.records.bytes); !ok {
		return c.stop(errMalformed)
	}
	var textBytes uint64
	if len(c.rows.bytes) > 0 && form(c.rows.bytes[0]) == textFollows {
		c.rows.bytes = c.rows.bytes[1:]
		textBytes = min(c.uvarint(), uint64(len(c.records.text)))
	}
	c.rows.text, c.records.text = c.records.text[:textBytes], c.records.text[textBytes:]
	return true
}

// nextRecord moves to just before the first row of the next record.
func (c *Cursor) nextRecord() bool { return c.openRecord() && c.hashName() }

// openRecord is nextRecord, but leaves the ID of a named anchor to hashName.
func (c *Cursor) openRecord() bool {
	if (len(c.records.bytes) == 0 && !c.nextBlock()) || !c.cutRecord() {
		return false
	}
	c.record, c.state = c.rows, rowState{}
	f := form(c.uvarint())
	if f == unnamed && c.segment.History && len(c.rows.bytes) > row.IDBytes {
		c.name, c.spelledRun, c.anchor, c.rows.bytes = c.name[:0], 0, row.ReadID(c.rows.bytes), c.rows.bytes[row.IDBytes:]
		return true
	}
	packed, ok := c.takeID(f)
	if !ok || len(c.rows.bytes) == 0 {
		return c.stop(errMalformed)
	}
	c.name, c.spelledRun = unpack(c.name[:0], packed, f), 0
	return true
}

// hashName returns true.
func (c *Cursor) hashName() bool {
	if len(c.name) > 0 {
		c.anchor = ident.Of(&c.segment.cluster, c.table.anchorType(), c.name)
	}
	return true
}

func (c *Cursor) readRow() bool { return c.parseRow() && c.spell() }

// spell sets the position and the value of the row that has been parsed. It returns true.
func (c *Cursor) spell() bool {
	if c.spelledRun == 0 {
		c.key = row.AppendID(append(c.key[:0], c.table.Prefix...), c.anchor)
		c.value = c.value[:0]
		if len(c.name) > 0 {
			c.value = tuple.AppendString(c.value, c.name)
		}
		c.nameEnd = len(c.value)
	}
	if c.state.run != c.spelledRun {
		c.key = append(c.key[:len(c.table.Prefix)+row.IDBytes], c.table.Runs[c.state.run-1].Names...)
		c.runEnd, c.spelledRun = len(c.key), c.state.run
	}
	c.key = append(unpack(c.key[:c.runEnd], c.peer, c.state.form), 0)
	c.positionEnd = len(c.key)
	if c.segment.History {
		c.key = row.AppendVersion(c.key, c.state.revision)
	}
	c.value = append(c.value[:c.nameEnd], c.payload...)
	return true
}

func (c *Cursor) parseRow() (ok bool) {
	flags := c.rows.bytes[0]
	c.rows.bytes = c.rows.bytes[1:]
	if run := int(flags >> runShift); run == runFollows {
		c.state.run = int(c.uvarint())
	} else if run != 0 {
		c.state.run = run
	}
	if flags&hasForm != 0 {
		c.state.form = form(c.uvarint())
	}
	if flags&hasRevision != 0 {
		c.state.revision = tuple.Revision(c.uvarint())
	}
	if c.segment.History {
		c.state.until = c.state.revision + tuple.Revision(c.uvarint())
	}
	c.payload = nil
	if c.peer, ok = c.takeID(c.state.form); ok && flags&hasPayload != 0 {
		c.payload, c.rows.bytes, ok = row.Cut(c.rows.bytes)
	}
	return (ok && c.state.run > 0 && c.state.run <= len(c.table.Runs)) || c.stop(errMalformed)
}

// nextIsLike reports whether the record's next row has the run and the form of the present one, and no payload.
func (c *Cursor) nextIsLike() bool { return len(c.rows.bytes) > 0 && c.rows.bytes[0]&^hasRevision == 0 }

// passLike passes over such rows, as far as they fit in so many bytes and their packed peers are below one, unless that is nil.
// It returns them as they lie, and whether any has a revision of its own. The cursor must not be of the history, and is
// left fit only to advance.
func (c *Cursor) passLike(belowPeer []byte, mostBytes int) (rows int, encoded []byte, revised bool) {
	b, peerBytes := c.rows.bytes[:min(max(mostBytes, 0), len(c.rows.bytes))], c.state.form.packedBytes()
	end, lastRevision := 0, 0
	for ; peerBytes > 0 && end < len(b) && b[end]&^hasRevision == 0; rows++ {
		peer, revision := end+1, lastRevision
		if b[end] == hasRevision {
			for revision = peer; peer < len(b) && b[peer] >= 0x80; peer++ {
			}
			peer++
		}
		if peer+peerBytes > len(b) || (belowPeer != nil && bytes.Compare(b[peer:peer+peerBytes], belowPeer) >= 0) {
			break
		}
		end, lastRevision = peer+peerBytes, revision
	}
	if lastRevision > 0 {
		revision, _ := binary.Uvarint(b[lastRevision:])
		c.state.revision = tuple.Revision(revision)
	}
	c.rows.bytes = c.rows.bytes[end:]
	return rows, b[:end], lastRevision > 0
}

// uvarint leaves nothing to take if it fails.
func (c *Cursor) uvarint() uint64 {
	value, n := binary.Uvarint(c.rows.bytes)
	if n <= 0 {
		c.rows = record{}
		return 0
	}
	c.rows.bytes = c.rows.bytes[n:]
	return value
}

// takeID returns the next id, still packed.
func (c *Cursor) takeID(f form) (packed []byte, ok bool) {
	if f == apart {
		packed, c.rows.text, ok = bytes.Cut(c.rows.text, []byte{0})
		return packed, ok && len(packed) > 0
	}
	n := f.packedBytes()
	if n <= 0 || n > len(c.rows.bytes) {
		return nil, false
	}
	packed, c.rows.bytes = c.rows.bytes[:n], c.rows.bytes[n:]
	return packed, true
}
