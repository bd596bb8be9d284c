package router

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/methods"
)

// callTimeout bounds one try of a standard call. It is longer than a node waits for the log.
const callTimeout = 30 * time.Second

const (
	// slowestUplink is the fewest bytes in a second that uploadGrace allows for.
	slowestUplink = 16 << 10
	// firstUploadGrace bounds the uploadGrace of a second try. That of a third may fill callTimeout.
	firstUploadGrace = 8 * time.Second
)

// Invoke makes a standard unary call on a node that is up. One that only reads is tried elsewhere if it is
// refused or its node goes down. So is a write, under an idempotency key.
func (r *Router) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if err := r.confirmSchemaCondition(ctx, method); err != nil {
		return err
	}
	send := func(ctx context.Context, l *link) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return l.invoke(ctx, method, request, reply, options)
	}
	effect := methods.Of(method).Effect
	if effect == methods.ChangesOnce {
		return r.write(ctx, request, send)
	}
	return r.call(ctx, request, effect == methods.OnlyReads, send)
}

func (r *Router) call(ctx context.Context, request any, onlyReads bool, send func(context.Context, *link) error) error {
	grace := callTimeout
	if onlyReads {
		grace = 0
	}
	var unreachable error
	for refusals, tries := 0, ctx; ; refusals++ {
		l, err := r.holdLink(tries, refusals)
		if err != nil {
			return cmp.Or(unreachable, err)
		}
		err = l.try(tries, grace, uploadGrace(request, refusals), send)
		if err != nil && tries.Err() != nil && ctx.Err() == nil {
			return unreachable
		}
		harmless := onlyReads || checkstream.Outdated(err)
		if !harmless || status.Code(err) != codes.Unavailable || refusals+1 == maxRefusals {
			return err
		}
		if unreachable == nil && fault.ReasonOf(status.Convert(err)) == fault.Unreachable {
			var cancel context.CancelFunc
			tries, cancel = context.WithCancel(ctx)
			time.AfterFunc(lastChance, cancel)
			unreachable = err
		}
	}
}

// uploadGrace is the time that a try gets for its request to arrive. A ping waits behind a large request, so on a slow
// uplink a healthy node looks down. A first try gets none, and so leaves a node that is down as soon as ever.
func uploadGrace(request any, earlierTries int) time.Duration {
	message, ok := request.(proto.Message)
	if !ok || earlierTries == 0 {
		return 0
	}
	return min(slowestUpload(proto.Size(message)), time.Duration(earlierTries*earlierTries)*firstUploadGrace)
}

func slowestUpload(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / slowestUplink
}

// try makes a call once, and releases the link. If its node goes down, it waits for the answer only a grace longer.
// That grows by upload only for a node that answers a ping first, which a frozen one cannot.
func (l *link) try(ctx context.Context, grace, upload time.Duration, send func(context.Context, *link) error) error {
	defer l.release()
	try, cancel := context.WithCancel(l.tie(ctx))
	defer cancel()
	l.addStandard(1)
	defer l.addStandard(-1)
	if upload > watchInterval && l.ping(try) {
		grace += upload
	}
	defer context.AfterFunc(l.ctx, func() {
		pause.For(try, grace)
		cancel()
	})()
	return l.failure(ctx, send(try, l))
}

// tie keeps a call from reaching another cluster than the link's, or a node whose clock has stood still.
// gRPC may connect again, and a proxy may choose for each call.
func (l *link) tie(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, l.ties(time.Now())...)
}

func (l *link) ties(now time.Time) (namesAndValues []string) {
	ties := []string{checkstream.HistoryHeader, l.history, checkstream.ClockHeader, l.clockAt(now).String(), checkstream.AwaitsPromotionHeader, "false"}
	if l.awaitsPromotion || !l.tellsOfPromotion {
		return ties[:len(ties)-2]
	}
	return ties
}

// failure returns the error of a standard call as its caller should see it, who has CANCELLED only by its own doing.
// It ends a link that the node has found out of date. But a node of another history cannot speak for the stream's.
func (l *link) failure(ctx context.Context, err error) error {
	if checkstream.Is(err, checkstream.ErrOtherHistory) {
		l.diverted.Store(true)
		pause.Wake(l.renew)
		pause.Wake(l.queued)
	} else if checkstream.Outdated(err) {
		l.cancel(err)
	} else if l.timedOutByGreeting(ctx, err) {
		pause.Wake(l.renew)
	}
	switch {
	case status.Code(err) != codes.Canceled || errors.Is(ctx.Err(), context.Canceled) || l.node.router.ctx.Err() != nil:
		return err
	case ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Errorf(codes.Unavailable, "%s went down", l.node.addr)
}

// timedOutByGreeting reports whether a node may have given up on a call early because the link's greeting was slow.
// The node counts a change's timeout from the link's reckoning of its clock, which trails by that delay.
func (l *link) timedOutByGreeting(ctx context.Context, err error) bool {
	const rounding = 10 * time.Millisecond
	if status.Code(err) != codes.DeadlineExceeded {
		return false
	}
	deadline, _ := ctx.Deadline()
	left := time.Until(deadline)
	return rounding < left && left < l.took+rounding
}

// holdLink waits for a link that is up. The caller must release it.
func (r *Router) holdLink(ctx context.Context, refusals int) (*link, error) {
	for expires := time.Now().Add(CheckTimeout); ctx.Err() == nil; {
		if l := r.holdAny(refusals); l != nil {
			return l, nil
		}
		changed := r.outage.nextChange()
		if l := r.holdAny(refusals); l != nil { // It came up before the channel was made.
			return l, nil
		}
		if err := r.hopeless(expires); err != nil {
			return nil, err
		}
		r.awaitChange(ctx, changed, expires)
	}
	return nil, r.Explain(ctx.Err())
}

// holdAny returns the best link that takes a call, or nil.
func (r *Router) holdAny(refusals int) *link {
	routes := r.routes.Load()
	if l := routes.choose(&target{hash: rand.Uint64()}); refusals == 0 && l != nil && l.hold() {
		return l
	}
	for l := range routes.preferred(rand.IntN(1<<20), refusals) {
		if l.hold() {
			return l
		}
	}
	return nil
}
