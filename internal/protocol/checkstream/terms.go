package checkstream

import (
	"context"
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/metadata"
)

// The headers of a stream, both ways.
const (
	levelHeader   = "pemba-stream-level"
	hashKeyHeader = "pemba-hash-key-bin"
)

// Terms are what a node agrees to, of what a client has offered. An end that knows of none gets the zero value.
type Terms struct {
	// Level2 lets the client compress its messages, and a failure carry its metadata. The node answers each message
	// at once, if only with one of no replies, and says before its replies how many messages it has read.
	Level2 bool
	// HashKey is the cluster's, for a client that asked and may know it.
	HashKey *[16]byte
}

// Offer returns the context with which a client opens a stream.
func Offer(ctx context.Context, wantsHashKey bool) context.Context {
	md := metadata.Pairs(levelHeader, "2")
	if wantsHashKey {
		md.Set(hashKeyHeader, "")
	}
	return metadata.NewOutgoingContext(ctx, md)
}

// Offered reads a client's offer from a handler's context.
func Offered(ctx context.Context) (level2, wantsHashKey bool) {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, levelHeader), "2"), len(metadata.ValueFromIncomingContext(ctx, hashKeyHeader)) > 0
}

// Header returns the response header that states the terms.
func (t Terms) Header() metadata.MD {
	md := metadata.MD{}
	if t.Level2 {
		md.Set(levelHeader, "2")
	}
	if t.HashKey != nil {
		md.Set(hashKeyHeader, string(t.HashKey[:]))
	}
	return md
}

// TermsOf reads a node's response header.
func TermsOf(header metadata.MD) Terms {
	t := Terms{Level2: slices.Contains(header.Get(levelHeader), "2")}
	if keys := header.Get(hashKeyHeader); len(keys) == 1 && len(keys[0]) == len(t.HashKey) {
		t.HashKey = (*[16]byte)([]byte(keys[0]))
	}
	return t
}

// BeginReplies appends the beginning of a message of replies.
func (t Terms) BeginReplies(b []byte) []byte {
	if t.Level2 {
		return append(b, RepliesFollow, 0, 0)
	}
	return append(b, RepliesFollow)
}

// SetRead completes such a message with the count of messages read, which wraps round.
func (t Terms) SetRead(message []byte, read uint16) {
	if t.Level2 {
		binary.BigEndian.PutUint16(message[1:], read)
	}
}

// SplitReplies parses what follows such a message's first byte. The count is zero without Level2.
func (t Terms) SplitReplies(body []byte) (read uint16, replies []byte, err error) {
	switch {
	case !t.Level2:
		return 0, body, nil
	case len(body) < 2:
		return 0, nil, ErrMalformed
	}
	return binary.BigEndian.Uint16(body), body[2:], nil
}
