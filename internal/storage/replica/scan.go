package replica

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	scanMethod = "replica.scan"
	// maxPageBytes ends a page early, so that large contexts cannot outgrow a frame or the caller's memory.
	maxPageBytes = 4 << 20
	// busyPageBytes does so on a node that has checks. To encode, send and decode a page are single steps, which those wait for.
	busyPageBytes = 256 << 10
	// mergedRowsPerPace take some tens of microseconds to merge.
	mergedRowsPerPace = 256
	// growAfterRows is the count at which a page looks likely to fill, and gets all its room at once.
	growAfterRows = 32
	// A page of over bulkRows from many slots is an export's, or like one. A node of another region is asked for only farPages of
	// those at once. A flood makes its own pages late, and their hedges would otherwise carry all of it to every region.
	bulkRows, farPages = 1024, 4
)

type pageBytesKey struct{}

// WithPageBytes returns a context whose scans end a page at the row that brings it to a size.
func WithPageBytes(ctx context.Context, sizeBytes int) context.Context {
	return context.WithValue(ctx, pageBytesKey{}, min(sizeBytes, maxPageBytes))
}

// PageBytesOf returns the size at which a context's scans end a page.
func PageBytesOf(ctx context.Context) int {
	sizeBytes, _ := ctx.Value(pageBytesKey{}).(int)
	return cmp.Or(sizeBytes, maxPageBytes)
}

// Cursor is a place in the scan of one filter, valid on any node. The empty cursor is the start or, as a result, the end.
type Cursor string

// CursorAfter returns the cursor that resumes a scan of the filter just after one of its results.
func (r *Replica) CursorAfter(filter tuple.Filter, key tuple.Key) Cursor {
	return Cursor(store.ScanPosition(r.Cluster(), filter, key))
}

// Holds reports whether a scan of the filter would read this node's disk alone.
func (r *Replica) Holds(filter tuple.Filter) bool {
	slot, single := store.ScanSlot(r.Cluster(), filter)
	return single && r.Routes().Serves(slot)
}

// ScanHeld is Scan for a filter that the node Holds, without copies: it passes each relationship to visit, which must not
// keep it, until that returns false. If it fails, what was visited is in doubt, and Scan may still find another holder.
func (r *Replica) ScanHeld(ctx context.Context, snapshot *Snapshot, filter tuple.Filter, after Cursor, visit func(*tuple.Tuple) bool) error {
	var slots ident.SlotSet
	slot, _ := store.ScanSlot(r.Cluster(), filter)
	slots.Add(slot)
	var visited tuple.Tuple
	return r.readSlots(slots, snapshot.Revision, func() error {
		return r.store.Scan(ctx, filter, slots, snapshot.Revision, row.Position(after), func(_ row.Position, t tuple.Tuple) bool {
			visited = t
			return t.ExpiredAt(snapshot.Time) || visit(&visited)
		})
	})
}

// Scan returns the first limit unexpired relationships after the cursor that match the filter, wherever they
// are held. It returns fewer if they are long, so only an empty cursor ends the scan. Every node gives the same order.
//
// Each holder is first asked for a little more than its even share of the page. The pages are merged in
// order of position, and only a holder whose page runs out is asked for more, twice as much each time.
func (r *Replica) Scan(ctx context.Context, snapshot *Snapshot, filter tuple.Filter, after Cursor, limit int) ([]tuple.Tuple, Cursor, error) {
	return r.ScanSlots(ctx, snapshot, filter, ident.AllSlots(), after, limit)
}

// ScanSlots is Scan for the part of the result that some slots give.
func (r *Replica) ScanSlots(ctx context.Context, snapshot *Snapshot, filter tuple.Filter, slots ident.SlotSet, after Cursor, limit int) ([]tuple.Tuple, Cursor, error) {
	if _, err := r.Await(ctx, snapshot.Revision); err != nil {
		return nil, "", err
	}
	request := scanRequest{At: snapshot.Revision, Now: snapshot.Time, Filter: filter, After: []byte(after), Limit: max(limit, 1), Owner: pace.OwnerOf(ctx)}
	request.PageBytes = PageBytesOf(ctx)
	if slot, single := store.ScanSlot(r.Cluster(), filter); single {
		request.Slots.Add(slot)
	} else {
		request.Slots, request.bulk = ident.AllSlots(), limit > bulkRows
		if tables := r.Routes().tables(); len(tables) > 0 {
			request.Limit = min(request.Limit, request.Limit/max(min(len(tables[0].Members()), slots.Len()), 1)*3/2+8)
		}
	}
	if request.Slots = request.Slots.Intersect(slots); request.Slots.Empty() {
		return nil, "", nil
	}
	sources, err := r.openSources(ctx, request)
	inHand := 0
	for _, s := range sources {
		inHand += len(s.rows)
	}
	tuples := make([]tuple.Tuple, 0, min(inHand, limit))
	sizeBytes, step := 0, pace.Pacer(ctx)
	for last := request.After; err == nil && len(sources) > 0; {
		if len(tuples)%mergedRowsPerPace == mergedRowsPerPace-1 {
			step()
		}
		if len(tuples) >= limit || sizeBytes >= request.PageBytes {
			return tuples, Cursor(last), nil
		}
		// The least position is known only when every source has a row in hand.
		i := slices.IndexFunc(sources, func(s *source) bool { return len(s.rows) == 0 })
		if i >= 0 {
			next := sources[i].next
			next.Limit = min(2*next.Limit, limit-len(tuples))
			var more []*source
			more, err = r.openSources(ctx, *next)
			sources = slices.Replace(sources, i, i+1, more...)
			continue
		}
		least := slices.MinFunc(sources, func(a, b *source) int { return bytes.Compare(a.rows[0].position, b.rows[0].position) })
		// After a failover two sources may hold the same row.
		if first := &least.rows[0]; bytes.Compare(first.position, last) > 0 {
			tuples, last = append(tuples, first.tuple), first.position
			sizeBytes += first.sizeBytes()
		}
		if least.rows = least.rows[1:]; least.exhausted() {
			sources = slices.DeleteFunc(sources, (*source).exhausted)
		}
	}
	if err != nil {
		return nil, "", err
	}
	return tuples, "", nil
}

// source is what a scan has in hand from some slots, and how to ask for what follows, if anything may.
type source struct {
	rows []scanned
	next *scanRequest
}

type scanned struct {
	position row.Position
	tuple    tuple.Tuple
}

func (s *scanned) sizeBytes() int {
	return len(s.position) + s.tuple.SizeBytes() + len(s.tuple.Context)
}

func (s *source) exhausted() bool { return len(s.rows) == 0 && s.next == nil }

func (r *Replica) openSources(ctx context.Context, request scanRequest) ([]*source, error) {
	began := time.Now()
	parts, err := gatherAfter(ctx, r, r.scanHedge.at(began), request.At, request.Slots, func(ctx context.Context, m *placement.Member, slots ident.SlotSet) (scanPage, error) {
		request := request
		request.Slots = slots
		if request.bulk && m != nil && m.Region != r.config.Self.Region {
			turns := r.farTurnsAt(m)
			if err := turns.Acquire(ctx, 1); err != nil {
				return scanPage{}, err
			}
			defer turns.Release(1)
		}
		return call(ctx, r, m, scanMethod, r.scanLocal, request)
	})
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(parts, func(p part[scanPage]) bool { return p.round > 1 }) {
		r.scanHedge.noteUnaided(began, time.Now())
	}
	var sources []*source
	for _, part := range parts {
		s := &source{}
		if s.rows, err = part.value.rows(); err != nil {
			return nil, err
		}
		if part.value.More {
			s.next = new(request)
			s.next.Slots, s.next.After = part.slots, s.rows[len(s.rows)-1].position
		}
		if !s.exhausted() {
			sources = append(sources, s)
		}
	}
	return sources, nil
}

func (r *Replica) farTurnsAt(m *placement.Member) *semaphore.Weighted {
	turns, _ := r.farTurns.LoadOrStore(m.Name, semaphore.NewWeighted(farPages))
	return turns.(*semaphore.Weighted)
}

type scanRequest struct {
	At     tuple.Revision
	Now    tuple.Time
	Filter tuple.Filter
	Slots  ident.SlotSet
	After  row.Position
	Limit  int
	// PageBytes is zero from a node of version 7.
	PageBytes int
	Owner     pace.Owner
	// bulk is not sent. See bulkRows.
	bulk bool
}

type scanPage struct {
	Rows  []byte // each a position and a tuple
	Count int
	More  bool // never set on an empty page
	// local takes the place of Rows in a page from this node's own disk.
	local []scanned
}

func (p *scanPage) rows() ([]scanned, error) {
	rows := slices.Grow(p.local, p.Count)
	decoder := tuple.NewDecoder(string(p.Rows))
	for decoder.Len() > 0 {
		rows = append(rows, scanned{position: row.Position(decoder.Text()), tuple: decoder.Tuple()})
	}
	return rows, decoder.Finish()
}

func (r *Replica) serveScan(ctx context.Context, request scanRequest) (scanPage, error) {
	page, err := r.scanLocal(r.charged(ctx, request.Owner), request)
	for _, s := range page.local {
		page.Rows = tuple.AppendTuple(tuple.AppendString(page.Rows, s.position), s.tuple)
	}
	return scanPage{Rows: page.Rows, Count: len(page.local), More: page.More}, err
}

func (r *Replica) scanLocal(ctx context.Context, request scanRequest) (scanPage, error) {
	var page scanPage
	var positions []byte
	sizeBytes, pageBytes := 0, cmp.Or(request.PageBytes, maxPageBytes)
	if r.store.Governor().Busy() {
		pageBytes = min(pageBytes, busyPageBytes)
	}
	err := r.awaitSlots(ctx, request.Slots, request.At, func() error {
		return r.store.Scan(ctx, request.Filter, request.Slots, request.At, request.After, func(position row.Position, t tuple.Tuple) bool {
			if t.ExpiredAt(request.Now) {
				return true
			}
			if len(page.local) == growAfterRows {
				rest := min(request.Limit, pageBytes*growAfterRows/sizeBytes)
				page.local, positions = slices.Grow(page.local, rest), make([]byte, 0, rest*len(position))
			}
			positions = append(positions, position...)
			page.local = append(page.local, scanned{position: slices.Clip(positions[len(positions)-len(position):]), tuple: t})
			sizeBytes += page.local[len(page.local)-1].sizeBytes()
			page.More = len(page.local) >= request.Limit || sizeBytes >= pageBytes
			return !page.More
		})
	})
	return page, err
}
