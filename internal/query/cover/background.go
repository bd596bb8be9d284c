package cover

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

// FileName is where a node lists the relations that its covers go through. The file holds no relationships.
const FileName = "covers"

const (
	fileMagic = "pemba covers 1\n"
	fileBytes = 8 << 10
	// lookInterval is how soon a table that the cache has lost is missed.
	lookInterval = 250 * time.Millisecond
	// A relation's sweeps take at most a sweepShare of the time. One that there was no room for rests for noRoomRest.
	sweepShare = 20
	noRoomRest = 5 * time.Minute
)

// Node gives the snapshots for sweeps in the background. *replica.Replica implements it.
type Node interface {
	Ready() bool
	Head() *replica.Snapshot
}

// KeepWarm spares covers their sweeps, until the context ends. It keeps a table in the cache for each relation that they
// have lately gone through: after a start, an import, or more edits than the cache can follow. It does nothing on a node that has made no cover.
func (e *Engine) KeepWarm(ctx context.Context, node Node, file saved.File) {
	listed := readWanted(file)
	for _, filter := range listed {
		e.cache.want(filter)
	}
	restsUntil := map[tuple.Filter]time.Time{}
	for e.awaitLook(ctx, len(listed) > 0) {
		wanted := e.cache.wanted()
		isUnlisted := func(f tuple.Filter) bool { return !slices.Contains(listed, f) }
		if len(wanted) != len(listed) || slices.ContainsFunc(wanted, isUnlisted) {
			_ = writeWanted(file, wanted) // Without the file, the first cover after a start sweeps for itself.
			listed = wanted
		}
		maps.DeleteFunc(restsUntil, func(_ tuple.Filter, until time.Time) bool { return time.Now().After(until) })
		for _, filter := range wanted {
			if _, rests := restsUntil[filter]; !rests && node.Ready() && !e.cache.hasOrdered(filter) && !e.cache.hasJustYielded() {
				rest := e.warm(ctx, node.Head(), filter)
				restsUntil[filter] = time.Now().Add(rest)
			}
		}
	}
}

func (e *Engine) awaitLook(ctx context.Context, wantsAny bool) bool {
	if wantsAny {
		return pause.For(ctx, lookInterval)
	}
	select {
	case <-e.cache.newlyWanted:
		return true
	case <-ctx.Done():
		return false
	}
}

// warm gives the cache a relation's table, from a new sweep or from the one that it has. It returns how long that relation is to rest.
func (e *Engine) warm(ctx context.Context, at *replica.Snapshot, filter tuple.Filter) (rest time.Duration) {
	memory, began := e.cache.grant.Sibling(), time.Now()
	defer memory.Close()
	ctx = budget.NewContext(ctx, memory)
	c, r := e.newCall(ctx, at, Query{}), new(relation)
	_, err := c.estimateRows(ctx, filter)
	if err == nil {
		err = c.sweep(ctx, filter, r, e.sizes.maxSweptRows)
	}
	if err == nil {
		err = c.order(filter, r.view.swept)
	}
	rest = sweepShare * max(time.Since(began), lookInterval)
	if errors.Is(err, errTooLarge) {
		return max(rest, noRoomRest)
	}
	return rest
}

// order offers the cache a sweep's pages as a table.
func (c *call) order(filter tuple.Filter, s *swept) error {
	paged, isPaged := s.bySubject.(*pagedLinks)
	if !isPaged {
		return nil
	}
	if !c.memory.TryGrow(c.heldBytes + len(paged.links)*buildingBytes) {
		return errTooLarge
	}
	if fits := c.cache.offer(filter, newTable(s.revision, paged.links, c.tick)); !fits {
		return errTooLarge
	}
	return nil
}

// readWanted returns nothing if the file is missing or damaged.
func readWanted(file saved.File) (filters []tuple.Filter) {
	err := file.Read(func(r io.Reader) error {
		d := saved.NewDecoder(r, fileMagic)
		d.Value(&filters)
		return d.Finish()
	})
	if err != nil {
		return nil
	}
	return filters
}

func writeWanted(file saved.File, filters []tuple.Filter) error {
	return file.Write(fileBytes, func(w io.Writer) error {
		e := saved.NewEncoder(w, fileMagic)
		e.Value(filters)
		return e.Finish()
	})
}
