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
	lists   ListReader
	err     error

	// table is nil unless the cursor is at a row. It is the segment's table with the given number.
	table         *Table
	number, block int
	// records is what follows the record in its block, and rows what follows the row in its record.
	records, record, rows []byte
	anchor                ident.ID
	state                 rowState

	position, value []byte
	// runEnd and nameEnd are the lengths of the position up to the peer, and of the value up to the payload.
	runEnd, nameEnd int
}

// Reset points the cursor at a segment, or at none. It keeps its memory.
func (c *Cursor) Reset(s *Segment) {
	c.segment, c.table, c.err = s, nil, nil
	c.blocks.forget()
	c.lists.Reset()
}

// Valid reports whether the cursor is at a row. If not, it has passed the last or met an error.
func (c *Cursor) Valid() bool { return c.table != nil }

// Err returns the error that ended the cursor, if any.
func (c *Cursor) Err() error { return c.err }

// Position returns the row's position. It is valid until the cursor moves, and so is Value.
func (c *Cursor) Position() row.Position { return c.position }

// Value returns the row's value.
func (c *Cursor) Value() []byte { return c.value }

// Anchor returns the ID of the row's anchor.
func (c *Cursor) Anchor() ident.ID { return c.anchor }

// Revision returns the revision that the row was added with.
func (c *Cursor) Revision() tuple.Revision { return c.state.revision }

func (c *Cursor) stop(err error) bool {
	c.table, c.err = nil, err
	return false
}

// Next moves a valid cursor to the next row, and reports whether there is one.
func (c *Cursor) Next() bool {
	if len(c.rows) > 0 {
		return c.readRow()
	}
	return c.nextRecord() && c.readRow()
}

// skipRecord moves from the first row of a record to that of the next, and returns how many it has passed.
func (c *Cursor) skipRecord() int {
	rows := 1
	for ; len(c.rows) > 0; rows++ {
		if _, _, ok := c.parseRow(); !ok {
			c.stop(errMalformed)
			return rows
		}
	}
	c.Next()
	return rows
}

// Seek moves to the first row at or after a key, which need not be a whole position, and reports whether there is one.
func (c *Cursor) Seek(key []byte) bool {
	if c.err != nil {
		return false
	}
	tables := c.segment.Tables
	table := key
	if n := row.TableLen(key); n > 0 {
		table = key[:n]
	}
	number := sort.Search(len(tables), func(i int) bool { return bytes.Compare(tables[i].Prefix, table) >= 0 })
	if number == len(tables) {
		return c.stop(nil)
	}
	if !bytes.Equal(tables[number].Prefix, table) {
		return c.enter(number, 0)
	}
	var padded [row.IDBytes]byte
	copy(padded[:], key[len(table):])
	sought := row.ReadID(padded[:])
	first, last := tables[number].rows.span(sought.Hi)
	// An anchor of many blocks is searched by their first rows.
	block := first + sort.Search(last-first, func(i int) bool {
		return c.err != nil || !c.enter(number, first+i+1) || bytes.Compare(c.position, key) > 0
	})
	if c.err != nil {
		return false
	}
	if onward := c.Valid() && c.number == number && c.block == block && bytes.Compare(c.position, key) <= 0; !onward && !c.enter(number, block) {
		return false
	}
	if c.anchor.Hi < sought.Hi {
		for c.nextRecord() && c.number == number && c.anchor.Hi < sought.Hi {
		}
		if !c.Valid() || !c.readRow() {
			return false
		}
	}
	for bytes.Compare(c.position, key) < 0 && c.Next() {
	}
	return c.Valid()
}

// enter moves to the first row of a block.
func (c *Cursor) enter(number, block int) bool {
	c.table, c.number, c.block, c.records = c.segment.Tables[number], number, block-1, nil
	return c.nextRecord() && c.readRow()
}

// nextRecord moves to just before the first row of the next record.
func (c *Cursor) nextRecord() bool {
	if len(c.records) == 0 {
		if c.block++; c.block == c.table.rows.len() {
			if c.number++; c.number == len(c.segment.Tables) {
				return c.stop(nil)
			}
			c.table, c.block = c.segment.Tables[c.number], 0
		}
		var err error
		if c.records, err = c.blocks.read(c.segment, c.table.rows, c.block); err != nil {
			return c.stop(err)
		}
	}
	var ok bool
	if c.record, c.records, ok = row.Cut(c.records); !ok {
		return c.stop(errMalformed)
	}
	c.rows, c.state = c.record, rowState{}
	f := form(c.uvarint())
	packed, ok := c.take(f.packedBytes())
	if !ok || len(c.rows) == 0 {
		return c.stop(errMalformed)
	}
	c.value = unpack(binary.AppendUvarint(c.value[:0], uint64(f.length())), packed, f)
	c.nameEnd, c.runEnd = len(c.value), 0
	c.anchor = ident.Of(&c.segment.cluster, c.table.anchorType(), c.value[c.nameEnd-f.length():])
	return true
}

func (c *Cursor) readRow() bool {
	run := c.state.run
	peer, payload, ok := c.parseRow()
	if !ok {
		return c.stop(errMalformed)
	}
	if c.runEnd == 0 {
		c.position = row.AppendID(append(c.position[:0], c.table.Prefix...), c.anchor)
	}
	if c.state.run != run {
		c.position = append(c.position[:len(c.table.Prefix)+row.IDBytes], c.table.Runs[c.state.run-1].Names...)
		c.runEnd = len(c.position)
	}
	c.position = append(unpack(c.position[:c.runEnd], peer, c.state.form), 0)
	c.value = append(c.value[:c.nameEnd], payload...)
	return true
}

func (c *Cursor) parseRow() (peer, payload []byte, ok bool) {
	flags := c.rows[0]
	c.rows = c.rows[1:]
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
	if peer, ok = c.take(c.state.form.packedBytes()); ok && flags&hasPayload != 0 {
		payload, c.rows, ok = row.Cut(c.rows)
	}
	return peer, payload, ok && c.state.run > 0 && c.state.run <= len(c.table.Runs)
}

// uvarint leaves nothing to take if it fails.
func (c *Cursor) uvarint() uint64 {
	value, n := binary.Uvarint(c.rows)
	if n <= 0 {
		c.rows = nil
		return 0
	}
	c.rows = c.rows[n:]
	return value
}

func (c *Cursor) take(n int) (taken []byte, ok bool) {
	if n <= 0 || n > len(c.rows) {
		return nil, false
	}
	taken, c.rows = c.rows[:n], c.rows[n:]
	return taken, true
}
