package feed

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
)

// Say that a log grows from one voter to three, and the first voter's machine is put back from before then, with its old
// config file. It leads alone after what looks like a power cut. A node that has run meanwhile knows of records that this
// log lacks, but a node that is starting may know only what its config file says.
//
// So a node believes that file, as a voter does. It follows a cold start that its own disk has not been through only if
// every voter that the file lists is a member, or is waiting to become one.
//
// A voter that has left may have been added again since, so it counts as unknown too. A node excuses such a voter only if
// its disk shows that the file has merely been left as it was, so that a power cut needs no edit. See excused.go.

// configured is what a starting node knows of the voters.
type configured struct {
	hinted func(context.Context) []string // may be nil
	// disk is nil until the node has opened its disk.
	disk    atomic.Pointer[openedDisk]
	warning rate.Sometimes

	mu     sync.Mutex            // guards voters, and calls of listed
	listed func() []voter.Member // may be nil
	// voters have no names if the node has them from a seed.
	voters []voter.Member
}

// current returns the voters that the config has now, or last had when it could be read.
func (c *configured) current() []voter.Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.listed != nil {
		if voters := c.listed(); len(voters) > 0 {
			c.voters = voters
		}
	}
	return c.voters
}

func unnamed(addrs []string) (voters []voter.Member) {
	for _, addr := range addrs {
		voters = append(voters, voter.Member{Addr: addr})
	}
	return voters
}

// checkNotOutgrown judges the first history that a node hears of, which the voter at an address has confirmed.
func (c *Client) checkNotOutgrown(ctx context.Context, addr string, epochs token.Epochs) error {
	onDisk, listed := c.configured.disk.Load(), c.configured.current()
	if len(listed) < 2 || epochs == "" || (onDisk != nil && onDisk.LastEpoch == epochs.Last().ID) {
		return nil
	}
	status, err := voter.FetchStatus(ctx, c.endpoint, addr)
	if err != nil || status.Recovering {
		return fault.Unavailable("the voter at %s has not said which voters its log has", addr)
	}
	unknown := unknownTo(status, listed, onDisk)
	if unknown != "" && c.configured.hinted != nil {
		// A seed that was itself starting named the voters of its config. It may since have heard from the log.
		if hints := c.configured.hinted(ctx); len(hints) > 0 {
			unknown = unknownTo(status, unnamed(hints), onDisk)
		}
	}
	if unknown == "" {
		return nil
	}
	if onDisk != nil {
		c.configured.warning.Do(func() {
			c.logger.Warn("this node waits, because its config lists a voter that the log lacks, so it may run on old disks. "+
				"If that voter is a member, stop the one that answered, and start the others. Otherwise start that voter, or take it out of the config",
				"answered", addr, "unknown", unknown)
		})
	}
	return fault.Unavailable("the log of the voter at %s lacks %s", addr, unknown)
}

// unknownTo names the listed voters that a voter's log lacks, and that are neither waiting to join it nor excused.
func unknownTo(s voter.Status, listed []voter.Member, onDisk *openedDisk) string {
	known, former := slices.Clone(s.Joining), slices.Clone(s.Former)
	for _, p := range s.Peers {
		known = append(known, p.Name)
		former = append(former, p.Replaced) // A log that version 6 has changed has no other record of that.
	}
	former = slices.DeleteFunc(former, func(name string) bool { return name == "" || slices.Contains(known, name) })
	former = slices.Compact(slices.Sorted(slices.Values(former)))
	var unknown []string
	for _, v := range listed {
		counted := known
		if onDisk.excuses(v, listed) {
			counted = slices.Concat(known, former)
		}
		switch {
		case v.Name != "" && !slices.Contains(counted, v.Name):
			unknown = append(unknown, v.Name)
		// Addresses change, so without names only their number shows anything.
		case v.Name == "" && len(listed) > len(counted) && !slices.ContainsFunc(s.Peers, func(p voter.Peer) bool { return p.Addr == v.Addr }):
			unknown = append(unknown, v.Addr)
		}
	}
	return strings.Join(unknown, ", ")
}

// warningInterval separates a waiting node's explanations.
const warningInterval = 30 * time.Second
