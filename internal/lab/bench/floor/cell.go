package floor

import (
	"bufio"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
)

const (
	// These are about the sizes of a request for a list or a subproblem of quillhouse, and of its reply.
	requestBytes, requestReplyBytes = 80, 400
	// maxRequests bounds those of one frame.
	maxRequests = 64
)

// cell is the other echoes that one echo may ask, as a node asks its peers.
type cell []*peer

// peer is one connection to another echo, which is dialled when it is first needed and after a failure.
type peer struct {
	address string

	mu   sync.Mutex
	conn net.Conn
	// waiting has a channel for each request on conn that has not been answered, the oldest first.
	waiting []chan<- error
}

func newCell(addresses []string) cell {
	c := make(cell, len(addresses))
	for i, address := range addresses {
		c[i] = &peer{address: address}
	}
	return c
}

// ask makes one round: it sends n requests to peers that it draws at random, and waits for them all.
func (c cell) ask(ctx context.Context, n int) (err error) {
	switch {
	case n == 0:
		return nil
	case len(c) == 0:
		return errors.New("this echo has no peers")
	}
	answers := make(chan error, n)
	for range n {
		c[rand.IntN(len(c))].send(ctx, answers)
	}
	for range n {
		err = errors.Join(err, <-answers)
	}
	return err
}

func (c cell) close() {
	for _, p := range c {
		p.mu.Lock()
		if p.conn != nil {
			_ = p.conn.Close()
		}
		p.mu.Unlock()
	}
}

func (p *peer) send(ctx context.Context, answer chan<- error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conn == nil {
		conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", p.address)
		if err != nil {
			answer <- err
			return
		}
		p.conn = conn
		go p.receive(conn)
	}
	p.waiting = append(p.waiting, answer)
	// The receiver meets the same error, and fails the requests.
	_, _ = p.conn.Write(appendFrame(nil, header{size: requestBytes, replySize: requestReplyBytes}))
}

func (p *peer) receive(conn net.Conn) {
	defer conn.Close()
	for in := bufio.NewReaderSize(conn, 64<<10); ; {
		if _, err := readFrame(in); !p.deliver(err) {
			return
		}
	}
}

// deliver answers the oldest request, or fails them all. It says whether the connection can go on.
func (p *peer) deliver(err error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil && len(p.waiting) > 0 {
		p.waiting[0] <- nil
		p.waiting = p.waiting[1:]
		return true
	}
	for _, answer := range p.waiting {
		answer <- err
	}
	p.conn, p.waiting = nil, nil
	return false
}
