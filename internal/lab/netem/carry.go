package netem

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"time"
)

const (
	readBytes = 64 << 10
	// maxInFlight bounds the reads that one direction holds. Past it, TCP pushes back on the sender.
	maxInFlight = 2048
)

// parcel is the bytes of one read, on their way. A parcel with no data is the end of the stream.
type parcel struct {
	data []byte
	due  time.Time
}

// carry copies one direction of a tunnel, until it has delivered the end of the stream or ctx ends.
//
// Each read is stamped with the time at which it is due, so delay costs no throughput. A cut link
// holds what was sent and delivers it when the link heals, as TCP's retransmissions would. With no
// delay and nothing queued, the reader writes for itself, which saves waking a second goroutine.
func carry(ctx context.Context, f *faults, l link, from io.Reader, to io.Writer) {
	queue := make(chan *parcel, maxInFlight)
	var undelivered atomic.Int32
	go func() {
		buffer := make([]byte, readBytes)
		for {
			n, err := from.Read(buffer)
			c := f.current.Load()
			delay := c.delay(l)
			if err == nil && delay == 0 && !c.cut[l] && undelivered.Load() == 0 {
				if _, err = to.Write(buffer[:n]); err == nil {
					continue
				}
			}
			p := &parcel{due: time.Now().Add(delay)}
			if err == nil {
				p.data = bytes.Clone(buffer[:n])
			}
			undelivered.Add(1)
			select {
			case queue <- p:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case p := <-queue:
			if !sleep(ctx, time.Until(p.due)) || !f.awaitOpen(ctx, l) || p.data == nil {
				return
			}
			if _, err := to.Write(p.data); err != nil {
				return
			}
			undelivered.Add(-1)
		}
	}
}
