package router

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
)

// errMoved takes the place of an answer that was on its way when the group left its history.
var errMoved = fault.Unavailable("the client has moved to another cluster, or the cluster has restarted")

// newestToken keeps the newest token that a group has had from one history.
//
// Invariant: every token that a caller has been given from that history is at or before it. So each is noted before it
// is passed on, and none is passed on that is newer than the one with which the group left.
type newestToken struct {
	// revision is that of text. It spares most answers the lock.
	revision atomic.Uint64

	mu   sync.Mutex // guards the fields below, and changes of revision
	text []byte
	left bool
}

// note takes a token, or any other text, which it ignores. If it fails, the answer must not be passed on.
func (n *newestToken) note(text string) error {
	revision := uint64(token.RevisionOf(text))
	if revision <= n.revision.Load() {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.left {
		return errMoved
	}
	if revision > n.revision.Load() {
		n.text = append(n.text[:0], text...)
		n.revision.Store(revision)
	}
	return nil
}

func (n *newestToken) get() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return string(n.text)
}

// leaveIf refuses all newer tokens from now on, provided that the newest passes a test.
func (n *newestToken) leaveIf(passes func(newest string) bool) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.left = passes(string(n.text))
	return n.left
}

// noteTrailer takes the token of a call whose messages have none.
func (n *newestToken) noteTrailer(trailer metadata.MD) error {
	return n.note(cmp.Or(valueOf(trailer, checkstream.NewestHeader), valueOf(trailer, wire.WrittenAtTrailer), valueOf(trailer, wire.LookedUpAtTrailer)))
}

// noteResponse takes the token of a response over HTTP.
func (n *newestToken) noteResponse(header http.Header) error {
	defer header.Del(checkstream.NewestHeader)
	return n.note(header.Get(checkstream.NewestHeader) + header.Get(wire.WrittenAtTrailer)) // No response has both.
}

// invoke makes one try of a unary call, and notes its token.
func (l *link) invoke(ctx context.Context, method string, request, reply any, options []grpc.CallOption) error {
	options, field := append(slices.Clip(options), l.key), wire.TokenFieldOf(method)
	if field != 0 || methods.Of(method).Effect == methods.OnlyReads {
		if err := l.conn.Invoke(ctx, method, request, reply, options...); err != nil {
			return err
		}
		return l.newest.note(field.In(reply))
	}
	var trailer metadata.MD
	if err := l.conn.Invoke(ctx, method, request, reply, append(options, grpc.Trailer(&trailer))...); err != nil {
		return err
	}
	return l.newest.noteTrailer(trailer)
}
