package bulk

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/storage/store"
)

const (
	// postMethod takes a loading.Post, and replies with the node's verdict if the poster needs it.
	postMethod = "bulk.post"
	// maxBoardBytes bounds all the posts that a node remembers. A load of 30 billion rows takes 1 MiB.
	maxBoardBytes = 8 << 20
	// offerBytes is what an offer takes besides its parts and its content.
	offerBytes = 256
)

// boards has what the clients of each load have posted (see loading.JoinMethod). Every node gets every post, so
// any may be lost.
type boards struct {
	mu     sync.Mutex // guards byName, and what is in it
	byName map[loading.ID]*board
}

type board struct {
	// offers are by their index. None is one that the verdict answers.
	offers    map[int]postedOffer
	verdict   *loading.Verdict
	verdictAt time.Time
}

type postedOffer struct {
	loading.Offer
	at time.Time
}

// Join gives a post to every node, and returns what they know of its load. The name is that of the load's board for the poster's key.
func (im *Importer) Join(ctx context.Context, name loading.ID, post loading.Post) (loading.Board, error) {
	routes := im.Replica.Routes()
	committedAt, err := im.Store.CommittedAt(store.ImportID(post.Load))
	if err != nil || routes.Placement == nil {
		return loading.Board{}, fault.Unavailable("this node has not yet caught up with the log")
	}
	if err := im.checkUpgraded(im.Replica.Head()); err != nil {
		return loading.Board{}, err
	}
	post.Load = name
	known, err := im.boards.post(time.Now(), post)
	if err != nil {
		return loading.Board{}, err
	}
	verdicts, enough := []*loading.Verdict{known}, majority[*loading.Verdict](routes)
	askEverywhere(ctx, slog.New(slog.DiscardHandler), routes, question[*loading.Verdict]{
		ask: func(m *placement.Member) (*loading.Verdict, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), keepTimeout)
			defer cancel()
			return mesh.Call[loading.Post, *loading.Verdict](ctx, im.Endpoint, mesh.Named(m.Name, m.Addr), postMethod, post)
		},
		take: func(name string, v *loading.Verdict) bool {
			verdicts = append(verdicts, v)
			return enough(name, v)
		},
	})
	view := im.boards.view(post.Load, &post.Offer, verdicts)
	view.Committed = committedAt != 0
	return view, ctx.Err()
}

func (im *Importer) servePost(_ context.Context, post loading.Post) (*loading.Verdict, error) {
	return im.boards.post(time.Now(), post)
}

// post returns the load's verdict if it concerns the poster. Any concerns the first client, which must not use the offers that it answers.
func (bs *boards) post(now time.Time, p loading.Post) (*loading.Verdict, error) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if bs.sweep(now)+sizeOfOffer(&p.Offer)+sizeOfVerdict(p.Verdict) > maxBoardBytes {
		return nil, fault.New(codes.ResourceExhausted, "", "too many loads are waiting for their machines; let some finish first")
	}
	b := bs.byName[p.Load]
	if b == nil {
		b = &board{offers: map[int]postedOffer{}}
		bs.byName[p.Load] = b
	}
	for _, other := range b.offers {
		if other.Of != p.Offer.Of && other.Index != p.Offer.Index {
			return nil, fault.New(codes.InvalidArgument, "", "this is part %v of the load, but another machine has sent part %v; they must agree on the number of parts", p.Offer.Member, other.Member)
		}
	}
	b.offers[p.Offer.Index] = postedOffer{p.Offer, now}
	if p.Verdict != nil && !b.verdict.Committed() {
		b.verdict, b.verdictAt = p.Verdict, now
	}
	maps.DeleteFunc(b.offers, func(_ int, o postedOffer) bool { return b.verdict.Answers(&o.Offer) })
	if concerns := p.Offer.Index == 0 || b.verdict.Answers(&p.Offer) || b.verdict.Committed(); b.verdict == nil || !concerns {
		return nil, nil
	}
	return b.verdict.For(&p.Offer), nil
}

// sweep forgets what is old, and returns the size of the rest. Verdicts go sooner if they take half of the room.
func (bs *boards) sweep(now time.Time) (sizeBytes int) {
	for name, b := range bs.byName {
		maps.DeleteFunc(b.offers, func(_ int, o postedOffer) bool { return now.Sub(o.at) > loading.OfferLife })
		life := partLife
		if sizeBytes > maxBoardBytes/2 {
			life = loading.OfferLife
		}
		if len(b.offers) == 0 && now.Sub(b.verdictAt) > life {
			delete(bs.byName, name)
			continue
		}
		sizeBytes += sizeOfVerdict(b.verdict)
		for _, o := range b.offers {
			sizeBytes += sizeOfOffer(&o.Offer)
		}
	}
	return sizeBytes
}

func sizeOfOffer(o *loading.Offer) int {
	return offerBytes + len(o.Parts)*len(loading.ID{}) + len(o.Content)
}

func sizeOfVerdict(v *loading.Verdict) (sizeBytes int) {
	if v == nil {
		return 0
	}
	for i := range v.Offers {
		sizeBytes += sizeOfOffer(&v.Offers[i])
	}
	return offerBytes + sizeBytes + len(v.Outcome.Lost)*len(loading.ID{}) + len(v.Outcome.WrittenAt) + len(v.Failure)
}

// view returns a load's board as the poster of an offer sees it, given all the nodes' verdicts.
func (bs *boards) view(name loading.ID, own *loading.Offer, verdicts []*loading.Verdict) (view loading.Board) {
	for _, v := range verdicts {
		if v.Answers(own) {
			return loading.Board{Verdict: v}
		}
		if v.Committed() {
			view.Verdict = v
		}
	}
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b := cmp.Or(bs.byName[name], new(board))
	var offers []loading.Offer
	for index := range own.Of {
		o, posted := b.offers[index]
		answered := slices.ContainsFunc(verdicts, func(v *loading.Verdict) bool { return v.Answers(&o.Offer) })
		if offers = append(offers, o.Offer); !posted || answered {
			view.Missing = append(view.Missing, index)
		}
	}
	if len(view.Missing) == 0 && offers[0].ID == own.ID {
		view.Offers = offers
	}
	return view
}
