package life

import "log/slog"

// Say that c is down, of the voters a, b and c, and that b's process crashes and starts again. If b could show that its
// disk is no old copy, it would be no worse than a voter that was paused, and a and b could go on.
//
// The watermark shows that (see package watermark). A run whose disk is the latest, and whose note calls that disk whole,
// *resumes* the run before it. It surveys the others like any suspect, and takes the floor that they give. But it is not
// counted among those that may have forgotten.
//
// A machine that is put back with its memory brings back its watermark too. So the others' word outweighs it:
//   - A survey that needs the proof is a cold start, which first gives every voter the time to answer.
//   - A witness that has seen a longer log on this disk, or knows of a later claim to the name, ends the proof.
//   - So does a witness that expects more of this machine's clock. See Lapsed.

// resume begins a run whose claim comes straight after that of the last. So every run that has replaced the last one
// comes after this one too, and any majority has a voter that says so, as it would tell a paused run.
func (m *Machine) resume() {
	m.claimNext()
	m.say(slog.LevelInfo, "the watermark shows that this voter has lost nothing in its restart")
}

func (m *Machine) claimNext() {
	own := m.Claim()
	own.Run += 1 + m.random.Uint64()>>32 // Other runs' numbers have 64 random bits, so none falls in between.
	m.setClaim(own)
}

// Resumed reports whether this run has yet to recover, and has shown that it forgot nothing.
func (m *Machine) Resumed() bool { return m.note.Whole && !m.Sound() }

// settleWhole calls the disk whole once a leader has confirmed the members that vouched for it. A voter that owes the
// log a break would forget that in a restart.
func (m *Machine) settleWhole() {
	if m.loss != nil {
		m.setWhole(false)
	} else if m.Sound() && m.warm {
		m.setWhole(true)
	}
}

func (m *Machine) setWhole(whole bool) {
	if whole != m.note.Whole {
		m.note.Whole, m.noteChanged = whole, true
	}
}
