package controller

import (
	"context"
	"fmt"

	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/pause"
)

// tendFormat tries, while this node is on duty, to raise the cluster's format, until it is the newest.
func (s *Controller) tendFormat(ctx context.Context) {
	// The first tries come soon, since a node that is the whole cluster has nobody to wait for.
	for wait := waveGap; s.replica.Head().Format < format.Newest && pause.For(ctx, wait); wait = min(2*wait, patience) {
		if s.onDuty() == nil {
			continue
		}
		if err := s.RaiseFormat(ctx); err != nil {
			s.logger.Debug("the cluster's format was not raised", "cause", err)
		}
	}
}

// RaiseFormat puts the newest format in force, if every node says that it reads it. The log refuses unless every voter
// does too, or if the nodes are no longer those that were asked.
func (s *Controller) RaiseFormat(ctx context.Context) error {
	routes := s.replica.Routes()
	status, err := s.Status(ctx)
	if err != nil || status.Format == format.Newest {
		return err
	}
	for _, region := range status.Regions {
		if region.Placement != routes.Revision {
			return fmt.Errorf("region %s is out of reach, or has another placement", region.Name)
		}
		for _, node := range region.Nodes {
			if node.Format < format.Newest {
				return fmt.Errorf("node %s has not said that it reads format %d", node.Member.Name, format.Newest)
			}
		}
	}
	if err := s.propose(ctx, routes, routes.Placement.WithFormat(format.Newest)); err != nil {
		return err
	}
	s.logger.Info("every member has been upgraded, so the cluster's format is raised", "format", format.Newest)
	return nil
}
