package api

import (
	"context"
	"errors"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// snapshot returns the snapshot that a request is answered at. Unless the request names an exact one,
// it holds the request's token and is proved recent; otherwise the request is refused.
func (s *Server) snapshot(ctx context.Context, c *v1.Consistency) (*replica.Snapshot, error) {
	switch r := c.GetRequirement().(type) {
	case *v1.Consistency_FullyConsistent:
		if !r.FullyConsistent {
			return nil, invalidf("fully_consistent must be true when it is set")
		}
		return s.latest(ctx)
	case *v1.Consistency_AtExactSnapshot:
		rev, err := token.Decode(s.Replica.Cluster(), r.AtExactSnapshot.GetToken())
		if err != nil {
			return nil, err
		}
		return s.exactly(ctx, rev)
	case *v1.Consistency_AtLeastAsFresh:
		rev, err := token.Decode(s.Replica.Cluster(), r.AtLeastAsFresh.GetToken())
		if errors.Is(err, token.ErrSpiceDB) {
			return s.latest(ctx) // It was issued before the data moved here.
		} else if err != nil {
			return nil, err
		}
		return s.atLeast(ctx, rev)
	default:
		return s.atLeast(ctx, 0)
	}
}

func (s *Server) atLeast(ctx context.Context, rev tuple.Revision) (*replica.Snapshot, error) {
	if !s.Replica.Fresh() {
		return nil, fault.Unavailable("this node cannot prove that its data is under 5 s old, as it is behind the log or cut off from it; try another")
	}
	if head := s.Replica.Head(); head.Revision >= rev {
		return head, nil
	}
	return await(ctx, "the token's revision", func(ctx context.Context) (*replica.Snapshot, error) { return s.Replica.Await(ctx, rev) })
}

func (s *Server) exactly(ctx context.Context, rev tuple.Revision) (*replica.Snapshot, error) {
	return await(ctx, "the requested snapshot", func(ctx context.Context) (*replica.Snapshot, error) { return s.Replica.At(ctx, rev) })
}

// latest returns a snapshot that holds every write acknowledged so far.
func (s *Server) latest(ctx context.Context) (*replica.Snapshot, error) {
	return await(ctx, "the head of the log", s.Replica.Sync)
}

func await(ctx context.Context, goal string, wait func(context.Context) (*replica.Snapshot, error)) (*replica.Snapshot, error) {
	bounded, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	snap, err := wait(bounded)
	if err != nil && bounded.Err() != nil && ctx.Err() == nil {
		return nil, fault.Unavailable("this node did not reach %s within %v; try another", goal, snapshotTimeout)
	}
	return snap, err
}

func (s *Server) token(rev tuple.Revision) *v1.ZedToken {
	return &v1.ZedToken{Token: token.Encode(s.Replica.Cluster(), rev)}
}

// view is the snapshot of a long read, which stays readable until close is called.
type view struct {
	*replica.Snapshot
	token *v1.ZedToken
	// after is the position in the request's cursor, or empty.
	after string
	close func()

	server *Server
	query  token.Query
}

// open begins a long read. A cursor overrides the consistency, and must come from a call with the same
// query: the call's name and the fields that decide its results.
func (s *Server) open(ctx context.Context, c *v1.Consistency, cursor *v1.Cursor, query ...string) (*view, error) {
	v := &view{server: s, query: token.QueryOf(s.Replica.Cluster(), query...)}
	var err error
	if cursor == nil {
		v.Snapshot, err = s.snapshot(ctx, c)
	} else {
		var from token.Cursor
		if from, err = token.DecodeCursor(s.Replica.Cluster(), cursor.GetToken(), v.query); err == nil {
			v.after = string(from.Position)
			v.Snapshot, err = s.exactly(ctx, from.Revision)
		}
	}
	if err != nil {
		return nil, err
	}
	v.token, v.close = s.token(v.Revision), s.Replica.Pin(v.Revision)
	return v, nil
}

// cursor returns the cursor that resumes the read from a position.
func (v *view) cursor(position []byte) *v1.Cursor {
	return &v1.Cursor{Token: token.Cursor{Revision: v.Revision, Query: v.query, Position: position}.Encode(v.server.Replica.Cluster())}
}
