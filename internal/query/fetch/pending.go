package fetch

import (
	"iter"
	"time"
)

type request struct {
	// flight is nil once the request has been taken.
	flight   *flight
	question *question
	sent     time.Time
}

func (r *request) plainCount() int {
	if r.flight.costly {
		return 0
	}
	return 1
}

// pending holds a source's unanswered requests. Both ends number them as they pass, from zero, and
// nearly all are answered in that order. The zero value is empty.
type pending struct {
	// ring holds the requests from first to before next. Its length is zero or a power of two.
	ring        []request
	first, next uint64
	// open counts those that have not been taken, and plain those of them that are not costly.
	open, plain int
}

func (p *pending) at(number uint64) *request { return &p.ring[number&uint64(len(p.ring)-1)] }

func (p *pending) add(r request) {
	if int(p.next-p.first) == len(p.ring) {
		old := *p
		p.ring = make([]request, max(2*len(p.ring), 64))
		for n := p.first; n < p.next; n++ {
			*p.at(n) = *old.at(n)
		}
	}
	*p.at(p.next) = r
	p.next++
	p.open++
	p.plain += r.plainCount()
}

// take removes a request and returns it. It has no flight if it has been taken before.
func (p *pending) take(number uint64) request {
	if number < p.first || number >= p.next || p.at(number).flight == nil {
		return request{}
	}
	r := *p.at(number)
	*p.at(number) = request{}
	p.open--
	p.plain -= r.plainCount()
	for p.first < p.next && p.at(p.first).flight == nil {
		p.first++
	}
	return r
}

// all yields the requests with their numbers. They may be taken meanwhile.
func (p *pending) all() iter.Seq2[uint64, request] {
	return func(yield func(uint64, request) bool) {
		for n := p.first; n < p.next; n++ {
			if r := *p.at(n); r.flight != nil && !yield(n, r) {
				return
			}
		}
	}
}
