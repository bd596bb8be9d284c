package token

import (
	"encoding/binary"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// MaxCursorBytes is the longest cursor that a client may send.
const MaxCursorBytes = 102_400

const queryBytes = 8

// Query is a fingerprint of a request, which ties a cursor to the request that it came from.
type Query uint64

// QueryOf returns the fingerprint of a call's name and the fields that decide its results.
func QueryOf(c *ident.Cluster, fields ...string) Query {
	b := []byte{0} // Not a format, so that a fingerprint is never a valid signature.
	for _, field := range fields {
		b = tuple.AppendString(b, field)
	}
	return Query(mac(c, b))
}

// Cursor is a place in the results of one query at one snapshot.
type Cursor struct {
	Revision tuple.Revision
	Query    Query
	// Position means something only to the call that made it.
	Position []byte
}

// Encode returns the cursor as clients see it.
func (cur Cursor) Encode(c *ident.Cluster) string {
	var raw [192]byte
	b := binary.BigEndian.AppendUint64(appendHeader(raw[:0], cursorFormat, c, cur.Revision), uint64(cur.Query))
	var text [256]byte
	return string(encoding.AppendEncode(text[:0], sign(c, append(b, cur.Position...))))
}

// DecodeCursor returns the cursor in text, provided that this cluster issued it for the same query.
func DecodeCursor(c *ident.Cluster, text string, query Query) (Cursor, error) {
	invalid := func(cause error) (Cursor, error) {
		return Cursor{}, fault.New(codes.InvalidArgument, "INVALID_CURSOR", "invalid cursor: %v", cause)
	}
	if len(text) > MaxCursorBytes {
		return invalid(errGarbled)
	}
	raw, err := encoding.DecodeString(strings.TrimSpace(text))
	if err != nil || len(raw) < tokenBytes+queryBytes {
		return invalid(errGarbled)
	}
	rev, body, err := verify(c, cursorFormat, raw)
	if err != nil {
		return invalid(err)
	}
	if Query(binary.BigEndian.Uint64(body)) != query {
		return Cursor{}, fault.New(codes.FailedPrecondition, "INVALID_CURSOR",
			"the cursor came from a different request; repeat that request's fields, or start again without a cursor")
	}
	return Cursor{Revision: rev, Query: query, Position: body[queryBytes:]}, nil
}
