package home

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/query/subproblem"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// One node's searches take at most a part in askerShare of a home's room. The rest wait at the asker.
	askerShare = 2
	// A home that is full is asked again after fullPause.
	fullPause = 100 * time.Millisecond
	// If another cell could give the lists instead, a home is waited for only a little longer than it waits for its halo.
	standInTime = fillTime + 500*time.Millisecond
)

// ErrCrowded ends a search that has waited too long behind the node's others, although their home is answering.
var ErrCrowded error = fault.Unavailable("the check needs a search of a hierarchy, and too many of this node's are waiting for the node that keeps that")

// line holds one node's searches of one home.
type line struct {
	room     *semaphore.Weighted
	answered atomic.Uint64
}

func (h *Homes) lineTo(home ident.Slot) *line {
	name := ""
	if owners := h.config.Replica.Routes().Owners(home); len(owners) > 0 && owners[0] != nil {
		name = owners[0].Name
	}
	l, found := h.lines.Load(name)
	if !found {
		l, _ = h.lines.LoadOrStore(name, &line{room: semaphore.NewWeighted(int64(h.roomBytes() / askerShare))})
	}
	return l.(*line)
}

// Search asks a home about a set, for the subject that has a list. The result holds for that subject and snapshot alone.
// It has no body if the check must read lists: the home has declined, or a cell that needs no homes stands in for it.
// Otherwise a home that is down, late or overloaded is an error, since reading lists costs the cell tens of times as much,
// and would keep it overloaded.
func (h *Homes) Search(ctx context.Context, home ident.Slot, set subproblem.Set, at *replica.Snapshot, held list.List, key string) (subproblem.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	q := searchRequest{
		Revision: at.Revision, SchemaRevision: at.SchemaRevision, Fingerprint: at.Plan.Fingerprint,
		Relation: set.Relation.Index, Hi: set.ID.Hi, Lo: set.ID.Lo, Held: held, Cell: h.ownCell(), Key: key,
	}
	result, l, standInAt := subproblem.Result{Set: set, From: at.Revision, Through: at.Revision}, h.lineTo(home), time.Now().Add(standInTime)
	before, waits, ok := l.answered.Load(), !l.room.TryAcquire(q.sizeBytes()), false
	if !waits || l.room.Acquire(ctx, q.sizeBytes()) == nil {
		result.Body, ok = h.ask(ctx, home, q, standInAt)
		l.room.Release(q.sizeBytes())
	}
	switch {
	case !ok && waits && l.answered.Load() != before:
		return result, ErrCrowded
	case !ok:
		err := fault.Unavailable("the check needs a search of a %s's hierarchy, and the node that keeps that is down, behind or overloaded", set.Relation.Type.Name)
		if errors.Is(ctx.Err(), context.DeadlineExceeded) { // A node that is stopping has only cancelled it.
			err.Reason = fault.Unreachable
		}
		return result, err
	case !result.WellFormed(at.Plan):
		result.Body = nil
	}
	l.answered.Add(1)
	return result, nil
}

// ask reports false if no home has answered, and no cell stands in.
func (h *Homes) ask(ctx context.Context, home ident.Slot, q searchRequest, standInAt time.Time) (reply searchReply, ok bool) {
	for {
		var isFull, standsIn atomic.Bool
		try, giveUp := context.WithCancel(ctx)
		replica.Scatter[ident.Slot, searchRequest, searchReply]{
			Method: searchMethod, Local: h.serveSearch, Slot: func(slot *ident.Slot) ident.Slot { return *slot },
			Request: func([]*ident.Slot) searchRequest { return q },
			Take:    func(_ []*ident.Slot, given searchReply) { reply, ok = given, true },
			Failed: func(err error) {
				if strings.Contains(err.Error(), errFull.Error()) {
					isFull.Store(true)
				} else if strings.Contains(err.Error(), errNoHomes.Error()) && !standsIn.Swap(true) {
					time.AfterFunc(time.Until(standInAt), giveUp)
				}
			},
		}.Run(try, h.config.Replica, []ident.Slot{home})
		if giveUp(); ok || !isFull.Load() {
			return reply, ok || standsIn.Load()
		}
		if !pause.For(ctx, fullPause) {
			return nil, false
		}
	}
}
