package api

import (
	"cmp"
	"context"
	"math"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Memory is reserved for a page before its rows are found. So a read asks the replica for firstScanRows, and then for
// scanGrowth times as many as it has had, up to maxScanRows. That is a whole page of an export, so that one is fetched while the last is being sent.
const (
	firstScanRows = 40
	scanGrowth    = 32
	maxScanRows   = maxExportPage
	// busyScanRows is the most on a node that has checks. Those wait while a page's memory is made, or copied as it grows.
	busyScanRows = 1500
	// A page has fewer rows once they are known to be long, to keep it near scanBytes.
	scanBytes = maxReplyBytes
	// rowBytes is what a row holds beyond its text: as a tuple, in the store's page, and as a message.
	rowBytes = 640
	// maxReplyValueBytes cuts an export's reply, or a watch's message, by what its contexts take once decoded, which may be 50 times their text.
	maxReplyValueBytes = 16 << 20
)

// readService reads and exports relationships.
type readService struct{ *snapshots }

// ReadRelationships streams the relationships that match a filter, each with a cursor.
func (s *readService) ReadRelationships(req *v1.ReadRelationshipsRequest, stream grpc.ServerStreamingServer[v1.ReadRelationshipsResponse]) error {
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
	values := budget.Part{Grant: budget.FromContext(stream.Context())}
	defer values.Release()
	return s.scan(stream.Context(), v, filter, ident.AllSlots(), int(req.GetOptionalLimit()), func(t tuple.Tuple) error {
		if err := values.Resize(stream.Context(), contextValueBytes(t.Context)); err != nil {
			return err
		}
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
func (s *readService) ExportBulkRelationships(req *v1.ExportBulkRelationshipsRequest, stream grpc.ServerStreamingServer[v1.ExportBulkRelationshipsResponse]) error {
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
	slots, err := exportedSlots(stream.Context())
	if err != nil {
		return err
	}
	v, err := s.open(stream.Context(), req.GetConsistency(), req.GetOptionalCursor(), "export", filter.String())
	if err != nil {
		return err
	}
	defer v.close()

	var page []*v1.Relationship
	var last tuple.Key
	var sizeBytes, valueBytes int
	values := budget.Part{Grant: budget.FromContext(stream.Context())}
	defer values.Release()
	send := func() error {
		response := &v1.ExportBulkRelationshipsResponse{Relationships: page, AfterResultCursor: v.cursor([]byte(s.Replica.CursorAfter(filter, last)))}
		page, sizeBytes, valueBytes = nil, 0, 0
		return stream.Send(response)
	}
	err = s.scan(stream.Context(), v, filter, slots, 0, func(t tuple.Tuple) error {
		valueBytes += contextValueBytes(t.Context)
		if err := values.Resize(stream.Context(), valueBytes); err != nil {
			return err
		}
		relationship, err := wire.Relationship(t)
		if err != nil {
			return err
		}
		page, last, sizeBytes = append(page, relationship), t.Key, sizeBytes+replyBytes(t)
		if len(page) < pageRows && sizeBytes < s.exportPageBytes() && valueBytes < maxReplyValueBytes {
			return nil
		}
		return send()
	})
	if err != nil || len(page) == 0 {
		return err
	}
	return send()
}

func (s *readService) mostScanRows() int {
	if s.Replica.Store().Governor().Busy() {
		return busyScanRows
	}
	return maxScanRows
}

// exportPageBytes is where a page is cut. Checks wait while one is encoded, and behind it on a proxy's connection.
func (s *readService) exportPageBytes() int {
	if s.Replica.Store().Governor().Busy() {
		return shortMessageBytes
	}
	return maxReplyBytes
}

// exportedSlots returns the range of slots of the part that an export asks for.
func exportedSlots(ctx context.Context) (slots ident.SlotSet, _ error) {
	var part loading.Member
	if err := part.Set(cmp.Or(incoming{ctx}.Header(loading.PartHeader), "1/1")); err != nil {
		return slots, invalidf("the header %s: %v", loading.PartHeader, err)
	}
	for slot := part.Index * ident.Slots / part.Of; slot < (part.Index+1)*ident.Slots/part.Of; slot++ {
		slots.Add(ident.Slot(slot))
	}
	return slots, nil
}

// scan visits the view's matches of a filter in some slots, up to limit unless that is zero. It fetches each page while
// it visits the one before.
func (s *readService) scan(ctx context.Context, v *view, filter tuple.Filter, slots ident.SlotSet, limit int, visit func(tuple.Tuple) error) error {
	if err := checkFilter(ctx, v.Schema, filter); err != nil {
		return err
	}
	step := pace.Pacer(ctx)
	visitAll := func(tuples []tuple.Tuple) (err error) {
		for i := 0; err == nil && i < len(tuples); i++ {
			step()
			err = visit(tuples[i])
		}
		return err
	}
	pages := scanCharge{part: budget.Part{Grant: budget.FromContext(ctx)}}
	defer pages.part.Release()
	fetch := func(after replica.Cursor, rows int) ([]tuple.Tuple, replica.Cursor, error) {
		if err := pages.expect(ctx, rows); err != nil {
			return nil, "", err
		}
		tuples, after, err := s.Replica.ScanSlots(ctx, v.Snapshot, filter, slots, after, rows)
		if err == nil {
			err = pages.fetched(ctx, tuples)
		}
		return tuples, after, err
	}
	limit = cmp.Or(limit, math.MaxInt)
	tuples, after, err := fetch(replica.Cursor(v.after), min(limit, firstScanRows))
	for seen := len(tuples); err == nil && seen < limit && after != ""; seen += len(tuples) {
		fetched := tuples
		var next errgroup.Group
		next.Go(func() (err error) {
			defer fault.Contain(&err)
			tuples, after, err = fetch(after, min(limit-seen, scanGrowth*seen, s.mostScanRows(), scanBytes/pages.meanBytes))
			return err
		})
		err = cmp.Or(visitAll(fetched), next.Wait())
	}
	if err != nil {
		return err
	}
	return visitAll(tuples)
}

// scanCharge pays for the two pages that a scan holds: the one being sent, which an export has also made
// into a message, and the one being fetched. Whoever decodes a row's context pays for that.
type scanCharge struct {
	part budget.Part
	// lastBytes is the cost of the last page fetched, and meanBytes the size of its average row.
	lastBytes, meanBytes int
}

func (c *scanCharge) expect(ctx context.Context, rows int) error {
	return c.part.Resize(ctx, c.lastBytes+rows*(rowBytes+2*c.meanBytes))
}

func (c *scanCharge) fetched(ctx context.Context, page []tuple.Tuple) error {
	textBytes := 0
	for i := range page {
		textBytes += replyBytes(page[i])
	}
	before := c.lastBytes
	c.lastBytes, c.meanBytes = len(page)*rowBytes+2*textBytes, textBytes/max(1, len(page))
	return c.part.Resize(ctx, before+c.lastBytes)
}
