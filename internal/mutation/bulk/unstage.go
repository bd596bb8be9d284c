package bulk

import (
	"context"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/platform/mesh"
)

const (
	// unstageMethod takes an order without slots, which travels down the tree as the rows did.
	unstageMethod  = "bulk.unstage.2"
	unstageTimeout = 3 * time.Second
)

// unstage frees the disk space of a staging that will not be committed. What it misses expires.
func (p *part) unstage(ctx context.Context) {
	s := p.staging
	if p.staging = nil; s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unstageTimeout)
	defer cancel()
	var orders []order
	for _, region := range s.routes.Placement.Regions() {
		o := order{ID: s.id}
		for _, m := range region.Members {
			if _, staged := s.holders[m.Name]; staged {
				o.Targets = append(o.Targets, target{Name: m.Name, Addr: m.Addr, Group: m.Cell})
			} else if s.ordered[m.Name] { // It may be down, so nobody depends on it.
				orders = append(orders, order{ID: s.id, Targets: []target{{Name: m.Name, Addr: m.Addr}}})
			}
		}
		if len(o.Targets) > 0 {
			orders = append(orders, o)
		}
	}
	p.unstageAt(ctx, orders)
}

func (im *Importer) serveUnstage(ctx context.Context, o order) (struct{}, error) {
	if len(o.Targets) > 0 {
		defer im.unstageAt(ctx, o.onward())
	}
	return struct{}{}, im.Store.Unstage(o.ID)
}

func (im *Importer) unstageAt(ctx context.Context, orders []order) {
	var calls sync.WaitGroup
	for _, o := range orders {
		calls.Go(func() {
			if _, err := mesh.Call[order, struct{}](ctx, im.Endpoint, mesh.Named(o.Targets[0].Name, o.Targets[0].Addr), unstageMethod, o); err != nil {
				im.Logger.Debug("import: shares are left to expire", "node", o.Targets[0].Name, "error", err)
			}
		})
	}
	calls.Wait()
}
