package list

import (
	"encoding/binary"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

// Numbering gives some objects numbers, which mean nothing outside the process. It never takes one back or gives one twice.
// Equal values give equal numbers.
type Numbering interface {
	// Number sets each number to that of the ID at its index, or to zero if that has none.
	Number(numbers []uint32, ids []ident.ID)
	// ID is the reverse.
	ID(number uint32) ident.ID
}

// Numbered is a short list with no payloads, whose entries have numbers in place of IDs. It takes a third of the memory.
// The entries are in the order of the List's, and each is:
//
//	tag u16, big-endian | number u32
//
// So its first byte is below 0x80, and a List's is not.
type Numbered []byte

const (
	// MaxNumbered is the most entries of a Numbered, which is searched from end to end.
	MaxNumbered = 64
	// NumberedBytes is the size of each.
	NumberedBytes = 6

	longVarint = 0x80
)

// Len returns the number of entries.
func (n Numbered) Len() int { return len(n) / NumberedBytes }

// At returns entry i.
func (n Numbered) At(i int) (plan.Tag, uint32) {
	entry := n[i*NumberedBytes:][:NumberedBytes]
	return plan.Tag(binary.BigEndian.Uint16(entry)), le.Uint32(entry[2:])
}

// All is for range. It gives each entry's tag and number.
func (n Numbered) All(yield func(plan.Tag, uint32) bool) {
	for i := 0; i <= len(n)-NumberedBytes; i += NumberedBytes {
		if entry := (*[NumberedBytes]byte)(n[i : i+NumberedBytes]); !yield(plan.Tag(binary.BigEndian.Uint16(entry[:])), binary.LittleEndian.Uint32(entry[2:])) {
			return
		}
	}
}

// runEnd returns the index after the run that begins with entry i.
func (n Numbered) runEnd(i int) (_ plan.Tag, end int) {
	tag, _ := n.At(i)
	for end = i + 1; end < n.Len(); end++ {
		if next, _ := n.At(end); next != tag {
			break
		}
	}
	return tag, end
}

// LoadIDs brings the IDs of its entries into the processor's cache.
func (n Numbered) LoadIDs(by Numbering) {
	for _, number := range n.All {
		by.ID(number)
	}
}

// AppendList appends the list that it stands for.
func (n Numbered) AppendList(dst List, by Numbering) List {
	var ids [MaxNumbered]ident.ID // Read apart from the rest, their waits for memory overlap.
	for i := range n.Len() {
		_, number := n.At(i)
		ids[i] = by.ID(number)
	}
	for i := 0; i < n.Len(); {
		tag, end := n.runEnd(i)
		dst = appendHeader(dst, tag, uint32(end-i)<<flagBits)
		for ; i < end; i++ {
			dst = le.AppendUint64(le.AppendUint64(dst, ids[i].Hi), ids[i].Lo)
		}
	}
	return dst
}

// AppendIDs appends the IDs of all entries, if the list has a Numbered form once those have numbers.
func (l List) AppendIDs(ids []ident.ID) (_ []ident.ID, numberable bool) {
	start := len(ids)
	for len(l) > 0 {
		var run Run
		run, l = l.Next()
		hasShortTag := run.tag < longVarint<<8
		if !hasShortTag || run.Len() == 0 || run.HasPayloads() || len(ids)-start+run.Len() > MaxNumbered {
			return ids[:start], false
		}
		for i := range run.Len() {
			ids = append(ids, run.ID(i))
		}
	}
	return ids, true
}

// AppendNumbered follows AppendIDs, and is given the numbers of those.
func (l List) AppendNumbered(dst Numbered, numbers []uint32) Numbered {
	for len(l) > 0 {
		var run Run
		run, l = l.Next()
		for _, number := range numbers[:run.Len()] {
			dst = dst.Append(run.tag, number)
		}
		numbers = numbers[run.Len():]
	}
	return dst
}

// Append appends an entry of a list that AppendIDs has found numberable.
func (n Numbered) Append(tag plan.Tag, number uint32) Numbered {
	return le.AppendUint32(binary.BigEndian.AppendUint16(n, uint16(tag)), number)
}

// Stored is a List or a Numbered, as a table in memory has it.
type Stored []byte

// IsNumbered tells which it is.
func (s Stored) IsNumbered() bool { return len(s) > 0 && s[0] < longVarint }

// Measure returns the entries of the List that it is or stands for, and its size.
func (s Stored) Measure() (entries, sizeBytes int) {
	if !s.IsNumbered() {
		return List(s).Count(), len(s)
	}
	n := Numbered(s)
	for i := 0; i < n.Len(); {
		tag, end := n.runEnd(i)
		sizeBytes += headerBytes(tag, uint32(end-i)<<flagBits)
		i = end
	}
	return n.Len(), sizeBytes + n.Len()*idBytes
}
