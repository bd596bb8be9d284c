package mesh

import (
	"context"
	"net"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
)

const retryInterval, retryLife = time.Second / 2, time.Second

// insist connects, and makes two short tries a second beside one that is unanswered. TCP's own repeats grow further apart
// than the time for which a starting voter listens, so an old disk could lead before it had heard of the log's members.
func insist(ctx context.Context, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, taken := make(chan outcome), make(chan struct{})
	defer close(taken)
	offer := func(conn net.Conn, err error) {
		select {
		case first <- outcome{conn, err}:
		case <-taken:
			if err == nil {
				_ = conn.Close() // Nothing was sent.
			}
		}
	}
	go func() { offer(connect(ctx)) }()
	go func() {
		for pause.For(ctx, retryInterval) {
			go func() {
				brief, stop := context.WithTimeout(ctx, retryLife)
				defer stop()
				if conn, err := connect(brief); err == nil {
					offer(conn, nil)
				}
			}()
		}
	}()
	won := <-first
	return won.conn, won.err
}
