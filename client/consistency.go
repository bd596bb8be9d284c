package client

import (
	"context"
	"strconv"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// standardCall returns the token of the snapshot that answered it.
type standardCall func(*v1.Consistency) (Token, error)

// consistently makes a standard call at a snapshot that honours both a token and FullyConsistent.
//
// A request can state only one of the two, and the newest snapshot may lack a write that was lost. So with both, a
// probe first finds the newest snapshot, and the call has the two tokens joined, for one node to judge together.
// The probe must need the same access as the call, and count as one request.
func consistently(ctx context.Context, token Token, fully bool, probe, call standardCall) error {
	var at *v1.Consistency
	switch {
	case token != "" && fully:
		return afterProbe(ctx, token, probe, call)
	case token != "":
		at = wire.AtLeast(&v1.ZedToken{Token: string(token)})
	case fully:
		at = wire.Latest()
	}
	_, err := call(at)
	return err
}

// afterProbe waits out a rate once, since the probe may have taken the room that the call would have had.
func afterProbe(ctx context.Context, token Token, probe, call standardCall) error {
	newest, err := probe(wire.Latest())
	if err != nil {
		return err
	}
	at := wire.AtLeast(&v1.ZedToken{Token: string(Join(token, newest))})
	_, err = call(at)
	millis, absent := strconv.Atoi(fault.MetadataOf(status.Convert(err))[fault.RetryAfterMillis])
	if wait := time.Duration(millis) * time.Millisecond; absent == nil && wait <= longestProbeDebt && pause.For(ctx, wait) {
		_, err = call(at)
	}
	return err
}

// longestProbeDebt is the wait for one request at the lowest rate, as a node rounds it.
const longestProbeDebt = time.Second + time.Millisecond
