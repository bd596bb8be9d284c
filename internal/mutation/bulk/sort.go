package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// A sort stream carries a store.Sorting. The reply is a receipt.
const sortService = "bulk.sort"

// sort has every node that holds the load's spilled parts make one partition of them, and returns that partition's ID.
// Nodes that it does not wait for go on until the context ends.
func (c *committer) sort(ctx context.Context, snap *replica.Snapshot) (store.ImportID, error) {
	spilled, err := c.survey(ctx, keeping{At: snap.Revision, Spill: c.load.Spill, Parts: c.load.Parts, Life: c.life})
	if err != nil {
		return store.ImportID{}, err
	}
	if c.load.Resending && len(spilled.lacking) > 0 {
		return store.ImportID{}, &LostError{Parts: spilled.lacking}
	}
	order := store.Sorting{Spill: c.load.Spill, Parts: c.load.Parts}
	sorted := newHolding(spilled.routes, spilled.copies)
	var all receipt
	askEverywhere(ctx, c.Logger, spilled.routes, question[receipt]{
		about:  "sort its rows",
		isLate: func(name string) bool { return c.stragglers.Has(name, time.Now()) },
		ask:    func(m *placement.Member) (receipt, error) { return c.sortAt(ctx, m, order) },
		take: func(name string, r receipt) bool {
			all.add(r)
			sorted.holders[name] = spilled.routes.Placement.Slots(name) // The survey that follows is exact.
			return sorted.checkDurable() == nil
		},
	})
	if c.load.Overwrite {
		all.Repeated = nil
	}
	return order.Partition(), all.refusal()
}

func (im *Importer) sortAt(ctx context.Context, m *placement.Member, order store.Sorting) (receipt, error) {
	b := newBranch(ctx, target{Name: m.Name, Addr: m.Addr}.alone())
	defer b.giveUp(nil)
	b.step(func(b *branch) error {
		if err := b.open(im.Endpoint, sortService, order); err != nil {
			return err
		}
		return b.awaitReceipt(func() {})
	})
	return b.receipt, b.err
}

func (im *Importer) serveSort(ctx context.Context, stream *mesh.Stream) {
	var order store.Sorting
	if stream.RecvValue(&order) != nil {
		return
	}
	routes, began := im.Replica.Routes(), time.Now()
	if routes.Placement == nil {
		return
	}
	sorting, stop := showProgress(ctx, stream, im.Store.SortSteps)
	err := im.Store.Sort(sorting, order, routes.Placement.Slots(routes.Self.Name), after(im.Store.Checkpoint().Time, stagingGrace))
	stop()
	var done receipt
	switch {
	case err == nil: // A repeat is reported before any survey counts the partition, so that it can be removed at once.
		done.Repeated = im.Store.FindRepeated([]store.ImportID{order.Partition()})
		im.Logger.Info("import: sorted", "parts", len(order.Parts), "took", time.Since(began).Round(time.Millisecond))
	case errors.Is(err, disk.ErrNoRoom):
		im.Logger.Warn("import: refused", "cause", err)
		done.Full = routes.Self.Name
	default:
		done.Failure = fmt.Sprint(err)
	}
	_ = stream.SendValue(done) // If that fails, the other end has gone.
}
