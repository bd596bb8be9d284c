package fetch

import (
	"encoding/binary"
	"errors"

	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/check/resident"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/tuple"
)

// The service's name carries the version of its frames. A request frame is any number of
//
//	id u32 | revision u64 | schema revision u64 | side u8 | index of type or kind u32 | ID | subject's name
//
// A response frame is one byte, which says whether it acknowledges a request frame, and any number of
//
//	id u32 | count u8, zero for a refusal | count times: key | from u64 | through u64 | list
//
// Names and lists follow their length, a u32.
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
	return append(le.AppendUint32(b, uint32(len(name.SubjectName))), name.SubjectName...)
}

func appendResponse(b []byte, id uint32, readings []resident.Reading) []byte {
	b = append(le.AppendUint32(b, id), byte(len(readings)))
	for _, r := range readings {
		b = le.AppendUint64(le.AppendUint64(appendID(b, r.Key), uint64(r.From)), uint64(r.Through))
		b = append(le.AppendUint32(b, uint32(len(r.List))), r.List...)
	}
	return b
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
func (r *reader) sized() []byte            { return r.fixed(int(r.uint32())) }

func (r *reader) request() asking {
	return asking{
		id: r.uint32(), revision: r.revision(), schemaRevision: r.revision(),
		side: list.Side(r.byte()), index: r.uint32(), object: r.id(), subjectName: string(r.sized()),
	}
}

// response appends readings that share the frame's memory.
func (r *reader) response(readings []resident.Reading) (uint32, []resident.Reading) {
	id := r.uint32()
	for range r.byte() {
		reading := resident.Reading{Key: r.id(), From: r.revision(), Through: r.revision(), List: r.sized()}
		r.failed = r.failed || !reading.List.WellFormed()
		readings = append(readings, reading)
	}
	return id, readings
}
