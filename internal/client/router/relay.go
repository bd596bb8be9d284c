package router

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/hangup"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/methods"
)

// A proxy passes on a change only if its caller has not hung up. But it may be paused between that
// look and the sending, and the node would then hear of the hang-up too late. So a look is good only
// for a while, which the node judges by its own clock. If that has run out, the node refuses the
// try, and the proxy looks again.

// lookLives are for how long each try's look is good, beside the time that the way to the node needs.
// A look gets twice as long as the link's changes have lately taken, if that is more, so that a queue
// is not lengthened by repeats.
var lookLives = [...]time.Duration{250 * time.Millisecond, time.Second, 4 * time.Second, 16 * time.Second}

// usualSpeedup is how much faster than slowestUplink a first try is expected to travel.
const usualSpeedup = 64

// look is one try's look at whether the caller of a change still waits.
type look struct {
	earlierTries, sizeBytes int
	// link and taken are those of the last look.
	link  *link
	taken time.Time
}

// take fails if the caller has hung up. It returns the value of checkstream.ArriveByHeader.
func (k *look) take(ctx context.Context, l *link, otherNodes ...greeting) (arriveBy string, _ error) {
	upload := slowestUpload(k.sizeBytes)
	if k.earlierTries == 0 {
		upload /= usualSpeedup
	}
	k.link, k.taken = l, time.Now()
	lapses := k.taken.Add(max(lookLives[k.earlierTries], 2*l.slowestChange.Get()) + l.took + upload)
	if gone := hangup.Check(ctx); gone != nil {
		return "", status.FromContextError(gone).Err()
	}
	readings := []string{l.clockAt(lapses).String()}
	for i := range otherNodes {
		readings = append(readings, otherNodes[i].clockAt(lapses).String())
	}
	return strings.Join(readings, ","), nil
}

// repeat reports whether a try's error asks for another look, and counts the try.
func (k *look) repeat(err error) bool {
	heldUp := checkstream.Is(err, checkstream.ErrHeldUp)
	if (err == nil || heldUp) && k.link != nil {
		k.link.slowestChange.Note(struct{}{}, time.Since(k.taken), lookLives[0]/2+k.link.took)
	}
	k.earlierTries++
	return heldUp && k.earlierTries < len(lookLives)
}

// Relay is Invoke for a caller that has its own deadline and its own retries. It repeats a call that
// does more than read only if that has certainly changed nothing.
func (r *Router) Relay(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
	if err := r.confirmSchemaCondition(ctx, method); err != nil {
		return err
	}
	if methods.Of(method).Effect == methods.OnlyReads {
		return r.call(ctx, request, true, func(ctx context.Context, l *link) error {
			return l.invoke(ctx, method, request, reply, options)
		})
	}
	for k := (look{sizeBytes: proto.Size(request)}); ; {
		err := r.call(ctx, request, false, func(ctx context.Context, l *link) error {
			arriveBy, err := k.take(ctx, l)
			if err != nil {
				return err
			}
			return l.invoke(metadata.AppendToOutgoingContext(ctx, checkstream.ArriveByHeader, arriveBy), method, request, reply, options)
		})
		if !k.repeat(err) {
			return err
		}
	}
}

// KeptChange is Relay over HTTP, for a change whose body is in memory.
type KeptChange struct {
	Router *Router
	Body   []byte
}

// RoundTrip is that of the router, but sends the kept body.
func (c KeptChange) RoundTrip(request *http.Request) (*http.Response, error) {
	for k := (look{sizeBytes: len(c.Body)}); ; {
		try := request.Clone(request.Context())
		try.Body = io.NopCloser(bytes.NewReader(c.Body))
		response, err := c.Router.roundTrip(try, func(l *link, header http.Header) error {
			arriveBy, err := k.take(try.Context(), l, l.webClocks.all()...)
			header.Set(checkstream.ArriveByHeader, arriveBy)
			return err
		})
		refusal := err
		if err == nil && response.StatusCode == http.StatusServiceUnavailable {
			refusal = peekRefusal(response)
		}
		if !k.repeat(refusal) || err != nil {
			return response, err
		}
		_ = response.Body.Close()
	}
}
