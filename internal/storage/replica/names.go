package replica

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	namesMethod = "replica.loadNames"
	// namesPerPage take about 700 KB, and namesTimeout bounds the call for one page.
	namesPerPage = 1 << 15
	namesTimeout = 5 * time.Second
	// namesWave is how many nodes are asked at once.
	namesWave = 16
)

type namesRequest struct{ After, Through tuple.Revision }

type namesPage struct {
	Loads []store.NamedLoad
	// Complete says that the node lacks no name that any other has.
	Complete bool
}

func (r *Replica) serveNames(ctx context.Context, q namesRequest) (page namesPage, err error) {
	if err := r.AwaitDisk(ctx, q.Through); err != nil {
		return page, err
	}
	complete := func() bool { return r.store.HasMergedLoads() && r.store.KnowsLoads() }
	page.Complete = complete()
	page.Loads, err = r.store.NamedLoads(q.After, q.Through, namesPerPage)
	page.Complete = page.Complete && complete() // The store may have been reset meanwhile.
	return page, err
}

// MergeLoadNames must succeed before this node says that a load has never been committed: see store.HasMergedLoads.
// It takes the names of every other member, unless it finds one that has done so.
func (r *Replica) MergeLoadNames(ctx context.Context) error {
	routes, head := r.Routes(), r.Head()
	if routes.Placement == nil || r.store.HasMergedLoads() {
		return nil
	}
	if err := r.AwaitDisk(ctx, head.Revision); err != nil {
		return err
	}
	var (
		mu       sync.Mutex // guards the rest
		all      = map[tuple.Revision]store.ImportID{}
		complete bool
		silence  error
	)
	for wave := range slices.Chunk(routes.others(), namesWave) {
		var asking sync.WaitGroup
		for _, peer := range wave {
			asking.Go(func() {
				names, err := r.namesOf(ctx, peer, head.Revision)
				mu.Lock()
				defer mu.Unlock()
				if complete = complete || names.Complete; err != nil {
					silence = fault.Unavailable("this node has yet to compare the names of past imports with node %s, which does not answer; "+
						"start that node, or remove it with `pemba leave`", peer.Name)
				}
				for _, load := range names.Loads {
					all[load.Revision] = load.ID
				}
			})
		}
		if asking.Wait(); complete {
			silence = nil
			break
		}
	}
	// The nodes that have answered may leave before the silent one is back.
	return cmp.Or(silence, r.store.MergeLoads(all, head.Revision, silence == nil))
}

// namesOf returns all the pages of a peer as one.
func (r *Replica) namesOf(ctx context.Context, peer *placement.Member, through tuple.Revision) (namesPage, error) {
	all := namesPage{Complete: true}
	for q := (namesRequest{Through: through}); ; q.After = all.Loads[len(all.Loads)-1].Revision {
		page, err := callWithin[namesPage](ctx, r, namesTimeout, peer, namesMethod, q)
		if err != nil {
			return namesPage{}, err
		}
		all.Loads, all.Complete = append(all.Loads, page.Loads...), all.Complete && page.Complete
		if len(page.Loads) < namesPerPage {
			return all, nil
		}
	}
}

// keepNamesMerged does not wait for an import, by when the only node with some name may have left. The nodes of a
// large cluster begin at different times, so that most find another that has finished.
func (r *Replica) keepNamesMerged(ctx context.Context) error {
	for wait := maintenancePause; pause.For(ctx, wait); {
		if cluster := r.Cluster(); cluster != nil && cluster.HasSlotKey() {
			return nil
		}
		if err := r.MergeLoadNames(ctx); err != nil && ctx.Err() == nil {
			r.logger.Warn("imports through this node are refused", "error", err)
		}
		if p := r.Routes().Placement; p != nil {
			wait = maintenancePause + rand.N(time.Duration(len(p.Members()))*time.Second)
		}
	}
	return ctx.Err()
}
