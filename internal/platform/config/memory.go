package config

import (
	"errors"
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"quillhouse.example/pemba/internal/platform/budget"
)

const (
	// LeastMemory is the least that is given to a node's caches, or to a voter.
	LeastMemory Bytes = 32 << 20
	// fixedMemory is the program, its stacks and the window on the log.
	fixedMemory = 80 << 20
)

// MemoryLimit is all that a process may hold.
type MemoryLimit Bytes

// ReadMemoryLimit returns the memory of the machine, or the lowest limit of this process's cgroup and its
// ancestors. With an error it returns the machine's, which may be too much.
func ReadMemoryLimit() (MemoryLimit, error) { return lowerOf(memlimit.FromSystem, memlimit.FromCgroup) }

func lowerOf(machine, cgroup memlimit.Provider) (MemoryLimit, error) {
	total, err := machine()
	if err != nil {
		return 0, fmt.Errorf("read the size of the machine's memory: %w", err)
	}
	switch limit, err := cgroup(); {
	case err == nil:
		return MemoryLimit(min(total, limit)), nil
	case errors.Is(err, memlimit.ErrNoLimit), errors.Is(err, memlimit.ErrNoCgroup), errors.Is(err, memlimit.ErrCgroupsNotSupported):
		return MemoryLimit(total), nil
	default:
		return MemoryLimit(total), fmt.Errorf("read the memory limit of this process's cgroup: %w", err)
	}
}

// Resident is what the collector keeps the process under. The rest is for the kernel and the page cache.
func (l MemoryLimit) Resident() Bytes { return Bytes(l) / 10 * 9 }

// Within returns the limit of a process that the collector also keeps under a size, as GOMEMLIMIT has it do.
func (l MemoryLimit) Within(resident Bytes) MemoryLimit {
	if resident >= l.Resident() {
		return l
	}
	return MemoryLimit(resident / 9 * 10)
}

// Half is the share of a voter that is a process of its own.
func (l MemoryLimit) Half() Bytes { return max(LeastMemory, Bytes(l)/2>>20<<20) }

// DefaultCaches returns the size of a node's caches, unless they are given one. Other programs may need half of a machine,
// but a container's limit has been set aside for the node.
func (l MemoryLimit) DefaultCaches(voter Bytes) Bytes {
	return l.defaultCaches(voter, memlimit.FromSystem)
}

func (l MemoryLimit) defaultCaches(voter Bytes, machine memlimit.Provider) Bytes {
	if total, err := machine(); err == nil && uint64(l) < total {
		return l.MostCaches(voter)
	}
	return min(l.Half(), l.MostCaches(voter))
}

// MostCaches returns the largest caches that fit beside the rest of a node, and a voter of the given size.
func (l MemoryLimit) MostCaches(voter Bytes) Bytes {
	caches := l.Resident() >> 20 << 20
	for caches > LeastMemory && RequestRoom(l.Resident(), caches, voter) < budget.LeastRoomFor(int64(caches)) {
		caches = (caches - caches/100) >> 20 << 20
	}
	return max(caches, LeastMemory)
}

// RequestRoom returns what a node's process has left for requests. It is at least one byte. Edits may take twice their share of an eighth.
func RequestRoom(resident, caches, voter Bytes) int {
	return int(max(1, resident-fixedMemory-voter-caches-caches/8))
}
