package write

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Schema replaces the whole schema, unless that would leave a relationship without a meaning. The caller has
// compiled it.
func (w *Writer) Schema(ctx context.Context, text string, key IdempotencyKey) (tuple.Revision, error) {
	next, err := schema.Load(text)
	if err != nil {
		return 0, err
	}
	var safeAt *replica.Snapshot
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	receipt, err := w.commit(ctx, key, describeSchema(text), func(a *attempt) error {
		if next.ExtendedIDs && a.snap.Format < format.Level4 {
			return fault.New(codes.FailedPrecondition, "", "`use extended_ids` needs every voter and node to be upgraded first")
		}
		strandBytes := 0
		strands, err := schema.Stranded(a.snap.Schema, next, func(sizeBytes int) error {
			strandBytes += sizeBytes
			return held.Resize(ctx, strandBytes)
		})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(strands, func(s schema.Strand) bool { return s.Form.Expiration }) {
			if err := w.judgeByTime(a); err != nil {
				return err
			}
		}
		harmless := func(u tuple.Update) bool {
			return u.Delete || !slices.ContainsFunc(strands, func(s schema.Strand) bool {
				return s.Filter.Matches(u.Key) && s.Check(u.Tuple) != nil
			})
		}
		var filters []tuple.Filter
		for _, strand := range strands {
			filters = append(filters, strand.Filter)
		}
		if safeAt != nil && safeAt.SchemaRevision != a.snap.SchemaRevision {
			safeAt = nil // Other relationships may be stranded now.
		}
		if len(strands) > 0 && !w.replay(ctx, safeAt, a.snap, filters, harmless) {
			for _, strand := range strands {
				if err := w.each(ctx, a.snap, strand.Filter, pageRows, strand.Check); err != nil {
					return err
				}
			}
		}
		safeAt = a.snap
		for _, strand := range strands {
			variant := &change.Variant{Caveat: strand.Form.Caveat, Expiring: strand.Form.Expiration}
			a.proposal.Absent = append(a.proposal.Absent, change.Absent{Filter: strand.Filter, Variant: variant})
		}
		a.proposal.Body = a.snap.NextSchema(text)
		if a.snap.Format >= format.Level4 {
			a.proposal.Text = change.WithRetained(a.proposal.Text, a.snap.Plan.ToRetain(next, w.graph.IsLarge))
		}
		return nil
	})
	return receipt.Revision, err
}
