package bulk

import (
	"context"
	"maps"
	"time"

	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/store"
)

const announceMethod = "bulk.announce"

// announcement says that some parts have passed their validation, and will probably be committed within a time.
type announcement struct {
	Parts  []store.ImportID
	Within time.Duration
}

// readiness is the reply to an announcement.
type readiness struct {
	// HasRead is set if the node has read the rows. One that has no checks to protect does not.
	HasRead bool
}

// announce returns once the nodes that hold partitions are ready for the commit, but for any that are far slower than the others.
// Only the speed of checks depends on it: a node that is not ready reads the rows after the commit.
func (c *committer) announce(ctx context.Context, held holding) {
	if c.load.Backup != "" {
		return
	}
	parts, timeout := c.record.Parts, min(time.Duration(len(c.load.Parts))*validationTimeout, stagingGrace/2)
	awaited, haveRead := maps.Clone(held.holders), 0
	askEverywhere(ctx, c.Logger, held.routes, question[readiness]{
		ask: func(m *placement.Member) (r readiness, _ error) {
			if _, holds := held.holders[m.Name]; holds {
				r = c.announceTo(ctx, m, parts, timeout)
			}
			return r, nil
		},
		take: func(name string, r readiness) bool {
			if delete(awaited, name); r.HasRead {
				haveRead++
			}
			return haveRead >= len(awaited)
		},
	})
}

func (im *Importer) announceTo(ctx context.Context, m *placement.Member, parts []store.ImportID, timeout time.Duration) readiness {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r, err := mesh.Call[announcement, readiness](ctx, im.Endpoint, mesh.Named(m.Name, m.Addr), announceMethod, announcement{parts, timeout + logTimeout})
	if err != nil {
		im.Logger.Info("import: a node did not read the rows before their commit, so its checks may be slower after it", "node", m.Name, "cause", err)
	}
	return r
}

func (im *Importer) serveAnnouncement(ctx context.Context, a announcement) (readiness, error) {
	hasRead, err := im.ReadAhead(ctx, a.Parts, min(a.Within, stagingGrace))
	return readiness{hasRead}, err
}
