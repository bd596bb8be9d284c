package feed

import (
	"context"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/feed/lag"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/pause"
)

// A copy of a proposal starts raceHandicap after it, and must be answered raceLead before it.
const raceHandicap, raceLead = 750 * time.Millisecond, 400 * time.Millisecond

// race may watch a small proposal that has just been sent. Proposals have connections of their own, which may be slow while probes and
// records pass. So if this one is overdue, a copy goes to the next voter, and the first is slow if the copy wins.
// In an overloaded log the copy only queues behind it. A node races one proposal for each probe, so it adds almost no load.
func (l *lane) race(ctx context.Context, addr string, f *flight, p *proposal, endLink func()) {
	c := l.client
	if l.door.lane != voter.Small || !c.raceDue.Swap(false) {
		return
	}
	l.mu.Lock()
	p.watched = true
	l.mu.Unlock()
	time.AfterFunc(raceHandicap, func() {
		rival := c.voters.next()
		if ctx.Err() != nil || rival == "" || !c.voters.mayRace(addr) || !l.stillRacing(f, p, rival) {
			return
		}
		receipt, err := c.proposeByCall(ctx, rival, p)
		if err != nil {
			l.forgetCopy(p, rival)
			return
		}
		defer l.settleByCopy(p, receipt)
		if pause.For(ctx, raceLead) && l.stillRacing(f, p, rival) {
			c.voters.measure(func(lags *lag.Judge, _ time.Time) { lags.Outrun(addr) })
			c.voters.note(rival, healthy, true)
			if c.voters.current().addr != addr {
				endLink() // The proposals behind this one are later still, so they go to the new voter too.
			}
		}
	})
}

// stillRacing reports whether a flight's proposal is unanswered and wanted. If so, it counts as copied from then on, and
// as hedged with the rival. A hedge there would answer it before the race had ended, so that no race could be won.
func (l *lane) stillRacing(f *flight, p *proposal, rival string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	racing := slices.Contains(f.sent, p) && p.wanted(time.Now())
	if racing {
		p.hedgedWith, p.copied = rival, true
	}
	return racing
}

// forgetCopy lets a proposal be hedged with a rival after all, since its copy has failed.
func (l *lane) forgetCopy(p *proposal, rival string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.hedgedWith == rival {
		p.hedgedWith = ""
	}
}

// mayRace is false once a voter has been left. If the next is slow too, the fault is more likely the node's own uplink.
// It is also false while probes fail too. A copy might then lie in a link that is cut, and be committed long after its timeout.
func (v *voters) mayRace(addr string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	now, i := time.Now(), v.index(addr)
	probesPass := addr == v.chosen.addr && i >= 0 && v.ranked[i].standing(now) == healthy
	return probesPass && v.lags.Excused(now) == 0 && !slices.ContainsFunc(v.addrs(), v.shuns)
}
