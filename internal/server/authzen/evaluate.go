package authzen

import (
	"context"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/platform/budget"
)

const (
	// maxEvaluations is the limit of a bulk check.
	maxEvaluations = 10_000
	// decisionBytes is what a batch holds for each item beyond its check, with the JSON of its decision.
	decisionBytes = 1 << 10
)

type decision struct {
	Decision bool    `json:"decision"`
	Context  remarks `json:"context"`
}

// remarks is the context of a response.
type remarks struct {
	// Token names the snapshot of the answer.
	Token string `json:"pemba_token,omitempty"`
	// Missing names the values that a caveat lacked.
	Missing []string `json:"missing_context,omitempty"`
	Error   *failure `json:"error,omitempty"`
	// Everyone is set if a wildcard allows subjects that a search cannot list.
	Everyone *everyone `json:"everyone,omitempty"`
}

type failure struct {
	Status  int    `json:"status"`
	Message string `json:"message"`
}

type checked interface {
	GetPermissionship() v1.CheckPermissionResponse_Permissionship
	GetPartialCaveatInfo() *v1.PartialCaveatInfo
}

func decisionOf(c checked, at *v1.ZedToken) decision {
	return decision{
		c.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION,
		remarks{Token: at.GetToken(), Missing: c.GetPartialCaveatInfo().GetMissingRequiredContext()},
	}
}

func failed(s *status.Status) decision {
	return decision{Context: remarks{Error: &failure{runtime.HTTPStatusFromCode(s.Code()), s.Message()}}}
}

func (s Service) evaluate(ctx context.Context, request object) (any, error) {
	q, err := request.question()
	if err != nil {
		return nil, err
	}
	answer, err := s.Permissions.CheckPermission(ctx, &v1.CheckPermissionRequest{
		Consistency: atLeastAsFresh(q.token),
		Resource:    q.item.GetResource(), Permission: q.item.GetPermission(), Subject: q.item.GetSubject(), Context: q.item.GetContext(),
	})
	return decisionOf(answer, answer.GetCheckedAt()), err
}

// stopRule says whether a decision is the last that a batch's caller wants.
func (o object) stopRule() func(decision) bool {
	options := o.object("options")
	switch options.optionalText("evaluations_semantic") {
	case "deny_on_first_deny":
		return func(d decision) bool { return !d.Decision }
	case "permit_on_first_permit":
		return func(d decision) bool { return d.Decision }
	case "execute_all", "":
	default:
		options.refuse("evaluations_semantic", "execute_all, deny_on_first_deny or permit_on_first_permit")
	}
	return func(decision) bool { return false }
}

func (s Service) evaluateAll(ctx context.Context, request object) (any, error) {
	items := field[*structpb.Value_ListValue](request, "evaluations", "a list").GetListValue().GetValues()
	stops := request.stopRule()
	request.token() // Items that have their own context would not notice a fault in it.
	switch {
	case *request.err != nil:
		return nil, *request.err
	case len(items) == 0:
		return s.evaluate(ctx, request)
	case len(items) > maxEvaluations:
		return nil, status.Errorf(codes.InvalidArgument, "there are %d evaluations, but the maximum is %d", len(items), maxEvaluations)
	}
	decisions, err := s.decideAll(ctx, request, items)
	if last := slices.IndexFunc(decisions, stops); last >= 0 {
		decisions = decisions[:last+1]
	}
	return map[string][]decision{"evaluations": decisions}, err
}

// decideAll makes one bulk check, so a batch is one call for its key's quota, whatever tokens its items have.
func (s Service) decideAll(ctx context.Context, request object, items []*structpb.Value) ([]decision, error) {
	decisions := make([]decision, len(items))
	var checks []*v1.CheckBulkPermissionsRequestItem
	var tokens []string
	var undecided []*decision
	var refused []Refused
	refuse := func(item *v1.CheckBulkPermissionsRequestItem, err error) decision {
		refused = append(refused, Refused{item, status.Convert(err)})
		return failed(status.Convert(err))
	}
	for i, item := range items {
		q, invalid := request.evaluation(item)
		if err := pay(ctx, q); err != nil {
			return nil, err
		}
		if invalid != nil {
			decisions[i] = refuse(q.item, invalid)
			continue
		}
		checks, tokens, undecided = append(checks, q.item), append(tokens, q.token), append(undecided, &decisions[i])
	}
	refusals, covering, err := s.Validate(ctx, checks, tokens)
	if err != nil {
		for _, r := range refused {
			checks = append(checks, r.Item)
		}
		return nil, s.refuseAll(ctx, err, checks...)
	}
	sound := 0
	for i, refusal := range refusals {
		if refusal != nil {
			*undecided[i] = refuse(checks[i], refusal)
			continue
		}
		checks[sound], undecided[sound] = checks[i], undecided[i]
		sound++
	}
	// An item's own context must not make its answer older than the batch asked.
	answers, err := s.checkAll(ctx, atLeastAsFresh(joined(covering, request.token())), Origin{Passed: checks[:sound], Refused: refused})
	for i, pair := range answers.GetPairs() {
		*undecided[i] = decisionOf(pair.GetItem(), answers.GetCheckedAt())
		if pair.GetError() != nil {
			*undecided[i] = failed(status.FromProto(pair.GetError()))
		}
	}
	return decisions, err
}

// pay charges for a question as if it had been sent in full, since one context may stand for thousands of copies.
func pay(ctx context.Context, q question) error {
	wire, err := q.item.MarshalVT()
	if err != nil {
		return err
	}
	return budget.Payer(ctx)(decisionBytes + len(q.token) + budget.Copies*len(wire) + budget.ValueBytes(wire, q.item.ProtoReflect().Descriptor()))
}
