package feed

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/feed/lag"
	"quillhouse.example/pemba/internal/log/feed/message"
)

const (
	// answerTimeout is how long a voter's answer counts for.
	answerTimeout = time.Second
	// loyalty is how long a reachable voter is kept after a farther one has become healthy. As an election
	// ends, the new leader is healthy a round trip before its followers are.
	loyalty = 500 * time.Millisecond
	// A ping needs no leader or disk, so a voter has stalled if one takes stalledPingTime. That is remembered for stallMemory.
	stalledPingTime, stallMemory = 400 * time.Millisecond, 1500 * time.Millisecond
	// recallGap is the least time between two recalls of a busy node's proposals from voters that it has left.
	// Overloaded voters all answer late, and copies sent from one to the next would only overload them more.
	recallGap = 4 * time.Second
)

// standing ranks what a voter has lately done for this node.
type standing int

const (
	silent standing = iota
	// reachable voters answer, but have confirmed nothing: there is an election, or they are cut off.
	reachable
	// slow voters would be healthy, but another has proved much faster.
	slow
	healthy
)

// voters chooses the voter that a node uses: the nearest of those in the best standing.
type voters struct {
	ctx    context.Context
	region string
	logger *slog.Logger
	// busy reports whether the node has many proposals under way, and hasWrites whether it has any small one.
	busy, hasWrites func() bool
	crowd           crowd

	mu     sync.Mutex    // guards the fields below
	ranked []*voterState // nearest first; never empty
	chosen choice
	// movedAt is when the node last left one voter for another.
	movedAt time.Time
	lags    lag.Judge
	// shunnedByRelay is what heedRelay last heard.
	shunnedByRelay []string
	// reconsidered is closed and replaced whenever the choice or the judgement of lags may have changed.
	reconsidered chan struct{}
	// membershipIndex is the voter.Status.MembershipIndex of those in ranked, or zero if no voter has said.
	membershipIndex uint64
	// regions are theirs, as heard at learnedAt.
	regions   []string
	learnedAt time.Time
	// entrusted holds the voters that may have proposals of this node, by address. Each context ends at their recall.
	entrusted  map[string]choice
	recalledAt time.Time
}

type voterState struct {
	addr  string
	until [healthy + 1]time.Time // when each standing lapses
	// healthySince is when it last became healthy.
	healthySince time.Time
	stalledAt    time.Time
}

// choice is a voter, and a context that ends when another is chosen.
type choice struct {
	addr   string
	ctx    context.Context
	cancel context.CancelFunc
}

func newVoters(ctx context.Context, config Config, busy func() bool) *voters {
	v := &voters{ctx: ctx, region: config.Region, logger: config.Logger, busy: busy, entrusted: map[string]choice{}, reconsidered: make(chan struct{})}
	v.hasWrites = busy
	v.crowd.nodes.Store(int64(config.RegionNodes))
	for _, addr := range config.Voters {
		v.ranked = append(v.ranked, &voterState{addr: addr})
	}
	v.ranked[0].until[healthy] = time.Now().Add(answerTimeout) // So that a healthy cluster never calls the others.
	v.choose()
	return v
}

func (s *voterState) standing(now time.Time) standing {
	switch {
	case now.Before(s.until[healthy]):
		return healthy
	case now.Before(s.until[reachable]):
		return reachable
	default:
		return silent
	}
}

func (s *voterState) stalls(now time.Time) bool { return now.Sub(s.stalledAt) < stallMemory }

// loyaltyAgainst returns how long a rival must have been healthy to take this voter's place. A voter that stalls
// where its rival does not is more than a round trip behind, so it is not waited for.
func (s *voterState) loyaltyAgainst(rival *voterState, now time.Time) time.Duration {
	if s.stalls(now) && !rival.stalls(now) {
		return 0
	}
	return loyalty
}

// choose reconsiders the choice, and returns the chosen voter's rank.
func (v *voters) choose() (rank int) {
	now, best := time.Now(), silent
	rank = max(0, v.index(v.chosen.addr))
	current := rank
	loyal := v.ranked[current].standing(now) == reachable
	for i, s := range v.ranked {
		standing := s.standing(now)
		if v.shuns(s.addr) {
			standing = min(standing, slow)
		}
		nearer := i < current && !v.shuns(s.addr)
		settled := standing > reachable && now.Sub(s.healthySince) >= v.ranked[current].loyaltyAgainst(s, now)+v.lags.Excused(now)
		eligible := !loyal || i == current || nearer || settled
		if standing > best && eligible {
			rank, best = i, standing
		}
	}
	if addr := v.ranked[rank].addr; addr != v.chosen.addr {
		if v.chosen.cancel != nil {
			v.logger.Info("using another log voter", "from", v.chosen.addr, "to", addr)
			v.chosen.cancel()
			v.movedAt = now
			// The answer that won it the node counts for as long as later ones, unless writes wait.
			if s := v.ranked[rank]; v.isUnsettled(now) && best > silent && !v.hasWrites() {
				s.until[s.standing(now)] = now.Add(unsettledTimeout)
			}
		}
		v.chosen.addr = addr
		v.chosen.ctx, v.chosen.cancel = context.WithCancel(v.ctx)
		v.announce()
	}
	v.recall(now)
	return rank
}

// recall has the proposals that other voters than the chosen one have left unanswered sent again, if it is time.
func (v *voters) recall(now time.Time) {
	busy := v.busy()
	if busy && now.Sub(v.recalledAt) < recallGap {
		return
	}
	for addr, left := range v.entrusted {
		if addr != v.chosen.addr {
			left.cancel()
			delete(v.entrusted, addr)
			if busy {
				v.recalledAt = now
			}
		}
	}
}

// entrust returns the chosen voter, with a context that ends when its proposals are recalled.
func (v *voters) entrust() choice {
	v.mu.Lock()
	defer v.mu.Unlock()
	c, ok := v.entrusted[v.chosen.addr]
	if !ok {
		c.addr = v.chosen.addr
		c.ctx, c.cancel = context.WithCancel(v.ctx)
		v.entrusted[c.addr] = c
	}
	return c
}

func (v *voters) index(addr string) int {
	return slices.IndexFunc(v.ranked, func(s *voterState) bool { return s.addr == addr })
}

func (v *voters) current() choice {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.chosen
}

// next returns the nearest voter beyond the chosen one, or "" if there is none.
func (v *voters) next() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if i := v.index(v.chosen.addr) + 1; i < len(v.ranked) {
		return v.ranked[i].addr
	}
	return ""
}

// replace takes all standing from a voter that is gone, in favour of one that is known to be reachable.
func (v *voters) replace(gone, reached string) {
	v.note(reached, reachable, true)
	v.note(gone, reachable, false)
	v.note(gone, healthy, false)
}

// round names the voters that are worth a probe now.
type round struct {
	chosen string
	addrs  []string
	// searching is set if the chosen voter's answers are overdue, and comparing if it lags or has been found slow.
	searching, comparing bool
}

func (r round) troubled() bool { return r.searching || r.comparing }

// toProbe judges the voters, and returns the chosen one and those nearer or, if it lags or is not healthy, all of them. The search begins once its
// answers are overdue, so that the next voter is connected by the time that it is given up.
func (v *voters) toProbe() (r round) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := time.Now()
	v.lags.Step(now, v.addrs(), v.chosen.addr)
	v.announce()
	rank := v.choose()
	r.chosen = v.chosen.addr
	r.searching = v.ranked[rank].standing(now.Add(answerTimeout/2)) != healthy
	if !r.searching && v.isUnsettled(now) {
		r.addrs = []string{r.chosen}
		return r
	}
	r.comparing = v.lags.Doubts(now, v.chosen.addr) || v.shuns(v.chosen.addr)
	for i, s := range v.ranked {
		if i <= rank || r.troubled() {
			r.addrs = append(r.addrs, s.addr)
		}
	}
	return r
}

// note records whether a voter has just passed or failed the test for a standing.
func (v *voters) note(addr string, test standing, passed bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if i := v.index(addr); i >= 0 {
		s, now := v.ranked[i], time.Now()
		if test == healthy && s.standing(now) != healthy {
			s.healthySince = now
		}
		s.until[test] = time.Time{}
		if passed {
			s.until[test] = now.Add(v.timeoutOf(addr, now))
		}
		v.choose()
	}
}

// isUnsettled reports whether this is a node of a large region that has lately changed voters.
func (v *voters) isUnsettled(now time.Time) bool {
	return v.crowd.factor() > 1 && now.Sub(v.movedAt) < unsettledTime
}

// timeoutOf returns how long a voter may go without answering before it loses its standing.
func (v *voters) timeoutOf(addr string, now time.Time) time.Duration {
	if addr == v.chosen.addr && v.isUnsettled(now) {
		return unsettledTimeout
	}
	return answerTimeout
}

func (v *voters) pingTimeout(addr string) time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.timeoutOf(addr, time.Now())
}

// notePing records how long a ping took to succeed or fail.
func (v *voters) notePing(addr string, took time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if i, now := v.index(addr), time.Now(); i >= 0 && took >= stalledPingTime+v.lags.Excused(now) {
		v.ranked[i].stalledAt = now
	}
}

// measure tells the judge of lags what has just happened.
func (v *voters) measure(tell func(lags *lag.Judge, now time.Time)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	tell(&v.lags, time.Now())
}

// learn takes the log's membership from a voter that has just confirmed the commit index. The order is
// taken only from this region's voter, which measures the distances that matter here, and not while it is slow.
func (v *voters) learn(via string, members []message.Address, membershipIndex uint64) {
	if len(members) == 0 {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	members[0].Addr = via // This node may know the voter by another address than it knows itself by.
	if members[0].Region != v.region || v.shuns(via) {
		place := func(m message.Address) int {
			switch i := v.index(m.Addr); {
			case m.Region == v.region:
				return -1
			case i < 0:
				return len(v.ranked)
			default:
				return i
			}
		}
		slices.SortStableFunc(members, func(a, b message.Address) int { return place(a) - place(b) })
	}
	ranked := make([]*voterState, len(members))
	v.regions, v.learnedAt = make([]string, len(members)), time.Now()
	for i, m := range members {
		ranked[i], v.regions[i] = &voterState{addr: m.Addr}, m.Region
		if known := v.index(m.Addr); known >= 0 {
			ranked[i] = v.ranked[known]
		}
	}
	v.ranked, v.membershipIndex = ranked, membershipIndex
	v.choose()
}

// Voters returns the addresses of the log's voters as last heard, nearest first.
func (c *Client) Voters() []string {
	c.voters.mu.Lock()
	defer c.voters.mu.Unlock()
	return c.voters.addrs()
}

// VoterRegions returns the region of each voter, whether or not it votes now, or nil if none has lately said who they are.
// The result must not be modified.
func (c *Client) VoterRegions() []string {
	const life = 30 * time.Second
	c.voters.mu.Lock()
	defer c.voters.mu.Unlock()
	if time.Since(c.voters.learnedAt) > life {
		return nil
	}
	return c.voters.regions
}

func (v *voters) addrs() []string {
	addrs := make([]string, len(v.ranked))
	for i, s := range v.ranked {
		addrs[i] = s.addr
	}
	return addrs
}
