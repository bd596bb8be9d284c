package voter

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter/raftlog"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/hardwareclock"
)

// FullMemoryBytes is all that a voter has use for: a third to find conflicts, a sixth for idempotency keys, a sixth for
// recent proposals' ids, and five buffers of the log. The index of keys has half a buffer beside.
const FullMemoryBytes = 480 << 20

func (c Config) bufferBytes() int { return c.MemoryBytes / 15 }

// isReachable reports whether another voter could call this one.
func (c Config) isReachable() bool { return c.Endpoint != nil && !c.Private }

// complete fills in the defaults, and finds the voter among the members.
func (c Config) complete() (Config, Member, error) {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	c.MemoryBytes = cmp.Or(c.MemoryBytes, FullMemoryBytes)
	if c.Clock == nil {
		c.Clock = time.Now
	}
	if c.Boot == nil && vfs.Root(c.FS) == vfs.Default {
		c.Boot = machineBoot
	} else if c.Boot == nil { // A disk that is simulated belongs to no machine.
		c.Boot = func() Boot { return Boot{} }
	}
	if c.HardwareClock == nil && vfs.Root(c.FS) == vfs.Default {
		c.HardwareClock = hardwareclock.Read
	}
	if c.Birth == nil && vfs.Root(c.FS) == vfs.Default {
		c.Birth = fileBirth
	} else if c.Birth == nil {
		c.Birth = func(string) uint64 { return 0 }
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if len(c.Members) == 0 {
		c.Members = []Member{{Name: c.Name}}
	}
	for i, m := range c.Members {
		if slices.ContainsFunc(c.Members[:i], func(other Member) bool { return other.ID() == m.ID() }) {
			return c, m, fmt.Errorf("two voters are named %q", m.Name)
		}
	}
	i := slices.IndexFunc(c.Members, func(m Member) bool { return m.Name == c.Name })
	if i < 0 {
		return c, Member{}, fmt.Errorf("voter %q is not in the list of voters", c.Name)
	}
	if len(c.Members) > 1 && c.Endpoint == nil {
		return c, Member{}, errors.New("a voter with peers needs a network endpoint")
	}
	return c, c.Members[i], nil
}

// openCore loads the disk. A voter with peers sets a corrupt log aside, and starts empty to be refilled.
func (v *Voter) openCore(self Member) (*core, error) {
	c, err := v.load(self)
	if !v.refillable(err) {
		return c, err
	}
	if err := v.setAside(err); err != nil {
		return nil, err
	}
	return v.load(self)
}

func (v *Voter) refillable(err error) bool {
	return disk.IsCorrupt(err) && len(v.config.Members) > 1
}

func (v *Voter) setAside(cause error) error {
	v.config.Logger.Error("setting the log aside, to refill it from the other voters", "cause", cause)
	return raftlog.SetAside(v.config.FS, v.config.Dir)
}

func (v *Voter) load(self Member) (c *core, err error) {
	if err := v.openLog(self); err != nil {
		return nil, err
	}
	if err := v.openKeys(); err != nil {
		v.closeLog()
		return nil, err
	}
	c = newCore(v, self)
	c.clock = newTimekeeper(&v.config, c.started)
	if err := c.replay(); err != nil {
		v.closeKeys()
		v.closeLog()
		return nil, err
	}
	return c, nil
}

// loggedMembers returns the last members on disk that are known to be committed. The core must not be running.
func (v *Voter) loggedMembers() (members membership, _ error) {
	newest := v.log.MarkAtMost(math.MaxUint64)
	if newest.Index == 0 {
		return members, nil
	}
	s, err := v.snapshotAt(newest)
	if err != nil {
		return members, err
	}
	members = s.Members
	for from, commit := newest.Index+1, v.log.HardState().GetCommit(); from <= commit; {
		entries, err := v.log.Entries(from, commit+1, maxMessageBytes)
		changes, decodeErr := membershipsIn(entries)
		if err := errors.Join(err, decodeErr); err != nil {
			return members, err
		}
		if from += uint64(len(entries)); len(changes) > 0 {
			members = changes[len(changes)-1]
		}
	}
	return members, nil
}

func (v *Voter) snapshotAt(m raftlog.Mark) (*snapshot, error) {
	state, err := v.log.State(m)
	if err != nil {
		return nil, err
	}
	return decodeSnapshot(state)
}
