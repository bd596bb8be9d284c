package skeleton

import "quillhouse.example/pemba/internal/model/tuple"

// A memo has room for memoSlots vertices, of up to maxShort links each.
const memoSlots = 1024

// Memo keeps the links that an evaluator has lately put together from edits. The objects that are checked most are also
// edited most, so without it their edits would be sorted again for every check.
//
// Under one SlabTable, no two edits have the same position. So an entry stands for the same links at every revision
// that has all its edits. The zero value is empty.
type Memo struct {
	// table is the serial of the table that the slots are for. A pointer would keep its slabs alive, and a weak one waits for the collector.
	table uint64
	slots [memoSlots]memoSlot
}

type memoSlot struct {
	// at is zero in an empty slot, and so is not edited.
	at Entry
	// since is the revision of its newest edit.
	since tuple.Revision
	plain []byte
}

// Read is scratch.read, at a revision other than ever.
func (m *Memo) Read(s *Scratch, words *SlabTable, at Entry, revision tuple.Revision) Links {
	if !at.edited() {
		return s.Read(words, at, revision)
	}
	m.use(words)
	slot := &m.slots[at.hash()%memoSlots]
	if slot.at == at && slot.since <= revision {
		start := len(s.plain)
		s.plain = append(s.plain, slot.plain...) // The slot may be taken while the caller still has them.
		return Links{Plain: words.width.edgesOf(s.plain[start:])}
	}
	links := s.Read(words, at, revision)
	// The payloads of guarded links lie in the slabs.
	fits := len(links.Guarded) == 0 && links.Plain.Len() <= maxShort
	if since := at.newestEdit(words); fits && since <= revision {
		*slot = memoSlot{at, since, append(slot.plain[:0], links.Plain.packed()...)}
	}
	return links
}

// use empties the memo, unless it is for a table already.
func (m *Memo) use(words *SlabTable) {
	if m.table == words.serial {
		return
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
