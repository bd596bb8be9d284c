package api

import (
	"cmp"
	"context"
	"iter"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// A cursor asks for its own snapshot, and fully_consistent for the newest. A read that has both takes the newest, and
// says so in each row. An export is a copy, in which a grant from one moment must not miss its ban from another.
// So it stays at the cursor's snapshot, and goes on only for as long as the newest has the same rows.

var errExportOutdated = fault.New(codes.FailedPrecondition, "INVALID_CURSOR", "the relationships have changed since this export began, so the rest "+
	"of it is not fully consistent; send the cursor with no consistency to finish its snapshot, or start again without a cursor")

// atCursor returns the consistency that goes on at a cursor's snapshot, unless the request's own rules that out.
func atCursor(stated *v1.Consistency, from token.Cursor, want consistency) (consistency, error) {
	resumed := consistency{token.AtExactSnapshot, from.Stamp()}
	if stated.GetRequirement() == nil { // zed resumes a backup so.
		return resumed, nil
	}
	return resumed, from.Meets(want.mode, want.Revision)
}

func (s *Server) openRead(ctx context.Context, req *v1.ReadRelationshipsRequest, filter tuple.Filter) (*view, error) {
	query := []string{"read", filter.String()}
	return s.openWith(ctx, req.GetConsistency(), req.GetOptionalCursor(), query, func(from token.Cursor, want consistency) (consistency, error) {
		resumed, err := atCursor(req.GetConsistency(), from, want)
		if want.mode == token.FullyConsistent {
			return want, err
		}
		return resumed, err
	})
}

func (s *Server) openExport(ctx context.Context, req *v1.ExportBulkRelationshipsRequest, filter tuple.Filter) (*view, error) {
	query := []string{"export", filter.String()}
	return s.openWith(ctx, req.GetConsistency(), req.GetOptionalCursor(), query, func(from token.Cursor, want consistency) (consistency, error) {
		return atCursor(req.GetConsistency(), from, want)
	})
}

// scanExport is scan, but for the rest of a fully consistent export it fails at the first row that has changed.
func (s *Server) scanExport(
	ctx context.Context, req *v1.ExportBulkRelationshipsRequest, v *view, filter tuple.Filter, slots ident.SlotSet, visit func(tuple.Tuple) error,
) error {
	if req.GetOptionalCursor() == nil || !req.GetConsistency().GetFullyConsistent() {
		return s.scan(ctx, v, filter, slots, 0, visit)
	}
	newest, err := s.open(ctx, wire.Latest())
	if err != nil {
		return err
	}
	defer newest.close()
	newest.after = v.after
	var failure error
	next, stop := iter.Pull(func(yield func(tuple.Tuple) bool) {
		failure = s.scan(ctx, newest, filter, slots, 0, func(t tuple.Tuple) error {
			if !yield(t) {
				return context.Canceled
			}
			return nil
		})
	})
	defer stop()
	err = s.scan(ctx, v, filter, slots, 0, func(t tuple.Tuple) error {
		if now, _ := next(); now != t {
			return cmp.Or[error](failure, errExportOutdated)
		}
		return visit(t)
	})
	if err != nil {
		return err
	}
	if _, more := next(); more {
		return errExportOutdated
	}
	return failure
}
