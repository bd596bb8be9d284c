package audit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/storage/store"
)

// chunkKeys is how many keys take about chunkBytes as changes.
const chunkKeys = 2048

// ExportKeys sends, for a backup, the names of some clients and of all that have written lately, and of the records through a revision the name of every load
// and every idempotency key that still counts. A key may come twice.
func (t *Trail) ExportKeys(ctx context.Context, through tuple.Revision, clients change.Clients, send func(*trail.Chunk) error) error {
	if err := budget.FromContext(ctx).Await(ctx, replayBytes+budget.Copies*chunkBytes); err != nil {
		return err
	}
	if err := t.Replica.AwaitDisk(ctx, through); err != nil {
		return err
	}
	authors, since, err := t.Replica.Store().RecentAuthors()
	if err != nil {
		return err
	}
	clients = change.ClientsOf(string(clients), string(authors))
	for names := range slices.Chunk(slices.Collect(clients.All()), chunkKeys) {
		var chunk trail.Chunk
		for _, name := range names {
			chunk.Changes = append(chunk.Changes, trail.Change{Kind: change.Tick, Author: name})
		}
		if err := send(&chunk); err != nil {
			return err
		}
	}
	if err := t.exportEarlierAuthors(ctx, since, through, send); err != nil {
		return err
	}
	if err := t.exportLoads(ctx, through, send); err != nil {
		return err
	}
	step := pace.Pacer(ctx)
	return t.Log.KeptKeys(ctx, through, func(page []change.KeptKey) error {
		now := t.Replica.Head().Time
		for keys := range slices.Chunk(page, chunkKeys) {
			step()
			chunk := trail.Chunk{Changes: make([]trail.Change, len(keys))}
			for i, k := range keys {
				chunk.Changes[i] = trail.Change{
					Kind: change.Tick, Time: now - tuple.Time(k.Age.Microseconds()), Key: &trail.Key{Key: k.Key, Digest: k.Digest, Result: k.Result},
				}
			}
			if err := send(&chunk); err != nil {
				return err
			}
		}
		return nil
	})
}

// exportEarlierAuthors reads from the trail the names of those who wrote before a time, and whose keys may still count.
// There are any only on the day of an upgrade. If the trail begins too late, it says so with a loading.Lack.
func (t *Trail) exportEarlierAuthors(ctx context.Context, before tuple.Time, through tuple.Revision, send func(*trail.Chunk) error) error {
	oldest := tuple.TimeOf(t.Replica.Head().Time.UTC().Add(-trail.KeyLife))
	if before <= oldest {
		return nil
	}
	after, whole, err := t.Log.Since(ctx, oldest)
	if err != nil {
		return err
	}
	sent, sentAt := map[string]bool{}, time.Now()
	err = t.replay(ctx, min(after, through), through, func(r *change.Record) error {
		switch {
		case r.Time >= before:
			return errDone
		case sent[r.Author] && time.Since(sentAt) < quietTime:
			return nil
		}
		sent[strings.Clone(r.Author)], sentAt = true, time.Now()
		return send(&trail.Chunk{Changes: []trail.Change{{Kind: change.Tick, Author: r.Author}}})
	})
	switch {
	case err == nil, errors.Is(err, errDone):
		if whole {
			return nil
		}
	case fault.From(err).Code != codes.OutOfRange: // Otherwise the trail was cut meanwhile.
		return err
	}
	return send(&trail.Chunk{Changes: []trail.Change{{Kind: change.Tick, Load: loading.Lack{KeysBefore: before.UTC()}.ID()}}})
}

// ExportLoads is ExportKeys for the names of loads alone.
func (t *Trail) ExportLoads(ctx context.Context, through tuple.Revision, send func(*trail.Chunk) error) error {
	if err := budget.FromContext(ctx).Await(ctx, budget.Copies*chunkBytes); err != nil {
		return err
	}
	return t.exportLoads(ctx, through, send)
}

// exportLoads does not fail for lack of some names. No node may have them, and a backup without them is far better than none.
func (t *Trail) exportLoads(ctx context.Context, through tuple.Revision, send func(*trail.Chunk) error) error {
	if err := t.Replica.AwaitDisk(ctx, through); err != nil {
		return err
	}
	unmerged := t.Replica.MergeLoadNames(ctx) != nil
	all, err := t.Replica.Store().LoadsThrough(through)
	lostInRestore := err == nil && t.Replica.Head().Lineage != "" && !slices.ContainsFunc(all, loading.ID.IsLack)
	if lostInRestore || (err == nil && unmerged) || errors.Is(err, store.ErrLoadsUnknown) {
		err = send(&trail.Chunk{Changes: []trail.Change{{Kind: change.Tick, LacksLoads: true}}})
	}
	if err != nil {
		return err
	}
	for chunk := range trail.ChunksOfLoads(all) {
		if err := send(chunk); err != nil {
			return err
		}
	}
	return nil
}

// loadOf returns the name of the load that a record commits, if any.
func loadOf(r *change.Record) (loading.ID, error) {
	if r.Kind == change.Import {
		load, err := store.LoadOf(r)
		return loading.ID(load.ID), err
	}
	if load, named := store.LoadIn(r.Metadata); named {
		return loading.ID(load), nil
	}
	return loading.ID{}, nil
}
