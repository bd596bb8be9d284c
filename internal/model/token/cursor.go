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

// Mode is the kind of consistency that a request asks for. Cursors carry these numbers.
type Mode byte

// The modes.
const (
	// Unrecorded is the mode of a cursor in the first format, which does not say.
	Unrecorded Mode = iota
	MinimizeLatency
	AtLeastAsFresh
	AtExactSnapshot
	FullyConsistent
	// AfterSpiceDB is at_least_as_fresh with a token from before the data moved here. Only the newest snapshot
	// is sure to cover that.
	AfterSpiceDB
)

// Latest reports whether the mode asks for the newest snapshot.
func (m Mode) Latest() bool { return m == FullyConsistent || m == AfterSpiceDB }

// String returns the API's name for the mode.
func (m Mode) String() string {
	return [...]string{"unrecorded", "minimize_latency", "at_least_as_fresh", "at_exact_snapshot", "fully_consistent", "at_least_as_fresh and a token of SpiceDB's"}[m]
}

// Cursor is a place in the results of one query.
type Cursor struct {
	// Revision and Epoch name the snapshot that the position was found in.
	Revision tuple.Revision
	Epoch    EpochID
	// Mode is that of the request that the cursor came from.
	Mode  Mode
	Query Query
	// Position means something only to the call that made it.
	Position []byte
}

// Stamp returns that of the cursor's snapshot.
func (cur Cursor) Stamp() Stamp { return Stamp{Revision: cur.Revision, Epoch: cur.Epoch} }

// Encode returns the cursor as clients see it.
func (cur Cursor) Encode(c *ident.Cluster) string {
	var raw [192]byte
	b := binary.BigEndian.AppendUint64(appendHeader(raw[:0], cursorFormat+byte(cur.Mode), c, cur.Stamp()), uint64(cur.Query))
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
	mode := min(Mode(raw[0]-cursorFormat), AfterSpiceDB) // verify refuses any other format.
	at, body, err := verify(c, cursorFormat+byte(mode), raw)
	if err != nil {
		return invalid(err)
	}
	if Query(binary.BigEndian.Uint64(body)) != query {
		return Cursor{}, unfit("the cursor came from a different request; repeat that request's fields")
	}
	return Cursor{Revision: at.Revision, Epoch: at.Epoch, Mode: mode, Query: query, Position: body[queryBytes:]}, nil
}

// Meets returns an error unless the cursor's snapshot may answer a request in the given mode, whose
// token, if it has one, is for the given revision.
//
// Later pages show the first one's snapshot. So a request may ask for what the first did, or for exactly
// that snapshot, and its token must be one that the snapshot holds.
func (cur Cursor) Meets(mode Mode, rev tuple.Revision) error {
	switch {
	case rev > cur.Revision:
		return unfit("the cursor's snapshot is older than the request's token; repeat the first page's consistency")
	case mode == AtExactSnapshot && rev != cur.Revision:
		return unfit("the cursor's snapshot is not the one that at_exact_snapshot names; repeat the first page's consistency")
	case mode.Latest() && cur.Mode == Unrecorded:
		return unfit("the cursor is from an earlier release, and may not be fully consistent; give its page's token as at_exact_snapshot")
	case mode == AtExactSnapshot, mode == cur.Mode, cur.Mode == Unrecorded,
		mode.Latest() && cur.Mode.Latest(), mode == AtLeastAsFresh && cur.Mode == AfterSpiceDB:
		return nil
	}
	return unfit("the cursor came from a request with %v, and this one has %v; repeat the first page's consistency, "+
		"give its token as at_exact_snapshot", cur.Mode, mode)
}

// Continues is Meets for a lookup, whose later pages are as fresh as they ask to be. The cursor's Revision must be
// the one that its own page was answered at.
func (cur Cursor) Continues(mode Mode, rev tuple.Revision) error {
	if cur.Mode == Unrecorded && mode != AtExactSnapshot {
		return nil
	}
	if mode != AtExactSnapshot {
		cur.Revision = max(cur.Revision, rev)
	}
	return cur.Meets(mode, rev)
}

// unfit reports a genuine cursor that does not suit its request.
func unfit(format string, args ...any) error {
	return fault.New(codes.FailedPrecondition, "INVALID_CURSOR", format+", or start again without a cursor", args...)
}

// ForeignCursor returns the revision and the position that another cluster's cursor claims, if the text is one.
func ForeignCursor(c *ident.Cluster, text string) (_ Cursor, ok bool) {
	const start = headerBytes + queryBytes
	raw, err := encoding.DecodeString(strings.TrimSpace(text))
	if err != nil || len(raw) < start+macBytes || raw[0] != cursorFormat || bears(raw, c) {
		return Cursor{}, false
	}
	cur := Cursor{Revision: tuple.Revision(binary.BigEndian.Uint64(raw[1:])), Position: raw[start : len(raw)-macBytes]}
	return cur, cur.Revision != 0
}
