package client

import (
	"cmp"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
)

var errOtherCluster = fault.Unavailable("it belongs to another cluster than the one that this client is using")

// admit keeps all of a client's links in one history. The caller holds c.mu.
//
// The client moves to another when an address that it has used answers for that one, as after a restore or a cold
// start, and nothing with as good a claim still answers for the old. Then it closes all that it had with the old.
func (c *Client) admit(l *link) error {
	d := &c.directory
	if d.history != "" && d.history != l.history {
		if !c.mayFollow(l) {
			return errOtherCluster
		}
		for old := range c.links {
			old.sever(errOtherCluster)
		}
		for _, n := range c.nodes {
			n.region = ""
		}
		*d = newDirectory()
	}
	d.cluster, d.history, d.secret = l.cluster, l.history, cmp.Or(l.secret, d.secret)
	c.links[l], l.node.admitted = struct{}{}, true
	return nil
}

// mayFollow lets only an endpoint lead to another cluster: a node's old address may have been given to anyone.
func (c *Client) mayFollow(l *link) bool {
	n := l.node
	may := n.admitted && (n.endpoint || l.cluster == c.directory.cluster)
	for other := range c.links {
		if other.node != n && other.ctx.Err() == nil && (other.node.endpoint || !n.endpoint) {
			may = false
			pause.Wake(other.queued) // If its own history has moved on, a ping makes the node say so.
		}
	}
	return may
}

func (c *Client) forget(l *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.links, l)
}
