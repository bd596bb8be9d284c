package voter

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	redialInterval = 100 * time.Millisecond
	helloTimeout   = 4 * time.Second
	// maxQueuedEnvelopes and maxQueuedBytes bound what waits for one link. More is dropped, to be sent again.
	maxQueuedEnvelopes = 2048
	maxQueuedBytes     = 128 << 20
)

// link carries envelopes to one peer, in order, on a stream that it keeps open. It drops them while it has none.
type link struct {
	queue       chan *envelope
	queuedBytes atomic.Int64
	up          atomic.Bool
	// filling is the envelope of the current round. Only the core uses it.
	filling *envelope
}

// send queues an envelope, and reports whether it could.
func (l *link) send(e *envelope) bool {
	if !l.up.Load() || l.queuedBytes.Load() > maxQueuedBytes || len(l.queue) == cap(l.queue) {
		return false
	}
	l.queuedBytes.Add(int64(e.bytes))
	l.queue <- e
	return true
}

// keepOpen carries the link's envelopes until the context ends. Each new stream is announced to the core.
func (v *Voter) keepOpen(ctx context.Context, l *link, addr string, greeting life.Hello, opened func(*core)) {
	for ok := true; ok; ok = pause.For(ctx, redialInterval) {
		greeting.Origin = historyOf(new(v.Checkpoint())).Origin()
		greeting.Awareness = *v.awareness.Load()
		stream, err := v.dial(ctx, addr, greeting)
		if err == nil {
			l.up.Store(true)
			v.post(ctx, opened)
			err = l.carry(ctx, stream)
			l.up.Store(false)
		}
		var refused *life.Refusal
		if errors.As(err, &refused) {
			refused.From = Member{Name: greeting.To}.ID()
			v.post(ctx, func(c *core) { c.tell(refused) })
		}
		v.config.Logger.Debug("no link to a voter", "voter", greeting.To, "cause", err)
	}
}

func (v *Voter) dial(ctx context.Context, addr string, greeting life.Hello) (*mesh.Stream, error) {
	stream, err := v.config.Endpoint.OpenStream(ctx, addr, raftService)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, stream.Close)()
	v.ungreeted.Add(1)
	defer v.ungreeted.Add(-1)
	sent := time.Now()
	if err := stream.Send(encode(hello{greeting, v.bootClock})); err != nil {
		return nil, err
	}
	answer, err := stream.Recv()
	if trip := time.Since(sent); err == nil {
		v.post(ctx, func(c *core) { c.expectAnswer(greeting.To, trip) })
	}
	if err == nil && len(answer) > 0 {
		err = v.hearAnswer(ctx, answer)
	}
	if err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

// hearAnswer returns nil for a welcome, once the core has heard it. If that shows a lapse, the
// link has been replaced, so nothing from before the lapse is sent.
func (v *Voter) hearAnswer(ctx context.Context, answer []byte) error {
	var w welcome
	if decode(answer, &w) != nil || !w.Welcome {
		refused := new(life.Refusal)
		return errors.Join(refused, decode(answer, refused))
	}
	_, err := v.await(ctx, func(c *core, done waiter) {
		c.hearWelcome(w)
		done.answer(0, nil)
	})
	return cmp.Or(err, ctx.Err())
}

func (l *link) carry(ctx context.Context, stream *mesh.Stream) error {
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	var packed mesh.Packed
	var encoder envelopeEncoder
	var told *life.Identity
	for {
		select {
		case e := <-l.queue:
			l.queuedBytes.Add(-int64(e.bytes))
			if e.Identity == told {
				e.Identity = nil
			} else {
				told = e.Identity
			}
			frame, err := encoder.encode(e)
			if err != nil {
				return err
			}
			packed.Set(frame)
			if _, err := stream.SendPacked(&packed); err != nil {
				return err
			}
			if len(frame) > maxMessageBytes {
				packed, encoder = mesh.Packed{}, envelopeEncoder{}
			}
		case <-stream.Context().Done():
			return context.Cause(stream.Context())
		}
	}
}

// inbound is a stream from a peer. The core ignores it, and closes it, once the peer's epoch has moved on.
type inbound struct {
	stream      *mesh.Stream
	peer        *peer
	incarnation uint64
	cluster     [8]byte
	epoch       int
	// acceptance is the frame that answers its hello.
	acceptance []byte
}

// receive hands the envelopes of one stream to the core.
func (v *Voter) receive(ctx context.Context, stream *mesh.Stream) {
	defer stream.Close()
	defer context.AfterFunc(v.running, stream.Close)()
	stream.ExpectBurst()
	var greeting hello
	v.ungreeted.Add(1)
	first, err := stream.Recv()
	v.ungreeted.Add(-1)
	if err != nil || decode(first, &greeting) != nil {
		return
	}
	in := &inbound{stream: stream, incarnation: greeting.Incarnation, cluster: greeting.Cluster}
	_, err = v.await(ctx, func(c *core, w waiter) { w.answer(0, c.greet(greeting, in)) })
	var refused *life.Refusal
	if errors.As(err, &refused) && stream.Send(encode(refused)) == nil {
		stream.Finish()
	}
	if err != nil || stream.Send(in.acceptance) != nil {
		return
	}
	stream.CountReceived(&in.peer.receivedBytes)
	for frame := []byte(nil); ; {
		if cap(frame) > 2*maxMessageBytes {
			frame = nil
		}
		frame, err = stream.RecvInto(frame) // Decoding copies all that it keeps.
		if err != nil {
			v.post(v.running, func(c *core) { c.election.doubt(in.peer) })
			return
		}
		e, err := decodeEnvelope(frame)
		if err != nil {
			v.config.Logger.Error("a voter sent a frame that cannot be read", "voter", greeting.From.Name, "cause", err)
			return
		}
		if e.Ping != nil { // Its answer must tell of any pause.
			v.hardware.Refresh()
		}
		v.post(ctx, func(c *core) { c.open(in, e) })
	}
}
