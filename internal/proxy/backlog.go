package proxy

import (
	"cmp"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/platform/budget"
)

// backlogTime is how far a stream may fall behind before the replies that wait are charged for.
const backlogTime = 100 * time.Millisecond

// backlogged is a caller's stream. While that is slow, gRPC fills a window with the node's further replies. So the call
// pays for one until it has caught up, and the node's stream is ended if there is no room.
//
// gRPC does not say how full a window is. A stream falls behind while it waits for its caller, and catches up while it
// waits for the node, which it does only when the window is empty.
type backlogged struct {
	grpc.ServerStream
	// behind is at most backlogTime, and is as of the time sentAt.
	behind time.Duration
	sentAt time.Time
	// flip charges for the window if that is not paid for, and otherwise releases it. It then signals flipped.
	// Unless it is running, only the stream's goroutine uses these fields.
	flip    *time.Timer
	flipped chan struct{}
	paid    bool
	// refusal is set once there has been no room.
	refusal error
}

// chargeBacklog takes a function that ends the node's stream and empties its window. It is called only during a SendMsg.
func chargeBacklog(caller grpc.ServerStream, dropWindow func()) *backlogged {
	b, grant := &backlogged{ServerStream: caller, flipped: make(chan struct{}, 1)}, budget.FromContext(caller.Context())
	b.flip = time.AfterFunc(time.Hour, func() {
		if b.paid {
			grant.Return(router.WindowBytes)
		} else if b.refusal = grant.Spare(router.WindowBytes); b.refusal != nil { // The window would fill during a wait for room.
			dropWindow()
		}
		b.flipped <- struct{}{}
	})
	b.flip.Stop()
	return b
}

func (b *backlogged) SendMsg(m any) error {
	b.stopReleasing()
	began := time.Now()
	b.behind = max(0, b.behind-began.Sub(b.sentAt))
	charging := !b.paid
	if charging {
		b.flip.Reset(backlogTime - b.behind + 1)
	}
	err := b.ServerStream.SendMsg(m)
	if charging {
		b.stopFlip()
	}
	b.sentAt = time.Now()
	b.behind = min(backlogTime, b.behind+b.sentAt.Sub(began))
	if b.paid {
		b.flip.Reset(b.behind + 1)
	}
	return cmp.Or(err, b.refusal)
}

// stopReleasing ends a wait for the node. It must follow the last reply too.
func (b *backlogged) stopReleasing() {
	if b.paid {
		b.stopFlip()
	}
}

// stopFlip waits for the flip that was set, if it is too late to stop it.
func (b *backlogged) stopFlip() {
	if !b.flip.Stop() {
		<-b.flipped
		b.paid = !b.paid && b.refusal == nil
	}
}
