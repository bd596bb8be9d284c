package testcluster

import (
	"errors"
	"fmt"
	"time"

	"quillhouse.example/pemba/internal/server/node"
)

// expectNoLeaks fails the test if a closed node's calls keep anything for good. A write that is with the log may end
// a little after its node, and the wait for that is left to the end, so that it changes the timing of no test.
func (c *Cluster) expectNoLeaks(name string, n *node.Node) {
	if leaksOf(n) == nil {
		return
	}
	c.t.Cleanup(func() {
		for deadline := time.Now().Add(patience); leaksOf(n) != nil; time.Sleep(pollInterval) {
			if time.Now().After(deadline) {
				c.t.Errorf("%s has closed: %v", name, leaksOf(n))
				return
			}
		}
	})
}

// leaksOf names what the calls of a closed node still hold, of its memory and of their keys' quotas.
func leaksOf(n *node.Node) (err error) {
	n.API.Drain()
	holders := n.Budget.Holders()
	delete(holders, "all covers: lookups") // That is a cache.
	for holder, sizeBytes := range holders {
		err = errors.Join(err, fmt.Errorf("the account %q holds %d bytes", holder, sizeBytes))
	}
	for key, usage := range n.API.Keys.Usage() {
		if usage.InProgress != 0 {
			err = errors.Join(err, fmt.Errorf("the key %q has %d in progress", key, usage.InProgress))
		}
	}
	return err
}
