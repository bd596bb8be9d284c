package unsorted

import (
	"encoding/binary"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// Packer makes the batches of one part of an import.
type Packer struct {
	cluster *ident.Cluster
	shapes  []Shape
	// numbers gives the shape of a kind's copy under its resource. That of its copy under its subject is the next.
	numbers map[string]uint64
	sides   [len(row.Sides)]packedSide

	kind, payload []byte
}

// packedSide holds one side's rows of the next batch, as they came.
type packedSide struct {
	rows []byte
	// streaks divide the rows wherever their anchor changes, and anchor is that of the last.
	streaks []streak
	anchor  tuple.Object
}

// streak is rows that follow each other and share an anchor.
type streak struct {
	slot            ident.Slot
	rows, sizeBytes int32
}

// NewPacker returns a packer that has no rows.
func NewPacker(cluster *ident.Cluster) *Packer {
	return &Packer{cluster: cluster, numbers: map[string]uint64{}}
}

// Add adds both copies of a relationship to the next batch.
func (p *Packer) Add(t *tuple.Tuple) {
	shape := p.shapeOf(&t.Key)
	var flags uint64
	if t.Payload != (tuple.Payload{}) {
		flags, p.payload = hasPayload, tuple.AppendPayload(p.payload[:0], t.Payload)
	}
	for i, side := range row.Sides {
		s := &p.sides[i]
		anchor, peer := side.Ends(&t.Key)
		start, head := len(s.rows), (shape+uint64(i))<<flagBits|flags
		if len(s.streaks) > 0 && anchor.ID == s.anchor.ID && anchor.Type == s.anchor.Type {
			s.rows = binary.AppendUvarint(s.rows, head|sameAnchor)
		} else {
			s.rows = segment.AppendPackedID(binary.AppendUvarint(s.rows, head), anchor.ID)
			s.anchor, s.streaks = *anchor, append(s.streaks, streak{slot: p.cluster.Of(*anchor).Slot()})
		}
		s.rows = segment.AppendPackedID(s.rows, peer.ID)
		if flags&hasPayload != 0 {
			s.rows = tuple.AppendString(s.rows, p.payload)
		}
		last := &s.streaks[len(s.streaks)-1]
		last.rows++
		last.sizeBytes += int32(len(s.rows) - start)
	}
}

func (p *Packer) shapeOf(k *tuple.Key) uint64 {
	p.kind = appendShape(p.kind[:0], row.ByResource, k)
	number, known := p.numbers[string(p.kind)]
	if !known {
		number = uint64(len(p.shapes))
		p.numbers[string(p.kind)] = number
		p.shapes = append(p.shapes, Shape(p.kind), Shape(appendShape(nil, row.BySubject, k)))
	}
	return number
}

func appendShape(b []byte, side row.Side, k *tuple.Key) []byte {
	anchor, peer := side.Ends(k)
	return row.AppendName(row.AppendName(row.AppendName(row.AppendTable(b, side, anchor.Type), k.Relation), peer.Type), k.Subject.Relation)
}

// Shapes returns those of all the rows so far, by their numbers.
func (p *Packer) Shapes() []Shape { return p.shapes }

// SizeBytes returns the size of the next batch's rows.
func (p *Packer) SizeBytes() int { return len(p.sides[0].rows) + len(p.sides[1].rows) }

// AppendBatch appends the batch, and begins the next. Copies of one relationship on one side stay in order.
func (p *Packer) AppendBatch(b []byte) []byte {
	var bundles [ident.Slots]struct{ rows, sizeBytes, next int32 }
	for i := range p.sides {
		for _, s := range p.sides[i].streaks {
			bundles[s.slot].rows += s.rows
			bundles[s.slot].sizeBytes += s.sizeBytes
		}
	}
	for slot := range bundles {
		if bundle := &bundles[slot]; bundle.rows > 0 {
			b = appendBundleHead(b, ident.Slot(slot), int(bundle.rows), int(bundle.sizeBytes))
			bundle.next = int32(len(b))
			b = append(b, make([]byte, bundle.sizeBytes)...)
		}
	}
	for i := range p.sides {
		side := &p.sides[i]
		rows := side.rows
		for _, s := range side.streaks {
			bundles[s.slot].next += int32(copy(b[bundles[s.slot].next:], rows[:s.sizeBytes]))
			rows = rows[s.sizeBytes:]
		}
		*side = packedSide{rows: side.rows[:0], streaks: side.streaks[:0]}
	}
	return b
}
