package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/explain"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/storage/replica"
)

// CheckDebugTrace has no field for a rule or a cut, and zed prints little but each step's permission. So those are
// notes: steps with no result, which zed marks with "∵", whose text is in the permission. Source tells the kinds apart.
const (
	ruleSource         = "pemba:rule"
	noteSource         = "pemba:note"
	cutSource          = "pemba:cut"
	relationshipSource = "pemba:relationship"
)

const (
	// explainFor and explainedBytes are what the traces of one call may take together. Those after that are cut at their roots.
	explainFor, explainedBytes = 5 * time.Second, 16 << 20
	// A trace repeats rules and arguments at every step, so each is shown only up to this size.
	shownBytes = 400
)

// explain gives each answered item its trace, if the call asks for those.
func (s *checkService) explain(ctx context.Context, call checkCall, snap *replica.Snapshot, requests []check.Request, outcomes []check.Outcome) ([]*v1.DebugInformation, error) {
	traces := make([]*v1.DebugInformation, len(requests))
	if !call.GetWithTracing() {
		return traces, nil
	}
	bounded, cancel := context.WithTimeout(ctx, explainFor)
	defer cancel()
	graph, checker := s.graphOf(ctx)
	schemaUsed, leftBytes := snap.Schema.Text, explainedBytes
	for i, o := range outcomes {
		if o.Err != nil {
			continue
		}
		root, err := explain.Graph{Replica: graph, Checker: checker, Snapshot: snap}.Explain(bounded, &requests[i], o.Result)
		if err != nil {
			return nil, err
		}
		traces[i] = &v1.DebugInformation{Check: tracer{snap.Schema, &requests[i]}.step(root), SchemaUsed: schemaUsed}
		if err := budget.Payer(ctx)(budget.Excess(budget.Copies * traces[i].Check.SizeVT())); err != nil {
			return nil, err
		}
		if leftBytes -= traces[i].SizeVT(); leftBytes <= 0 {
			cancel()
			schemaUsed = ""
		}
	}
	return traces, ctx.Err()
}

// tracer converts the steps of one check.
type tracer struct {
	schema  *schema.Schema
	request *check.Request
}

func (t tracer) step(step *explain.Step) *v1.CheckDebugTrace {
	trace := &v1.CheckDebugTrace{
		Resource: wire.Object(step.Set.Object), Permission: step.Set.Relation, Subject: wire.Subject(t.request.Subject),
		PermissionType: v1.CheckDebugTrace_PERMISSION_TYPE_RELATION,
		Result: [...]v1.CheckDebugTrace_Permissionship{
			explain.No:          v1.CheckDebugTrace_PERMISSIONSHIP_NO_PERMISSION,
			explain.Conditional: v1.CheckDebugTrace_PERMISSIONSHIP_CONDITIONAL_PERMISSION,
			explain.Yes:         v1.CheckDebugTrace_PERMISSIONSHIP_HAS_PERMISSION,
		}[step.Verdict],
	}
	var notes, parts []*v1.CheckDebugTrace
	rule := t.schema.Member(schema.Member{Type: step.Set.Type, Name: step.Set.Relation}).Expr
	if rule != nil {
		trace.PermissionType = v1.CheckDebugTrace_PERMISSION_TYPE_PERMISSION
	}
	if rule != nil && step.Reason != "" {
		notes = append(notes, noteOn(trace, ruleSource, fmt.Sprintf("%s = %s: %s", step.Set.Relation, clip(rule.String()), clip(step.Reason))))
	} else if step.Reason != "" {
		notes = append(notes, noteOn(trace, noteSource, step.Reason))
	}
	if step.Relationship != nil {
		t.describe(trace, step)
	}
	if info := trace.CaveatEvaluationInfo; step.Verdict == explain.Conditional && info.GetPartialCaveatInfo() == nil {
		// zed takes a conditional step's mark from here, so this must speak of the whole step.
		trace.CaveatEvaluationInfo = caveatInfoOf(step.Outcome)
		if trace.CaveatEvaluationInfo.Expression = "(a condition below)"; info != nil {
			notes = append(notes, noteOn(trace, noteSource, "its condition "+info.CaveatName+map[bool]string{true: " holds", false: " fails"}[step.Condition.Verdict == explain.Yes]))
		}
	}
	for _, part := range step.Parts {
		parts = append(parts, t.step(part))
	}
	if step.Skipped > 0 {
		parts = []*v1.CheckDebugTrace{noteOn(trace, cutSource, fmt.Sprintf("cut: %d steps between these are not shown", step.Skipped), parts...)}
	}
	switch {
	case step.Repeat:
		trace.Resolution = &v1.CheckDebugTrace_WasCachedResult{WasCachedResult: true}
		return trace
	case step.Verdict == explain.Undecided:
		notes = append(notes, noteOn(trace, noteSource, "this ends in an error if it is checked alone"))
	case step.Cut:
		parts = append(parts, noteOn(trace, cutSource, "cut: more steps under "+step.Set.Relation+" are not shown"))
	}
	return withParts(trace, append(notes, parts...))
}

// withParts sets even an empty list, or zed would print the subject as if the step named it.
func withParts(trace *v1.CheckDebugTrace, parts []*v1.CheckDebugTrace) *v1.CheckDebugTrace {
	trace.Resolution = &v1.CheckDebugTrace_SubProblems_{SubProblems: &v1.CheckDebugTrace_SubProblems{Traces: parts}}
	return trace
}

func noteOn(step *v1.CheckDebugTrace, source, text string, parts ...*v1.CheckDebugTrace) *v1.CheckDebugTrace {
	return withParts(&v1.CheckDebugTrace{Resource: step.Resource, Subject: step.Subject, Source: source, Permission: text}, parts)
}

func clip(text string) string {
	if len(text) > shownBytes {
		return strings.ToValidUTF8(text[:shownBytes], "") + "…"
	}
	return text
}

// describe makes a step that of its relationship.
func (t tracer) describe(trace *v1.CheckDebugTrace, step *explain.Step) {
	r := step.Relationship
	trace.Source, trace.Permission, trace.Subject = relationshipSource, r.Relation+"@"+r.Subject.String(), wire.Subject(r.Subject)
	stored, _ := wire.Relationship(*r) // A context that cannot be decoded has made the condition fail.
	trace.OptionalExpiresAt = stored.GetOptionalExpiresAt()
	if r.Caveat == "" {
		return
	}
	caveat, given, shown := t.schema.Caveat(r.Caveat), map[string]any{}, map[string]any{}
	maps.Copy(given, t.request.Context)
	maps.Copy(given, stored.GetOptionalCaveat().GetContext().AsMap())
	for _, p := range caveat.Parameters {
		if value, ok := given[p.Name]; ok && condition.SizeOf(value, shownBytes/8) > shownBytes {
			shown[p.Name] = "…"
		} else if ok {
			shown[p.Name] = value
		}
	}
	info := caveatInfoOf(step.Condition)
	info.CaveatName, info.Expression = caveat.Name, clip(caveat.Compiled.String())
	info.Context, _ = structpb.NewStruct(shown) // Its values came from Structs.
	trace.CaveatEvaluationInfo = info
}

func caveatInfoOf(o explain.Outcome) *v1.CaveatEvalInfo {
	info := &v1.CaveatEvalInfo{Result: [...]v1.CaveatEvalInfo_Result{
		explain.No:          v1.CaveatEvalInfo_RESULT_FALSE,
		explain.Undecided:   v1.CaveatEvalInfo_RESULT_UNEVALUATED,
		explain.Conditional: v1.CaveatEvalInfo_RESULT_MISSING_SOME_CONTEXT,
		explain.Yes:         v1.CaveatEvalInfo_RESULT_TRUE,
	}[o.Verdict]}
	if o.Verdict == explain.Conditional {
		info.PartialCaveatInfo = &v1.PartialCaveatInfo{MissingRequiredContext: o.Missing}
	}
	return info
}

// confineDebug leaves out of a trace what a key may not see, and says so.
func confineDebug(key *auth.Key, debug *v1.DebugInformation) {
	root := debug.GetCheck()
	if root == nil {
		return
	}
	if !key.May(auth.ReadSchema) {
		debug.SchemaUsed = ""
	}
	if confineTrace(key, root, root.GetSubject().GetObject()); key.Limited() {
		withParts(root, append(root.GetSubProblems().GetTraces(), noteOn(root, cutSource, "cut: this key is shown no steps of other types")))
	}
}

func confineTrace(key *auth.Key, trace *v1.CheckDebugTrace, subject *v1.ObjectReference) {
	info := trace.GetCaveatEvaluationInfo()
	if info != nil && !key.May(auth.Read) {
		info.Context = nil
	}
	if info != nil && !key.May(auth.ReadSchema) {
		info.Expression = ""
	}
	if trace.Source == ruleSource && !key.May(auth.ReadSchema) {
		_, trace.Permission, _ = strings.Cut(trace.Permission, ": ")
	}
	parts := trace.GetSubProblems()
	if parts == nil {
		return
	}
	parts.Traces = slices.DeleteFunc(parts.Traces, func(part *v1.CheckDebugTrace) bool {
		named := part.GetSubject().GetObject()
		asked := named.GetObjectType() == subject.GetObjectType() && (named.GetObjectId() == subject.GetObjectId() || named.GetObjectId() == tuple.Wildcard)
		hiddenSubject := !asked && !key.Covers(named.GetObjectType())
		hiddenPath := trace.Source == cutSource && key.Limited() // The steps that a cut skips may be of any type.
		return !key.Covers(resourceType(part)) || hiddenSubject || hiddenPath
	})
	for _, part := range parts.Traces {
		confineTrace(key, part, subject)
	}
}
