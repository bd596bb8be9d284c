package status

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// A voter that takes over voterTimeout is taken for silent, once a majority has answered. A report waits for that
	// majority for up to majorityTimeout, to tell slow links from a log that is down.
	voterTimeout, majorityTimeout = 1500 * time.Millisecond, 7 * time.Second
	// gatherTimeout outlasts a survey of a region whose nodes are silent.
	gatherTimeout = 10 * time.Second
	// reportGap is how long a report waits for more requests if another is being made, which bounds how many are.
	reportGap = 250 * time.Millisecond
	// keepAliveInterval is well under the minute after which the mesh closes an unused connection.
	keepAliveInterval = 25 * time.Second
)

// Config is what a Gatherer is made from.
type Config struct {
	// Name and Region are this node's.
	Name       string
	Region     string
	Endpoint   *mesh.Endpoint
	Controller *controller.Controller
	Head       func() *replica.Snapshot
	// Voters are the first to ask. A voter that has been swapped since is learned from the others.
	Voters []voter.Member
	// Followed returns the addresses of the voters that the node follows, in case all of the first have gone.
	Followed func() []string
	// ClusterID is as in Report.
	ClusterID func() succession.ID
	// AwaitsPromotion is as in succession.Cluster.
	AwaitsPromotion func() bool
}

// Gatherer makes reports on request. Requests share only a report that has not begun, since operators act on them.
type Gatherer struct {
	config  Config
	flights singleflight.Group
	// gathering counts the reports that are being made.
	gathering atomic.Int64

	mu     sync.Mutex // guards voters and seen
	voters []voter.Member
	// seen is the highest revision that any of them has reported.
	seen tuple.Revision
}

// NewGatherer returns a gatherer, which does nothing until it is asked.
func NewGatherer(config Config) *Gatherer { return &Gatherer{config: config, voters: config.Voters} }

// StayConnected keeps the connections to the voters open until the context ends. Once a link is slow, which is when
// a report matters, opening one takes several trips, and may not finish at all.
func (g *Gatherer) StayConnected(ctx context.Context) {
	for wait := time.Second; pause.For(ctx, wait); wait = keepAliveInterval {
		var followed []voter.Member
		for _, addr := range g.config.Followed() {
			followed = append(followed, voter.Member{Addr: addr})
		}
		g.fetch(ctx, followed, voterTimeout)
	}
}

// Report asks every process for its state. What cannot be reached is reported as such, so it does not fail.
func (g *Gatherer) Report(ctx context.Context) *Report {
	report, _, _ := g.flights.Do("", func() (any, error) {
		if g.gathering.Add(1) > 1 {
			time.Sleep(reportGap)
		}
		defer g.gathering.Add(-1)
		g.flights.Forget("")
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), gatherTimeout)
		defer cancel()
		return g.gather(ctx), nil
	})
	return report.(*Report)
}

func (g *Gatherer) gather(ctx context.Context) *Report {
	var nodes *controller.Status
	var nodesErr error
	var surveyedAt time.Time
	var surveying sync.WaitGroup
	surveying.Go(func() {
		nodes, nodesErr = g.config.Controller.Status(ctx)
		surveyedAt = time.Now()
	})
	before := g.config.Head()
	log := g.log(ctx, majorityTimeout)
	head := g.config.Head()
	surveying.Wait()

	report := &Report{
		SeenFrom: g.config.Name, region: g.config.Region, Leader: log.Leader, Revision: uint64(head.Revision), majorityAfter: log.majorityAfter,
		Format: head.Format, schema: head.Schema, restoring: head.Restoring, awaitsUpgrade: head.AwaitsUpgrade, split: log.split,
		ClusterID: g.config.ClusterID(),
		logMoves:  head.Revision > before.Revision+1, // One may have been on its way as the log stopped.
	}
	regions := map[string]Region{}
	for name, v := range log.Voters {
		regions[name] = Region{Name: name, Voter: v, SecondVoter: log.seconds[name], Nodes: []Node{}}
		report.Revision = max(report.Revision, v.Revision)
	}
	if nodes != nil {
		for _, r := range nodes.Regions {
			region := Region{Name: r.Name, Voter: log.Voters[r.Name], SecondVoter: log.seconds[r.Name]}
			for _, n := range r.Nodes {
				region.Nodes = append(region.Nodes, nodeOf(n, surveyedAt))
			}
			regions[r.Name] = region
		}
	}
	report.Regions = slices.SortedFunc(maps.Values(regions), func(a, b Region) int { return cmp.Compare(a.Name, b.Name) })
	report.blameFarVoters()
	report.markUnknown()
	report.measureLags()
	report.judgeStops()
	report.Problems, report.Stops, report.Upgrade = diagnose(report), report.describeStops(), report.describeUpgrade()
	report.Stops = append(report.Stops, describeWatermarks(report)...)
	report.Warnings = gatherWarnings(report)
	if !head.Restoring && g.config.AwaitsPromotion() { // It is no problem, since a drill stays so.
		report.Warnings = append(report.Warnings, "The cluster awaits a promotion, so proxies and Go clients refuse it unless they are pinned to its ID. "+
			"Run `pemba promote` if it is to replace the cluster that its data came from. Never promote a drill.")
	}
	if nodes != nil {
		report.judgeCopies(nodes)
	}
	if nodesErr != nil {
		report.Problems = append(report.Problems, "The nodes are unknown: "+nodesErr.Error()+".")
	}
	return report
}

func nodeOf(n controller.NodeStatus, surveyedAt time.Time) Node {
	node := Node{
		Name: n.Member.Name, API: n.Member.API, Cell: n.Member.Cell, State: n.Member.State.String(),
		Reachable: n.Alive, Fresh: n.Fresh, Warming: n.Warming, Revision: uint64(n.Head), KeyErrors: n.KeyErrors,
		Slots: n.Slots, MissingSlots: n.Missing, StoreBytes: n.StoreBytes, FreeBytes: n.FreeBytes, diskIsFull: n.DiskBytes > 0 && n.FreeBytes == 0, Load: n.Load,
		purged: n.Purged, progress: progress{n.Head, n.HeadTime, surveyedAt.Add(-n.Age)}, cover: n.Cover,
		addr: n.Member.Addr, complaints: n.Complaints, syncTime: n.SyncTime, resuming: n.Resuming, warnings: n.Warnings,
	}
	if n.Stranger != nil {
		node.Stranger = n.Stranger.Error()
	}
	if n.Alive {
		node.Program = Program{n.Version, n.Format}
	}
	node.Condition = node.condition()
	return node
}

// Log is the state of the voters.
type Log struct {
	Leader string
	// Voters is keyed by region. Of a voter and the one that is replacing it, it has the first.
	Voters map[string]*Voter

	// ahead is the status with the highest revision, or nil.
	ahead *voter.Status
	// seconds holds the others of such pairs.
	seconds map[string]*Voter
	// split says how the voters show that they keep more than one log, or is empty.
	split string
	// majorityAfter is how long a majority of them took to answer, or zero if none did.
	majorityAfter time.Duration
}

// Members returns every voter, with a vote or not.
func (l Log) Members() []*Voter {
	return slices.AppendSeq(slices.Collect(maps.Values(l.Voters)), maps.Values(l.seconds))
}

// KnowsVotes reports whether any voter has answered, and so said which members have a vote.
func (l Log) KnowsVotes() bool { return l.ahead != nil }

// Log asks the voters alone, which is cheap enough for every scrape of every node.
func (g *Gatherer) Log(ctx context.Context) Log { return g.log(ctx, voterTimeout) }

func (g *Gatherer) log(ctx context.Context, timeout time.Duration) Log {
	g.mu.Lock()
	members := g.voters
	g.mu.Unlock()
	log, current := g.askVoters(ctx, members, timeout)
	if current == nil {
		current = g.discover(ctx, members)
	}
	if current == nil && log.ahead == nil {
		current = g.stillFollowed(members)
	}
	g.mu.Lock()
	if ahead := log.ahead; ahead != nil && ahead.Revision >= max(g.seen, 1) { // In an outage, a voter knows more than a config file.
		if g.seen = ahead.Revision; current == nil {
			current = membersOf(ahead)
		}
	}
	g.mu.Unlock()
	if current != nil && !sameMembers(current, members) {
		g.mu.Lock()
		g.voters = current
		g.mu.Unlock()
		members = current
		log, _ = g.askVoters(ctx, members, timeout)
	}
	return log
}

// discover returns the members as told by the voters that the node follows but knows no name for, or nil.
func (g *Gatherer) discover(ctx context.Context, known []voter.Member) (current []voter.Member) {
	var unknown []voter.Member
	for _, addr := range g.config.Followed() {
		if !slices.ContainsFunc(known, func(m voter.Member) bool { return m.Addr == addr && m.Name != "" }) {
			unknown = append(unknown, voter.Member{Addr: addr})
		}
	}
	var newest *voter.Status
	for _, s := range g.fetch(ctx, unknown, voterTimeout).statuses {
		if s != nil && (newest == nil || s.Revision > newest.Revision) {
			newest, current = s, membersOf(s)
		}
	}
	return current
}

// stillFollowed returns the members less those that the node has heard to have left, or nil if it follows others too.
func (g *Gatherer) stillFollowed(members []voter.Member) []voter.Member {
	addrs := g.config.Followed()
	left := slices.DeleteFunc(slices.Clone(members), func(m voter.Member) bool { return !slices.Contains(addrs, m.Addr) })
	if len(left) != len(addrs) {
		return nil
	}
	return left
}

func membersOf(s *voter.Status) (members []voter.Member) {
	for _, peer := range s.Peers {
		members = append(members, peer.Member)
	}
	return members
}

// answers holds the status of whichever voter answered at each member's address, or nil.
type answers struct {
	statuses []*voter.Status
	askedAt  time.Time
	heardAt  []time.Time
	// majorityAfter is as in Log.
	majorityAfter time.Duration
}

func (g *Gatherer) fetch(ctx context.Context, members []voter.Member, timeout time.Duration) *answers {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a := &answers{statuses: make([]*voter.Status, len(members)), askedAt: time.Now(), heardAt: make([]time.Time, len(members))}
	var answered atomic.Int64
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			s, err := voter.FetchStatus(ctx, g.config.Endpoint, m.Addr)
			if err != nil {
				return
			}
			a.statuses[i], a.heardAt[i] = &s, time.Now()
			if answered.Add(1) == int64(len(members)/2+1) {
				a.majorityAfter = time.Since(a.askedAt)
				time.AfterFunc(max(voterTimeout-a.majorityAfter, a.majorityAfter/4), cancel)
			}
		})
	}
	asking.Wait()
	return a
}

// askVoters also returns the members that the most advanced voter knows, or nil if none serves.
func (g *Gatherer) askVoters(ctx context.Context, members []voter.Member, timeout time.Duration) (log Log, current []voter.Member) {
	a := g.fetch(ctx, members, timeout)
	log = Log{Voters: map[string]*Voter{}, seconds: map[string]*Voter{}, split: describeSplit(a.statuses), majorityAfter: a.majorityAfter}
	var newest *voter.Status
	// latestMembers has the newest members.
	latestMembers := new(voter.Status)
	for i, m := range members {
		// A node that has joined knows only addresses, until a voter answers.
		v, region := &Voter{Name: cmp.Or(m.Name, m.Addr), Address: m.Addr}, cmp.Or(m.Region, m.Addr)
		if log.Voters[region] == nil {
			log.Voters[region] = v
		} else {
			log.seconds[region] = v
		}
		if s := a.statuses[i]; s != nil {
			if s.Name == m.Name || m.Name == "" {
				v.describe(s, a.heardAt[i])
				v.prompt = a.heardAt[i].Sub(a.askedAt) <= voterTimeout
			}
			if v.Reachable && s.MembershipIndex > latestMembers.MembershipIndex {
				latestMembers = s
			}
			if log.ahead == nil || s.Revision > log.ahead.Revision {
				log.ahead = s
			}
			if s.Serving && s.Leader != "" && (newest == nil || s.Revision > newest.Revision) {
				newest = s
			}
		}
	}
	if newest != nil {
		log.Leader, current = newest.Leader, membersOf(newest)
	}
	for _, v := range log.Members() {
		if i := slices.IndexFunc(latestMembers.Peers, func(p voter.Peer) bool { return p.Name == v.Name }); i >= 0 {
			v.Learner, v.Demoted = latestMembers.Peers[i].Learner, latestMembers.Peers[i].Demoted
		}
		v.Condition = v.condition(log.Leader)
	}
	return log, current
}

func (v *Voter) describe(s *voter.Status, heardAt time.Time) {
	v.Reachable, v.Serving, v.Problem, v.Unvouched = true, s.Serving, s.Problem, s.Unvouched
	switch {
	case !s.Serving:
	case s.StuckCopy != "": // It may last, and the voter votes meanwhile, so the log must not be said to lack a majority.
		v.stuckCopy = s.StuckCopy
	case s.CopyingKeys: // So that nobody empties the next voter's disk yet.
		v.Serving, v.Problem = false, "voter "+s.Name+" is copying the idempotency keys of another, or needs more free disk space to do so"
	case s.CopyingTrail:
		v.Serving, v.Problem = false, "voter "+s.Name+" is copying the audit trail of another"
	}
	v.copying, v.lacksKeys, v.impairment, v.changingVotes = s.Serving && !v.Serving, s.CopyingKeys, s.Impairment, s.ChangingVotes
	v.Revision, v.Trimmed, v.progress = uint64(s.Revision), uint64(s.Trimmed), progress{s.Revision, s.Time, heardAt}
	v.Program, v.logIsSmall, v.purged = Program{s.Version, s.Format}, s.LogIsSmall, s.Purged
	v.changeObstacle, v.stillFor, v.stalled = s.ChangeObstacle, s.StillFor, s.Stalled()
	v.starting, v.testimony = s.Uptime > 0 && s.Uptime < voter.StartingTime, s.Testimony
	v.wrongTime, v.wrongClock, v.awaiting = s.Offset.Problem(), s.ClockError.OfOneClock(), s.Awaiting
	v.displaced, v.doubtsAddress, v.amongCopies = s.Displaced, s.DoubtsAddress, s.AmongCopies
	v.leaderless = !s.Recovering && s.Leader == "" && slices.ContainsFunc(s.Peers, func(p voter.Peer) bool { return p.Name == s.Name })
	v.slowness, v.links, v.NoWatermark = slownessOf(s), linksOf(s), s.NoWatermark
	for _, peer := range s.Peers {
		if peer.Demoted {
			v.knownDemoted = peer.Name
		}
		if peer.Healthy {
			v.inTouch = append(v.inTouch, peer.Name)
		}
		if peer.Silence > 0 && peer.Silence < leaseTime && s.Uptime > leaseTime {
			v.heardLately = append(v.heardLately, peer.Name)
		}
		if peer.Impairment == voter.Absent {
			v.unheard = append(v.unheard, peer.Name)
		}
		if peer.Healthy && peer.Impairment != voter.Able {
			v.impaired = append(v.impaired, peer)
		}
	}
}

func sameMembers(a, b []voter.Member) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(m voter.Member) bool { return !slices.Contains(b, m) })
}
