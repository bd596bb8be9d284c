package voter

import (
	"bytes"
	"fmt"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/raftlog"
)

// noting tracks the note on its way to the disk.
type noting struct {
	// noted is the last note given to the disk.
	noted []byte
	// synced is a note that is known to have reached the disk.
	synced life.Note
	// declared is the last declaration that was seen to be on the disk.
	declared life.Declaration
}

// recall returns the note on disk, which is empty if there is none.
func (c *core) recall() (n life.Note) {
	c.noted = c.log.Note()
	if c.noted == nil {
		return n
	}
	if err := decode(c.noted, &n); err != nil {
		c.stop(fmt.Errorf("read the voter's note in its log: %w", err))
	}
	return n
}

// takeNote writes the note if it has changed. It reaches the disk before any entry that comes later.
func (c *core) takeNote() {
	if !bytes.Equal(encode(c.life.Note()), c.noted) {
		c.writeNote()
	}
}

func (c *core) writeNote() {
	c.noted = encode(c.life.Note())
	c.write(raftlog.Write{Note: c.noted, Sync: true})
}

// claimIsSynced reports whether this voter would still know of the latest claim to a name, and of its own pledge, after a crash.
func (c *core) claimIsSynced(voter uint64) bool {
	n := c.life.Note()
	if bytes.Equal(c.log.Note(), c.noted) {
		c.synced = n
		return true
	}
	return len(n.Hearsay) == 0 && c.synced.Pledge == n.Pledge && c.synced.Claims.Of(voter) == n.Claims.Of(voter)
}

// syncedDeclaration returns a declaration that this voter would still know of after a crash.
func (c *core) syncedDeclaration() life.Declaration {
	if n := c.life.Note(); n.Declaration != c.declared && bytes.Equal(c.log.Note(), encode(n)) {
		c.declared = n.Declaration
	}
	return c.declared
}

func (c *core) publishAwareness() { c.awareness.Store(new(c.life.Awareness())) }
