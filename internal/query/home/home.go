// Package home gives each tangled hierarchy one node that keeps it whole.
//
// Where groups share subgroups many levels deep, a node's own groups lead to nearly all others, so no halo of them fits.
// The owners of such groups then agree on one label for each connected hierarchy (label.go). The label names a slot, whose
// owner is the hierarchy's home. A group's owner has the home take the group into its halo (introduce.go), and refers checks
// there. The home searches its halo for their subjects (search.go). Now and then the labels are made afresh (generation.go).
//
// Labels are only advice. Any node can search any group exactly, so a wrong label costs memory, and never an answer.
package home

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const (
	// A type is tangled if its objects have more than tangledLinks to each other for every two. A forest has fewer than two.
	tangledLinks = 3
	// A halo that does not fit is looked at for tangled types every weighPause.
	weighPause = 10 * time.Second
	// Rounds of labelling are leastRest apart while labels change, and then ever more seldom, up to mostRest.
	leastRest, mostRest = 50 * time.Millisecond, 30 * time.Second
	// Labels have settled after quietRounds in a row, each of which has changed fewer than one in quietShare.
	// From then on labelling takes at most a part in settledShare of the time.
	quietRounds, quietShare, settledShare = 5, 1000, 20
	// Writes may never leave a round quiet, so labels also count as settled after mostRounds. They go on spreading.
	mostRounds = 128
)

// Config names the parts of a node that homes need.
type Config struct {
	Replica  *replica.Replica
	Endpoint *mesh.Endpoint
	Halo     *halo.Halo
	Skeleton *skeleton.Keeper
	// MemoryBytes is the node's memory for all lists.
	MemoryBytes int
	// Always has the node look for tangled types even if its halo fits. It is for tests.
	Always bool
	Logger *slog.Logger
}

// Homes knows the homes of a node's own objects, and makes the node a home for others'.
type Homes struct {
	config    Config
	wake      chan struct{}
	searchers searchers
	// lines maps the name of each node that this one has asked to a *line.
	lines sync.Map
	// waitingBytes is the memory of the searches that have been begun and not answered.
	waitingBytes       atomic.Int64
	searched, declined atomic.Uint64

	mu sync.RWMutex // Guards the rest.
	// tangled names the types that have homes, in order. It is replaced, and never changed.
	tangled []string
	labelling
	// referred has the labels that checks are referred by: those of the last generation that was introduced, or nil.
	referred map[ident.ID]label
	// vainRenewals counts the generations that the node has begun since its halo last fitted.
	vainRenewals int
	// linksDigest is that of the last whole round.
	linksDigest uint64
}

// stage is how far the labels of the tangled types have come.
type stage uint8

const (
	spreading stage = iota
	settled
	// Once the node's objects have been introduced to their homes, checks are referred there.
	introduced
)

func (h *Homes) stageNow() stage {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.stage
}

// New starts to answer other nodes.
func New(config Config) *Homes {
	h := &Homes{config: config, wake: make(chan struct{}, 1), searchers: newSearchers(runtime.GOMAXPROCS(0))}
	h.generation = 1
	mesh.Handle(config.Endpoint, labelMethod, h.serveLabels)
	mesh.Handle(config.Endpoint, introduceMethod, h.serveIntroductions)
	mesh.Handle(config.Endpoint, searchMethod, h.serveSearch)
	return h
}

// State is how homes are doing on one node.
type State struct {
	// Tangled names the types that have homes. Labelling is set until their labels have first settled.
	Tangled   []string
	Labelling bool
	Bytes     int
	// Searched and Declined count the searches that the node has been asked for as a home.
	Searched, Declined uint64
}

// State returns the present state.
func (h *Homes) State() State {
	const inMapBytes = 32
	h.mu.RLock()
	defer h.mu.RUnlock()
	labels := len(h.labels)
	if h.stage != introduced {
		labels += len(h.referred)
	}
	return State{h.tangled, h.tangled != nil && h.referred == nil, labels * inMapBytes, h.searched.Load(), h.declined.Load()}
}

// Of returns the slot whose owner is the home of one of the node's own objects, if it has one.
func (h *Homes) Of(id ident.ID) (ident.Slot, bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	l, ok := h.referred[id]
	return l.home(), ok
}

// Run finds the tangled types and keeps their labels, until the context ends.
func (h *Homes) Run(ctx context.Context) {
	var weighed time.Time
	var last halo.State
	for rest := time.Second; ; {
		select {
		case <-time.After(rest):
		case <-h.wake:
		case <-ctx.Done():
			return
		}
		var found []string
		if (h.config.Always || h.config.Halo.State().Cut) && time.Since(weighed) >= weighPause {
			found, weighed = h.findTangled(pace.Heal(ctx)), time.Now()
		}
		rest = time.Second
		if tangled := h.addTangled(found); tangled != nil {
			// A home that has too many guests drops them, so its halo is cut only now and then.
			now := h.config.Halo.State()
			h.renewIfDue(now.Cut || now.EndedCuts != last.EndedCuts)
			last = now
			began := time.Now()
			rest = h.endRound(h.round(pace.HealIf(ctx, h.State().Labelling), tangled, h.stageNow() >= settled), time.Since(began))
		}
	}
}

// findTangled returns some of the halo's types, from samples of the node's own relationships.
func (h *Homes) findTangled(ctx context.Context) (tangled []string) {
	head := h.config.Replica.Head()
	view := h.config.Skeleton.View(head)
	for _, name := range h.config.Halo.Types() {
		kinds := linksAmong(head.Plan, []string{name})
		isSearched := func(k *plan.Kind) bool {
			return k.Userset != nil && subproblem.IsSearched(k.Userset, &view)
		}
		if !slices.ContainsFunc(kinds, isSearched) {
			continue
		}
		count, err := h.config.Replica.SampleEdges(ctx, replica.EdgeQuery{Revision: head.Revision, Kinds: kinds})
		if err == nil && 2*count.Edges > tangledLinks*count.Objects {
			tangled = append(tangled, name)
		}
	}
	return tangled
}

// linksAmong returns the kinds that lead from some types to the same.
func linksAmong(p *plan.Plan, types []string) []*plan.Kind {
	return slices.DeleteFunc(slices.Clone(p.Kinds), func(k *plan.Kind) bool {
		return !k.Walked || k.Wildcard || !slices.Contains(types, k.Relation.Type.Name) || !slices.Contains(types, k.Subject.Name)
	})
}

// addTangled takes more types, drops those that the halo no longer has, and returns them all.
func (h *Homes) addTangled(more []string) []string {
	inHalo := h.config.Halo.Types()
	h.mu.Lock()
	defer h.mu.Unlock()
	var next []string
	for _, name := range inHalo {
		if slices.Contains(h.tangled, name) || slices.Contains(more, name) {
			next = append(next, name)
		}
	}
	if !slices.Equal(next, h.tangled) {
		h.config.Logger.Info("hierarchies that are too tangled for a halo will each be kept by one node", "types", next)
		h.tangled, h.referred = next, nil
		h.begin(h.generation)
	}
	return next
}

// endRound returns how long to rest.
func (h *Homes) endRound(err error, took time.Duration) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.quiet++; err != nil || h.changes*quietShare > len(h.labels) {
		h.quiet = 0
	}
	if h.changes = 0; err == nil {
		h.rounds++
	}
	rest := min(leastRest<<min(h.quiet, 16), mostRest)
	switch {
	case err != nil:
	case h.stage == introduced:
	case h.stage == settled:
		h.stage, h.referred = introduced, h.labels
		h.ended, h.endedLabels, h.hasChanged = time.Now(), len(h.labels), false
	case h.quiet >= quietRounds, h.rounds >= mostRounds:
		h.stage = settled
		return leastRest
	default:
		return rest
	}
	return max(rest, time.Second, (settledShare-1)*took)
}
