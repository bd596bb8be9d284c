package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	leaveMethod = "steward.leave"
	// The other regions have catchUpTime to save what a region that is to leave has. That is several of a node's syncs.
	catchUpTime, catchUpPause = 10 * time.Second, 300 * time.Millisecond
)

// Departure names the nodes that are to leave: either Nodes, or all of a Region.
type Departure struct {
	Nodes  []string
	Region string
}

// Leave asks the node at a mesh address to start a departure. Nodes go once their slots have been copied,
// which FetchStatus shows. A region goes at once, so it may be one that is lost.
func Leave(ctx context.Context, endpoint *mesh.Endpoint, addr string, d Departure) error {
	_, err := mesh.Call[Departure, struct{}](ctx, endpoint, addr, leaveMethod, d)
	return err
}

func (s *Controller) leave(ctx context.Context, d Departure) (struct{}, error) {
	if d.Region != "" {
		return struct{}{}, s.removeRegion(ctx, d.Region)
	}
	proposed := false
	return struct{}{}, s.edit(ctx, func(routes *replica.Routes) (*placement.Placement, error) {
		// An attempt that seemed to fail may have succeeded.
		p := routes.Placement
		if proposed && !slices.ContainsFunc(d.Nodes, func(name string) bool { return p.Member(name) != nil }) {
			return nil, nil
		}
		next, err := p.Leave(d.Nodes...)
		if err != nil {
			return nil, refuse("%v", err)
		}
		proposed = true
		return next, nil
	})
}

func refuse(format string, args ...any) error {
	return fault.New(codes.FailedPrecondition, "", format, args...)
}

// removeRegion removes a region's nodes, if the others have enough copies of all that the log lacks.
func (s *Controller) removeRegion(ctx context.Context, name string) error {
	mayHaveLeft := false
	for began := time.Now(); ; {
		err := s.sync(ctx)
		if routes := s.replica.Routes(); err == nil {
			if mayHaveLeft && routes.Placement.Region(name) == nil {
				return nil
			}
			err, mayHaveLeft = s.proposeRemoval(ctx, routes, name), true
		}
		isBehind := errors.Is(err, change.ErrConflict) || errors.Is(err, change.ErrTooOld)
		switch {
		case isBehind && time.Since(began) > catchUpTime:
			return refuse("region %q cannot be removed until enough of the others have caught up with the log and its imports: "+
				"see `pemba status`, let any imports end, and run this again", name)
		case err == nil, !isBehind && fault.From(err).Code == codes.FailedPrecondition:
			return err
		case !pause.For(ctx, catchUpPause):
			return fmt.Errorf("change the placement: %w", errors.Join(err, ctx.Err()))
		}
	}
}

// proposeRemoval makes one attempt. It rests on the revision that enough of the other regions have on disk, so the log
// rejects it unless the log itself still has every row since.
func (s *Controller) proposeRemoval(ctx context.Context, routes *replica.Routes, region string) error {
	next, err := routes.Placement.RemoveRegion(region)
	if err != nil {
		return refuse("%v", err)
	}
	copies, err := s.replica.Copies(next)
	if err != nil {
		return err
	}
	if err := copies.CheckLayout(); err != nil {
		return refuse("region %q cannot be removed, since without its nodes %v: first add nodes in another region, or remove voters", region, err)
	}
	saved := s.surveyRegions(ctx, routes, next.Regions()).savedIn(copies)
	if saved == 0 && s.replica.Routes().Revision == routes.Revision {
		return refuse("region %q cannot be removed until %d of the other regions are reachable and hold every slot", region, copies.Needed())
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	revision, err := s.replica.ProposeFewerCopies(ctx, next, saved)
	if err == nil {
		_, err = s.replica.Await(ctx, revision)
	}
	return err
}
