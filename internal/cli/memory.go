package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/config"
)

// fitNode returns the sizes of a node's caches and of any voter in its process, and keeps the process within its
// limit until ctx ends. Caches that were asked for are made smaller if they would get the process killed.
func fitNode(ctx context.Context, asked config.Bytes, withVoter bool, log *slog.Logger) (caches, voterBytes config.Bytes, _ error) {
	limit, err := config.ReadMemoryLimit()
	if err != nil && (asked == 0 || limit == 0) {
		return 0, 0, fmt.Errorf("%w; say how much the caches may take, with --memory", err)
	} else if err != nil {
		log.Warn("--memory cannot be checked against the process's limit", "error", err)
		limit = min(limit, config.MemoryLimit(2*asked+512<<20))
	}
	if withVoter {
		voterBytes = min(limit.Half()/4, voter.FullMemoryBytes)
	}
	if caches = min(cmp.Or(asked, limit.Half()), limit.MostCaches(voterBytes)); caches < asked {
		log.Warn("--memory does not fit in the process's limit, and is lowered", "asked", asked, "limit", config.Bytes(limit), "memory", caches)
	}
	go limitHeap(ctx, int64(limit.Resident()))
	go paceCollector(ctx, int64(caches))
	return caches, voterBytes, nil
}

// fitVoter is fitNode for a voter's own process.
func fitVoter(ctx context.Context, log *slog.Logger) config.Bytes {
	limit, err := config.ReadMemoryLimit()
	if err != nil {
		log.Warn("the voter keeps as little in memory as it can", "error", err)
		return config.LeastMemory
	}
	go limitHeap(ctx, int64(limit.Resident()))
	return min(limit.Half(), voter.FullMemoryBytes)
}
