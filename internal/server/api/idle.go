package api

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

// timedStream notices when the server has waited too long for the client to send or to read. It counts
// operations and looks at the counts once a second, since resetting a timer costs as much as sending a row.
type timedStream struct {
	grpc.ServerStream
	begun, ended atomic.Uint64
}

func (t *timedStream) SendMsg(m any) error {
	t.begun.Add(1)
	defer t.ended.Add(1)
	return t.ServerStream.SendMsg(m)
}

func (t *timedStream) RecvMsg(m any) error {
	t.begun.Add(1)
	defer t.ended.Add(1)
	return t.ServerStream.RecvMsg(m)
}

// await returns the handler's result, unless an operation is left waiting with no other ending for idleTimeout.
func (t *timedStream) await(done <-chan error) (idle bool, err error) {
	const step = time.Second
	timer := time.NewTimer(step)
	defer timer.Stop()
	var waited time.Duration
	for last := uint64(0); waited < idleTimeout; timer.Reset(step) {
		select {
		case err := <-done:
			return false, err
		case <-timer.C:
		}
		if ended := t.ended.Load(); ended != last || t.begun.Load() == ended {
			last, waited = ended, 0
		} else {
			waited += step
		}
	}
	return true, nil
}
