package write

import (
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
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
	return w.EditSchema(ctx, SchemaEdit{Text: text, Apply: func(*replica.Snapshot) (*schema.Schema, error) { return next, nil }}, key)
}

// SchemaEdit is a change of the schema that depends on the schema before it.
type SchemaEdit struct {
	// Text and ReadAt are what the client has sent. They tell a repeat of the request from another.
	Text, ReadAt string
	// Partial is set if Text is not the whole new schema. Otherwise the log gets Text as it was sent.
	Partial bool
	// Apply returns the schema that is to follow a snapshot's, or a refusal. It is called for each attempt.
	Apply func(*replica.Snapshot) (*schema.Schema, error)
}

// EditSchema is Schema for an edit. No other change of the schema comes between its last Apply and its commit.
func (w *Writer) EditSchema(ctx context.Context, edit SchemaEdit, key IdempotencyKey) (tuple.Revision, error) {
	var safeAt *replica.Snapshot
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	receipt, err := w.commit(ctx, key, edit.describe, func(a *attempt) error {
		next, err := edit.Apply(a.snap)
		if err == nil {
			err = next.CheckFormat(a.snap.Format)
		}
		if err != nil {
			return err
		}
		strands, err := schema.Stranded(a.snap.Schema, next, held.Payer(ctx))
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
		text := edit.Text
		if edit.Partial {
			text = next.Text
		}
		a.proposal.Body = a.snap.NextSchema(text)
		a.proposal.Text = change.WithRetained(a.proposal.Text, a.snap.Plan.ToRetain(next, w.graph.IsLarge))
		return nil
	})
	return receipt.Revision, err
}
