package tuple

import (
	"encoding/binary"
	"errors"
)

// The binary form writes a string as its length (a varint) and its bytes. A payload starts with one
// byte of flags and holds only the fields that are set. Whatever embeds this form carries the version.
const (
	hasCaveat byte = 1 << iota
	hasExpiry
	isDelete
)

// ErrCorrupt reports bytes that the Append functions did not write.
var ErrCorrupt = errors.New("corrupt relationship encoding")

// AppendString appends a length-prefixed string.
func AppendString[S ~string | ~[]byte](b []byte, s S) []byte {
	if len(s) < 0x80 {
		return append(append(b, byte(len(s))), s...)
	}
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

func appendStrings(b []byte, fields ...string) []byte {
	for _, s := range fields {
		b = AppendString(b, s)
	}
	return b
}

// AppendKey appends a key.
func AppendKey(b []byte, k Key) []byte {
	return appendStrings(b, k.Resource.Type, k.Resource.ID, k.Relation, k.Subject.Type, k.Subject.ID, k.Subject.Relation)
}

// AppendPayload appends a payload. The zero payload is one zero byte.
func AppendPayload(b []byte, p Payload) []byte { return appendFlagged(b, 0, p) }

func appendFlagged(b []byte, flags byte, p Payload) []byte {
	at := len(b)
	b = append(b, flags)
	if p.Caveat != "" {
		b[at] |= hasCaveat
		b = appendStrings(b, p.Caveat, p.Context)
	}
	if p.Expires != 0 {
		b[at] |= hasExpiry
		b = binary.BigEndian.AppendUint64(b, uint64(p.Expires))
	}
	return b
}

// AppendTuple appends a tuple.
func AppendTuple(b []byte, t Tuple) []byte { return AppendPayload(AppendKey(b, t.Key), t.Payload) }

// AppendUpdate appends an update.
func AppendUpdate(b []byte, u Update) []byte {
	var flags byte
	if u.Delete {
		flags = isDelete
	}
	return appendFlagged(AppendKey(b, u.Key), flags, u.Payload)
}

// AppendFilter appends a filter.
func AppendFilter(b []byte, f Filter) []byte {
	b = appendStrings(b, f.ResourceType, f.ResourceID, f.ResourceIDPrefix, f.Relation, f.SubjectType, f.SubjectID, f.SubjectRelation)
	if f.HasSubjectRelation {
		return append(b, 1)
	}
	return append(b, 0)
}

// DecodePayload reads a payload that fills b. It allocates only for a caveat.
func DecodePayload(b []byte) (Payload, error) {
	switch {
	case len(b) == 1 && b[0] == 0:
		return Payload{}, nil
	case len(b) == 9 && b[0] == hasExpiry:
		return Payload{Expires: Time(binary.BigEndian.Uint64(b[1:]))}, nil
	}
	d := NewDecoder(string(b))
	p := d.Payload()
	return p, d.Finish()
}

// Decoder reads the binary form without allocating: the strings that it returns are parts of its input,
// so whoever keeps one for long should clone it. After an error it returns zero values.
type Decoder struct {
	data string
	// read counts bytes. To cut them off the string would take twice the instructions.
	read    int
	corrupt bool
}

// NewDecoder returns a decoder at the start of data.
func NewDecoder(data string) Decoder { return Decoder{data: data} }

// Len returns the number of bytes left.
func (d *Decoder) Len() int { return len(d.data) - d.read }

// Err returns ErrCorrupt if a read has failed.
func (d *Decoder) Err() error {
	if d.corrupt {
		return ErrCorrupt
	}
	return nil
}

// Finish is Err, except that unread bytes are an error too.
func (d *Decoder) Finish() error {
	if d.Len() > 0 {
		d.fail()
	}
	return d.Err()
}

func (d *Decoder) fail() { d.read, d.corrupt = len(d.data), true }

// Fixed reads n bytes.
func (d *Decoder) Fixed(n uint64) string {
	if n > uint64(d.Len()) {
		d.fail()
		return ""
	}
	d.read += int(n)
	return d.data[d.read-int(n) : d.read]
}

// Byte reads one byte.
func (d *Decoder) Byte() byte {
	if i := uint(d.read); i < uint(len(d.data)) {
		d.read++
		return d.data[i]
	}
	d.fail()
	return 0
}

// Uvarint reads what binary.AppendUvarint wrote.
func (d *Decoder) Uvarint() uint64 {
	var n uint64
	for shift := 0; shift < 64; shift += 7 {
		b := d.Byte()
		n |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return n
		}
	}
	d.fail()
	return 0
}

// Count reads the number of items that follow, and fails if there are fewer bytes than that.
func (d *Decoder) Count() int {
	n := d.Uvarint()
	if n > uint64(d.Len()) {
		d.fail()
		return 0
	}
	return int(n)
}

// Uint64 reads what binary.BigEndian.AppendUint64 wrote.
func (d *Decoder) Uint64() uint64 {
	if s := d.Fixed(8); s != "" {
		return binary.BigEndian.Uint64([]byte(s))
	}
	return 0
}

// Text reads what AppendString wrote.
func (d *Decoder) Text() string {
	if s, i := d.data, uint(d.read); i < uint(len(s)) && s[i] < 0x80 { // Nearly every length is one byte.
		if end := i + 1 + uint(s[i]); end <= uint(len(s)) {
			d.read = int(end)
			return s[i+1 : end]
		}
	}
	return d.Fixed(d.Uvarint())
}

// Key reads what AppendKey wrote.
func (d *Decoder) Key() (k Key) {
	d.KeyInto(&k)
	return k
}

// KeyInto is Key without the copy.
func (d *Decoder) KeyInto(k *Key) {
	k.Resource.Type, k.Resource.ID = d.Text(), d.Text()
	k.Relation = d.Text()
	k.Subject.Type, k.Subject.ID = d.Text(), d.Text()
	k.Subject.Relation = d.Text()
}

// Payload reads what AppendPayload wrote.
func (d *Decoder) Payload() Payload { return d.flagged(d.Byte()) }

func (d *Decoder) flagged(flags byte) (p Payload) {
	if flags&^(hasCaveat|hasExpiry) != 0 {
		d.fail()
	}
	if flags&hasCaveat != 0 {
		p.Caveat, p.Context = d.Text(), d.Text()
	}
	if flags&hasExpiry != 0 {
		p.Expires = Time(d.Uint64())
	}
	return p
}

// Tuple reads what AppendTuple wrote.
func (d *Decoder) Tuple() Tuple { return Tuple{Key: d.Key(), Payload: d.Payload()} }

// Update reads what AppendUpdate wrote.
func (d *Decoder) Update() (u Update) {
	d.UpdateInto(&u)
	return u
}

// UpdateInto is Update without the copy.
func (d *Decoder) UpdateInto(u *Update) {
	d.KeyInto(&u.Key)
	flags := d.Byte()
	u.Payload, u.Delete = d.flagged(flags&^isDelete), flags&isDelete != 0
}

// Filter reads what AppendFilter wrote.
func (d *Decoder) Filter() Filter {
	return Filter{
		ResourceType: d.Text(), ResourceID: d.Text(), ResourceIDPrefix: d.Text(), Relation: d.Text(),
		SubjectType: d.Text(), SubjectID: d.Text(), SubjectRelation: d.Text(), HasSubjectRelation: d.Byte() != 0,
	}
}
