package check

import (
	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/query/fetch"
)

const (
	// waitingBytes is a task that waits, with its places in queues or its goroutine, and a few short lists.
	waitingBytes = 4 << 10
	// entryBytes is what a fetched list, or a value in a context, takes beyond its own bytes.
	entryBytes = 64
	// A check whose lists take over sharedBytes gets a grant of its own, with which it fits if it is alone.
	sharedBytes = 64 << 10
)

// charge is what a waiting check has taken from the budget.
type charge struct {
	// talliedBytes is its share of the lane's tally, and ownBytes what own holds. They leave spareBytes for more lists.
	talliedBytes, ownBytes, spareBytes int
	own                                *budget.Grant
	// shared holds the long lists that are charged once for all the checks that have them.
	shared []*fetch.Shared
	// workBytes is the most that one of its long passes has been charged for.
	workBytes int
	// refused is set once it has been refused for want of room, which its own call's other checks may have taken.
	refused bool
}

func (c *charge) begin(l *lane, r *Request, heldBytes int) error {
	sizeBytes := waitingBytes + heldBytes + len(r.Resource.ID) + len(r.Subject.ID) + condition.SizeOf(r.Context, entryBytes)
	err := l.held.Take(sizeBytes)
	if err == nil {
		c.talliedBytes, c.spareBytes = sizeBytes, waitingBytes/2
	}
	c.refused = err != nil
	return err
}

// add charges for a list, and for an eighth more than the check holds, so that it seldom has to.
func (c *charge) add(l *lane, listBytes int) (err error) {
	if c.spareBytes -= entryBytes + listBytes; c.spareBytes >= 0 {
		return nil
	}
	more := -c.spareBytes + (c.talliedBytes+c.ownBytes)/8
	if c.own == nil && c.talliedBytes+more <= sharedBytes {
		if err = l.held.Take(more); err == nil {
			c.talliedBytes += more
		}
	} else {
		if c.own == nil {
			c.own = l.grant.Sibling()
		}
		err, c.ownBytes = c.own.Take(more), c.ownBytes+more
	}
	c.spareBytes += more
	c.refused = c.refused || err != nil
	return err
}

// work charges for the working memory of a long pass.
func (c *charge) work(l *lane, sizeBytes int) error {
	more := sizeBytes - c.workBytes
	if more <= 0 {
		return nil
	}
	c.workBytes = sizeBytes
	return c.add(l, more)
}

func (c *charge) end(l *lane) {
	l.held.Return(c.talliedBytes)
	c.own.Close()
	for _, s := range c.shared {
		s.Release()
	}
	c.shared = nil
}
