package api

import (
	"cmp"
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/model/wire"
	"quillhouse.example/pemba/internal/storage/replica"
)

// A long read asks the replica for firstScanRows, to answer soon, and then for as many as it has had, up to
// maxScanRows. That is a whole page of an export, so that one is fetched while the last is being sent.
const (
	firstScanRows = 1250
	maxScanRows   = maxExportPage
)

// ReadRelationships streams the relationships that match a filter, each with a cursor.
func (s *Server) ReadRelationships(req *v1.ReadRelationshipsRequest, stream grpc.ServerStreamingServer[v1.ReadRelationshipsResponse]) error {
	if err := checkLimit(req.GetOptionalLimit(), maxLimit); err != nil {
		return err
	}
	filter, err := filterOf(req.GetRelationshipFilter())
	if err != nil {
		return err
	}
	v, err := s.open(stream.Context(), req.GetConsistency(), req.GetOptionalCursor(), "read", filter.String())
	if err != nil {
		return err
	}
	defer v.close()
	return s.scan(stream.Context(), v, filter, int(req.GetOptionalLimit()), func(t tuple.Tuple) error {
		relationship, err := wire.Relationship(t)
		if err != nil {
			return err
		}
		return stream.Send(&v1.ReadRelationshipsResponse{
			ReadAt: v.token, Relationship: relationship, AfterResultCursor: v.cursor([]byte(s.Replica.CursorAfter(filter, t.Key))),
		})
	})
}

// ExportBulkRelationships streams all relationships, or those that match a filter, in pages that each have a cursor.
func (s *Server) ExportBulkRelationships(req *v1.ExportBulkRelationshipsRequest, stream grpc.ServerStreamingServer[v1.ExportBulkRelationshipsResponse]) error {
	err := checkLimit(req.GetOptionalLimit(), maxExportPage)
	if err != nil {
		return err
	}
	pageRows := cmp.Or(int(req.GetOptionalLimit()), maxExportPage)
	var filter tuple.Filter
	if req.GetOptionalRelationshipFilter().SizeVT() > 0 {
		if filter, err = filterOf(req.GetOptionalRelationshipFilter()); err != nil {
			return err
		}
	}
	v, err := s.open(stream.Context(), req.GetConsistency(), req.GetOptionalCursor(), "export", filter.String())
	if err != nil {
		return err
	}
	defer v.close()

	var page []*v1.Relationship
	var last tuple.Key
	var sizeBytes int
	send := func() error {
		response := &v1.ExportBulkRelationshipsResponse{Relationships: page, AfterResultCursor: v.cursor([]byte(s.Replica.CursorAfter(filter, last)))}
		page, sizeBytes = nil, 0
		return stream.Send(response)
	}
	err = s.scan(stream.Context(), v, filter, 0, func(t tuple.Tuple) error {
		relationship, err := wire.Relationship(t)
		if err != nil {
			return err
		}
		page, last, sizeBytes = append(page, relationship), t.Key, sizeBytes+replyBytes(t)
		if len(page) < pageRows && sizeBytes < maxReplyBytes {
			return nil
		}
		return send()
	})
	if err != nil || len(page) == 0 {
		return err
	}
	return send()
}

// scan visits the view's matches of a filter, up to limit unless that is zero. Only a read that needs
// more than one page is paced, so a short one never queues behind long ones. It fetches each page while
// it visits the one before.
func (s *Server) scan(ctx context.Context, v *view, filter tuple.Filter, limit int, visit func(tuple.Tuple) error) error {
	if err := v.Schema.CheckFilter(filter); err != nil {
		return err
	}
	visitAll := func(tuples []tuple.Tuple) (err error) {
		for i := 0; err == nil && i < len(tuples); i++ {
			err = visit(tuples[i])
		}
		return err
	}
	tuples, after, err := s.Replica.Scan(ctx, v.Snapshot, filter, replica.Cursor(v.after), cmp.Or(limit, firstScanRows))
	for seen := len(tuples); err == nil && limit == 0 && after != ""; seen += len(tuples) {
		err = s.pace.page(ctx, func() error {
			fetched := tuples
			var fetch errgroup.Group
			fetch.Go(func() (err error) {
				tuples, after, err = s.Replica.Scan(ctx, v.Snapshot, filter, after, min(seen, maxScanRows))
				return err
			})
			return cmp.Or(visitAll(fetched), fetch.Wait())
		})
	}
	if err != nil {
		return err
	}
	return visitAll(tuples)
}
