package feed

import "sync"

// inquiry is one kind of call to one voter.
type inquiry struct{ addr, method string }

// inquiries holds those of a search that have not ended. A second would travel behind the first on the same connection,
// and so learn nothing sooner. But from every node, four times a second, such calls keep a late voter from catching up.
type inquiries struct{ open sync.Map }

// inquireOnce runs a call of a search in the background, unless the last one of its kind to that voter is still open.
func (c *Client) inquireOnce(addr, method string, call func(addr string)) {
	key := inquiry{addr, method}
	if _, isOpen := c.inquiries.open.LoadOrStore(key, nil); !isOpen {
		c.running.Go(func() {
			defer c.inquiries.open.Delete(key)
			call(addr)
		})
	}
}
