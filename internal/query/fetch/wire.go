package fetch

import (
	"encoding/binary"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
)

// The service's name carries the version of its frames. Bytes between two machines are scarce, so
// whatever the other end can work out is left out. A request frame is any number of
//
//	plan:     form u8 | schema revision | fingerprint u64      for the requests that follow it
//	snapshot: form u8 | revision | time                        likewise
//	list:     side u8 | index of type | ID
//	probe:    side u8 | index of kind | ID | subject's name
//	question: form u8 | index of relation | ID | index of subject's type | subject's ID | subject's list
//
// A response frame is one byte, which says whether it acknowledges a request frame, and any number of
//
//	request's number less the last one in the frame, signed | form u8
//	and if the form is lists: count u8 | wanted revision less through | count times: step | through less from | list
//
// The first list is the one that was asked for, and has no step. Each later one is of an object that an
// earlier one leads to, so it needs no key: its step counts on through what List.Onward yields for them in order.
// Most are of groups with no subgroups, and a key would be most of their size.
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
	questionForm = byte(list.Probe) + 1 + iota
	snapshotForm
	planForm
)

// The forms of a response.
const (
	refused byte = iota
	lists
	holds
	doesNotHold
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
	form   byte
	index  uint64
	object ident.ID
	// subjectName is a probe's. The rest is a question's, and held shares the frame's memory.
	subjectName string
	subjectType uint64
	subject     ident.ID
	held        list.List
}

// requestFrame is a frame of requests that is being built. The zero value is empty.
type requestFrame struct {
	bytes []byte
	count int
	at    moment
}

func appendID(b []byte, id ident.ID) []byte { return le.AppendUint64(le.AppendUint64(b, id.Hi), id.Lo) }

func appendSized[T ~string | ~[]byte](b []byte, value T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}

func (f *requestFrame) add(name *list.Name, view *resident.View) {
	b, at := f.bytes, moment{view.Revision, view.SchemaRevision, view.Time, view.Plan.Fingerprint}
	if at.schemaRevision != f.at.schemaRevision || at.fingerprint != f.at.fingerprint {
		b = le.AppendUint64(binary.AppendUvarint(append(b, planForm), uint64(at.schemaRevision)), at.fingerprint)
	}
	if at.revision != f.at.revision || at.time != f.at.time {
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, snapshotForm), uint64(at.revision)), uint64(at.time))
	}
	f.at = at
	begin := func(form byte, index uint32) []byte {
		return appendID(binary.AppendUvarint(append(b, form), uint64(index)), name.ID)
	}
	switch q := name.Instead; {
	case q != nil:
		b = binary.AppendUvarint(begin(questionForm, q.Relation.Index), uint64(q.SubjectType.Index))
		b = appendSized(appendID(b, q.Subject), q.Held)
	case name.Side == list.Probe:
		b = appendSized(begin(byte(list.Probe), name.Kind.Index), name.SubjectName)
	default:
		b = begin(byte(name.Side), name.Type.Index)
	}
	f.bytes = b
	f.count++
}

// response answers one request.
type response struct {
	number uint64
	form   byte
	// readings is a list with some of those that it leads to. All were read through one revision, which is
	// lag below the wanted one, and have been exact for their ages in revisions.
	readings []resident.Reading
	lag      tuple.Revision
	ages     []tuple.Revision
	// places holds each reading's place among the objects that the readings lead to, counted from one.
	// The first is zero.
	places []uint64
}

func (r *response) isAnswer() bool { return r.form == holds || r.form == doesNotHold }

func (r *response) begin(number uint64, form byte) {
	*r = response{number: number, form: form, readings: r.readings[:0], ages: r.ages[:0], places: r.places[:0]}
}

func (r *response) add(l list.List, age tuple.Revision, place uint64) {
	r.readings, r.ages, r.places = append(r.readings, resident.Reading{List: l}), append(r.ages, age), append(r.places, place)
}

// complete gives the readings their keys and ranges, and reports whether it could.
func (r *response) complete(first list.Key, wanted *resident.View) bool {
	if len(r.readings) == 0 || r.lag > wanted.Revision || slices.Max(r.ages) > wanted.Revision-r.lag {
		return false
	}
	r.readings[0].Key = first
	named, place := 1, uint64(0)
	for i := 0; i < named; i++ {
		reading := &r.readings[i]
		reading.Through = wanted.Revision - r.lag
		reading.From = reading.Through - r.ages[i]
		if named == len(r.readings) {
			continue
		}
		for _, id := range reading.List.Onward(wanted.Plan) {
			if place++; named < len(r.readings) && place == r.places[named] {
				r.readings[named].Key = id
				named++
			}
		}
	}
	return named == len(r.readings)
}

// responseFrame is a frame of responses that is being built.
type responseFrame struct {
	bytes []byte
	last  uint64
}

func (f *responseFrame) begin(first byte) { f.bytes, f.last = append(reusable(f.bytes), first), 0 }

func (f *responseFrame) add(r *response) {
	b := append(binary.AppendVarint(f.bytes, int64(r.number-f.last)), r.form)
	if r.form == lists {
		b = binary.AppendUvarint(append(b, byte(len(r.readings))), uint64(r.lag))
	}
	for i := range r.readings {
		if i > 0 {
			b = binary.AppendUvarint(b, r.places[i]-r.places[i-1])
		}
		b = appendSized(binary.AppendUvarint(b, uint64(r.ages[i])), r.readings[i].List)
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

func (r *reader) list() list.List {
	l := list.List(r.sized())
	r.failed = r.failed || !l.WellFormed()
	return l
}

// request overwrites the last request with the next, which keeps its moment unless the frame gives another.
func (r *reader) request(a *asking) {
	*a = asking{moment: a.moment, form: r.byte()}
	if a.form == planForm {
		a.schemaRevision, a.fingerprint, a.form = r.revision(), r.uint64(), r.byte()
	}
	if a.form == snapshotForm {
		a.revision, a.time, a.form = r.revision(), tuple.Time(r.varint()), r.byte()
	}
	switch a.index, a.object = r.varint(), r.id(); a.form {
	case byte(list.Resource), byte(list.Subject):
	case byte(list.Probe):
		a.subjectName = string(r.sized())
	case questionForm:
		a.subjectType, a.subject, a.held = r.varint(), r.id(), r.list()
	default:
		r.failed = true
	}
}

// response reads the response that follows an earlier one. Its lists share the frame's memory.
func (r *reader) response(into *response) {
	zigzag := r.varint()
	into.begin(into.number+(zigzag>>1^-(zigzag&1)), r.byte())
	if into.form != lists {
		return
	}
	count := int(r.byte())
	into.lag = r.revision()
	for place := uint64(0); len(into.readings) < count; {
		if len(into.readings) > 0 {
			place += r.varint()
		}
		age := r.revision()
		into.add(r.list(), age, place)
	}
}

// reusable returns the memory of a frame, unless it is too large to hold on to.
func reusable(frame []byte) []byte {
	if cap(frame) > 2*fullFrameBytes {
		return nil
	}
	return frame[:0]
}
