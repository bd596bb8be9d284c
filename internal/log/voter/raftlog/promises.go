package raftlog

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"quillhouse.example/pemba/internal/log/voter/watermark"
)

var errDoubtNotNoted = errors.New("a disk that may be an old copy was to make a promise before it had noted that")

// promises is all that a voter's votes, acknowledgements and testimonies rest on. In Raft, the last entry stands for all before it.
type promises struct {
	term, vote, lastTerm, lastIndex uint64
	note                            watermark.Digest
}

func (p promises) after(w Write) promises {
	if w.HardState != nil {
		p.term, p.vote = w.HardState.GetTerm(), w.HardState.GetVote()
	}
	if w.Replace {
		p.lastTerm, p.lastIndex = w.Mark.Term, w.Mark.Index
	}
	if n := len(w.Entries); n > 0 {
		p.lastTerm, p.lastIndex = w.Entries[n-1].GetTerm(), w.Entries[n-1].GetIndex()
	}
	if w.Note != nil {
		p.note = sha256.Sum256(w.Note)
	}
	return p
}

func (p promises) digest() watermark.Digest {
	data := make([]byte, 0, 4*fieldBytes+len(p.note))
	for _, f := range [...]uint64{p.term, p.vote, p.lastTerm, p.lastIndex} {
		data = binary.BigEndian.AppendUint64(data, f)
	}
	return sha256.Sum256(append(data, p.note[:]...))
}

// KeepWatermark has every Commit move a watermark, and reports whether that shows this disk to be the latest.
// It must come before the first Commit. If the disk is not the latest, the watermark stands for it only from the first
// Commit that changes a promise, so that Commit fails unless it has a new note, which must record the doubt.
func (l *Log) KeepWatermark(w *watermark.Watermark) (isLatest bool, err error) {
	l.promised = promises{lastTerm: l.lastTerm, lastIndex: l.lastIndex}.after(Write{HardState: l.hard, Note: l.note})
	isLatest, err = w.Match(l.promised.digest())
	l.watermark, l.owesNote = w, !isLatest
	return isLatest, err
}

// promise calls commit, which must make the writes.
func (d *rows) promise(writes []Write, commit func() error) error {
	before := d.promised
	for _, w := range writes {
		d.promised = d.promised.after(w)
	}
	if d.watermark == nil || d.promised == before {
		return commit()
	}
	if d.owesNote && d.promised.note == before.note {
		return errDoubtNotNoted
	}
	d.owesNote = false
	return d.watermark.Move(d.promised.digest(), commit)
}
