package home

import (
	"context"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
)

const searchMethod = "homes.search"

// MaxHeldBytes bounds the subject's list that a search may carry.
const MaxHeldBytes = 64 << 10

const (
	// A home waits up to fillTime for its halo to have a hierarchy, since the asker would take far longer without it.
	fillTime, searchTimeout = 1500 * time.Millisecond, 4 * time.Second
	// It refuses a search while those that are unanswered take a part in waitingShare of its memory, within these bounds.
	waitingShare, leastWaitingBytes, mostWaitingBytes = 64, 4 << 20, 32 << 20
	// searchBytes is what one takes besides its subject's list, mostly for its goroutine.
	searchBytes = 8 << 10
)

var (
	errMalformed = errors.New("a peer sent a malformed request to a home")
	// Askers know these two by their texts.
	errNoHomes       = errors.New("no such type has homes on this node")
	errFull    error = fault.Unavailable("too many searches are waiting")
)

// searchRequest asks what a set comes to for one subject, at exactly one snapshot.
type searchRequest struct {
	_                        struct{} `cbor:",toarray"`
	Revision, SchemaRevision tuple.Revision
	Fingerprint              uint64
	Relation                 uint32
	Hi, Lo                   uint64
	Held                     list.List
	Cell                     cell
	// Key is the name of the one that is charged for the search.
	Key string
}

func (q *searchRequest) sizeBytes() int64 { return int64(searchBytes + len(q.Held)) }

// roomBytes is what the searches that wait at a home like this node may take.
func (h *Homes) roomBytes() int {
	return min(max(h.config.MemoryBytes/waitingShare, leastWaitingBytes), mostWaitingBytes)
}

// searchReply is the body of a result, or is empty if the home declines.
type searchReply []byte

func (h *Homes) serveSearch(ctx context.Context, q searchRequest) (reply searchReply, err error) {
	defer fault.Contain(&err)
	sizeBytes := q.sizeBytes()
	defer h.waitingBytes.Add(-sizeBytes)
	if int(h.waitingBytes.Add(sizeBytes)) > h.roomBytes() {
		err = errFull
	} else {
		reply, err = h.answer(ctx, &q)
	}
	if reply == nil {
		h.declined.Add(1)
	} else {
		h.searched.Add(1)
	}
	return reply, err
}

// answer waits for the request's revision, since the asker could not tell whether the log has changed any of so many lists.
func (h *Homes) answer(ctx context.Context, q *searchRequest) (searchReply, error) {
	head, err := h.config.Replica.Await(ctx, q.Revision)
	if err != nil {
		return nil, err
	}
	view := h.config.Skeleton.View(head)
	if head.SchemaRevision != q.SchemaRevision || head.Plan.Fingerprint != q.Fingerprint {
		return nil, nil
	}
	if int(q.Relation) >= len(head.Plan.Relations) || !q.Held.WellFormed() || q.Held.HasOverflowed() {
		return nil, errMalformed
	}
	set := subproblem.Set{ID: ident.ID{Hi: q.Hi, Lo: q.Lo}, Relation: head.Plan.Relations[q.Relation]}
	if name := set.Relation.Type.Name; !slices.Contains(h.State().Tangled, name) {
		if q.Cell != h.ownCell() { // Its own cell's home may only be late.
			return nil, errNoHomes
		}
		h.addTangled([]string{name}) // The node has just started.
	}
	for began := time.Now(); ; {
		h.config.Halo.Invite(set.Relation.Type, set.ID)
		budget := &searchBudget{ctx: ctx, governor: h.config.Replica.Store().Governor(), key: q.Key}
		search := subproblem.Search{Halo: h.config.Halo, Revision: q.Revision, Plan: head.Plan, Skeleton: &view, Held: q.Held, Budget: budget}
		reply, mayImprove := searchReply(nil), true
		h.searchers.run(budget, func(s *subproblem.Searcher) { reply, mayImprove = searchFrom(s, search, set) })
		waited := time.Since(began)
		isWorthWaiting := mayImprove && budget.links <= mostLinks && waited < fillTime && h.config.Halo.IsInUse() && !h.config.Halo.State().Cut
		if !isWorthWaiting || !pause.For(ctx, 5*time.Millisecond+waited/2) {
			return reply, nil
		}
	}
}

// searchFrom also reports whether a later search may do better, because the halo is reading lists or an import, or was being swept.
func searchFrom(s *subproblem.Searcher, search subproblem.Search, set subproblem.Set) (_ searchReply, mayImprove bool) {
	if !s.Begin(search) {
		return nil, true
	}
	s.From(set)
	if union, ok := s.Finish(); ok {
		return union.BodyFor(set), s.Wanted() > 0
	}
	return nil, true
}
