package feed

import (
	"quillhouse.example/pemba/internal/model/tuple"
)

// SetProgress gives the client a way to tell how far this node has applied the log. The log then holds back large
// writes while the node is behind, unless it is too far behind to answer checks anyway.
func (c *Client) SetProgress(applied func() tuple.Revision) { c.applied.Store(&applied) }

// SetWriteLimit gives the client a way to tell the weight of the writes that this node can follow each second, or zero for any.
func (c *Client) SetWriteLimit(limit func() int) { c.limit.Store(&limit) }

// writeCost is how many times more it costs to serve a write and commit it too than only to follow it.
const writeCost = 2

func (c *Client) writeLimit() int {
	limit := c.limit.Load()
	switch {
	case limit == nil:
		return 0
	case c.beside.Load():
		return ((*limit)() + writeCost - 1) / writeCost
	}
	return (*limit)()
}

// progress returns the revision that the log should wait for this node to pass, or zero if it should not.
func (c *Client) progress() tuple.Revision {
	if applied := c.applied.Load(); applied != nil {
		if revision := (*applied)(); c.HasWrites(revision) {
			return revision
		}
	}
	return 0
}
