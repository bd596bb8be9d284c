package status

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	voterTimeout = 1500 * time.Millisecond
	// gatherTimeout outlasts a survey of a region whose nodes are silent.
	gatherTimeout = 10 * time.Second
)

// Config is what a Gatherer is made from.
type Config struct {
	// Name is this node's.
	Name       string
	Endpoint   *mesh.Endpoint
	Controller *controller.Controller
	Head       func() *replica.Snapshot
	// Voters are the first to ask. A voter that has been swapped since is learned from the others.
	Voters []voter.Member
}

// Gatherer makes reports on request. Requests at the same time share one.
type Gatherer struct {
	config  Config
	flights singleflight.Group

	mu     sync.Mutex // guards voters
	voters []voter.Member
}

// NewGatherer returns a gatherer, which does nothing until it is asked.
func NewGatherer(config Config) *Gatherer { return &Gatherer{config: config, voters: config.Voters} }

// Report asks every process for its state. What cannot be reached is reported as such, so it does not fail.
func (g *Gatherer) Report(ctx context.Context) *Report {
	report, _, _ := g.flights.Do("", func() (any, error) {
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
	log := g.Log(ctx)
	head := g.config.Head()
	surveying.Wait()

	report := &Report{
		SeenFrom: g.config.Name, Leader: log.Leader, Format: head.Format, schema: head.Schema, restoring: head.Restoring,
		logMoves: head.Revision > before.Revision+1, // One may have been on its way as the log stopped.
	}
	regions := map[string]Region{}
	for name, v := range log.Voters {
		regions[name] = Region{Name: name, Voter: v, Nodes: []Node{}}
		report.Revision = max(report.Revision, v.Revision)
	}
	if nodes != nil {
		for _, r := range nodes.Regions {
			region := Region{Name: r.Name, Voter: log.Voters[r.Name]}
			for _, n := range r.Nodes {
				region.Nodes = append(region.Nodes, nodeOf(n, surveyedAt))
			}
			regions[r.Name] = region
		}
	}
	report.Regions = slices.SortedFunc(maps.Values(regions), func(a, b Region) int { return cmp.Compare(a.Name, b.Name) })
	report.measureLags()
	report.judgeStops()
	report.Problems, report.Stops, report.Upgrade = diagnose(report), report.describeStops(), report.describeUpgrade()
	if nodesErr != nil {
		report.Problems = append(report.Problems, "The nodes are unknown: "+nodesErr.Error()+".")
	}
	return report
}

func nodeOf(n controller.NodeStatus, surveyedAt time.Time) Node {
	node := Node{
		Name: n.Member.Name, API: n.Member.API, Cell: n.Member.Cell, State: n.Member.State.String(),
		Reachable: n.Alive, Fresh: n.Fresh, Warming: n.Warming, Revision: uint64(n.Head), KeyErrors: n.KeyErrors,
		Slots: n.Slots, MissingSlots: n.Missing, StoreBytes: n.StoreBytes, FreeBytes: n.FreeBytes, Load: n.Load,
		progress: progress{n.Head, n.HeadTime, surveyedAt.Add(-n.Age)}, cover: n.Cover,
	}
	if n.Stranger != nil {
		node.Stranger = n.Stranger.Error()
	}
	if n.Alive {
		node.Program = Program{cmp.Or(n.Version, silentVersion), n.Format}
	}
	node.Condition = node.condition()
	return node
}

// Log is the state of the voters.
type Log struct {
	Leader string
	// Voters is keyed by region. Of a voter and the one that is replacing it, it has the first.
	Voters map[string]*Voter
}

// Log asks the voters alone, which is cheap enough for every scrape of every node.
func (g *Gatherer) Log(ctx context.Context) Log {
	g.mu.Lock()
	members := g.voters
	g.mu.Unlock()
	log, current := g.askVoters(ctx, members)
	if current == nil || sameMembers(current, members) {
		return log
	}
	g.mu.Lock()
	g.voters = current
	g.mu.Unlock()
	log, _ = g.askVoters(ctx, current)
	return log
}

// askVoters also returns the members that the most advanced voter knows, or nil if none serves.
func (g *Gatherer) askVoters(ctx context.Context, members []voter.Member) (log Log, current []voter.Member) {
	ctx, cancel := context.WithTimeout(ctx, voterTimeout)
	defer cancel()
	answers, heardAt := make([]*voter.Status, len(members)), make([]time.Time, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() {
			if s, err := voter.FetchStatus(ctx, g.config.Endpoint, m.Addr); err == nil {
				answers[i], heardAt[i] = &s, time.Now()
			}
		})
	}
	asking.Wait()

	log.Voters = map[string]*Voter{}
	var newest *voter.Status
	for i, m := range members {
		v := &Voter{Name: m.Name, Address: m.Addr}
		log.Voters[m.Region] = cmp.Or(log.Voters[m.Region], v)
		if s := answers[i]; s != nil {
			v.describe(s, heardAt[i])
			if s.Serving && s.Leader != "" && (newest == nil || s.Revision > newest.Revision) {
				newest = s
			}
		}
	}
	if newest != nil {
		log.Leader = newest.Leader
		for _, peer := range newest.Peers {
			current = append(current, peer.Member)
			if v := log.Voters[peer.Region]; v != nil && v.Name == peer.Name {
				v.Learner = peer.Learner
			}
		}
	}
	for _, v := range log.Voters {
		v.Condition = v.condition(log.Leader)
	}
	return log, current
}

func (v *Voter) describe(s *voter.Status, heardAt time.Time) {
	v.Reachable, v.Serving, v.Problem, v.Unvouched = true, s.Serving, s.Problem, s.Unvouched
	v.Revision, v.Trimmed, v.progress = uint64(s.Revision), uint64(s.Trimmed), progress{s.Revision, s.Time, heardAt}
	v.Program = Program{cmp.Or(s.Version, silentVersion), s.Format}
	v.starting, v.testimony = s.Uptime > 0 && s.Uptime < voter.StartingTime, s.Testimony
	for _, peer := range s.Peers {
		if peer.Healthy {
			v.inTouch = append(v.inTouch, peer.Name)
		}
	}
}

func sameMembers(a, b []voter.Member) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(m voter.Member) bool { return !slices.Contains(b, m) })
}
