package router

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/protocol/checkstream"
)

// maxWebClocks bounds the headers of a request.
const maxWebClocks = 16

// webClocks has the clocks of the other nodes to which a balancer has given a link's HTTP. A node that does not find
// its own clock in a request catches up with the log, as for a greeting, and tells its clock in the response.
type webClocks struct {
	mu sync.Mutex // guards greetings
	// greetings have only a clock and its time, and the oldest is first.
	greetings []greeting
}

func (c *webClocks) addTo(request http.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	request.Set(checkstream.CatchUpHeader, "1")
	for i := range c.greetings {
		request.Add(checkstream.ClockHeader, c.greetings[i].clockAt(time.Now()).String())
	}
}

// takeFrom ignores a response that took longer than a greeting may, since its node could have been frozen meanwhile.
func (c *webClocks) takeFrom(response http.Header, sent time.Time) {
	clock := checkstream.ParseClock(response.Get(checkstream.ClockHeader))
	response.Del(checkstream.ClockHeader)
	if clock.Incarnation == "" || time.Since(sent) > greetTimeout {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.greetings = slices.DeleteFunc(c.greetings, func(g greeting) bool { return g.clock.Incarnation == clock.Incarnation })
	c.greetings = append(c.greetings[max(0, len(c.greetings)+1-maxWebClocks):], greeting{clock: clock, greeted: time.Now()})
}

func (c *webClocks) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.greetings = nil
}

func (c *webClocks) all() []greeting {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.greetings)
}
