package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	reportMethod  = "steward.report"
	reportTimeout = 1500 * time.Millisecond
	// A survey asks surveyWave nodes at a time, so that it never takes the processor from checks for long.
	// In a very large region the waves are larger, so that all start within surveySpread.
	surveyWave   = 8
	waveGap      = 10 * time.Millisecond
	surveySpread = 400 * time.Millisecond
)

// advice is what a region's controller tells each node as it asks for a report.
type advice struct {
	From      string
	Retention replica.Retention
	// Backup is passed on, since any node may be the next controller.
	Backup backupReport
}

// report is one node's state.
type report struct {
	Name      string
	Addr      string
	Fresh     bool
	Head      tuple.Revision
	HeadTime  tuple.Time
	Placement tuple.Revision
	// Served slots are whole on disk up to Durable, and survive a power cut.
	Served  ident.SlotSet
	Durable tuple.Revision
	// Cold holds those of them that the node has yet to read into memory.
	Cold      ident.SlotSet
	Usage     store.Usage
	Load      meter.Load
	Retention replica.Retention
	KeyErrors string
	Format    format.Level
	Version   string
	// These are as in NodeStatus.
	Complaints []Complaint `cbor:",omitempty"`
	Warnings   []string    `cbor:",omitempty"`
	SyncTime   time.Duration
	Resuming   bool           `cbor:",omitempty"`
	Purged     tuple.Revision `cbor:",omitempty"`
	RoomBytes  int            `cbor:",omitempty"`

	// heardAt is when the asker got the report.
	heardAt time.Time
}

func (s *Controller) report(_ context.Context, advice *advice) (*report, error) {
	// In this order, because a slot that is served later was not withdrawn before that revision.
	durable := s.replica.Store().Durable()
	routes := s.replica.Routes()
	if advice != nil {
		s.replica.Retain(advice.Retention)
		s.backup.hear(advice.Backup)
		if rank := rankOf(routes, advice.From); rank >= 0 && rank < rankOf(routes, routes.Self.Name) {
			s.mu.Lock()
			s.deferredAt = time.Now()
			s.mu.Unlock()
		}
	}
	usage, err := s.replica.Store().Usage()
	fresh, head := s.replica.Fresh(), s.replica.Head()
	return &report{
		Name: routes.Self.Name, Addr: s.config.Self.Addr, Fresh: fresh, Head: head.Revision, HeadTime: head.Time, Placement: routes.Revision,
		Served: routes.Served(), Durable: durable, Usage: usage, Load: s.config.Load(), Retention: s.replica.Retention(),
		Cold: s.config.Cold(), KeyErrors: s.config.KeyErrors(), Format: s.config.Format.Reads(), Version: s.config.Version,
		Complaints: s.complaints.lasting(time.Now(), s.config.Complaints()), SyncTime: s.config.SyncTime(), Resuming: s.config.Resuming(),
		Warnings: s.config.Warnings(), Purged: s.replica.Purged(), RoomBytes: s.config.RoomBytes,
	}, err
}

// ask returns a member's report, or nil if it gives none in time. The error is set if another process answers in its place.
func (s *Controller) ask(ctx context.Context, m *placement.Member, a *advice) (*report, *mesh.StrangerError) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var r *report
	var err error
	if m == s.replica.Routes().Self {
		r, err = s.report(ctx, a)
	} else {
		r, err = callMember[*advice, *report](ctx, s.config.Endpoint, m, reportMethod, a)
	}
	if err != nil || r == nil || r.Name != m.Name {
		return nil, mesh.Stranger(err)
	}
	r.heardAt = time.Now()
	s.backup.hear(backupReport{r.Name, r.Load.BackupAge()})
	return r, nil
}

// callMember calls another node, and waits out the moment after a restart of the log in which the two are in different epochs.
// If time runs out meanwhile, the error still has the node's refusal.
func callMember[Request, Reply any](ctx context.Context, e *mesh.Endpoint, m *placement.Member, method string, request Request) (Reply, error) {
	var refusal error
	reply, err := mesh.AcrossHistories(ctx, func() (Reply, error) {
		reply, err := mesh.Call[Request, Reply](ctx, e, mesh.Named(m.Name, m.Addr), method, request)
		if mesh.Stranger(err) != nil {
			refusal = err
		}
		return reply, err
	})
	if err != nil {
		return reply, errors.Join(err, refusal)
	}
	return reply, nil
}

// survey is what the nodes of one region reported at about one moment. Its methods only compute.
type survey struct {
	region    *placement.Region
	placement tuple.Revision
	reports   map[string]*report
	strangers map[string]*mesh.StrangerError
}

func (s *Controller) survey(ctx context.Context, routes *replica.Routes, region string, a *advice) *survey {
	result := &survey{region: routes.Placement.Region(region), placement: routes.Revision, reports: map[string]*report{}, strangers: map[string]*mesh.StrangerError{}}
	reports := make([]*report, len(result.region.Members))
	strangers := make([]*mesh.StrangerError, len(reports))
	var asking sync.WaitGroup
	wave := max(surveyWave, 1+len(reports)/int(surveySpread/waveGap))
	for i, m := range result.region.Members {
		if i > 0 && i%wave == 0 {
			pause.For(ctx, waveGap)
		}
		asking.Go(func() { reports[i], strangers[i] = s.ask(ctx, m, a) })
	}
	asking.Wait()
	for i, m := range result.region.Members {
		result.strangers[m.Name] = strangers[i]
		if reports[i] != nil {
			result.reports[m.Name] = reports[i]
		}
	}
	return result
}

func (s *survey) retention() (all replica.Retention) {
	for _, r := range s.reports {
		all = all.Merge(r.Retention)
	}
	return all
}

// durableAt returns the revision up to which a member has a slot safely on disk, or zero. A report made under
// another placement counts for nothing, since the node may be about to drop the slot.
func (s *survey) durableAt(m *placement.Member, slot ident.Slot) tuple.Revision {
	if m == nil {
		return 0
	}
	if r := s.reports[m.Name]; r != nil && r.Placement == s.placement && r.Served.Has(slot) {
		return r.Durable
	}
	return 0
}

// durable returns the revision up to which the region holds every slot, and will whatever moves complete.
func (s *survey) durable() tuple.Revision {
	var best [ident.Slots]tuple.Revision
	for _, cell := range s.region.Cells {
		current, target := cell.Current(), cell.Target()
		for slot := range ident.Slot(ident.Slots) {
			revision := s.durableAt(current.Owner(slot), slot)
			if heir := target.Owner(slot); heir != current.Owner(slot) {
				// The heir takes over only once it is durable at the placement's revision.
				promised := s.placement
				if heir != nil && s.reports[heir.Name] != nil {
					promised = max(promised, s.reports[heir.Name].Durable)
				}
				revision = min(revision, promised)
			}
			best[slot] = max(best[slot], revision)
		}
	}
	return slices.Min(best[:])
}

// uncovered returns the slots that none of their owners in the region can answer for.
func (s *survey) uncovered() ident.SlotSet {
	slots := ident.AllSlots()
	for _, cell := range s.region.Cells {
		for _, m := range cell.Current().Members() {
			if r := s.reports[m.Name]; r != nil && r.Fresh {
				slots = slots.Minus(cell.Current().Slots(m).Intersect(r.Served))
			}
		}
	}
	return slots
}

// holds reports whether the table's owners have all of their slots on disk.
func (s *survey) holds(table *placement.Table) bool {
	for slot := range ident.Slot(ident.Slots) {
		if s.durableAt(table.Owner(slot), slot) < s.placement {
			return false
		}
	}
	return true
}

// warm reports whether the table's owners have all of their slots in memory.
func (s *survey) warm(table *placement.Table) bool {
	return len(table.Members()) > 0 && !slices.ContainsFunc(table.Members(), func(m *placement.Member) bool {
		r := s.reports[m.Name]
		return r == nil || !table.Slots(m).Minus(r.Served.Minus(r.Cold)).Empty()
	})
}

// mayTakeOver reports whether a table should become current. Cold owners could not keep up with a heavy load, so
// they wait until they are warm, unless no cell is: then checks would gain nothing, and imports could delay it for ever.
func (s *survey) mayTakeOver(table *placement.Table) bool {
	isWarm := func(c *placement.Cell) bool { return s.warm(c.Current()) }
	return s.holds(table) && (s.warm(table) || !slices.ContainsFunc(s.region.Cells, isWarm))
}

// settled returns the cells whose moves are complete. A cell that is leaving whole may go once another is whole.
func (s *survey) settled() []*placement.Cell {
	anotherIsWhole := func() bool {
		return slices.ContainsFunc(s.region.Cells, func(c *placement.Cell) bool { return !c.Moving() && s.holds(c.Current()) })
	}
	var cells []*placement.Cell
	for _, cell := range s.region.Cells {
		if cell.Moving() && (s.mayTakeOver(cell.Target()) || (len(cell.Target().Members()) == 0 && anotherIsWhole())) {
			cells = append(cells, cell)
		}
	}
	return cells
}

// returned returns the nodes that were taken for dead, and have answered from where they were.
func (s *survey) returned() (names []string) {
	for _, m := range s.region.Members {
		if r := s.reports[m.Name]; m.State.IsGivenUp() && r != nil && r.Addr == m.Addr && r.Fresh {
			names = append(names, m.Name)
		}
	}
	return names
}

// replaceable returns those of the dead nodes whose cells can take their slots. A cell that has lost more than
// half of its nodes, or whose disks are too full, cannot: the load would bring down the rest.
func (s *survey) replaceable(dead map[string]bool) []string {
	var names []string
	for _, cell := range s.region.Cells {
		var lost []string
		var survivors []*report
		for _, m := range cell.Target().Members() {
			if dead[m.Name] {
				lost = append(lost, m.Name)
			} else if r := s.reports[m.Name]; r != nil && r.Fresh {
				survivors = append(survivors, r)
			}
		}
		cramped := func(r *report) bool {
			gain := r.Usage.StoreBytes * uint64(len(lost)) / uint64(len(survivors))
			return r.Usage.TotalBytes != 0 && r.Usage.FreeBytes < 2*gain
		}
		holders := slices.DeleteFunc(slices.Clone(cell.Members), func(m *placement.Member) bool { return m.State == placement.Out })
		if 2*len(survivors) >= len(holders) && !slices.ContainsFunc(survivors, cramped) {
			names = append(names, lost...)
		}
	}
	return names
}
