package voter

import (
	"bytes"
	"fmt"

	"quillhouse.example/pemba/internal/log/voter/raftlog"
	"quillhouse.example/pemba/internal/log/voter/recovery"
)

// note is what a voter must still know after a restart, besides its log.
type note struct {
	// Lossy is set until a voter that has lost entries has caught up, since a log that is part refilled looks whole.
	Lossy bool
}

// recall returns the note on disk, which is empty if there is none.
func (c *core) recall() (n note) {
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
	if n := encode(note{Lossy: c.standing == recovery.Lossy}); !bytes.Equal(n, c.noted) {
		c.noted = n
		c.write(raftlog.Write{Note: n, Sync: true})
	}
}
