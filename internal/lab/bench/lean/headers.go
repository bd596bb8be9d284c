package lean

import (
	cryptorand "crypto/rand"
	"encoding/base32"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/protocol/wire"
)

// tableBytes is the size of HPACK's dynamic table, by default.
const tableBytes = 4096

// headerWriter encodes a call's headers as grpc-go does through hpack.Encoder: every field goes into
// the dynamic table, and is sent in full again once the ever-changing timeouts have pushed it out.
// It knows its few fields, so it follows the table by counting where hpack.Encoder searches maps.
type headerWriter struct {
	// fields is in the order sent, which has the timeout before the last.
	fields  [6]field
	timeout field
	// keys is nil unless each call has an idempotency key.
	keys *rand.ChaCha8
	key  field
	// entries and bytes count all that was ever added to the table.
	entries, bytes uint64
}

type field struct {
	name, value string
	// static is the name's index in the static table, or zero.
	static uint64
	// entry numbers the field's newest addition from 1, and offset is headerWriter.bytes just before it.
	entry, offset uint64
}

func newHeaderWriter(authority, method, key string, idempotent bool) headerWriter {
	h := headerWriter{
		fields: [...]field{
			{name: ":path", value: method, static: 5},
			{name: ":authority", value: authority, static: 1},
			{name: "content-type", value: "application/grpc", static: 31},
			{name: "user-agent", value: "pemba-bench grpc-go/" + grpc.Version, static: 58},
			{name: "te", value: "trailers"},
			{name: "authorization", value: "Bearer " + key, static: 23},
		},
		timeout: field{name: "grpc-timeout"},
		key:     field{name: wire.IdempotencyKey},
	}
	if idempotent {
		var seed [32]byte
		cryptorand.Read(seed[:])
		h.keys = rand.NewChaCha8(seed)
	}
	return h
}

func (h *headerWriter) append(dst []byte, timeout time.Duration) []byte {
	const methodPost, schemeHTTP = 0x83, 0x86
	dst = append(dst, methodPost, schemeHTTP)
	for i := range h.fields {
		if i == len(h.fields)-1 {
			var text [20]byte
			value := append(strconv.AppendInt(text[:0], min(timeout.Microseconds(), 99_999_999), 10), 'u')
			dst = h.add(dst, &h.timeout, h.index(&h.timeout), string(value))
		}
		f := &h.fields[i]
		if index := h.index(f); index != 0 {
			dst = appendInteger(dst, 0x80, 7, index)
		} else {
			dst = h.add(dst, f, f.static, f.value)
		}
	}
	if h.keys != nil {
		dst = h.appendKey(dst)
	}
	return dst
}

// appendKey appends a key like those of crypto/rand.Text, which would allocate.
func (h *headerWriter) appendKey(dst []byte) []byte {
	const keyChars = 26
	var bits [20]byte
	var text [32]byte
	_, _ = h.keys.Read(bits[:]) // It never fails.
	base32.StdEncoding.Encode(text[:], bits[:])
	return h.add(dst, &h.key, h.index(&h.key), string(text[:keyChars]))
}

// index returns where the field is in the table, or zero if it is not there.
func (h *headerWriter) index(f *field) uint64 {
	const firstDynamic = 62
	if f.entry == 0 || h.bytes-f.offset > tableBytes {
		return 0
	}
	return firstDynamic + h.entries - f.entry
}

// add appends a literal field with incremental indexing.
func (h *headerWriter) add(dst []byte, f *field, nameIndex uint64, value string) []byte {
	const overheadBytes = 32
	if dst = appendInteger(dst, 0x40, 6, nameIndex); nameIndex == 0 {
		dst = appendString(dst, f.name)
	}
	h.entries++
	f.entry, f.offset = h.entries, h.bytes
	h.bytes += uint64(len(f.name) + len(value) + overheadBytes)
	return appendString(dst, value)
}

func appendString(dst []byte, s string) []byte {
	if n := hpack.HuffmanEncodeLength(s); n < uint64(len(s)) {
		return hpack.AppendHuffmanString(appendInteger(dst, 0x80, 7, n), s)
	}
	return append(appendInteger(dst, 0, 7, uint64(len(s))), s...)
}

func appendInteger(dst []byte, flags byte, prefixBits int, n uint64) []byte {
	full := uint64(1)<<prefixBits - 1
	if n < full {
		return append(dst, flags|byte(n))
	}
	dst = append(dst, flags|byte(full))
	for n -= full; n >= 0x80; n >>= 7 {
		dst = append(dst, 0x80|byte(n))
	}
	return append(dst, byte(n))
}
