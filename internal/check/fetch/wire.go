package fetch

import (
	"encoding/binary"
	"errors"

	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/check/plan"
	"quillhouse.example/pemba/internal/check/resident"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/tuple"
)

// The service's name carries the version of its frames. A request frame is any number of
//
//	id u32 | revision u64 | schema revision u64 | side u8 | index of type or kind u32 | ID | subject's name
//
// A response frame is one byte, which says whether it acknowledges a request frame, and any number of
//
//	id u32 | count u8, zero for a refusal | through u64 | count times: step | through less from | list
//
// The first list is the one that was asked for. Each later one is of an object that an earlier one
// leads to, so it needs no key: its step counts on through what List.Onward yields for them in order.
// Most are of groups with no subgroups, and a key would be most of their size.
//
// Names and lists follow their length. Numbers without a size are varints.
const service = "lists/1"

// The first byte of a response frame.
const (
	follows byte = iota
	acknowledges
)

var (
	le           = binary.LittleEndian
	errMalformed = errors.New("a peer sent a malformed frame of lists")
)

// asking is a request as its server reads it.
type asking struct {
	id                       uint32
	revision, schemaRevision tuple.Revision
	side                     list.Side
	index                    uint32
	object                   ident.ID
	subjectName              string
}

func appendID(b []byte, id ident.ID) []byte { return le.AppendUint64(le.AppendUint64(b, id.Hi), id.Lo) }

func appendRequest(b []byte, id uint32, name *list.Name, view *resident.View) []byte {
	index := name.Type.Index
	if name.Side == list.Probe {
		index = name.Kind.Index
	}
	b = le.AppendUint32(b, id)
	b = le.AppendUint64(le.AppendUint64(b, uint64(view.Revision)), uint64(view.SchemaRevision))
	b = appendID(le.AppendUint32(append(b, byte(name.Side)), index), name.ID)
	return append(binary.AppendUvarint(b, uint64(len(name.SubjectName))), name.SubjectName...)
}

// bundle is a list with some of those that it leads to, all read through one revision.
type bundle struct {
	readings []resident.Reading
	// places holds each reading's place among the objects that the readings lead to, counted from one.
	// The first is zero.
	places []uint64
}

func (b *bundle) add(r resident.Reading, place uint64) {
	b.readings, b.places = append(b.readings, r), append(b.places, place)
}

func (b *bundle) clear() { b.readings, b.places = b.readings[:0], b.places[:0] }

// name gives the readings their keys, and reports whether it could.
func (b *bundle) name(first list.Key, p *plan.Plan) bool {
	b.readings[0].Key = first
	named, place := 1, uint64(0)
	for i := 0; i < named && named < len(b.readings); i++ {
		for _, id := range b.readings[i].List.Onward(p) {
			if place++; named < len(b.readings) && place == b.places[named] {
				b.readings[named].Key = id
				named++
			}
		}
	}
	return named == len(b.readings)
}

func appendResponse(frame []byte, id uint32, b bundle) []byte {
	frame = append(le.AppendUint32(frame, id), byte(len(b.readings)))
	for i, r := range b.readings {
		if i == 0 {
			frame = le.AppendUint64(frame, uint64(r.Through))
		}
		frame = binary.AppendUvarint(frame, b.places[i]-b.places[max(i-1, 0)])
		frame = binary.AppendUvarint(frame, uint64(r.Through-r.From))
		frame = append(binary.AppendUvarint(frame, uint64(len(r.List))), r.List...)
	}
	return frame
}

// reader consumes a frame. Past its end it gives zeros, and sets failed.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) fixed(n int) []byte {
	if len(r.rest) < n {
		r.rest, r.failed = nil, true
		return make([]byte, 8)
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) byte() byte               { return r.fixed(1)[0] }
func (r *reader) uint32() uint32           { return le.Uint32(r.fixed(4)) }
func (r *reader) uint64() uint64           { return le.Uint64(r.fixed(8)) }
func (r *reader) revision() tuple.Revision { return tuple.Revision(r.uint64()) }
func (r *reader) id() ident.ID             { return ident.ID{Hi: r.uint64(), Lo: r.uint64()} }
func (r *reader) sized() []byte            { return r.fixed(int(min(r.varint(), mesh.MaxFrameBytes))) }

func (r *reader) varint() uint64 {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[n:]
	return value
}

func (r *reader) request() asking {
	return asking{
		id: r.uint32(), revision: r.revision(), schemaRevision: r.revision(),
		side: list.Side(r.byte()), index: r.uint32(), object: r.id(), subjectName: string(r.sized()),
	}
}

// response fills a bundle with readings that share the frame's memory, and have no keys yet.
func (r *reader) response(b *bundle) (id uint32) {
	b.clear()
	id, count := r.uint32(), r.byte()
	var through tuple.Revision
	if count > 0 {
		through = r.revision()
	}
	for place := uint64(0); len(b.readings) < int(count); {
		place += r.varint()
		reading := resident.Reading{From: through - tuple.Revision(r.varint()), Through: through, List: r.sized()}
		r.failed = r.failed || reading.From > through || !reading.List.WellFormed()
		b.add(reading, place)
	}
	return id
}

// reusable returns the memory of a frame, unless it is too large to hold on to.
func reusable(frame []byte) []byte {
	if cap(frame) > 2*fullFrameBytes {
		return nil
	}
	return frame[:0]
}
