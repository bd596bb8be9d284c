package bulk

import (
	"cmp"
	"context"
	"crypto/sha256"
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
	// postMethod takes a signedPost, and replies with the node's verdict if the poster needs it.
	postMethod = "bulk.post"
	// maxBoardBytes bounds all the posts that a node remembers. A load of 30 billion rows takes 1 MiB.
	// One key's posts may take no more than they leave free.
	maxBoardBytes = 8 << 20
	// A verdict is kept for as long as parts are, unless the posts take over roomyBoardBytes.
	roomyBoardBytes = maxBoardBytes / 4
	// offerBytes is what an offer takes besides its parts and its content.
	offerBytes = 256
)

// boards has what the clients of each load have posted (see loading.JoinMethod). Every node gets every post, so
// any may be lost.
type boards struct {
	mu     sync.Mutex // guards byName, and what is in it
	byName map[loading.ID]*board
}

// Poster says who made a post.
type Poster struct {
	// Key is the name of its key.
	Key    string
	Secret SecretDigest
	// Purpose is what that digest is for. A node of version 7 does not say.
	Purpose []byte
}

// SecretDigest stands for one of a key's secrets, with its access.
type SecretDigest = [sha256.Size]byte

// signedPost is a post as the nodes pass it on. Its Load is the name of its board.
type signedPost struct {
	loading.Post
	By Poster
}

type board struct {
	// key is the name of the one whose clients post there.
	key string
	// offers are by their index. None is one that the verdict answers.
	offers    map[int]postedOffer
	verdict   *loading.Verdict
	verdictAt time.Time
}

type postedOffer struct {
	loading.Offer
	by Poster
	at time.Time
}

// Join gives a post to every node, and returns what they know of its load. The name is that of the load's board for the poster's key.
// An offer counts only while its secret is among the valid ones of that key.
func (im *Importer) Join(ctx context.Context, name loading.ID, post loading.Post, by Poster, valid []SecretDigest) (loading.Board, error) {
	routes := im.Replica.Routes()
	committedAt, err := im.Store.CommittedAt(store.ImportID(post.Load))
	if err != nil || routes.Placement == nil {
		return loading.Board{}, fault.Unavailable("this node has not yet caught up with the log")
	}
	if err := im.checkPossible(); err != nil {
		return loading.Board{}, err
	}
	post.Load = name
	signed := signedPost{post, by}
	known, err := im.boards.post(time.Now(), signed)
	if err != nil {
		return loading.Board{}, err
	}
	verdicts, enough := []*loading.Verdict{known}, majority[*loading.Verdict](routes)
	askEverywhere(ctx, slog.New(slog.DiscardHandler), routes, question[*loading.Verdict]{
		ask: func(m *placement.Member) (*loading.Verdict, error) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), keepTimeout)
			defer cancel()
			return mesh.Call[signedPost, *loading.Verdict](ctx, im.Endpoint, mesh.Named(m.Name, m.Addr), postMethod, signed)
		},
		take: func(name string, v *loading.Verdict) bool {
			verdicts = append(verdicts, v)
			return enough(name, v)
		},
	})
	view := im.boards.view(post.Load, &post.Offer, verdicts, valid)
	view.Committed = committedAt != 0
	return view, ctx.Err()
}

// PostersOf returns who has offered any of the parts under a key's name, once for each secret.
func (im *Importer) PostersOf(key string, parts []loading.ID) map[SecretDigest]Poster {
	named, posters := make(map[loading.ID]bool, len(parts)), map[SecretDigest]Poster{}
	for _, part := range parts {
		named[part] = true
	}
	im.boards.mu.Lock()
	defer im.boards.mu.Unlock()
	im.boards.sweep(time.Now(), key)
	for _, b := range im.boards.byName {
		for _, o := range b.offers {
			if b.key == key && o.by.Purpose != nil && slices.ContainsFunc(o.Parts, func(part loading.ID) bool { return named[part] }) {
				posters[o.by.Secret] = o.by
			}
		}
	}
	return posters
}

func (im *Importer) servePost(_ context.Context, post signedPost) (*loading.Verdict, error) {
	return im.boards.post(time.Now(), post)
}

// post returns the load's verdict if it concerns the poster. Any concerns the first client, which must not use the offers that it answers.
func (bs *boards) post(now time.Time, p signedPost) (*loading.Verdict, error) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	allBytes, keyBytes := bs.sweep(now, p.By.Key)
	b := cmp.Or(bs.byName[p.Load], &board{key: p.By.Key, offers: map[int]postedOffer{}})
	if moreBytes := b.growth(&p.Post); moreBytes > 0 && keyBytes+moreBytes > maxBoardBytes-allBytes-moreBytes {
		return nil, fault.New(codes.ResourceExhausted, "", "too many of this key's loads are waiting for their machines; let some finish first")
	}
	bs.byName[p.Load] = b
	for _, other := range b.offers {
		if other.Of != p.Offer.Of && other.Index != p.Offer.Index {
			return nil, fault.New(codes.InvalidArgument, "", "this is part %v of the load, but another machine has sent part %v; they must agree on the number of parts", p.Offer.Member, other.Member)
		}
	}
	b.offers[p.Offer.Index] = postedOffer{p.Offer, p.By, now}
	if p.Verdict != nil && !b.verdict.Committed() {
		b.verdict, b.verdictAt = p.Verdict, now
	}
	maps.DeleteFunc(b.offers, func(_ int, o postedOffer) bool { return b.verdict.Answers(&o.Offer) })
	if concerns := p.Offer.Index == 0 || b.verdict.Answers(&p.Offer) || b.verdict.Committed(); b.verdict == nil || !concerns {
		return nil, nil
	}
	return b.verdict.For(&p.Offer), nil
}

// sweep forgets what is old. It returns the size of the rest, and of one key's part of that.
func (bs *boards) sweep(now time.Time, key string) (allBytes, keyBytes int) {
	for name, b := range bs.byName {
		maps.DeleteFunc(b.offers, func(_ int, o postedOffer) bool { return now.Sub(o.at) > loading.OfferLife })
		life := partLife
		if allBytes > roomyBoardBytes {
			life = loading.OfferLife
		}
		if len(b.offers) == 0 && now.Sub(b.verdictAt) > life {
			delete(bs.byName, name)
			continue
		}
		sizeBytes := b.sizeBytes()
		if allBytes += sizeBytes; b.key == key {
			keyBytes += sizeBytes
		}
	}
	return allBytes, keyBytes
}

func (b *board) sizeBytes() int {
	sizeBytes := sizeOfVerdict(b.verdict)
	for _, o := range b.offers {
		sizeBytes += sizeOfOffer(&o.Offer)
	}
	return sizeBytes
}

// growth is the most that a post adds to the board. One that only repeats an offer adds nothing, so a load that waits keeps its room.
func (b *board) growth(p *loading.Post) int {
	moreBytes := sizeOfOffer(&p.Offer) + sizeOfVerdict(p.Verdict)
	if old, replaces := b.offers[p.Offer.Index]; replaces {
		moreBytes -= sizeOfOffer(&old.Offer)
	}
	return moreBytes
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
func (bs *boards) view(name loading.ID, own *loading.Offer, verdicts []*loading.Verdict, valid []SecretDigest) (view loading.Board) {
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
		if offers = append(offers, o.Offer); !posted || answered || !slices.Contains(valid, o.by.Secret) {
			view.Missing = append(view.Missing, index)
		}
	}
	if len(view.Missing) == 0 && offers[0].ID == own.ID {
		view.Offers = offers
	}
	return view
}
