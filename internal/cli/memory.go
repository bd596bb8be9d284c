package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/server/node"
)

// fitNode sets the sizes of a node's caches, of its room for requests and of any voter in its process, and keeps the process
// within its limit until ctx ends. Caches that were asked for are made smaller if they would get the process killed.
func fitNode(ctx context.Context, c *node.Config, asked config.Bytes) error {
	log := c.Logger
	limit, err := config.ReadMemoryLimit()
	if err != nil && (asked == 0 || limit == 0) {
		return fmt.Errorf("%w; say how much the caches may take, with --memory", err)
	} else if err != nil {
		log.Warn("--memory cannot be checked against the process's limit", "error", err)
		limit = min(limit, config.MemoryLimit(2*asked+512<<20))
	}
	resident := min(limit.Resident(), goMemoryLimit())
	var voterBytes config.Bytes
	if len(c.Voters) == 0 {
		voterBytes = min(limit.Within(resident).Half()/4, voter.FullMemoryBytes)
	}
	caches := min(cmp.Or(asked, limit.DefaultCaches(voterBytes)), limit.MostCaches(voterBytes))
	if caches < asked {
		log.Warn("--memory does not fit in the process's limit, and is lowered", "asked", asked, "limit", config.Bytes(limit), "memory", caches)
	}
	c.MemoryBytes, c.VoterBytes, c.RequestBytes = int64(caches), int(voterBytes), config.RequestRoom(resident, caches, voterBytes)
	c.ProcessBytes = int(resident)
	go limitHeap(ctx, int64(limit.Resident()))
	return nil
}

// fitVoter is fitNode for a voter's own process.
func fitVoter(ctx context.Context, log *slog.Logger) config.Bytes {
	limit, err := config.ReadMemoryLimit()
	if err != nil {
		log.Warn("the voter keeps as little in memory as it can", "error", err)
		return config.LeastMemory
	}
	voterBytes := min(limit.Within(goMemoryLimit()).Half(), voter.FullMemoryBytes)
	go limitHeap(ctx, int64(limit.Resident()))
	return voterBytes
}

// goMemoryLimit returns GOMEMLIMIT, or the largest size if that is not set. It must be read before limitHeap runs.
func goMemoryLimit() config.Bytes { return config.Bytes(debug.SetMemoryLimit(-1)) }
