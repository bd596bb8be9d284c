package life

import "log/slog"

// Lapsed says that this run may have been put back with its memory, or replaced while it was paused.
// See package lapse. Seed must differ from any that the run may have forgotten.
type Lapsed struct{ Seed uint64 }

// happen begins a run that is a suspect, as after a restart without a watermark. But its claim comes
// straight after the last, and it keeps to that, so that it never takes the name from a replacement.
func (e Lapsed) happen(m *Machine) {
	if m.phase == Deferring || m.membership.OnlyVoter(m.id) { // Nobody else could vouch for it.
		return
	}
	m.say(slog.LevelWarn, "this voter was paused for long, or its machine was frozen or put back from a snapshot, "+
		"so the others must vouch for it as after a restart")
	if m.phase.InRaft() {
		m.lapsed = true
		m.do(StopRaft{})
	}
	if m.warm { // A leader has accepted the disk since then.
		m.config.Copied, m.copyAccepted, m.expected = false, false, m.amended
	}
	m.warm, m.overridden, m.mayFound, m.began = false, false, false, m.view.Now
	m.random.Seed(e.Seed, 0)
	m.claimNext()
	m.setWhole(false)
	for _, p := range m.peers {
		m.forgetRun(p)
	}
	m.enter(Surveying)
	m.do(Reclaim{})
}

// keepsClaim reports whether this process has been vouched for under its claim, or the one just before.
func (m *Machine) keepsClaim() bool { return m.phase.InRaft() || m.lapsed }
