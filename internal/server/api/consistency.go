package api

import (
	"context"
	"errors"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/server/api/proved"
	"quillhouse.example/pemba/internal/storage/replica"
)

// snapshots turns the tokens and cursors of calls into proved snapshots, and revisions into tokens and cursors.
type snapshots struct {
	Replica   *replica.Replica
	Feed      Log
	proved    proved.Source
	wallClock func() time.Time
}

// consistency is what a request asks of its snapshot.
type consistency struct {
	mode token.Mode
	// Stamp is that of the request's token, or zero.
	token.Stamp
}

func (s *snapshots) consistencyOf(ctx context.Context, c *v1.Consistency) (consistency, error) {
	switch r := c.GetRequirement().(type) {
	case *v1.Consistency_FullyConsistent:
		if !r.FullyConsistent {
			return consistency{}, invalidf("fully_consistent must be true when it is set")
		}
		return consistency{mode: token.FullyConsistent}, nil
	case *v1.Consistency_AtExactSnapshot:
		at, err := s.stampOf(ctx, r.AtExactSnapshot)
		return consistency{token.AtExactSnapshot, at}, err
	case *v1.Consistency_AtLeastAsFresh:
		return s.freshnessOf(ctx, r.AtLeastAsFresh.GetToken())
	default:
		return consistency{mode: token.MinimizeLatency}, nil
	}
}

// freshnessOf reads the token of at_least_as_fresh. If several are joined, it waits until the head holds each.
func (s *snapshots) freshnessOf(ctx context.Context, text string) (consistency, error) {
	if err := checkJoined(text); err != nil {
		return consistency{}, err
	}
	return s.freshnessOfParts(ctx, text)
}

// freshnessOfParts is freshnessOf for a token of any length.
func (s *snapshots) freshnessOfParts(ctx context.Context, text string) (consistency, error) {
	want, joined := consistency{mode: token.AtLeastAsFresh}, strings.Contains(text, token.Separator)
	for part := range strings.SplitSeq(text, token.Separator) {
		at, err := s.Replica.Head().Lineage.AtLeast(s.Replica.Cluster(), part)
		if errors.Is(err, token.ErrSpiceDB) {
			want.mode = token.AfterSpiceDB
			continue
		}
		if err == nil && joined {
			_, err = s.proved.AtLeast(ctx, at)
		}
		if err != nil {
			return want, err
		}
		if at.Revision >= want.Revision {
			want.Stamp = at
		}
	}
	return want, nil
}

// checkJoined refuses a token that has grown too long, for this node or for the place in which it was stored.
func checkJoined(text string) error {
	const advice = "have a node reduce a joined token before you store it, with client.Reduce or POST /v1/tokens/reduce"
	last := strings.LastIndex(text, token.Separator)
	switch {
	case last < 0:
	case len(text) > token.MaxJoinedChars:
		return invalidf("invalid token: it has %d characters, but the maximum is %d; %s", len(text), token.MaxJoinedChars, advice)
	case len(text) == token.StoredChars && token.RevisionOf(text[last+1:]) == 0 && !token.IsSpiceDB(text[last+1:]):
		return invalidf("invalid token: it has been cut short at %d characters; %s", len(text), advice)
	}
	return nil
}

// snapshot returns the snapshot that a request is answered at. Unless the request names an exact one,
// it holds the request's token and is proved recent; otherwise the request is refused.
func (s *snapshots) snapshot(ctx context.Context, c *v1.Consistency) (*replica.Snapshot, error) {
	want, err := s.consistencyOf(ctx, c)
	if err != nil {
		return nil, err
	}
	return s.reach(ctx, want)
}

// reach returns the snapshot for a call, if its schema admits the relationships that the call has brought.
func (s *snapshots) reach(ctx context.Context, want consistency) (*replica.Snapshot, error) {
	snap, err := s.meet(ctx, want)
	if err != nil {
		return nil, err
	}
	if err := callerOf(ctx).check(); err != nil { // The key's reach may have changed during the wait.
		return nil, err
	}
	return snap, checkAssumed(ctx, snap.Schema)
}

func (s *snapshots) meet(ctx context.Context, want consistency) (_ *replica.Snapshot, err error) {
	var present proved.Snapshot
	switch want.mode {
	case token.FullyConsistent, token.AfterSpiceDB:
		present, err = s.proved.Latest(ctx)
	case token.AtExactSnapshot:
		if err := s.proved.Reach(ctx, want.Stamp); err != nil {
			return nil, err
		}
		return s.proved.Exactly(ctx, want.Revision)
	default:
		present, err = s.proved.AtLeast(ctx, want.Stamp)
	}
	if err != nil {
		return nil, err
	}
	return present.Rows()
}

func (s *snapshots) token(rev tuple.Revision) *v1.ZedToken {
	return &v1.ZedToken{Token: s.Replica.Head().Lineage.Encode(s.Replica.Cluster(), s.stamp(rev))}
}

// stamp names a revision that the log has given this node.
func (s *snapshots) stamp(rev tuple.Revision) token.Stamp { return s.Feed.Terms().Stamp(rev) }

// revisionOf returns exactly the revision that a token names, once the head holds it.
func (s *snapshots) revisionOf(ctx context.Context, t *v1.ZedToken) (tuple.Revision, error) {
	at, err := s.stampOf(ctx, t)
	if err == nil {
		err = s.proved.Reach(ctx, at)
	}
	return at.Revision, err
}

// stampOf returns what a token says, which may be of a record that the log has lost.
// Joined tokens stand for the newest, once the head holds each.
func (s *snapshots) stampOf(ctx context.Context, t *v1.ZedToken) (token.Stamp, error) {
	if strings.Contains(t.GetToken(), token.Separator) {
		switch all, err := s.freshnessOf(ctx, t.GetToken()); {
		case err != nil:
			return token.Stamp{}, err
		case all.mode == token.AfterSpiceDB:
			return token.Stamp{}, token.ErrSpiceDB
		}
	}
	return s.newestStampOf(t)
}

// newestStampOf is stampOf without a look at the older of joined tokens.
func (s *snapshots) newestStampOf(t *v1.ZedToken) (token.Stamp, error) {
	return s.Replica.Head().Lineage.Decode(s.Replica.Cluster(), token.Newest(t.GetToken()))
}

// RevisionOf returns the revision of one of this cluster's own tokens, if the log has its record.
func (s *Server) RevisionOf(ctx context.Context, text string) (tuple.Revision, error) {
	head, err := s.schemas.proved.Latest(ctx) // A node that has not reached the log cannot tell whose token it is.
	if err != nil {
		return 0, err
	}
	at, err := head.Timeless().Lineage.Decode(s.Replica.Cluster(), text)
	if err != nil {
		return 0, err
	}
	return at.Revision, s.schemas.proved.Reach(ctx, at)
}

// view is the snapshot of a long read, which stays readable until close is called.
type view struct {
	*replica.Snapshot
	token *v1.ZedToken
	// after is the position in the request's cursor, or empty, and resumes is that cursor's revision.
	after   string
	resumes tuple.Revision
	close   func()

	server *snapshots
	// next is what the read's own cursors hold, but for their positions.
	next token.Cursor
}

// open begins a long read. A cursor decides the snapshot. It must meet the consistency, if there is one, and come from
// a call with the same query: the call's name and the fields that decide its results.
func (s *snapshots) open(ctx context.Context, c *v1.Consistency, cursor *v1.Cursor, query ...string) (*view, error) {
	return s.openWith(ctx, c, cursor, query, func(from token.Cursor, want consistency) (consistency, error) {
		resumed := consistency{token.AtExactSnapshot, from.Stamp()}
		if c.GetRequirement() == nil { // zed resumes a backup so.
			return resumed, nil
		}
		return resumed, from.Meets(want.mode, want.Revision)
	})
}

// openWith is open with another rule for the snapshot that a cursor goes on at.
func (s *snapshots) openWith(ctx context.Context, c *v1.Consistency, cursor *v1.Cursor, query []string, resume func(token.Cursor, consistency) (consistency, error)) (*view, error) {
	want, err := s.consistencyOf(ctx, c)
	if err != nil {
		return nil, err
	}
	v := &view{server: s, next: token.Cursor{Mode: want.mode, Query: token.QueryOf(s.Replica.Cluster(), query...)}}
	if cursor != nil {
		from, err := s.decodeCursor(ctx, cursor, v.next.Query)
		if err != nil {
			return nil, err
		}
		asked := want.Stamp
		if want, err = resume(from, want); err != nil {
			return nil, err
		}
		if err := s.proved.Reach(ctx, asked); err != nil {
			return nil, err
		}
		v.after, v.resumes = string(from.Position), from.Revision
	}
	if v.Snapshot, err = s.reach(ctx, want); err != nil {
		return nil, err
	}
	v.token, v.next.Revision, v.close = s.token(v.Revision), v.Revision, s.Replica.Pin(v.Revision)
	callerOf(ctx).readAt = v.token
	return v, nil
}

// cursor returns the cursor that resumes the read from a position.
func (v *view) cursor(position []byte) *v1.Cursor {
	next := v.next
	next.Position = position
	return &v1.Cursor{Token: v.server.encodeCursor(next)}
}

func (s *snapshots) encodeCursor(c token.Cursor) string {
	c.Epoch = s.stamp(c.Revision).Epoch
	return c.Encode(s.Replica.Cluster())
}

// decodeCursor returns a cursor once the head holds its snapshot.
func (s *snapshots) decodeCursor(ctx context.Context, c *v1.Cursor, query token.Query) (token.Cursor, error) {
	from, err := token.DecodeCursor(s.Replica.Cluster(), c.GetToken(), query)
	if err == nil {
		err = s.proved.Reach(ctx, from.Stamp())
	}
	return from, err
}
