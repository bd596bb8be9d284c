package api

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

const tenurePoll = 5 * time.Second

// tenure is a stretch in which a process serves one history. By its start, a client tells a restore or a copy that has run
// beside its own cluster from one that came after. It is not saved, since an operator declares a successor by restarting its nodes.
type tenure struct {
	epoch   token.EpochID
	lineage token.Lineage
	// since is the time of a record of that history, so no record of an earlier epoch has a later one.
	since tuple.Time
}

// KeepTenure notes each tenure soon after it begins, until ctx ends.
func (s *Server) KeepTenure(ctx context.Context) {
	for pause.For(ctx, tenurePoll) {
		epochs := s.Feed.Epochs()
		if s.servingSince(epochs, s.Replica.Head().Lineage) != 0 || !s.canAnswer() {
			continue
		}
		if latest, err := s.proved.Latest(ctx); err == nil {
			s.tenure.Store(&tenure{epochs.Last().ID, latest.Timeless().Lineage, latest.Timeless().Time})
		}
	}
}

// servingSince returns zero if no tenure of that history has been noted.
func (s *Server) servingSince(epochs token.Epochs, lineage token.Lineage) tuple.Time {
	if t := s.tenure.Load(); t != nil && t.epoch == epochs.Last().ID && t.lineage == lineage {
		return t.since
	}
	return 0
}
