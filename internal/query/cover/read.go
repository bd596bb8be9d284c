package cover

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// maxWorkers read at once. The governor gives each only the time that checks leave.
	maxWorkers = 4
	// subjectsPerRead bounds one request to the holders.
	subjectsPerRead = 256
	// sampleSlots are read to estimate the size of a table. Objects are spread evenly over the slots.
	sampleSlots = 16
	// linkBytes estimates a link's memory without its strings.
	linkBytes       = 64
	viewedEditBytes = 160
)

var errTooLarge = errors.New("the table is not worth sweeping")

// relation is what a cover knows of the relationships that match one filter, such as those between folders and their parents.
//
// They are first sought by subject. That takes a block from the disk for each folder, even for one without subfolders, and
// costs as much as passing over dozens of rows. So once a walk is wide enough, the cover sweeps the resources' whole table
// instead, and goes on in memory. The cache keeps the result for later covers.
type relation struct {
	// sought counts the subjects that have been asked for.
	sought int
	// tableRows estimates what a sweep would examine. It is zero until that matters.
	tableRows int
	// view is nil until the whole relation is in memory.
	view *view
	// assumed holds the request's own, by subject.
	assumed map[string][]replica.Link
}

func (c *call) newRelation(filter tuple.Filter) *relation {
	r := &relation{assumed: map[string][]replica.Link{}}
	for _, k := range c.assumed {
		if c.tick(); filter.Matches(k) {
			r.assumed[k.Subject.ID] = append(r.assumed[k.Subject.ID], replica.Link{ResourceID: k.Resource.ID, SubjectID: k.Subject.ID})
		}
	}
	return r
}

// readAssumed may repeat a stored link. It has no condition, so whichever comes first, it is the one that counts.
func (r *relation) readAssumed(subjects []string, visit func(*replica.Link) error) error {
	for i := 0; len(r.assumed) > 0 && i < len(subjects); i++ {
		for _, link := range r.assumed[subjects[i]] {
			if err := visit(&link); err != nil {
				return err
			}
		}
	}
	return nil
}

// read visits the relationships that match a filter and name one of the subjects, one at a time.
func (c *call) read(ctx context.Context, filter tuple.Filter, subjects []string, visit func(*replica.Link) error) error {
	if len(subjects) == 0 {
		return nil
	}
	r := c.relations[filter]
	if r == nil {
		r = c.newRelation(filter)
		c.relations[filter] = r
	}
	if err := r.readAssumed(subjects, visit); err != nil {
		return err
	}
	r.sought += len(subjects)
	if err := c.sweepIfCheaper(ctx, filter, r); err != nil {
		return err
	}
	if r.view == nil {
		return c.seek(ctx, filter, subjects, visit)
	}
	return r.view.read(subjects, c.tick, visit)
}

func (c *call) seek(ctx context.Context, filter tuple.Filter, subjects []string, visit func(*replica.Link) error) error {
	shares := slices.Collect(slices.Chunk(subjects, subjectsPerRead))
	read := func(ctx context.Context, share int, take replica.LinkVisitor) error {
		return c.graph.LinksTo(ctx, c.at, filter, shares[share], take)
	}
	return readShares(ctx, len(shares), read, func(links []replica.Link, _ int) error {
		for i := range links {
			if err := visit(&links[i]); err != nil {
				return err
			}
		}
		return c.charge(ctx, sizeOf(links))
	})
}

// hasManyPublic is as in lookup.Publicity. A failure goes to countErr.
func (c *call) hasManyPublic(ctx context.Context, filter tuple.Filter) bool {
	filter.SubjectID = ""
	count := 0
	err := c.graph.LinksTo(ctx, c.at, filter, []string{tuple.Wildcard}, func(links []replica.Link, _ int) error {
		if count += len(links); count >= lookup.ManyPublic {
			return errTooWide
		}
		return nil
	})
	if !errors.Is(err, errTooWide) {
		c.countErr = cmp.Or(c.countErr, err)
	}
	return err != nil
}

func (c *call) sweepIfCheaper(ctx context.Context, filter tuple.Filter, r *relation) (err error) {
	holdsCovered := filter.ResourceType == c.Type && filter.SubjectType != c.Type
	if r.view != nil || r.sought < c.sizes.fewSeeks || holdsCovered {
		return nil
	}
	if err := c.useCache(ctx, filter, r); err != nil || r.view != nil {
		return err
	}
	if r.tableRows == 0 {
		r.tableRows, err = c.estimateRows(ctx, filter)
	}
	if worthRows := r.sought * c.sizes.rowsPerSeek; err == nil && r.tableRows <= worthRows {
		err = c.sweep(ctx, filter, r, 2*worthRows)
	}
	if errors.Is(err, errTooLarge) {
		r.tableRows, err = math.MaxInt, nil
	}
	return err
}

func (c *call) useCache(ctx context.Context, filter tuple.Filter, r *relation) error {
	t, edits := c.cache.get(filter, c.at.Revision)
	if t != nil {
		r.view = newView(t, edits, c.at.Time, c.tick)
	}
	return c.charge(ctx, len(edits)*viewedEditBytes)
}

// sweepBytes is the memory that a sweep may take. It only saves time, so it leaves half for what the cover needs.
func (c *call) sweepBytes() int { return c.sizes.memoryBytes/2 - c.heldBytes }

// estimateRows returns errTooLarge for a table that a sweep would have to give up on.
func (c *call) estimateRows(ctx context.Context, filter tuple.Filter) (int, error) {
	const scale = ident.Slots / sampleSlots
	rows, sizeBytes := 1, 0
	err := c.graph.LinksIn(ctx, c.at, filter, slotRange(0, sampleSlots), func(links []replica.Link, examined int) error {
		rows, sizeBytes = rows+scale*examined, sizeBytes+scale*sizeInSweep(links)
		if rows > c.sizes.maxSweptRows || sizeBytes > c.sweepBytes() {
			return errTooLarge
		}
		return nil
	})
	return rows, err
}

// sweep reads all of a relation. It gives up after so many rows, since a sample can miss a few huge objects.
func (c *call) sweep(ctx context.Context, filter tuple.Filter, r *relation, maxRows int) error {
	done, err := c.cache.awaitTurn(ctx, filter)
	if err != nil {
		return err
	}
	defer done()
	if err := c.useCache(ctx, filter, r); err != nil || r.view != nil {
		return err
	}
	var pages [][]replica.Link
	const shares = maxWorkers
	rows, sizeBytes := 0, 0
	read := func(ctx context.Context, share int, take replica.LinkVisitor) error {
		return c.graph.LinksIn(ctx, c.at, filter, slotRange(ident.Slots*share/shares, ident.Slots*(share+1)/shares), take)
	}
	err = readShares(ctx, shares, read, func(links []replica.Link, examined int) error {
		pages = append(pages, links)
		rows, sizeBytes = rows+examined, sizeBytes+sizeInSweep(links)
		if rows > maxRows || sizeBytes > c.sweepBytes() || (c.borrows && c.memory.IsWanted()) || !c.memory.TryGrow(c.heldBytes+sizeBytes) {
			return errTooLarge
		}
		return nil
	})
	if err != nil {
		return err
	}
	t := indexPages(c.at.Revision, pages, c.tick)
	c.cache.offer(filter, t)
	r.view = newView(t, nil, c.at.Time, c.tick)
	return c.charge(ctx, t.sizeBytes)
}

// readShares makes so many reads, several at once. It takes one page at a time.
func readShares(ctx context.Context, shares int, read func(context.Context, int, replica.LinkVisitor) error, take replica.LinkVisitor) error {
	if shares == 1 {
		return read(ctx, 0, take)
	}
	turn := make(chan struct{}, 1) // Its holder may sleep, which under a mutex would stop a simulated clock.
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(maxWorkers)
	for share := range shares {
		readers.Go(func() (err error) {
			defer fault.Contain(&err)
			if err := ctx.Err(); err != nil {
				return err
			}
			return read(ctx, share, func(links []replica.Link, examined int) error {
				turn <- struct{}{}
				defer func() { <-turn }()
				return take(links, examined)
			})
		})
	}
	return readers.Wait()
}

func slotRange(from, to int) (slots ident.SlotSet) {
	for slot := from; slot < to; slot++ {
		slots.Add(ident.Slot(slot))
	}
	return slots
}

func sizeInSweep(links []replica.Link) int { return sizeOf(links) + len(links)*buildingBytes }

func sizeOf(links []replica.Link) (sizeBytes int) {
	for i := range links {
		sizeBytes += linkBytes + len(links[i].ResourceID) + len(links[i].SubjectID)
		if p := links[i].Payload; p != nil {
			sizeBytes += payloadBytes + len(p.Caveat) + len(p.Context)
		}
	}
	return sizeBytes
}
