package audit

import (
	"context"
	"slices"
	"strings"

	"github.com/aymanbagabas/go-udiff"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// diffBytesPerByte is about what a comparison takes for each byte of a statement.
const diffBytesPerByte = 16

// schemaHistory follows the changes of the schema during a replay, which must give it all of them.
type schemaHistory struct {
	*Trail
	// stored is the last schema as the log has it, or nil if that is not known yet.
	stored *string
}

func (h *schemaHistory) skip(r *change.Record) { h.stored = new(strings.Clone(r.Text)) }

// compare returns what a record has changed, or nil if the schema before it is no longer kept.
func (h *schemaHistory) compare(ctx context.Context, r *change.Record) (*trail.Difference, error) {
	defer h.skip(r)
	if h.stored == nil {
		stored, kept, err := h.Replica.StoredSchemaAt(ctx, r.Revision-1)
		if !kept {
			return nil, err
		}
		h.stored = &stored
	}
	_, before, err := change.SplitSchema(change.UnmarkSchema(*h.stored).Text)
	if err != nil {
		return nil, err
	}
	_, after, err := change.SplitSchema(change.UnmarkSchema(r.Text).Text)
	if err != nil {
		return nil, err
	}
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	return CompareSchemas(before, after, held.Payer(ctx))
}

// CompareSchemas returns the lines that were removed and added in each statement. The statements' order does not count.
func CompareSchemas(beforeText, afterText string, pay schema.Payer) (*trail.Difference, error) {
	before, err := schema.Statements(beforeText, pay)
	if err != nil {
		return nil, err
	}
	after, err := schema.Statements(afterText, pay)
	if err != nil {
		return nil, err
	}
	var found trail.Difference
	old, next := textsByName(before), textsByName(after)
	for _, s := range slices.Concat(after, before) {
		if old[s.Name] != next[s.Name] {
			if err := pay(diffBytesPerByte * (len(old[s.Name]) + len(next[s.Name]))); err != nil {
				return nil, err
			}
			found.Edits = append(found.Edits, trail.Edit{Name: s.Name, Lines: changedLines(old[s.Name], next[s.Name])})
		}
		delete(old, s.Name)
		delete(next, s.Name)
	}
	return &found, nil
}

func textsByName(statements []schema.Statement) map[string]string {
	texts := make(map[string]string, len(statements))
	for _, s := range statements {
		texts[s.Name] = strings.TrimSpace(s.Text) + "\n"
	}
	return texts
}

func changedLines(before, after string) (lines []string) {
	for _, edit := range udiff.Lines(before, after) {
		for line := range strings.Lines(before[edit.Start:edit.End]) {
			lines = append(lines, "- "+strings.TrimSuffix(line, "\n"))
		}
		for line := range strings.Lines(edit.New) {
			lines = append(lines, "+ "+strings.TrimSuffix(line, "\n"))
		}
	}
	return lines
}
