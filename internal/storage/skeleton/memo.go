package skeleton

import (
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
)

// A memo has room for memoSlots vertices, of up to maxShort links each.
const memoSlots = 2048

// Memo keeps the links that an evaluator has lately put together from edits. The objects that are checked most are also
// edited most, so without it their edits would be sorted again for every check.
//
// Under one SlabTable, no two edits have the same position. So an entry stands for the same links at every revision
// that has all its edits. The zero value is empty.
type Memo struct {
	// table is the serial of the table that the slots are for. A pointer would keep its slabs alive, and a weak one waits for the collector.
	table uint64
	slots *[memoSlots]memoSlot
}

type memoSlot struct {
	// at is zero in an empty slot, and so is not edited.
	at Entry
	// since is the revision of its newest edit.
	since tuple.Revision
	// plain lies in room if it fits, so that a slot is one cache line.
	plain []byte
	room  [24]byte
}

func (s *memoSlot) holds(at Entry, revision tuple.Revision) bool {
	return s.at == at && s.since <= revision
}

// slot returns an edited vertex's. It empties the memo, unless that is for the table already.
func (m *Memo) slot(words *SlabTable, at Entry) *memoSlot {
	if m.table != words.serial {
		m.use(words)
	}
	return &m.slots[at.hash()%memoSlots]
}

// AppendSlot adds to a burst what Prepare reads.
func (m *Memo) AppendSlot(b prefetch.Burst, words *SlabTable, at Entry) prefetch.Burst {
	return prefetch.Append(b, m.slot(words, at))
}

// Prepare adds what Read needs for an edited vertex: to the burst if the memo has its links, and otherwise to the chains.
func (m *Memo) Prepare(b prefetch.Burst, chains *Chains, words *SlabTable, at Entry, revision tuple.Revision) prefetch.Burst {
	if slot := m.slot(words, at); slot.holds(at, revision) {
		return prefetch.AppendSlice(b, slot.plain, RecordBytes)
	}
	chains.Add(words, at)
	return b
}

// Read is scratch.read, at a revision other than ever.
func (m *Memo) Read(s *Scratch, words *SlabTable, at Entry, revision tuple.Revision) Links {
	if !at.edited() {
		return s.Read(words, at, revision)
	}
	slot := m.slot(words, at)
	if slot.holds(at, revision) {
		start := len(s.plain)
		s.plain = append(s.plain, slot.plain...) // The slot may be taken while the caller still has them.
		return Links{Plain: words.width.edgesOf(s.plain[start:])}
	}
	links := s.Read(words, at, revision)
	// The payloads of guarded links lie in the slabs.
	fits := len(links.Guarded) == 0 && links.Plain.Len() <= maxShort
	if since := at.newestEdit(words); fits && since <= revision {
		if links.Plain.Len()*int(words.width) <= len(slot.room) {
			slot.plain = slot.room[:]
		}
		slot.at, slot.since, slot.plain = at, since, append(slot.plain[:0], links.Plain.packed()...)
	}
	return links
}

func (m *Memo) use(words *SlabTable) {
	if m.slots == nil {
		m.slots = new([memoSlots]memoSlot)
	}
	m.table = words.serial
	for i := range m.slots {
		m.slots[i].at = 0
	}
}

func (at Entry) newestEdit(words *SlabTable) (newest tuple.Revision) {
	for at.edited() {
		before, made, _ := at.lastEdit(words)
		at, newest = before, max(newest, made)
	}
	return newest
}
