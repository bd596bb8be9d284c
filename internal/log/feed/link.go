package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// resendBytes of unanswered proposals add a second to the pause before they are sent again.
const resendBytes = 16 << 20

// goneAfter is how long a voter that is no longer the chosen one may owe an answer before its link is ended.
var goneAfter = [voter.Lanes]time.Duration{voter.Small: 500 * time.Millisecond, voter.Medium: 2 * time.Second, voter.Large: 5 * time.Second}

// link carries one lane's proposals to one voter, and their outcomes back. One goroutine may use each direction.
type link interface {
	// send does not keep the proposals.
	send([]*proposal) error
	// receive reuses the memory of the last answers.
	receive(last answers) (answers, error)
	// close ends both directions. It may be called again.
	close()
}

// run keeps a link to the chosen voter, from the lane's first proposal until the client closes.
func (l *lane) run() {
	defer l.close()
	for backoff := time.Duration(0); l.awaitWork(l.client.ctx); {
		chosen := l.client.voters.current()
		answered, err := l.carry(chosen)
		if answered || chosen.ctx.Err() != nil {
			backoff = 0
		}
		if chosen.ctx.Err() == nil {
			l.client.logger.Debug("no link for proposals", "voter", chosen.addr, "cause", err)
			backoff = min(backoff+retryPause, maxRedialPause)
			pause.For(chosen.ctx, backoff+time.Duration(l.unansweredBytes())*time.Second/resendBytes)
		}
	}
}

// carry sends on one link until that fails or another voter is chosen, and reports whether it brought any answer.
func (l *lane) carry(chosen choice) (answered bool, _ error) {
	sending, stopSending := context.WithCancelCause(chosen.ctx)
	defer stopSending(nil)
	k, err := l.open(sending, func() { stopSending(nil) }, chosen.addr)
	if err != nil {
		return false, err
	}
	f, sent := l.newFlight(), make(chan struct{})
	defer close(sent)
	receiving, received := context.WithCancel(l.client.ctx)
	var heard atomic.Bool
	l.client.running.Go(func() {
		err := l.receive(k, f, &heard)
		received()
		stopSending(err)
		k.close()
		<-sent
		l.recall(f)
	})
	l.client.running.Go(func() {
		<-sending.Done()
		l.drain(receiving, f)
		k.close()
	})
	for frame := l.gather(sending, f, nil); len(frame) > 0; frame = l.gather(sending, f, frame[:0]) {
		if err := k.send(frame); err != nil {
			return heard.Load(), err
		}
	}
	return heard.Load(), context.Cause(sending)
}

func (l *lane) receive(k link, f *flight, heard *atomic.Bool) (err error) {
	for a := (answers{}); err == nil; {
		if a, err = k.receive(a); err == nil {
			heard.Store(true)
			err = l.settle(f, a)
		}
	}
	return err
}

// drain waits for the answers of a link that takes no more proposals. A voter that still answers has lost none of them.
func (l *lane) drain(ctx context.Context, f *flight) {
	for {
		silence, owed := l.silence(f)
		if !owed || silence >= goneAfter[l.door.lane] || !pause.For(ctx, reliefPoll) {
			return
		}
	}
}

// open returns a link to a voter that can take proposals. One that should be replaced calls outdated.
func (l *lane) open(ctx context.Context, outdated func(), addr string) (link, error) {
	stream := l.standby.take(addr)
	if stream == nil {
		var err error
		if stream, err = l.client.openProposals(ctx, addr); errors.Is(err, mesh.ErrNotServed) {
			return l.client.linkByCalls(ctx, outdated, addr)
		} else if err != nil {
			return nil, err
		}
	}
	stream.StayAwakeWhile(func() bool { return l.unansweredBytes() > 0 })
	return &streamLink{client: l.client, addr: addr, stream: stream}, nil
}

// prepare opens a stream to a voter that may be chosen next, if the lane is waiting for answers.
func (l *lane) prepare(addr string) {
	if l.unansweredBytes() > 0 && l.standby.ready() != addr && l.standby.opening.TryLock() {
		defer l.standby.opening.Unlock()
		stream, _ := l.client.openProposals(l.client.ctx, addr) // Without one, failing over is only slower.
		l.standby.set(addr, stream)
	}
}

// openProposals returns a stream on which a voter has said that it is ready.
func (c *Client) openProposals(ctx context.Context, addr string) (*mesh.Stream, error) {
	stream, err := c.endpoint.OpenStream(ctx, addr, proposalsService)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, stream.Close)()
	if _, err := (&streamLink{client: c, addr: addr, stream: stream}).receive(answers{}); err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

type streamLink struct {
	client  *Client
	addr    string
	stream  *mesh.Stream
	out, in []byte
}

func (k *streamLink) send(proposals []*proposal) error {
	k.out = appendProposals(k.out[:0], k.client.clusterName(), proposals)
	err := k.stream.Send(k.out)
	if cap(k.out) > 2*batchBytes {
		k.out = nil
	}
	return err
}

func (k *streamLink) receive(last answers) (a answers, err error) {
	if k.in, err = k.stream.RecvInto(k.in); err != nil {
		return a, err
	}
	if a, err = parseAnswers(k.in, last.outcomes[:0]); err != nil {
		return a, err
	}
	return a, k.client.admit(k.addr, a.cluster)
}

func (k *streamLink) close() { k.stream.Close() }
