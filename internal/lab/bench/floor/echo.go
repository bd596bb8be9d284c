package floor

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"net"
)

// A frame begins with its own size, that of its reply, and the number of requests that the echo must send to its peers first.
const (
	headerBytes   = 12
	maxFrameBytes = 1 << 20
)

type header struct{ size, replySize, requests int }

var padding [maxFrameBytes]byte

func appendFrame(b []byte, h header) []byte {
	for _, field := range [...]int{h.size, h.replySize, h.requests} {
		b = binary.BigEndian.AppendUint32(b, uint32(field))
	}
	return append(b, padding[:h.size-headerBytes]...)
}

func readFrame(in *bufio.Reader) (header, error) {
	b, err := in.Peek(headerBytes)
	if err != nil {
		return header{}, err
	}
	h := header{int(binary.BigEndian.Uint32(b)), int(binary.BigEndian.Uint32(b[4:])), int(binary.BigEndian.Uint32(b[8:]))}
	if min(h.size, h.replySize) < headerBytes || max(h.size, h.replySize) > maxFrameBytes || h.requests > maxRequests {
		return header{}, errors.New("the other end is not the benchmark's echo")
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

// echo answers all that one read brings with one write.
func echo(ctx context.Context, conn net.Conn, others cell) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var out []byte
	for in := bufio.NewReaderSize(conn, 64<<10); ; {
		h, err := readFrame(in)
		if err != nil || others.ask(ctx, h.requests) != nil {
			return
		}
		out = appendFrame(out, header{size: h.replySize, replySize: h.replySize})
		if in.Buffered() > 0 && len(out) < maxFrameBytes {
			continue
		}
		if _, err := conn.Write(out); err != nil {
			return
		}
		out = out[:0]
	}
}
