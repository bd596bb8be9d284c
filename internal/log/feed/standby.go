package feed

import (
	"context"
	"sync"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// standby is a stream to the next voter, open but not yet used. When the chosen voter dies,
// it flows again after one round trip to another region, where a new connection would take four.
type standby struct {
	// opening is held while a stream is being opened.
	opening sync.Mutex

	mu     sync.Mutex // guards both fields
	addr   string
	stream *mesh.Stream
}

// ready returns the voter that the stream is open to, or "".
func (s *standby) ready() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream == nil || s.stream.Context().Err() != nil {
		return ""
	}
	return s.addr
}

// take returns the stream if it is to the given voter, and otherwise nil.
func (s *standby) take(addr string) (stream *mesh.Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.addr == addr {
		stream, s.stream = s.stream, nil
	}
	return stream
}

// set closes the stream, and keeps another or none.
func (s *standby) set(addr string, stream *mesh.Stream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream != nil {
		s.stream.Close()
	}
	s.addr, s.stream = addr, stream
}

// open opens the stream to a voter, unless it is open or being opened.
func (s *standby) open(c *Client, addr, service string) {
	if s.ready() != addr && s.opening.TryLock() {
		defer s.opening.Unlock()
		stream, _ := c.endpoint.OpenStream(c.ctx, addr, service) // Without one, failing over is only slower.
		s.set(addr, stream)
	}
}

// keepStandby keeps one for records while a voter feeds this node directly, so a voter has few in a cluster of any size.
func (c *Client) keepStandby() {
	defer c.standby.set("", nil)
	for pause.For(c.ctx, answerTimeout) {
		if next := c.voters.next(); next == "" || len(*c.subscriptions.relays.Load()) > 0 {
			c.standby.set("", nil)
		} else {
			c.standby.open(c, next, message.RecordsService)
		}
	}
}

// failOver leaves a voter whose stream has ended, as it does at once when its process is killed.
// If the voter lives, the next probe brings this node back.
func (c *Client) failOver(from string) {
	if to := c.standby.ready(); to != "" && to != from {
		c.voters.replace(from, to)
	}
}

func (c *Client) openRecords(ctx context.Context, addr string) (*mesh.Stream, error) {
	if stream := c.standby.take(addr); stream != nil {
		return stream, nil
	}
	return c.endpoint.OpenStream(ctx, addr, message.RecordsService)
}
