package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// A record of rows holds those of one anchor, or as many as fit in a block. The anchor's ID is hashed from its name.
//
//	size | textFollows and the size of its part of the text, if it has one | form of the anchor's id | the id | rows
//	row: flags | run, if the flags cannot hold it | form | revision | the peer's id | size and payload
//
// A row leaves out the run, the form and the revision unless they differ from those of the row before it,
// which for a record's first are none, zero and zero.
const (
	hasForm byte = 1 << iota
	hasRevision
	hasPayload

	// The rest of the flags is one more than the number of the row's run, or zero, or runFollows.
	runShift   = 3
	runFollows = 1<<(8-runShift) - 1
)

// maxRecordBytes leaves room in a page for the record's size and the block's checksum.
const maxRecordBytes = pageBytes - crc32.Size - 2

// rowState is what a row may share with the one before it.
type rowState struct {
	run      int // One more than its number.
	form     form
	revision tuple.Revision
	// until is never shared.
	until tuple.Revision
}

// Layout is what lists are derived by.
type Layout struct {
	Cluster *ident.Cluster
	Plan    *plan.Plan
	Limits  list.Limits
	// MaxListBytes, unless it is zero, is the size past which a list is left out.
	MaxListBytes int
}

// Writer writes a segment. After an error it does nothing, and Finish returns the error.
type Writer struct {
	Layout
	// Like, if set, is the segment that most rows will be copied from. Its runs keep their numbers.
	Like *Segment
	// LikeShare is about the share of those rows that will be copied. Zero means all.
	LikeShare float64
	// Base, if set, returns the segment that has had a slot's rows so far, or nil. Each of those rows must be copied, added
	// again or dropped. The lists that are kept are then made by editing that segment's (carry.go).
	Base func(ident.Slot) *Segment
	// Brief is set for a file that will soon be merged, and never copied from. Its ids are not worth compressing.
	Brief bool
	// Stamp is the revision of the copied rows that have none, since their segment was written before it was known.
	Stamp tuple.Revision
	// KeepLists makes in memory, for HandOver, the lists of each table whose like has them there.
	KeepLists bool
	// Numbers number the new lists of each table whose like has that numbering.
	Numbers Numbers
	// LongestKeptBytes, unless it is zero, is the size past which a resource's list makes it give up those of its table.
	LongestKeptBytes int
	// Pace is called now and then, during steps that may be long.
	Pace func()

	out     io.Writer
	written int64
	err     error
	footer  footer

	// The table being written, and those that it has been copied from.
	table   description
	numbers runNumbers
	origins []origin
	// kept collects the table's lists, if they are to stay in memory. residents has those of the finished tables.
	kept      *residentBuilder
	residents []*Resident

	// The anchor being written, if open is set. The record starts with its name, which ends at rowsStart.
	open      bool
	named     bool
	anchor    ident.ID
	runs      runSet
	rowsStart recordOffset
	state     rowState

	// buffers is nil after Finish.
	*buffers
}

// buffers is the memory that one writer leaves to the next.
type buffers struct {
	rows, lists blockWriter
	anchors     []uint64
	record      record
	lister      lister
	carried     carried
	textEncoder textEncoder

	last, packed, head, copied, stamped, spelt, filter []byte
}

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

// record is one of rows, without its sizes.
type record struct{ bytes, text []byte }

type recordOffset struct{ bytes, text int }

func (r record) end() recordOffset           { return recordOffset{len(r.bytes), len(r.text)} }
func (r record) upTo(at recordOffset) record { return record{r.bytes[:at.bytes], r.text[:at.text]} }

// room returns how many bytes the record may still grow by.
func (r record) room() int { return maxRecordBytes - len(r.bytes) - len(r.text)/textWeight }

// addID appends what Writer.pack returned.
func (r *record) addID(packed []byte, f form) {
	if f == apart {
		r.text = append(append(r.text, packed...), 0)
	} else {
		r.bytes = append(r.bytes, packed...)
	}
}

// NewWriter returns a writer that has written nothing.
func NewWriter(out io.Writer, layout Layout) *Writer {
	b := spareBuffers.Get().(*buffers)
	b.rows.blockBytes, b.lists.blockBytes, b.lister.MaxBytes, b.last = pageBytes, pageBytes, layout.MaxListBytes, b.last[:0]
	return &Writer{
		Layout: layout, Pace: func() {}, out: out, buffers: b,
		footer: footer{Format: Format, ID: rand.Uint64() | 1, Limits: layout.Limits, MaxListBytes: layout.MaxListBytes},
	}
}

func (w *Writer) storesLists() bool { return w.footer.Format < Format }

func (w *Writer) checksum(content []byte, page uint32) uint32 {
	return checksum(content, page^uint32(w.footer.ID))
}

var errOrder = errors.New("a segment's rows must be in order, and each under the ID of its anchor")

// Err returns the writer's first error.
func (w *Writer) Err() error { return w.err }

func (w *Writer) fail(err error) { w.err = cmp.Or(w.err, err) }

// page returns the next page to be written, which follows a whole one.
func (w *Writer) page() uint32 { return uint32(w.written / pageBytes) }

// write may change the bytes, as the Write of a vfs.File may.
func (w *Writer) write(b []byte) {
	w.written += int64(len(b))
	for some := range slices.Chunk(b, stepBytes) {
		if w.err == nil {
			_, w.err = w.out.Write(some)
			w.Pace()
		}
	}
}

// writeBlock writes one whose content is the parts, on pages of its own.
func (w *Writer) writeBlock(parts ...[]byte) extent {
	page, size := w.page(), crc32.Size
	sum := w.checksum(nil, page)
	for _, part := range parts {
		sum, size = checksum(part, sum), size+len(part)
		for some := range slices.Chunk(part, stepBytes) {
			w.copied = append(w.copied[:0], some...)
			w.write(w.copied)
		}
	}
	if size > maxBlockBytes {
		w.fail(fmt.Errorf("one object's list takes %d bytes, which no block holds", size))
	}
	w.copied = pad(le.AppendUint32(w.copied[:0], sum), size)
	w.write(w.copied)
	return extent{Page: page, Size: uint32(size)}
}

// pack puts an id in w.packed, in the shortest form that the format has for it.
func (w *Writer) pack(id []byte) (f form) {
	if w.packed, f = pack(w.packed[:0], id); f.alphabet() != plainText || len(id) <= shortBytes || w.Brief {
		return f
	}
	packed, f, ok := packBase64(w.packed[:0], id)
	if !ok {
		packed, f = append(w.packed[:0], id...), apart
	}
	w.packed = packed
	return f
}

// follow reports whether a row may be added, since its key comes after all before it and there has been no error.
func (w *Writer) follow(key []byte) bool {
	if bytes.Compare(key, w.last) <= 0 {
		w.fail(errOrder)
	}
	w.last = append(w.last[:0], key...)
	return w.err == nil
}

// addVersion adds a row to its anchor's record and list, and returns its payload.
func (w *Writer) addVersion(position row.Position, v row.Version) []byte {
	w.enterTable(position)
	name, payload, named := row.Cut(v.Value)
	id, names, peer := w.split(position)
	if !w.isOpen(id, named) {
		if (named && id != ident.Of(w.Cluster, w.table.anchorType(), name)) || (!named && !w.footer.History) {
			w.fail(errOrder)
		}
		w.endAnchor()
		w.beginAnchor(id, name, named)
	}
	subject := peer
	if row.Side(position[0]) == row.BySubject {
		subject = name
	}
	next := rowState{run: w.runOf(names, string(subject) == tuple.Wildcard), form: w.pack(peer), revision: v.Revision, until: v.Until}
	w.addRow(next, w.packed, payload, nil)
	return payload
}

// isOpen reports whether a row belongs to the record that is being written.
func (w *Writer) isOpen(anchor ident.ID, named bool) bool {
	return w.open && anchor == w.anchor && named == w.named
}

// split takes apart a position in the table that is being written.
func (w *Writer) split(position row.Position) (anchor ident.ID, names, peer []byte) {
	rest := position[len(w.table.Prefix)+row.IDBytes : len(position)-1]
	peerStart := 0
	for range 3 {
		peerStart += bytes.IndexByte(rest[peerStart:], 0) + 1
	}
	return row.ReadID(position[len(w.table.Prefix):]), rest[:peerStart], rest[peerStart:]
}

// Add adds a well-formed row that is not a deletion, and that comes after all before it.
func (w *Writer) Add(position row.Position, value []byte, revision tuple.Revision) {
	if !w.follow(position) {
		return
	}
	if payload := w.addVersion(position, row.Version{Revision: revision, Value: value}); len(payload) > 0 {
		terms, err := tuple.DecodePayload(payload)
		w.fail(err)
		w.table.expireBy(terms.Expires)
	}
}

func (d *description) expireBy(t tuple.Time) {
	if t != 0 {
		d.EarliestExpiry = min(cmp.Or(d.EarliestExpiry, t), t)
	}
}

func (w *Writer) enterTable(position row.Position) {
	if w.table.Prefix != nil && bytes.HasPrefix(position, w.table.Prefix) {
		return
	}
	w.endTable()
	w.table, w.origins = description{Prefix: bytes.Clone(position[:row.TableLen(position)])}, w.origins[:0]
	if w.numbers = (runNumbers{}); w.Like != nil {
		w.resemble(w.Like.Table(w.table.Prefix))
	}
	w.endCarry()
}

// runOf returns one more than the number of a run.
func (w *Writer) runOf(names []byte, wildcard bool) int {
	if i := w.findRun(names, wildcard); i >= 0 {
		w.table.Runs[i].Unused = false
		return i + 1
	}
	w.addRun(run{Names: bytes.Clone(names), Wildcard: wildcard})
	return len(w.table.Runs)
}

// findRun returns the number of a run, or -1.
func (w *Writer) findRun(names []byte, wildcard bool) int {
	// The state may still be that of the table before.
	return w.numbers.find(w.table.Runs, min(max(w.state.run-1, 0), len(w.table.Runs)), names, wildcard)
}

func (w *Writer) addRun(r run) {
	side := row.Side(w.table.Prefix[0])
	if !w.footer.History {
		r.layout = layoutOf(r.kind(w.Plan, &w.table), side)
	}
	r.prepare(side, w.Limits)
	w.table.Runs, w.lister.full = append(w.table.Runs, r), nil
}

func (w *Writer) beginAnchor(id ident.ID, name []byte, named bool) {
	f := unnamed
	if named {
		f = w.pack(name)
	} else {
		w.packed = row.AppendID(w.packed[:0], id)
	}
	w.record = record{binary.AppendUvarint(w.record.bytes[:0], uint64(f)), w.record.text[:0]}
	w.record.addID(w.packed, f)
	w.open, w.named, w.anchor, w.rowsStart, w.state = true, named, id, w.record.end(), rowState{}
	if !w.footer.History {
		w.anchors = append(w.anchors, id.Lo)
		w.carry(id)
	}
}

// addRow adds a row whose peer has been packed, and which is copied from a table unless that is nil.
// If the record is then too long, the row starts another.
func (w *Writer) addRow(next rowState, peer, payload []byte, from *Table) {
	start := w.record.end()
	if w.encodeRow(next, peer, payload); w.record.room() < 0 && start != w.rowsStart {
		w.addRecord(w.anchor, w.record.upTo(start))
		w.record, w.state = w.record.upTo(w.rowsStart), rowState{}
		w.encodeRow(next, peer, payload)
	}
	w.table.Rows++
	w.runs |= runBit(next.run)
	r := &w.table.Runs[next.run-1]
	if w.addEntry(r, peer, next.form, payload); r.Listed && !w.onlyCounts(from) && w.carried.from != nil {
		w.set(r, peer, next.form, payload)
	}
}

// onlyCounts reports whether the open list needs nothing but the size of the rows that are copied from a table.
func (w *Writer) onlyCounts(from *Table) bool {
	return w.lister.SizeOnly && (w.carried.from == nil || w.carried.from == from)
}

func (w *Writer) addEntry(r *run, peer []byte, f form, payload []byte) {
	if r.Listed {
		more, err := w.lister.add(w.Cluster, r, peer, f, payload)
		w.fail(err)
		r.Overflows = r.Overflows || !more
		w.boundKept()
	}
}

// countEntries is addEntry for some rows without payloads, if the list onlyCounts them.
func (w *Writer) countEntries(r *run, rows int) {
	if r.Listed && rows > 0 {
		r.Overflows = !w.lister.AddPlain(r.Tag, r.limit, rows) || r.Overflows
		w.boundKept()
	}
}

func (w *Writer) boundKept() {
	if w.kept != nil && 0 < w.LongestKeptBytes && w.LongestKeptBytes < w.lister.AddedBytes() && row.Side(w.table.Prefix[0]) == row.ByResource {
		w.keepNoLists()
	}
}

func (w *Writer) encodeRow(next rowState, peer, payload []byte) {
	at, b := len(w.record.bytes), append(w.record.bytes, 0)
	if next.run != w.state.run {
		if b[at] = byte(min(next.run, runFollows)) << runShift; next.run >= runFollows {
			b = binary.AppendUvarint(b, uint64(next.run))
		}
	}
	if next.form != w.state.form {
		b[at] |= hasForm
		b = binary.AppendUvarint(b, uint64(next.form))
	}
	if next.revision != w.state.revision {
		b[at] |= hasRevision
		b = binary.AppendUvarint(b, uint64(next.revision))
	}
	if w.footer.History {
		b = binary.AppendUvarint(b, uint64(next.until-next.revision))
	}
	w.record.bytes, w.state = b, next
	if w.record.addID(peer, next.form); len(payload) > 0 {
		w.record.bytes[at] |= hasPayload
		w.record.bytes = tuple.AppendString(w.record.bytes, payload)
	}
}

func (w *Writer) addRecord(anchor ident.ID, r record) {
	var mark, size [1 + binary.MaxVarintLen64]byte
	marked := mark[:0]
	if len(r.text) > 0 {
		marked = binary.AppendUvarint(append(marked, byte(textFollows)), uint64(len(r.text)))
	}
	sized := binary.AppendUvarint(size[:0], uint64(len(marked)+len(r.bytes)))
	b := &w.rows
	b.begin(w, anchor.Hi, len(sized)+len(marked)+len(r.bytes)+len(r.text)/textWeight)
	b.buffer, b.text = append(append(append(b.buffer, sized...), marked...), r.bytes...), append(b.text, r.text...)
	b.open.runs, w.runs = b.open.runs|w.runs, 0
}

func (w *Writer) addList(anchor ident.ID, l list.Stored) {
	entries, listBytes := l.Measure()
	w.addMeasured(anchor, l, entries, listBytes)
}

// addMeasured needs the list itself only if that is to be kept or stored.
func (w *Writer) addMeasured(anchor ident.ID, l list.Stored, entries, listBytes int) {
	if listBytes == 0 {
		return
	}
	w.head = appendListHead(w.head[:0], anchor, listBytes)
	size := len(w.head) + listBytes
	if w.kept != nil {
		w.kept.add(anchor, l)
	}
	if w.storesLists() {
		w.storeList(anchor, list.List(l), size)
	} else if size > pageBytes {
		w.lists.entries = appendEntry(w.lists.entries, anchor.Hi, extent{Size: uint32(size)}, false)
	}
	w.table.Lists++
	w.table.Entries += entries
	w.table.ListBytes += size
}

func (w *Writer) storeList(anchor ident.ID, l list.List, size int) {
	if w.lists.begin(w, anchor.Hi, size); size > extentBytes {
		w.lists.writeLong(w, w.head, l)
	} else {
		w.lists.buffer = append(append(w.lists.buffer, w.head...), l...)
	}
}

func (w *Writer) endAnchor() {
	if w.open {
		w.addRecord(w.anchor, w.record)
		w.endList(w.anchor)
		w.open = false
	}
}

func (w *Writer) endList(anchor ident.ID) {
	entries, listBytes := w.lister.Measure()
	switch tooLong, l := w.lister.TooLong(), w.lister.finish(); {
	case tooLong:
		w.table.TooLong = append(w.table.TooLong, anchor)
	case w.carried.from != nil:
		w.addMeasured(anchor, w.carriedList(entries, listBytes), entries, listBytes)
	default:
		w.addMeasured(anchor, list.Stored(l), entries, listBytes)
	}
	w.endCarry()
}

func (w *Writer) endTable() {
	w.endAnchor()
	resident := w.takeKept()
	if w.table.Rows == 0 {
		return
	}
	rows, runs := w.rows.finish(w)
	lists, _ := w.lists.finish(w)
	if row.Side(w.table.Prefix[0]) == row.ByResource {
		w.table.BlockRuns = bytes.Clone(runs)
	}
	w.table.RowIndex = w.writeBlock(rows)
	if w.storesLists() || len(lists) > 0 {
		w.table.ListIndex = w.writeBlock(lists)
	}
	w.filter = makeFilter(w.filter, w.anchors, w.Pace)
	w.table.Filter, w.anchors = w.writeBlock(w.filter), w.anchors[:0]
	w.footer.Tables, w.residents = append(w.footer.Tables, w.table), append(w.residents, resident)
}

// Finish ends the segment. Only HandOver may follow.
func (w *Writer) Finish() error {
	w.endTable()
	if w.endCarry(); w.err == nil { // The buffers are then empty.
		w.lister, w.carried.edited, w.spelt = lister{}, nil, nil // One list may have made these very large.
		spareBuffers.Put(w.buffers)
	}
	w.buffers = nil
	encoded, err := cbor.Marshal(w.footer)
	if w.fail(err); w.err != nil {
		return w.err
	}
	block := le.AppendUint32(slices.Clip(encoded), checksum(encoded, w.page()))
	_, err = w.out.Write(le.AppendUint32(le.AppendUint32(le.AppendUint32(block, w.page()), uint32(len(block))), uint32(w.footer.Format)))
	return err
}
