package front

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"

	"golang.org/x/net/http2/hpack"
)

// entryBytes is what HPACK charges for a field beyond its text.
const entryBytes = 32

var errCompression = errors.New("a malformed block of headers")

// field is a header, with what its name means to the port.
type field struct {
	name, value string
	// short has a timeout's value in place of value, if that fits. Each call brings a new one, which would be garbage.
	short   shortText
	role    role
	allowed bool
}

func newField(name, value string) field {
	f := field{name: name, role: roleOf(name)}
	f.setValue(headerText{long: value})
	return f
}

func (f *field) setValue(value headerText) {
	f.allowed = f.role.allows(value.String())
	if f.role == timeoutHeader {
		value = value.shortened()
		f.value, f.short = value.long, value.short
	} else {
		f.value, f.short = value.String(), shortText{}
	}
}

func (f *field) size() int { return len(f.name) + len(f.value) + int(f.short.length) + entryBytes }

// staticTable is indexed as on the wire, from 1.
var staticTable = func() (table [62]field) {
	for i := 1; i < len(table); i++ {
		f, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | byte(i)}) // These indexes always exist.
		table[i] = newField(f[0].Name, f[0].Value)
	}
	return table
}()

// decoder reads the header blocks of one connection, as RFC 7541 defines them.
//
// Each call brings a new timeout, which enters the table and pushes the oldest out. hpack.Decoder then moves its whole
// table and edits two maps that only an encoder needs, and the name of every field must be recognised again.
type decoder struct {
	// ring holds count fields, the newest at index newest.
	ring                [headerTableSize / entryBytes]field
	newest, count       uint
	usedBytes, maxBytes int
	// lasting is nil until a field has been pushed out.
	lasting *[pathHeader + 1]lastingValue
}

// lastingValue is the last that a header had, if it is one that calls have in common. Each is sent again whenever timeouts
// have pushed it out of the table, and to decode it again would take a sixth of a refusal's time.
type lastingValue struct {
	encoded []byte
	value   string
	allowed bool
}

const (
	lastingRoles    = 1<<pathHeader | 1<<authorityHeader | 1<<contentTypeHeader | 1<<ignoredHeader | 1<<authorizationHeader
	maxLastingBytes = 96
)

func (d *decoder) at(index uint64) *field {
	switch age := index - uint64(len(staticTable)); {
	case index == 0:
		return nil
	case index < uint64(len(staticTable)):
		return &staticTable[index]
	case age < uint64(d.count):
		return &d.ring[(d.newest-uint(age))%uint(len(d.ring))]
	default:
		return nil
	}
}

// evict makes room for so many more bytes, and reports false if even an empty table has none.
func (d *decoder) evict(moreBytes int) bool {
	for ; d.count > 0 && d.usedBytes+moreBytes > d.maxBytes; d.count-- {
		oldest := &d.ring[(d.newest-d.count+1)%uint(len(d.ring))]
		d.usedBytes -= oldest.size()
		*oldest = field{}
		if d.lasting == nil {
			d.lasting = new([pathHeader + 1]lastingValue)
		}
	}
	return moreBytes <= d.maxBytes
}

// The first byte of a field, or of a new size for the table, has these bits.
const indexedBit, addedBit, resizedBit = 0x80, 0x40, 0x20

// decode gives an opening the fields of a whole block.
func (d *decoder) decode(block []byte, o *opening) error {
	for len(block) > 0 {
		// All but one of a usual call's fields are a single byte.
		if first := block[0]; first >= indexedBit && first != 0xff {
			f := d.at(uint64(first &^ indexedBit))
			if f == nil {
				return errCompression
			}
			o.add(f)
			block = block[1:]
		} else if rest, ok := d.decodeTimeout(block, o); ok {
			block = rest
		} else if block, ok = d.decodeAny(block, o); !ok {
			return errCompression
		}
	}
	return nil
}

// decodeTimeout is decodeAny for that one, which has a new value in each call. It declines anything else.
func (d *decoder) decodeTimeout(block []byte, o *opening) (rest []byte, ok bool) {
	r := blockReader{rest: block}
	if block[0]&(indexedBit|addedBit) != addedBit || d.count == uint(len(d.ring)) {
		return nil, false
	}
	named := d.at(r.integer(6))
	if named == nil || named.role != timeoutHeader || len(r.rest) == 0 {
		return nil, false
	}
	end := 1 + int(r.rest[0]^huffmanBit)
	f := &d.ring[(d.newest+1)%uint(len(d.ring))] // It is free.
	if end > len(r.rest) || !f.short.decode(r.rest[1:end]) {
		return nil, false
	}
	f.name, f.value, f.role, f.allowed = named.name, "", timeoutHeader, true // Short codes are all printable.
	o.add(f)
	if d.evict(f.size()) {
		d.grow(f)
	}
	return r.rest[end:], true
}

// grow counts a field that has been put in the place after the newest.
func (d *decoder) grow(f *field) {
	d.newest, d.count, d.usedBytes = d.newest+1, d.count+1, d.usedBytes+f.size()
}

// decodeAny takes the first field of a block, or a new size for the table.
func (d *decoder) decodeAny(block []byte, o *opening) (rest []byte, ok bool) {
	r := blockReader{rest: block}
	switch first := block[0]; {
	case first&indexedBit != 0:
		f := d.at(r.integer(7))
		if f == nil {
			return nil, false
		}
		o.add(f)
	case first&addedBit == 0 && first&resizedBit != 0:
		size := r.integer(5)
		if r.failed || size > headerTableSize || o.bytes > 0 {
			return nil, false
		}
		d.maxBytes = int(size)
		d.evict(0)
	default:
		f, ok := d.literal(&r, 4+2*int(first&addedBit/addedBit))
		if !ok {
			return nil, false
		}
		o.add(&f)
		if first&addedBit != 0 && d.evict(f.size()) {
			d.ring[(d.newest+1)%uint(len(d.ring))] = f
			d.grow(&f)
		}
	}
	return r.rest, true
}

func (d *decoder) literal(r *blockReader, indexBits int) (f field, ok bool) {
	if index := r.integer(indexBits); index == 0 {
		f.name = r.text().String()
		f.role = roleOf(f.name)
	} else if named := d.at(index); named != nil {
		f = *named
	} else {
		return f, false
	}
	if d.lasting == nil || lastingRoles&(uint(1)<<f.role) == 0 {
		f.setValue(r.text())
		return f, !r.failed
	}
	// The text begins with its length, so no other begins with it. It may be another caller's secret.
	last, encoded := &d.lasting[f.role], r.rest
	if size := len(last.encoded); size > 0 && size <= len(encoded) && subtle.ConstantTimeCompare(encoded[:size], last.encoded) == 1 {
		f.value, f.allowed, r.rest = last.value, last.allowed, encoded[size:]
		return f, true
	}
	f.setValue(r.text())
	if size := len(encoded) - len(r.rest); !r.failed && size <= maxLastingBytes {
		*last = lastingValue{append(last.encoded[:0], encoded[:size]...), f.value, f.allowed}
	}
	return f, !r.failed
}

// blockReader returns zeros once it has failed.
type blockReader struct {
	rest   []byte
	failed bool
}

// integer reads one that begins in the low bits of the next byte.
func (r *blockReader) integer(bits int) uint64 {
	if len(r.rest) > 0 {
		full := uint64(1)<<bits - 1
		if n := uint64(r.rest[0]) & full; n < full {
			r.rest = r.rest[1:]
			return n
		}
		if more, size := binary.Uvarint(r.rest[1:]); size > 0 && more < 1<<32 {
			r.rest = r.rest[1+size:]
			return full + more
		}
	}
	*r = blockReader{failed: true}
	return 0
}

func (r *blockReader) text() headerText {
	huffman := len(r.rest) > 0 && r.rest[0]&huffmanBit != 0
	length := r.integer(7)
	if length > uint64(len(r.rest)) {
		*r = blockReader{failed: true}
		return headerText{}
	}
	encoded := r.rest[:length]
	r.rest = r.rest[length:]
	if !huffman {
		return textOf(encoded)
	}
	decoded, err := decodeHuffman(encoded)
	r.failed = r.failed || err != nil
	return decoded
}
