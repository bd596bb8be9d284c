package loading

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// JoinMethod takes a Post, and replies with a Board. It is how the clients of one load find each other.
//
// Each client stages its own parts in the load's spill, and then posts an offer of them, again and again. The first client
// waits until it sees all the offers, commits their parts, and posts the verdict. The nodes keep the posts in memory
// alone, and nothing is safe because of them: the commit is an ordinary one.
const JoinMethod = "/" + Service + "/Join"

// MaxClients is how many one load may have.
const MaxClients = 4096

// Member is one of the clients that share a load. Index counts from zero. As a flag it has the form 2/8, and counts from one.
type Member struct {
	Index int `json:"index"`
	Of    int `json:"of"`
}

// IsValid reports whether a load can have the member.
func (m Member) IsValid() bool { return 0 <= m.Index && m.Index < m.Of && m.Of <= MaxClients }

func (m Member) String() string { return fmt.Sprintf("%d/%d", m.Index+1, max(m.Of, 1)) }

// Type names the flag's value in help.
func (m Member) Type() string { return "N/OF" }

// Set reads what String wrote.
func (m *Member) Set(text string) error {
	_, err := fmt.Sscanf(text+"\n", "%d/%d\n", &m.Index, &m.Of)
	if m.Index--; err != nil || !m.IsValid() {
		return fmt.Errorf("a part is N/OF, with N from 1 to OF, and OF at most %d", MaxClients)
	}
	return nil
}

// Offer is one client's share of a load.
type Offer struct {
	Member
	// ID is new for each try of the commit.
	ID    ID   `json:"id"`
	Parts []ID `json:"parts"`
	// Spill is the one that has them. All the offers must name the same, or none. That of a restore depends on its backup.
	Spill ID `json:"pile,omitzero"`
	// Content identifies its rows.
	Content string `json:"content"`
	// Overwrite and Resending are as in a Commit.
	Overwrite bool `json:"overwrite,omitempty"`
	Resending bool `json:"resending,omitempty"`
}

// Result is an Outcome as a client knows it.
type Result struct {
	Outcome
	// InDoubt is set, even beside an error, if the load may have been committed unreported, or may yet be.
	InDoubt bool `json:"in_doubt,omitempty"`
}

// Verdict is what became of one try of the commit.
type Verdict struct {
	// Offers are those that it was made of, by their index, without their parts.
	Offers  []Offer `json:"offers"`
	Outcome Result  `json:"outcome"`
	// Failure is an encoded google.rpc.Status, if the commit failed.
	Failure []byte `json:"failure,omitempty"`
}

// Answers reports whether the verdict was made of an offer. Nil answers none.
func (v *Verdict) Answers(o *Offer) bool {
	return v != nil && o.Index < len(v.Offers) && v.Offers[o.Index].ID == o.ID
}

// Committed reports whether the verdict is the load's last.
func (v *Verdict) Committed() bool { return v != nil && v.Outcome.WrittenAt != "" }

// For returns the verdict with only those lost parts that are an offer's.
func (v Verdict) For(o *Offer) *Verdict {
	own := make(map[ID]bool, len(o.Parts))
	for _, part := range o.Parts {
		own[part] = true
	}
	v.Outcome.Lost = slices.DeleteFunc(slices.Clone(v.Outcome.Lost), func(part ID) bool { return !own[part] })
	return &v
}

// Post is an offer and, from the first client once it has tried to commit, the verdict.
type Post struct {
	// Load is that of the Commit. Only clients whose keys have the same name see each other's posts.
	Load    ID       `json:"load"`
	Offer   Offer    `json:"offer"`
	Verdict *Verdict `json:"verdict,omitempty"`
}

// Board is what the nodes know of a load.
type Board struct {
	// Missing has the indexes of the clients that have no offer waiting.
	Missing []int `json:"missing,omitempty"`
	// Offers are given to the first client, by their index, once none is missing.
	Offers []Offer `json:"offers,omitempty"`
	// Verdict is one that answers the post's offer, or that committed the load.
	Verdict *Verdict `json:"verdict,omitempty"`
	// Committed is set if the load has been, even if no node remembers the verdict.
	Committed bool `json:"committed,omitempty"`
}

const (
	// OfferLife is how long a node remembers an offer after it was last posted.
	OfferLife = time.Minute
	// Every post goes to every node, so many clients post less often.
	leastPostGap, postGapPerClient, mostPostGap = 200 * time.Millisecond, 50 * time.Millisecond, OfferLife / 4
)

// These end a client whose load was committed without its offer.
var (
	ErrOtherRows = errors.New("nothing was changed: the cluster has already committed a load under this name, with other rows for this part. " +
		"If these rows are a new import, choose a new name")
	ErrNoVerdict = errors.New("the cluster has committed a load under this name, and no longer knows which rows each part had. " +
		"To have them compared with these, run the command again on all the machines at once")
)

// Group is one client's view of a load that it shares.
type Group struct {
	Load ID
	// Call makes a call through any node that works.
	Call func(func(Client) error) error
	// Waiting, if set, is told which clients are awaited, after each post.
	Waiting func(missing []int)
}

// Commit returns once the load has been committed or refused, or some of this client's parts are lost. The first
// client does the committing, by a call of commit with all the offers.
func (g Group) Commit(ctx context.Context, own Offer, commit func([]Offer) (Result, error)) (Result, error) {
	for {
		_, _ = rand.Read(own.ID[:]) // It never fails.
		board, err := g.await(ctx, own)
		if err != nil {
			return Result{InDoubt: true}, err // An earlier post may have reached the first client.
		}
		verdict := board.Verdict
		if verdict == nil {
			verdict = judge(board.Offers, commit)
			// Without it the others offer again, or find the load committed.
			_, _ = g.post(ctx, Post{Offer: own, Verdict: verdict})
		}
		if outcome, err := verdict.For(&own).outcomeOf(&own); err != nil || verdict.Committed() || len(outcome.Lost) > 0 {
			return outcome, err
		}
	}
}

func (g Group) post(ctx context.Context, post Post) (board Board, _ error) {
	post.Load = g.Load
	err := g.Call(func(c Client) (err error) {
		board, err = call[Board](ctx, c, JoinMethod, post)
		return err
	})
	return board, err
}

// await posts an offer until the board has a verdict, or all the offers.
func (g Group) await(ctx context.Context, own Offer) (Board, error) {
	gap := min(max(leastPostGap, time.Duration(own.Of)*postGapPerClient), mostPostGap)
	for sinceCommit := time.Duration(0); sinceCommit < OfferLife; {
		board, err := g.post(ctx, Post{Offer: own})
		if err != nil || board.Verdict != nil || len(board.Offers) > 0 {
			return board, err
		}
		if board.Committed {
			sinceCommit += gap
		}
		if g.Waiting != nil {
			g.Waiting(board.Missing)
		}
		select {
		case <-time.After(gap):
		case <-ctx.Done():
			return Board{}, ctx.Err()
		}
	}
	return Board{}, ErrNoVerdict
}

func judge(offers []Offer, commit func([]Offer) (Result, error)) *Verdict {
	v := new(Verdict)
	err := checkAgreement(offers)
	if err == nil {
		v.Outcome, err = commit(offers)
	}
	if err != nil {
		v.Outcome = Result{InDoubt: v.Outcome.InDoubt}
		v.Failure, _ = proto.Marshal(status.Convert(err).Proto()) // Only text that is not UTF-8 fails, and no status has any.
	}
	for _, o := range offers {
		o.Parts = nil
		v.Offers = append(v.Offers, o)
	}
	return v
}

func checkAgreement(offers []Offer) error {
	for _, o := range offers {
		switch {
		case o.Overwrite != offers[0].Overwrite:
			return status.Error(codes.InvalidArgument, "nothing was imported: either all the machines of a load must overwrite, or none")
		case o.Spill != offers[0].Spill:
			return status.Errorf(codes.InvalidArgument, "machines %v and %v have parts of different backups; "+
				"all the parts of one need the same --as-of and the same number of parts", offers[0].Member, o.Member)
		}
	}
	return nil
}

func (v *Verdict) outcomeOf(own *Offer) (Result, error) {
	var failure spb.Status
	switch {
	case len(v.Failure) > 0:
		if err := proto.Unmarshal(v.Failure, &failure); err != nil {
			return Result{InDoubt: true}, err
		}
		return v.Outcome, status.ErrorProto(&failure)
	case v.Answers(own):
		return v.Outcome, nil
	case len(v.Offers) == own.Of && v.Offers[own.Index].Content == own.Content && v.Offers[own.Index].Spill == own.Spill:
		return Result{Outcome: Outcome{WrittenAt: v.Outcome.WrittenAt, Repeated: true}}, nil
	}
	return Result{}, ErrOtherRows
}

// Of returns the commit with the parts of all the offers, in order.
func (c Commit) Of(offers []Offer) Commit {
	c.Parts, c.Resending = nil, true
	for _, o := range offers {
		c.Parts, c.Resending = append(c.Parts, o.Parts...), c.Resending && o.Resending
	}
	return c
}
