package fetch

import (
	"cmp"
	"encoding/binary"
	"errors"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/list"
)

// The service's name carries the version of its frames. Bytes between two machines are scarce, so
// whatever the other end can work out is left out. A request frame is any number of
//
//	plan:     form u8 | schema revision | fingerprint u64      for the requests that follow it
//	snapshot: form u8 | revision | time                        likewise
//	list:     side u8 | index of type | ID
//	probe:    side u8 | index of kind | ID | subject's name
//
// It may also have
//
//	costly:    form u8                                         those that follow are costly, or no longer
//	wide list: form u8 | index of type | ID | widening u8
//	set:       form u8 | index of relation | ID                a subproblem
//
// A response frame is one byte, which says whether it acknowledges a request frame, and any number of
//
//	request's number less the last one in the frame, signed | form u8
//	and unless it is refused: 1 u8 | wanted revision less through | through less from | list, or the body of a result, or a home's slot u16
//
// Names and lists follow their length. Numbers without a size are varints.
const service = "lists/3"

// The first byte of a response frame.
const (
	follows byte = iota
	acknowledges
	// acknowledgesCold comes from a node that is starting, which had better not be asked while another can be.
	acknowledgesCold
)

// The forms of a request, after those that are a list.Side.
const (
	_ = byte(list.Probe) + 1 + iota // Only the second release sent this one.
	snapshotForm
	planForm
	wideForm
	costlyForm
	subproblemForm
)

// The forms of a response.
const (
	refused byte = iota
	given
	solved
	referred
)

var (
	le           = binary.LittleEndian
	errMalformed = errors.New("a peer sent a malformed frame of lists")
)

// moment is a snapshot as a request names it, with the fingerprint of the asker's plan there.
type moment struct {
	revision, schemaRevision tuple.Revision
	time                     tuple.Time
	fingerprint              uint64
}

// asking is a request as its server reads it.
type asking struct {
	number uint64
	moment
	costly bool
	form   byte
	index  uint64
	object ident.ID
	// subjectName is a probe's.
	subjectName string
	widening    list.Widening
}

// requestFrame is a frame of requests that is being built. The zero value is empty.
type requestFrame struct {
	bytes  []byte
	count  int
	at     moment
	costly bool
}

func appendID(b []byte, id ident.ID) []byte { return le.AppendUint64(le.AppendUint64(b, id.Hi), id.Lo) }

func appendSized[T ~string | ~[]byte](b []byte, value T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}

func (f *requestFrame) add(q *question) {
	b, at := f.bytes, moment{q.at.Revision, q.at.SchemaRevision, q.at.Time, q.at.Plan.Fingerprint}
	if at.schemaRevision != f.at.schemaRevision || at.fingerprint != f.at.fingerprint {
		b = le.AppendUint64(binary.AppendUvarint(append(b, planForm), uint64(at.schemaRevision)), at.fingerprint)
	}
	if at.revision != f.at.revision || at.time != f.at.time {
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, snapshotForm), uint64(at.revision)), uint64(at.time))
	}
	if q.costly != f.costly {
		b = append(b, costlyForm)
	}
	f.at, f.costly = at, q.costly
	begin := func(form byte, index uint32) []byte {
		return appendID(binary.AppendUvarint(append(b, form), uint64(index)), q.ID)
	}
	switch {
	case q.relation != nil:
		b = begin(subproblemForm, q.relation.Index)
	case q.Widening > 0:
		b = append(begin(wideForm, q.Type.Index), byte(q.Widening))
	case q.Side == list.Probe:
		b = appendSized(begin(byte(list.Probe), q.Kind.Index), q.SubjectName)
	default:
		b = begin(byte(q.Side), q.Type.Index)
	}
	f.bytes = b
	f.count++
}

// response answers one request.
type response struct {
	number uint64
	given  bool
	// instead, unless it is zero, is the form of what stands in place of the list.
	instead byte
	// The list was read through a revision that is lag below the wanted one, and has been exact for age revisions.
	list     list.List
	lag, age tuple.Revision
}

// span returns the revisions at which the answer to a request for one is exact, or false if there is no answer.
func (r *response) span(wanted tuple.Revision) (from, through tuple.Revision, ok bool) {
	return wanted - r.lag - r.age, wanted - r.lag, r.given && r.lag <= wanted && r.age <= wanted-r.lag
}

// responseFrame is a frame of responses that is being built.
type responseFrame struct {
	bytes []byte
	last  uint64
}

func (f *responseFrame) begin(first byte) { f.bytes, f.last = append(reusable(f.bytes), first), 0 }

func (f *responseFrame) add(r *response) {
	b := binary.AppendVarint(f.bytes, int64(r.number-f.last))
	if r.given {
		b = appendSized(binary.AppendUvarint(binary.AppendUvarint(append(b, cmp.Or(r.instead, given), 1), uint64(r.lag)), uint64(r.age)), r.list)
	} else {
		b = append(b, refused)
	}
	f.bytes, f.last = b, r.number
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
func (r *reader) uint64() uint64           { return le.Uint64(r.fixed(8)) }
func (r *reader) revision() tuple.Revision { return tuple.Revision(r.varint()) }
func (r *reader) id() ident.ID             { return ident.ID{Hi: r.uint64(), Lo: r.uint64()} }
func (r *reader) sized() []byte            { return r.fixed(int(min(r.varint(), mesh.LongFrameBytes))) }

func (r *reader) varint() uint64 {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[n:]
	return value
}

// request overwrites the last request with the next, which keeps its moment unless the frame gives another.
func (r *reader) request(a *asking) {
	*a = asking{moment: a.moment, costly: a.costly, form: r.byte()}
	if a.form == planForm {
		a.schemaRevision, a.fingerprint, a.form = r.revision(), r.uint64(), r.byte()
	}
	if a.form == snapshotForm {
		a.revision, a.time, a.form = r.revision(), tuple.Time(r.varint()), r.byte()
	}
	if a.form == costlyForm {
		a.costly, a.form = !a.costly, r.byte()
	}
	switch a.index, a.object = r.varint(), r.id(); a.form {
	case byte(list.Resource), byte(list.Subject), subproblemForm:
	case byte(list.Probe):
		a.subjectName = string(r.sized())
	case wideForm:
		a.widening = list.Widening(r.byte())
		r.failed = r.failed || a.widening == 0 || a.widening > list.MostWidening
	default:
		r.failed = true
	}
}

// response reads the response that follows an earlier one. Its list shares the frame's memory.
func (r *reader) response(into *response) {
	zigzag, form := r.varint(), r.byte()
	*into = response{number: into.number + (zigzag>>1 ^ -(zigzag & 1)), given: given <= form && form <= referred}
	if !into.given {
		return
	}
	if form != given {
		into.instead = form
	}
	count := r.byte()
	into.lag, into.age, into.list = r.revision(), r.revision(), r.sized()
	isSound := form != given || into.list.WellFormed() // The others are judged with their questions.
	r.failed = r.failed || count != 1 || !isSound
}

// reusable returns the memory of a frame, unless it is too large to hold on to.
func reusable(frame []byte) []byte {
	if cap(frame) > 2*fullFrameBytes {
		return nil
	}
	return frame[:0]
}
