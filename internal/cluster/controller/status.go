package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/meter"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	regionMethod = "steward.region"
	statusMethod = "steward.status"
	// contacts is how many of another region's nodes are tried before it is called unreachable.
	contacts = 8
	// headStart is how long the first of them is given alone. It covers a new connection across the world.
	headStart = 750 * time.Millisecond
)

// Status is the state of every node, as one node could find it out.
type Status struct {
	// Placement is the revision of that node's placement.
	Placement tuple.Revision
	// Format is the level in force.
	Format  format.Level
	Regions []RegionStatus
	// Saved is the revision up to which enough regions have every row on disk, by placement.Copies. If too few have all the
	// slots it is zero, and Shortage says so in a sentence. Both are unset if the node has not heard from the log lately.
	Saved    tuple.Revision `cbor:",omitempty"`
	Shortage string         `cbor:",omitempty"`
	// LogMaySuffice says that the shortage is only of regions with nodes, and that there has never been a large import.
	LogMaySuffice bool `cbor:",omitempty"`
}

// RegionStatus is the state of one region's nodes.
type RegionStatus struct {
	Name string
	// Reachable is false if no node of the region could be asked. Nothing is then known of its nodes.
	Reachable bool
	// Placement is the revision of the placement that Durable was judged by.
	Placement tuple.Revision
	// Durable is the revision up to which the region has every slot on disk, or zero if it lacks a slot.
	Durable   tuple.Revision
	Retention replica.Retention
	// Uncovered holds the slots that no node of the region can answer for.
	Uncovered ident.SlotSet
	Nodes     []NodeStatus
}

// Cover says where the slots that a node owns can be read, on it or on others, at worst.
type Cover uint8

// The covers, from best to worst.
const (
	InRegion Cover = iota
	InOtherRegions
	Nowhere
)

// NodeStatus is the state of one node. Only Member, Cover and Stranger are set unless it is Alive.
type NodeStatus struct {
	Member placement.Member
	Cover  Cover
	Alive  bool
	// Stranger is set if another process answers at its address.
	Stranger *mesh.StrangerError
	// Fresh says that the node can prove its data recent enough to answer checks.
	Fresh bool
	// Warming says that it is reading its relationships into memory, and answers more slowly meanwhile.
	Warming       bool
	Head, Durable tuple.Revision
	// Purged is as in store.Store.
	Purged tuple.Revision `cbor:",omitempty"`
	// HeadTime is the log's time for Head.
	HeadTime tuple.Time
	// Age is how long before the status was returned the node answered.
	Age time.Duration
	// Slots counts the slots that the node serves, and Missing those that it has yet to copy.
	Slots, Missing        int
	StoreBytes, FreeBytes uint64
	// DiskBytes is the size of its disk. It and FreeBytes are zero if that cannot be measured.
	DiskBytes uint64
	Load      meter.Load
	// KeyErrors says what is wrong with its key file, if anything.
	KeyErrors string
	// Warnings says what needs a look, although nothing has failed.
	Warnings []string
	// Format is the highest level that it says it reads.
	Format  format.Level
	Version string
	// Complaints are those that have lasted, and SyncTime is how long its disk takes to sync.
	Complaints []Complaint `cbor:",omitempty"`
	SyncTime   time.Duration
	// Resuming says that it could not serve a moment ago, so its Load may count the refusals of that time.
	Resuming bool `cbor:",omitempty"`
	// RoomBytes is as in Config. A node of version 7 neither tells it nor passes it on.
	RoomBytes int `cbor:",omitempty"`
}

// FetchStatus returns the Status of the node at a mesh address.
func FetchStatus(ctx context.Context, endpoint *mesh.Endpoint, addr string) (*Status, error) {
	return mesh.Call[struct{}, *Status](ctx, endpoint, addr, statusMethod, struct{}{})
}

// Status surveys every region. It takes a few seconds if nodes are silent.
func (s *Controller) Status(ctx context.Context) (*Status, error) {
	routes := s.replica.Routes()
	if routes.Placement == nil {
		return nil, fault.Unavailable("node %s has not yet reached the log", routes.Self.Name)
	}
	status := s.surveyRegions(ctx, routes, routes.Placement.Regions())
	status.judgeCover(routes.Placement)
	if copies, err := s.replica.Copies(routes.Placement); err == nil {
		status.judgeCopies(copies)
		status.LogMaySuffice = copies.CheckLayout() != nil && s.replica.Store().NeverImported()
	}
	return status, ctx.Err()
}

// Rooms returns each node's RoomBytes by its name, which is zero if it has not told.
func (s *Controller) Rooms(ctx context.Context) (map[string]int, error) {
	status, err := s.Status(ctx)
	if err != nil {
		return nil, err
	}
	rooms := map[string]int{}
	for _, region := range status.Regions {
		for _, n := range region.Nodes {
			rooms[n.Member.Name] = n.RoomBytes
		}
	}
	return rooms, nil
}

func (s *Controller) surveyRegions(ctx context.Context, routes *replica.Routes, regions []*placement.Region) *Status {
	status := &Status{Placement: routes.Revision, Format: routes.Placement.Format(), Regions: make([]RegionStatus, len(regions))}
	heardAt := make([]time.Time, len(status.Regions))
	var asking sync.WaitGroup
	for i, region := range regions {
		asking.Go(func() {
			status.Regions[i] = s.regionStatus(ctx, routes, region)
			heardAt[i] = time.Now()
		})
	}
	asking.Wait()
	for i, region := range status.Regions {
		for j := range region.Nodes {
			region.Nodes[j].Age += time.Since(heardAt[i])
		}
	}
	return status
}

func (s *Status) judgeCover(p *placement.Placement) {
	lost := ident.AllSlots()
	for _, region := range s.Regions {
		lost = lost.Intersect(region.Uncovered)
	}
	for _, region := range s.Regions {
		for i, n := range region.Nodes {
			m := p.Member(n.Member.Name)
			if m == nil {
				continue // It is newer than this node's placement, so it owns nothing yet.
			}
			switch owned := p.Region(m.Region).Cell(m.Cell).Current().Slots(m); {
			case !owned.Intersect(lost).Empty():
				region.Nodes[i].Cover = Nowhere
			case !owned.Intersect(region.Uncovered).Empty():
				region.Nodes[i].Cover = InOtherRegions
			}
		}
	}
}

func (s *Controller) regionStatus(ctx context.Context, routes *replica.Routes, region *placement.Region) RegionStatus {
	if region.Name == routes.Self.Region {
		return s.describeRegion(ctx, routes, region.Name)
	}
	contact, strangers := s.contact(ctx, region)
	if contact != nil {
		asking, cancel := context.WithTimeout(ctx, 2*reportTimeout)
		defer cancel()
		status, err := callMember[struct{}, RegionStatus](asking, s.config.Endpoint, routes.Placement.Member(contact.Name), regionMethod, struct{}{})
		if err == nil && status.Name == region.Name {
			return status
		}
		if contact.Placement == 0 { // It has started without the log, and does not know its neighbours.
			return s.describeRegion(ctx, routes, region.Name)
		}
	}
	status := RegionStatus{Name: region.Name, Uncovered: ident.AllSlots()}
	for _, m := range region.Members {
		status.Nodes = append(status.Nodes, NodeStatus{Member: *m, Stranger: strangers[m.Name]})
	}
	return status
}

// contact returns the report of the first fresh node to answer from among a few of the region's, or else any that answers.
// It prefers the region's first controller, because any other would have to connect to all its nodes as well.
func (s *Controller) contact(ctx context.Context, region *placement.Region) (contact *report, strangers map[string]*mesh.StrangerError) {
	type answer struct {
		name     string
		report   *report
		stranger *mesh.StrangerError
	}
	strangers = map[string]*mesh.StrangerError{}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n := min(contacts, len(region.Members))
	firstAsked, askOthers := context.WithCancel(ctx)
	defer askOthers()
	answers := make(chan answer, n)
	for i := range n {
		m := region.Members[i*len(region.Members)/n]
		asking.Go(func() {
			if i > 0 {
				pause.For(firstAsked, headStart)
			}
			r, stranger := s.ask(ctx, m, nil)
			answers <- answer{m.Name, r, stranger}
		})
	}
	for range n {
		a := <-answers
		strangers[a.name] = a.stranger
		if r := a.report; r != nil {
			if contact = r; r.Fresh {
				break
			}
		}
		askOthers()
	}
	return contact, strangers
}

func (s *Controller) surveyForOthers(ctx context.Context, _ struct{}) (RegionStatus, error) {
	routes := s.replica.Routes()
	if len(routes.Region()) == 0 {
		return RegionStatus{}, fault.Unavailable("node %s does not know its region's nodes", routes.Self.Name)
	}
	return s.describeRegion(ctx, routes, routes.Self.Region), nil
}

func (s *Controller) describeRegion(ctx context.Context, routes *replica.Routes, region string) RegionStatus {
	survey := s.survey(ctx, routes, region, nil)
	status := RegionStatus{
		Name: survey.region.Name, Reachable: true, Placement: survey.placement,
		Durable: survey.durable(), Retention: survey.retention(), Uncovered: survey.uncovered(),
	}
	for _, m := range survey.region.Members {
		node := NodeStatus{Member: *m, Stranger: survey.strangers[m.Name]}
		if r := survey.reports[m.Name]; r != nil {
			node = NodeStatus{
				Member: *m, Alive: true, Fresh: r.Fresh, Warming: !r.Cold.Empty(), Head: r.Head, Durable: r.Durable, Purged: r.Purged,
				Slots: r.Served.Len(), Missing: routes.Placement.Slots(m.Name).Minus(r.Served).Len(),
				StoreBytes: r.Usage.StoreBytes, FreeBytes: r.Usage.FreeBytes, DiskBytes: r.Usage.TotalBytes, Load: r.Load,
				HeadTime: r.HeadTime, Age: time.Since(r.heardAt), KeyErrors: r.KeyErrors, Warnings: r.Warnings, Format: r.Format, Version: r.Version,
				Complaints: r.Complaints, SyncTime: r.SyncTime, Resuming: r.Resuming, RoomBytes: r.RoomBytes,
			}
		}
		status.Nodes = append(status.Nodes, node)
	}
	return status
}

func (s *Status) judgeCopies(copies placement.Copies) {
	const effect = "large imports and restores are refused, and the voters keep the whole log, which in time fills their disks"
	s.Saved = s.savedIn(copies)
	whole := slices.DeleteFunc(slices.Clone(s.Regions), func(r RegionStatus) bool { return r.Durable == 0 && !r.Uncovered.Empty() })
	if err := copies.CheckLayout(); err != nil {
		s.Shortage = fmt.Sprintf("%v. Add nodes there, or remove voters. Until then %s.", err, effect)
	} else if len(whole) < copies.Needed() {
		s.Shortage = fmt.Sprintf("Every slot must be in %d of the %d regions, and is known to be in %d. While that lasts, %s.", copies.Needed(), copies.Regions(), len(whole), effect)
	}
}

// savedIn returns the revision up to which as many regions as are needed each hold every slot, or zero.
func (s *Status) savedIn(copies placement.Copies) tuple.Revision {
	durable := make([]tuple.Revision, copies.Regions())
	for i, region := range s.Regions {
		if region.Placement == s.Placement {
			durable[i] = region.Durable
		}
	}
	slices.Sort(durable)
	return durable[len(durable)-copies.Needed()]
}
