package floor

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"
)

const (
	headerBytes   = 20
	maxFrameBytes = 1 << 20
)

// header begins a frame.
type header struct {
	size, replySize int
	// requests is how many the echo must send to its peers before it replies.
	requests int
	// due comes back in the reply, since replies that wait for peers overtake each other.
	due time.Duration
}

var errNoEcho = errors.New("the other end is not the benchmark's echo")

var padding [maxFrameBytes]byte

func appendFrame(b []byte, h header) []byte {
	for _, field := range [...]int{h.size, h.replySize, h.requests} {
		b = binary.BigEndian.AppendUint32(b, uint32(field))
	}
	return append(binary.BigEndian.AppendUint64(b, uint64(h.due)), padding[:h.size-headerBytes]...)
}

func readFrame(in *bufio.Reader) (header, error) {
	b, err := in.Peek(headerBytes)
	if err != nil {
		return header{}, err
	}
	field := func(i int) int { return int(binary.BigEndian.Uint32(b[4*i:])) }
	h := header{size: field(0), replySize: field(1), requests: field(2), due: time.Duration(binary.BigEndian.Uint64(b[12:]))}
	if min(h.size, h.replySize) < headerBytes || max(h.size, h.replySize) > maxFrameBytes || h.requests > maxRequests {
		return header{}, errNoEcho
	}
	_, err = in.Discard(h.size)
	return h, err
}

// Echo answers every frame until ctx ends. The peers are the other echoes of its cell, for frames that call for requests.
func Echo(ctx context.Context, listener net.Listener, peers ...string) error {
	others := newCell(peers)
	defer others.close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			go echo(ctx, conn, others)
		case ctx.Err() != nil:
			return nil
		default:
			return err
		}
	}
}

// echo answers all that one read brings with one write, but for the frames that wait for peers.
func echo(ctx context.Context, conn net.Conn, others cell) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var out []byte
	for in := bufio.NewReaderSize(conn, 64<<10); ; {
		h, err := readFrame(in)
		if err != nil {
			return
		}
		if reply := (header{size: h.replySize, replySize: h.replySize, due: h.due}); h.requests == 0 {
			out = appendFrame(out, reply)
		} else {
			go replyAfterRound(ctx, conn, others, h.requests, reply)
		}
		if hasMore := in.Buffered() > 0 && len(out) < maxFrameBytes; hasMore || len(out) == 0 {
			continue
		}
		if _, err := conn.Write(out); err != nil {
			return
		}
		out = out[:0]
	}
}

func replyAfterRound(ctx context.Context, conn net.Conn, others cell, requests int, reply header) {
	err := others.ask(ctx, requests)
	if err == nil {
		_, err = conn.Write(appendFrame(nil, reply))
	}
	if err != nil {
		_ = conn.Close()
	}
}
