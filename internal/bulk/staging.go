package bulk

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/placement"
	"quillhouse.example/pemba/internal/replica"
	"quillhouse.example/pemba/internal/store"
	"quillhouse.example/pemba/internal/tuple"
	"quillhouse.example/pemba/internal/write"
)

const (
	unstageMethod  = "bulk.unstage"
	unstageTimeout = 2 * time.Second

	// A staging may be proposed at snapshots up to stagingLife after it began, in log time. Nodes keep it
	// for stagingGrace more, which is far longer than the log accepts a proposal after its snapshot.
	stagingLife  = 20 * time.Minute
	stagingGrace = 10 * time.Minute

	// A node that misses its share must refill all its slots, so each gets a second chance. The third
	// round is for those whose relay failed.
	stageRounds   = 3
	chancesToFail = 2
)

// staging is one dealing of an import's rows to the nodes of one placement.
type staging struct {
	id       store.ImportID
	routes   *replica.Routes
	deadline tuple.Time
	// holders maps each node that has staged its share to the slots of it that the node serves.
	holders map[string]ident.SlotSet
	// dealt is set once every slot is staged in a majority of regions.
	dealt bool
}

func newStaging(routes *replica.Routes, head *replica.Snapshot) *staging {
	s := &staging{routes: routes, deadline: head.Time + tuple.Time(stagingLife.Microseconds()), holders: map[string]ident.SlotSet{}}
	_, _ = cryptorand.Read(s.id[:]) // It never fails.
	return s
}

func (s *staging) isUsable(routes *replica.Routes, snap *replica.Snapshot) bool {
	return s != nil && s.routes.Revision == routes.Revision && snap.Time <= s.deadline
}

// stage sends their shares to the nodes that lack them, and fails unless the import is then durable.
func (tx *transaction) stage(ctx context.Context) error {
	s := tx.staging
	if s.dealt {
		return nil
	}
	failures := map[string]int{}
	for range stageRounds {
		relays := s.chooseRelays(failures)
		if len(relays) == 0 {
			break
		}
		if err := tx.deal(ctx, relays, failures); err != nil {
			var repeat *store.RepeatError
			if errors.As(err, &repeat) {
				return write.AlreadyExists(repeat.Key)
			}
			return err
		}
	}
	if err := s.checkDurable(); err != nil {
		clear(s.holders) // They may serve more by the next attempt.
		return againError{err}
	}
	s.dealt = true
	return nil
}

// chooseRelays returns an order for each region that has nodes left to reach.
func (s *staging) chooseRelays(failures map[string]int) (orders []order) {
	for _, region := range s.routes.Placement.Regions() {
		o := order{ID: s.id, Expires: s.deadline + tuple.Time(stagingGrace.Microseconds())}
		for _, m := range region.Members {
			slots := s.routes.Placement.Slots(m.Name)
			if _, staged := s.holders[m.Name]; !staged && failures[m.Name] < chancesToFail && m.State != placement.Failed && slots.Len() > 0 {
				o.Targets = append(o.Targets, target{Name: m.Name, Addr: m.Addr, Slots: slots})
			}
		}
		rand.Shuffle(len(o.Targets), func(i, j int) { o.Targets[i], o.Targets[j] = o.Targets[j], o.Targets[i] })
		rank := func(t target) int {
			if t.Name == s.routes.Self.Name {
				return 2*failures[t.Name] - 1
			}
			return 2 * failures[t.Name]
		}
		if slices.SortStableFunc(o.Targets, func(a, b target) int { return cmp.Compare(rank(a), rank(b)) }); len(o.Targets) > 0 {
			orders = append(orders, o)
		}
	}
	return orders
}

// deal makes one pass over the spool, and notes who has staged their share and who has failed to.
func (tx *transaction) deal(ctx context.Context, orders []order, failures map[string]int) error {
	out := openFanOut(ctx, tx.Endpoint, orders, coordinatorPatience)
	defer out.close()
	if err := tx.spool.Send(ctx, out.send); err != nil {
		return err
	}
	for _, b := range out.finish() {
		if b.err != nil {
			tx.Logger.Warn("import: a relay failed", "node", b.order.Targets[0].Name, "error", b.err)
			failures[b.order.Targets[0].Name]++
			continue
		}
		for _, t := range b.order.Targets {
			if served, staged := b.receipt[t.Name]; staged {
				tx.staging.holders[t.Name] = served.Intersect(t.Slots)
			} else {
				failures[t.Name]++
			}
		}
	}
	return ctx.Err()
}

// checkDurable fails unless every slot is staged, on a node that serves it, in a majority of regions.
func (s *staging) checkDurable() error {
	regions := s.routes.Placement.Regions()
	var copies [ident.Slots]int
	for _, region := range regions {
		var staged ident.SlotSet
		for _, m := range region.Members {
			staged = staged.Union(s.holders[m.Name])
		}
		for slot := range staged.All() {
			copies[slot]++
		}
	}
	if fewest := slices.Min(copies[:]); 2*fewest <= len(regions) {
		return fmt.Errorf("some relationships could be stored in only %d of the %d regions, and a majority is needed", fewest, len(regions))
	}
	return nil
}

// unstage frees the disk space of a staging that will not be committed. What it misses expires.
func (tx *transaction) unstage(ctx context.Context) {
	s := tx.staging
	if tx.staging = nil; s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unstageTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for name := range s.holders {
		calls.Go(func() {
			if _, err := mesh.Call[store.ImportID, struct{}](ctx, tx.Endpoint, s.routes.Placement.Member(name).Addr, unstageMethod, s.id); err != nil {
				tx.Logger.Debug("import: a share is left to expire", "node", name, "error", err)
			}
		})
	}
	calls.Wait()
}
