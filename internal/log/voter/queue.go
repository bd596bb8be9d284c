package voter

import (
	"slices"
	"strings"
	"time"
)

// shortQueueTime is how much of the log's limit may wait in the order in which it came.
const shortQueueTime = 50 * time.Millisecond

// queue is one lane of the requests that the leader has been sent.
//
// While it is short it is first in, first out, which keeps the ids of a frame in a run. Beyond that each client key
// has a line, and the lines take turns. So a flood waits for itself, and another key's revocation does not.
// No request passes an earlier one of its key.
type queue struct {
	// short goes first. Nothing joins it while there are lines.
	short fifo
	lines map[string]*fifo
	// turns holds the same lines, none of which is empty.
	turns   []*fifo
	bytes   int
	backlog backlog
	// creditBytes is what the nodes' limit lets it append now. A large request may overdraw it.
	creditBytes int
}

func (q *queue) push(r request, shortBytes int) {
	to := &q.short
	if q.bytes > shortBytes || len(q.turns) > 0 {
		to = q.lineOf(r.author)
	}
	to.requests = append(to.requests, r)
	q.bytes += r.footprint()
}

func (q *queue) lineOf(key string) *fifo {
	line := q.lines[key]
	if line == nil {
		if q.lines == nil {
			q.lines = map[string]*fifo{}
		}
		line = new(fifo)
		q.lines[strings.Clone(key)], q.turns = line, append(q.turns, line)
	}
	return line
}

// front returns the line that the next request is in, if there is one.
func (q *queue) front() *fifo {
	if len(q.short.requests) == 0 && len(q.turns) > 0 {
		return q.turns[0]
	}
	return &q.short
}

func (q *queue) pop() request {
	from := q.front()
	r := from.pop()
	q.bytes -= r.footprint()
	switch {
	case from == &q.short:
	case len(from.requests) > 0:
		q.turns = append(q.turns[1:], from)
	default:
		q.turns = q.turns[1:]
		delete(q.lines, r.author)
	}
	return r
}

// admits reports whether the next request may be appended, after so many bytes that the backlog does not count yet.
func (q *queue) admits(lane Lane, moreBytes int) bool {
	f := q.front()
	return q.bytes > 0 && moreBytes < q.creditBytes && lane.admits(q.backlog.bytes+moreBytes, f.requests[f.taken].footprint())
}

// fifo is a queue that reuses its memory. It is empty only if requests is.
type fifo struct {
	requests []request
	taken    int
}

func (f *fifo) pop() request {
	r := f.requests[f.taken]
	f.requests[f.taken] = request{}
	f.taken++
	if 2*f.taken >= len(f.requests) {
		f.requests, f.taken = slices.Delete(f.requests, 0, f.taken), 0
	}
	return r
}
