package feed

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

// While a leader fails, each voter looks best in turn, and the leader most often. A node may then move several times,
// and each move takes its proposals from a voter that would have passed them to the next leader at once. So the node
// hedges: it leaves a copy of its oldest small proposals with a second voter, and takes whichever commit it hears of first.

const (
	// hedgeAge is how long a proposal waits before it is hedged.
	hedgeAge = time.Second
	// maxHedges are sent for each probe, and none by a busy node, so they add little to an overload.
	maxHedges = 4
)

// hedge is called once for each probe while the node is searching for a voter, or its own lags.
func (l *lane) hedge() {
	c := l.client
	second := c.voters.second()
	if second == "" || c.busy() {
		return
	}
	for _, p := range l.takeOverdue(second) {
		c.running.Go(func() {
			if receipt, err := c.proposeByCall(c.ctx, second, p); err == nil { // Errors are left to the original.
				l.settleByCopy(p, receipt)
			}
		})
	}
}

// settleByCopy answers a proposal with the receipt of its copy, unless it has been answered.
func (l *lane) settleByCopy(p *proposal, receipt change.Receipt) {
	l.client.subscriptions.expect(receipt.Revision)
	l.mu.Lock()
	defer l.unlock()
	l.due.add(p, receipt, nil)
}

// takeOverdue returns the proposals to hedge now, which count as copied from then on.
func (l *lane) takeOverdue(second string) (overdue []*proposal) {
	l.mu.Lock()
	defer l.unlock()
	now := time.Now()
	l.sweep(now, func(p *proposal) {
		if p.sent && p.hedgedWith != second && now.Sub(p.admittedAt) >= hedgeAge && p.wanted(now) {
			overdue = append(overdue, p)
		}
	})
	slices.SortStableFunc(overdue, func(a, b *proposal) int { return a.admittedAt.Compare(b.admittedAt) })
	overdue = overdue[:min(len(overdue), maxHedges)]
	for _, p := range overdue {
		p.hedgedWith, p.copied = second, true
	}
	return overdue
}

// second returns the nearest voter besides the chosen one that answers without stalling, or "".
func (v *voters) second() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	for _, s := range v.ranked {
		answeredLately := s.standing(now.Add(answerTimeout-stalledPingTime)) != silent
		if s.addr != v.chosen.addr && answeredLately && !s.stalls(now) {
			return s.addr
		}
	}
	return ""
}

// chosenLags reports whether the chosen voter answers late. A slow leader does that to the end of its term.
func (v *voters) chosenLags() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	return v.lags.Doubts(now, v.chosen.addr) && v.lags.Excused(now) == 0
}
