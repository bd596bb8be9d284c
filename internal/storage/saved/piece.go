package saved

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// A file of changes is a header, and the records that have any:
//
//	record: revision and time, each less the one before | an import's data, or nothing | changes | 0
//	change: twice its kind's index and one, plus one for a deletion | resource's ID | subject's ID | payload
//
// Numbers are varints. Its kinds go by name, so it outlasts the plan and the version of the program that it was made under.
const changesMagic = "pemba changes 1\n"

const headerBufferBytes = 4 << 10

// header describes a file of changes: those after one stamp, and up to another.
type header struct {
	From, To       Stamp
	Bytes, Changes int
	// Kinds are those of the plan that it was made under.
	Kinds []recordedKind
}

type recordedKind struct {
	Name string
	Kept bool
}

func (h *header) hasKindsOf(other *header) bool { return slices.Equal(h.Kinds, other.Kinds) }

// sharingKinds lets the thousands of files of one plan have one list in memory.
func (h header) sharingKinds(before []header) header {
	if n := len(before); n > 0 && h.hasKindsOf(&before[n-1]) {
		h.Kinds = before[n-1].Kinds
	}
	return h
}

// piece is a file of changes that has not been written.
type piece struct {
	// through is set once it has ended.
	after, through *replica.Snapshot
	plan           *plan.Plan
	began          time.Time
	body           []byte
	changes        int
	// revision and time are those of its last record.
	revision tuple.Revision
	time     tuple.Time
}

func newPiece(after *replica.Snapshot, p *plan.Plan, room []byte) *piece {
	return &piece{after: after, plan: p, began: time.Now(), body: room[:0], revision: after.Revision}
}

func (p *piece) header(keeps func(*plan.Kind) bool) header {
	h := header{Bytes: len(p.body), Changes: p.changes}
	for _, k := range p.plan.Kinds {
		h.Kinds = append(h.Kinds, recordedKind{k.String(), keeps(k)})
	}
	return h
}

// add takes a record that has been resolved under its plan.
func (p *piece) add(record *list.Resolved, keeps func(*plan.Kind) bool) {
	isKept := func(c list.Change) bool { return c.Kind != nil && keeps(c.Kind) }
	var imported []byte
	if record.Kind == change.Import {
		imported = append([]byte{0}, record.Data...) // It is never empty.
	} else if !slices.ContainsFunc(record.Changes, isKept) {
		return
	}
	b := binary.AppendUvarint(binary.AppendUvarint(p.body, uint64(record.Revision-p.revision)), uint64(record.Time-p.time))
	b = append(binary.AppendUvarint(b, uint64(len(imported))), imported...)
	for _, c := range record.Changes {
		if !isKept(c) {
			continue
		}
		tag := 2 * (uint64(c.Kind.Index) + 1)
		if c.Delete {
			tag++
		}
		b = tuple.AppendPayload(appendID(appendID(binary.AppendUvarint(b, tag), c.ResourceID), c.SubjectID), c.Payload)
		p.changes++
	}
	p.body, p.revision, p.time = append(b, 0), record.Revision, record.Time
}

func appendID(b []byte, id ident.ID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, id.Hi), id.Lo)
}

// read returns the records of its file, once their sum has been checked.
func (h *header) read(r io.Reader, room []byte) ([]byte, error) {
	in := NewDecoder(r, changesMagic)
	var found header
	in.Value(&found)
	isSame := found.From == h.From && found.To == h.To && found.Bytes == h.Bytes && found.hasKindsOf(h)
	room = room[:0]
	for in.Require(isSame) && len(room) < h.Bytes { // A damaged size must not be allocated.
		start, size := len(room), min(h.Bytes-len(room), bufferBytes)
		room = slices.Grow(room, size)[:start+size]
		in.Bytes(room[start:])
	}
	return room, in.Finish()
}

// each visits the records of its file, under a plan that has some kinds. It uses one record's memory for the next.
func (h *header) each(body string, kinds map[string]*plan.Kind, visit func(*list.Resolved) error) error {
	byIndex := make([]*plan.Kind, len(h.Kinds))
	for i, k := range h.Kinds {
		byIndex[i] = kinds[k.Name]
	}
	in := tuple.NewDecoder(body)
	record := list.Resolved{Record: &change.Record{Revision: h.From.Revision}}
	var updates []tuple.Update
	for in.Len() > 0 {
		record.Revision, record.Time = record.Revision+tuple.Revision(in.Uvarint()), record.Time+tuple.Time(in.Uvarint())
		record.Kind, record.Data, record.Changes, updates = change.Write, nil, record.Changes[:0], updates[:0]
		if imported := in.Text(); imported != "" {
			record.Kind, record.Data = change.Import, []byte(imported[1:])
		}
		for tag := in.Uvarint(); tag != 0; tag = in.Uvarint() {
			if tag/2-1 >= uint64(len(byIndex)) {
				return ErrDamaged
			}
			c := list.Change{Kind: byIndex[tag/2-1], ResourceID: readID(&in), SubjectID: readID(&in)}
			updates = append(updates, tuple.Update{Tuple: tuple.Tuple{Payload: in.Payload()}, Delete: tag%2 == 1})
			c.Update = &updates[len(updates)-1]
			record.Changes = append(record.Changes, c)
		}
		if in.Err() != nil {
			return ErrDamaged
		}
		if err := visit(&record); err != nil {
			return err
		}
	}
	return nil
}

func readID(in *tuple.Decoder) ident.ID { return ident.ID{Hi: in.Uint64(), Lo: in.Uint64()} }
