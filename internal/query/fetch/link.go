package fetch

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/platform/mesh"
)

const dialTime = 2 * time.Second

// runLink dials a peer, and reads its frames until the link fails.
func (f *Fetcher) runLink(p *peer) {
	err := f.readLink(p)
	f.step(func(d *dispatcher) { d.failed(p, err) })
}

func (f *Fetcher) readLink(p *peer) error {
	dialing, cancel := context.WithTimeout(f.ctx, dialTime)
	stream, err := f.Endpoint.OpenStream(dialing, mesh.Named(p.name, p.addr), service)
	cancel()
	if err != nil {
		return err
	}
	stream.AllowLongFrames()
	defer stream.Close()
	defer context.AfterFunc(f.ctx, stream.Close)()
	stream.StayAwakeWhile(func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return p.pending.open > 0
	})
	f.step(func(d *dispatcher) { d.opened(p, stream) })

	var replies []reply
	for frame := []byte(nil); ; {
		if frame, err = stream.RecvInto(reusable(frame)); err != nil {
			return err
		}
		f.noteFrame()
		in := reader{rest: frame}
		kind := in.byte()
		var r response
		for len(in.rest) > 0 {
			in.response(&r)
			replies = append(replies, reply{number: r.number, response: r})
		}
		if in.failed {
			return errMalformed
		}
		f.receive(&p.source, kind, replies)
		replies = emptied(replies) // An idle link must not keep its last flights' views alive.
		if cap(replies) > 16*Batch {
			replies = nil
		}
	}
}

// write writes frames on the caller's goroutine, since waking another costs more than a write does. It leaves
// to others only those that may have to wait for the peer. A failure closes the stream, which ends the link.
func (f *Fetcher) write(frames []frame) {
	written := frames[:0]
	for _, each := range frames {
		if each.mayBlock {
			each.mayBlock = false
			go f.write([]frame{each})
		} else {
			_ = each.stream.Send(each.bytes)
			written = append(written, each)
		}
	}
	if len(written) > 0 {
		f.step(func(d *dispatcher) { d.written(written) })
	}
}
