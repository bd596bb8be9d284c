package bulk

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// stagingGrace is far longer than the log accepts a proposal after its snapshot, in log time. A partition that a
	// commit may count on lasts at least so long.
	stagingGrace = 10 * time.Minute

	// A node that misses its partition serves nothing until it has fetched it, so each gets a second chance.
	// The third round is for those whose relay failed.
	stageRounds   = 3
	chancesToFail = 2
)

func after(t tuple.Time, d time.Duration) tuple.Time { return t + tuple.Time(d.Microseconds()) }

// holding says where rows are staged, among the nodes of one placement.
type holding struct {
	routes *replica.Routes
	copies placement.Copies
	// holders maps each node that has staged its partition to the slots of it that the node vouches for.
	holders map[string]ident.SlotSet
	// partly names the holders that have not staged the rows of all the slots that they are to keep.
	partly map[string]bool
	// lacking lists, after a survey, the parts that any of those lacks.
	lacking []store.ImportID
}

func newHolding(routes *replica.Routes, copies placement.Copies) holding {
	return holding{routes: routes, copies: copies, holders: map[string]ident.SlotSet{}, partly: map[string]bool{}}
}

// layout returns the current routes and their rule for copies. It fails if no import could meet that.
func (im *Importer) layout() (*replica.Routes, placement.Copies, error) {
	routes := im.Replica.Routes()
	copies, err := im.Replica.Copies(routes.Placement)
	if err != nil {
		return nil, copies, againError{err}
	}
	if err := copies.CheckLayout(); err != nil {
		return nil, copies, fault.New(codes.FailedPrecondition, "",
			"%s: only nodes store a large import or a restore, and %v; add nodes there first", im.unwritten, err)
	}
	return routes, copies, nil
}

// staging is one dealing of a part's rows.
type staging struct {
	holding
	id, spill store.ImportID
	expires   tuple.Time
	// at is where the log was when the staging began.
	at tuple.Revision
	// ordered names the nodes that may have been sent a partition, whether or not they said that they have it.
	ordered map[string]bool
	// dealt is set once every slot is staged in enough regions.
	dealt bool
	// patient is set once a dealing has failed. The next waits for every node, since it may need the slow ones.
	patient bool
	// took is how long the dealing has taken, less the waits for stragglers.
	took time.Duration
}

func newStaging(routes *replica.Routes, copies placement.Copies, expires tuple.Time) *staging {
	s := &staging{holding: newHolding(routes, copies), expires: expires, ordered: map[string]bool{}}
	_, _ = cryptorand.Read(s.id[:]) // It never fails.
	return s
}

// stage sends their partitions to the nodes that lack them, and fails unless the import is then durable.
func (p *part) stage(ctx context.Context) error {
	s := p.staging
	if s.dealt {
		return nil
	}
	failures := map[string]int{}
	for _, m := range s.routes.Placement.Members() {
		if !s.patient && p.stragglers.Has(m.Name, time.Now()) {
			failures[m.Name] = 1
		}
	}
	for round := range stageRounds {
		relays := s.chooseRelays(failures, round == stageRounds-1)
		if len(relays) == 0 {
			break
		}
		if err := p.deal(ctx, relays, failures); err != nil {
			return err
		}
	}
	for name := range s.ordered {
		if _, staged := s.holders[name]; staged {
			p.stragglers.Clear(name)
		} else {
			p.stragglers.Add(name, time.Now(), lateTime)
		}
	}
	if err := s.checkDurable(); err != nil {
		s.patient = true
		clear(s.holders) // They may serve more by the next attempt.
		return againError{err}
	}
	s.dealt = true
	return nil
}

// chooseRelays returns an order for each region that has nodes left to reach.
//
// A region's first dealing goes down a tree of cells, where a relay that fails takes others with it. So those
// left over are dealt to directly, by a node that has just shown that it works, and so is everyone in the
// last round. That node stages its partition again, which changes nothing.
func (s *staging) chooseRelays(failures map[string]int, last bool) (orders []order) {
	for _, region := range s.routes.Placement.Regions() {
		var left, proven []*placement.Member
		for _, m := range s.byTrust(region, failures) {
			if _, staged := s.holders[m.Name]; staged && failures[m.Name] == 0 {
				proven = append(proven, m)
			} else if !staged && failures[m.Name] < chancesToFail && m.State != placement.Failed {
				left = append(left, m)
			}
		}
		targets := s.targets(left, len(proven) == 0 && !last)
		if len(targets) > 0 {
			targets = append(s.targets(proven[:min(1, len(proven))], false), targets...)
			for i, t := range targets {
				targets[i].Late = failures[t.Name] > 0
			}
			orders = append(orders, order{ID: s.id, Spill: s.spill, Expires: s.expires, Targets: targets, At: s.at, SkipsStragglers: !s.patient})
		}
	}
	return orders
}

// targets returns those of the members that keep any slots.
func (s *staging) targets(members []*placement.Member, grouped bool) (targets []target) {
	for _, m := range members {
		t := target{Name: m.Name, Addr: m.Addr, Slots: s.routes.Placement.Slots(m.Name)}
		if grouped {
			t.Group = m.Cell
		}
		if !t.Slots.Empty() {
			targets = append(targets, t)
		}
	}
	return targets
}

// byTrust returns a region's members cell by cell. Cells and members that have failed come last, and the rest
// in random order, so that the work of relaying falls on different nodes each time.
func (s *staging) byTrust(region *placement.Region, failures map[string]int) []*placement.Member {
	rank := func(m *placement.Member) int {
		if m.Name == s.routes.Self.Name && len(region.Cells) == 1 {
			return -1 // To deal one copy costs this node no more than to send it.
		}
		return failures[m.Name]
	}
	cellRank := func(members []*placement.Member) (sum int) {
		for _, m := range members {
			sum += rank(m)
		}
		return sum
	}
	var cells [][]*placement.Member
	for _, cell := range region.Cells {
		cells = append(cells, shuffledBy(cell.Members, rank))
	}
	return slices.Concat(shuffledBy(cells, cellRank)...)
}

// shuffledBy returns the items by rising rank, and otherwise in random order.
func shuffledBy[T any](items []T, rank func(T) int) []T {
	items = slices.Clone(items)
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(rank(a), rank(b)) })
	return items
}

// deal makes one pass over the spool, and notes who has staged their partition and who has failed to.
func (p *part) deal(ctx context.Context, orders []order, failures map[string]int) error {
	for _, o := range orders {
		for _, t := range o.Targets {
			p.staging.ordered[t.Name] = true
		}
	}
	out := &fanOut{began: time.Now().Add(-p.staging.took), pace: p.Store.ImportPacer()}
	if !p.staging.patient {
		out.suffice = p.staging.durableWith
	}
	out.open(ctx, p.Endpoint, orders)
	defer out.close()
	if err := p.spool.Send(ctx, out.send); err != nil {
		return err
	}
	var refusal error
	for _, b := range out.finish() {
		if b.err != nil {
			p.Logger.Warn("import: a relay failed", "node", b.order.Targets[0].Name, "error", b.err)
			failures[b.order.Targets[0].Name]++
			continue
		}
		p.staging.note(b.order.Targets, b.receipt, failures)
		refusal = cmp.Or(refusal, b.receipt.refusal())
	}
	p.staging.took = time.Since(out.began)
	return cmp.Or(ctx.Err(), refusal)
}

// durableWith reports whether the staging will be durable with only these branches, if those with no receipt yet succeed.
func (s *staging) durableWith(branches []*branch) bool {
	hoped := holding{routes: s.routes, copies: s.copies, holders: maps.Clone(s.holders)}
	for _, b := range branches {
		for _, t := range b.order.Targets {
			if b.receipt.Staged == nil {
				hoped.holders[t.Name] = t.Slots
			} else if served, staged := b.receipt.Staged[t.Name]; staged {
				hoped.holders[t.Name] = served.Intersect(t.Slots)
			}
		}
	}
	return hoped.checkDurable() == nil
}

func (s *staging) note(targets []target, r receipt, failures map[string]int) {
	for _, t := range targets {
		served, staged := r.Staged[t.Name]
		if !staged {
			failures[t.Name]++
			continue
		}
		s.holders[t.Name] = served.Intersect(t.Slots)
	}
}

// checkDurable fails unless every slot is staged, on a node whose copy counts, in enough regions.
func (s holding) checkDurable() error {
	var copies [ident.Slots]int
	for _, region := range s.routes.Placement.Regions() {
		var staged ident.SlotSet
		for _, m := range region.Members {
			staged = staged.Union(s.counted(m))
		}
		for slot := range staged.All() {
			copies[slot]++
		}
	}
	if fewest := slices.Min(copies[:]); fewest < s.copies.Needed() {
		return fmt.Errorf("some relationships could be stored in only %d of the %d regions, and a majority is needed", fewest, s.copies.Regions())
	}
	return nil
}

// counted returns the slots for which a member's copy will stay in its region, as replica/custody.go requires.
//
// A member keeps a slot until another has it, unless it is removed from the placement. One that is joining can be removed
// at any time. One that is leaving goes once its heirs have reached the placement, whatever imports have come since.
func (s holding) counted(m *placement.Member) ident.SlotSet {
	slots := s.holders[m.Name]
	if m.State == placement.Joining {
		return ident.SlotSet{}
	}
	if m.State != placement.Leaving {
		return slots
	}
	cells := []*placement.Cell{s.routes.Placement.CellOf(m)}
	if len(cells[0].Target().Members()) == 0 {
		cells = s.routes.Placement.Region(m.Region).Cells
	}
	for _, cell := range cells {
		for _, heir := range cell.Target().Members() {
			if _, staged := s.holders[heir.Name]; !staged || s.partly[heir.Name] {
				slots = slots.Minus(cell.Target().Slots(heir))
			}
		}
	}
	return slots
}
