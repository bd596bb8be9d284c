package segment

import (
	"bytes"
	"slices"

	"quillhouse.example/pemba/internal/storage/row"
)

// runSet has a bit for each run of a block. Runs whose numbers are 64 apart share one.
type runSet uint64

const runSetBytes = 8

// runBit takes one more than a run's number, as rowState has it.
func runBit(run int) runSet { return 1 << ((run - 1) & 63) }

// runsOf returns the runs that a block may have.
func (t *Table) runsOf(block int) runSet {
	if len(t.BlockRuns) == 0 {
		return ^runSet(0)
	}
	return runSet(le.Uint64(t.BlockRuns[block*runSetBytes:]))
}

// Sieve says which rows a scan of many anchors is for.
type Sieve struct {
	// Tables is what the prefixes of their tables start with, and NamePrefix what their anchors' ids start with.
	Tables     []byte
	NamePrefix string
	// Run is given an edge without ids, which stands for all the rows of a run.
	Run func(*row.Edge) bool
}

// Sifter moves a cursor as Seek and Next do, but passes over most of the rows that its sieve does not select, and
// reads no block that is known to have none. It stops at every selected row, and at every deletion of one.
// After blocksPerSift it stops at any row, so that its caller can pause or give up.
type Sifter struct {
	sieve  *Sieve
	cursor *Cursor
	edge   row.Edge

	// The rest describes one table: which of its runs are selected and, if indexed is set, which blocks may have the names.
	table    *Table
	selected []bool
	runs     runSet
	indexed  bool
	named    []uint32
}

const blocksPerSift = 4

// Reset points the sifter at a cursor, or at none. It keeps its memory.
func (s *Sifter) Reset(c *Cursor, sieve *Sieve) { s.cursor, s.sieve, s.table = c, sieve, nil }

// Seek moves to the first stop at or after a key, which starts with one of the segment's tables.
func (s *Sifter) Seek(key []byte) bool {
	c := s.cursor
	number, _ := c.segment.findTable(key[:row.TableLen(key)])
	table := c.segment.Tables[number]
	first, last := table.rows.span(boundOf(key, table.Prefix).anchor.Hi)
	switch inTable, block, found := s.nextBlock(number, first); {
	case !found:
		return c.stop(c.err)
	case inTable == number && block <= last:
		return c.Seek(key) && s.sift()
	default:
		return c.enter(inTable, block) && s.sift()
	}
}

// Next moves a valid cursor to the next stop.
func (s *Sifter) Next() bool { return s.advance() && s.sift() }

// sift goes from a row that has been parsed to the first stop, which may be that row.
func (s *Sifter) sift() bool {
	c := s.cursor
	s.describe(c.table)
	for blocks := 0; blocks < blocksPerSift; {
		if !s.selectsAnchor() {
			c.rows = record{}
		} else if s.selected[c.state.run-1] {
			break
		}
		if c.endsBlock() {
			blocks++
		}
		if !s.advance() {
			return false
		}
	}
	if c.spelledRun == 0 {
		c.hashName()
	}
	return c.spell()
}

func (c *Cursor) endsBlock() bool { return len(c.rows.bytes) == 0 && len(c.records.bytes) == 0 }

// selectsAnchor is true of a record of deletions, which has no name.
func (s *Sifter) selectsAnchor() bool {
	return len(s.cursor.name) == 0 || row.HasPrefix(s.cursor.name, s.sieve.NamePrefix)
}

// advance parses the next row of the blocks that are worth reading. It leaves the anchor's ID to hashName.
func (s *Sifter) advance() bool {
	c := s.cursor
	if c.endsBlock() {
		number, block, found := s.nextBlock(c.number, c.block+1)
		if !found {
			return c.stop(nil)
		}
		c.standBefore(number, block)
	}
	return (len(c.rows.bytes) > 0 || c.openRecord()) && c.parseRow()
}

// nextBlock returns the first block that may have a selected row, from a block of a table on.
func (s *Sifter) nextBlock(number, block int) (_, _ int, found bool) {
	for tables := s.cursor.segment.Tables; number < len(tables) && bytes.HasPrefix(tables[number].Prefix, s.sieve.Tables); number, block = number+1, 0 {
		s.describe(tables[number])
		if block, found = s.nextInTable(block); found {
			return number, block, true
		}
	}
	return 0, 0, false
}

func (s *Sifter) nextInTable(block int) (_ int, found bool) {
	for t := s.table; s.runs != 0 && block < t.rows.len(); block++ {
		if s.indexed {
			i, _ := slices.BinarySearch(s.named, uint32(block))
			if i == len(s.named) {
				break
			}
			block = int(s.named[i])
		}
		if t.runsOf(block)&s.runs == 0 {
			continue
		}
		if s.sieve.NamePrefix != "" {
			t.blocksSearched.Add(1)
		}
		return block, true
	}
	return 0, false
}

func (s *Sifter) describe(t *Table) {
	if s.table == t {
		return
	}
	s.table, s.selected, s.runs, s.indexed = t, s.selected[:0], 0, false
	for i := range t.Runs {
		s.edge = t.Runs[i].edge(&t.description)
		selected := !t.Runs[i].Unused && s.sieve.Run(&s.edge)
		if s.selected = append(s.selected, selected); selected {
			s.runs |= runBit(i + 1)
		}
	}
	if names := t.names.Load(); names != nil && s.sieve.NamePrefix != "" {
		s.named, s.indexed = names.blocksOf(s.named[:0], s.sieve.NamePrefix, 2*t.rows.len())
	}
}
