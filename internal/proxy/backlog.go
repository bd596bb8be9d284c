package proxy

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/platform/budget"
)

// backlogTime is how long a reply may wait for its caller before those behind it are charged for.
const backlogTime = 100 * time.Millisecond

// backlogged is a caller's stream. While that is slow, gRPC fills a window with the node's further replies. So the call
// pays for one then, and the node's stream is ended if there is no room.
type backlogged struct {
	grpc.ServerStream
	window  budget.Part
	late    *time.Timer
	charged chan struct{}
}

func chargeBacklog(caller grpc.ServerStream, endNodeStream context.CancelCauseFunc) *backlogged {
	b := &backlogged{ServerStream: caller, window: budget.Part{Grant: budget.FromContext(caller.Context())}, charged: make(chan struct{})}
	b.late = time.AfterFunc(time.Hour, func() {
		if err := b.window.Resize(caller.Context(), router.WindowBytes); err != nil {
			endNodeStream(err)
		}
		b.charged <- struct{}{}
	})
	b.late.Stop()
	return b
}

func (b *backlogged) SendMsg(m any) error {
	b.late.Reset(backlogTime)
	err := b.ServerStream.SendMsg(m)
	if !b.late.Stop() {
		<-b.charged
		b.window.Release()
	}
	return err
}
