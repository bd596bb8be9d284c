package authzen

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
)

// maxPage is the limit of a lookup, and the size of a page for which no limit is given.
const maxPage = 1000

type page struct {
	// NextToken is empty on the last page.
	NextToken string `json:"next_token"`
	Count     int    `json:"count"`
}

// result is a subject, a resource or an action.
type result struct {
	Type string `json:"type,omitempty"`
	ID   string `json:"id,omitempty"`
	Name string `json:"name,omitempty"`
}

type results struct {
	Page    page     `json:"page"`
	Context remarks  `json:"context"`
	Results []result `json:"results"`
}

type everyone struct {
	Except []string `json:"except"`
}

func newResults() *results { return &results{Results: []result{}} }

// add takes a candidate that is allowed, and notes what one that is conditional lacks.
func (r *results) add(candidate result, allowed bool, missing []string) {
	if allowed {
		r.Results = append(r.Results, candidate)
		r.Page.Count++
	}
	for _, name := range missing {
		if !slices.Contains(r.Context.Missing, name) {
			r.Context.Missing = append(r.Context.Missing, name)
		}
	}
}

func (o object) limit() uint32 {
	const want = "a whole number that is not negative"
	page := o.object("page")
	limit := field[*structpb.Value_NumberValue](page, "limit", want).GetNumberValue()
	if limit < 0 || limit != math.Trunc(limit) {
		page.refuse("limit", want)
	}
	if limit < 1 || limit > maxPage {
		return maxPage
	}
	return uint32(limit)
}

func (o object) cursor() *v1.Cursor {
	if token := o.object("page").optionalText("token"); token != "" {
		return &v1.Cursor{Token: token}
	}
	return nil
}

type found[M any] interface {
	*M
	GetAfterResultCursor() *v1.Cursor
	SizeVT() int
}

// collect reads a page of a lookup. One that reached its limit may have another after it.
func collect[M any, F found[M]](ctx context.Context, stream grpc.ServerStreamingClient[M], limit uint32, add func(*results, F)) (*results, error) {
	r := newResults()
	for count := uint32(1); ; count++ {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			r.Context.Token = strings.Join(stream.Trailer().Get(wire.LookedUpAtTrailer), "")
			return r, nil
		}
		if err == nil {
			err = budget.Payer(ctx)(budget.Copies * F(message).SizeVT())
		}
		if err != nil {
			return nil, err
		}
		add(r, message)
		if count >= limit {
			r.Page.NextToken = F(message).GetAfterResultCursor().GetToken()
		}
	}
}

func definite(p v1.LookupPermissionship) bool {
	return p == v1.LookupPermissionship_LOOKUP_PERMISSIONSHIP_HAS_PERMISSION
}

func (s Service) searchResources(ctx context.Context, request object) (any, error) {
	q := &v1.LookupResourcesRequest{
		Subject: request.subject(), Permission: request.action(), ResourceObjectType: request.object("resource").text("type"),
		Consistency: atLeastAsFresh(request.token()), Context: request.arguments(), OptionalLimit: request.limit(), OptionalCursor: request.cursor(),
	}
	if *request.err != nil {
		return nil, *request.err
	}
	stream, err := s.Permissions.LookupResources(ctx, q)
	if err != nil {
		return nil, err
	}
	return collect(ctx, stream, q.GetOptionalLimit(), func(r *results, m *v1.LookupResourcesResponse) {
		resource := result{Type: q.GetResourceObjectType(), ID: m.GetResourceObjectId()}
		r.add(resource, definite(m.GetPermissionship()), m.GetPartialCaveatInfo().GetMissingRequiredContext())
	})
}

func (s Service) searchSubjects(ctx context.Context, request object) (any, error) {
	q := &v1.LookupSubjectsRequest{
		SubjectObjectType: request.object("subject").text("type"), Permission: request.action(), Resource: request.reference("resource"),
		Consistency: atLeastAsFresh(request.token()), Context: request.arguments(), OptionalConcreteLimit: request.limit(), OptionalCursor: request.cursor(),
	}
	if *request.err != nil {
		return nil, *request.err
	}
	stream, err := s.Permissions.LookupSubjects(ctx, q)
	if err != nil {
		return nil, err
	}
	return collect(ctx, stream, q.GetOptionalConcreteLimit(), func(r *results, m *v1.LookupSubjectsResponse) {
		subject := result{Type: q.GetSubjectObjectType(), ID: m.GetSubject().GetSubjectObjectId()}
		allowed, wildcard := definite(m.GetSubject().GetPermissionship()), subject.ID == tuple.Wildcard
		r.add(subject, allowed && !wildcard, m.GetSubject().GetPartialCaveatInfo().GetMissingRequiredContext())
		if allowed && wildcard {
			r.Context.Everyone = &everyone{Except: []string{}}
			for _, excluded := range m.GetExcludedSubjects() {
				r.Context.Everyone.Except = append(r.Context.Everyone.Except, excluded.GetSubjectObjectId())
				r.add(result{}, false, excluded.GetPartialCaveatInfo().GetMissingRequiredContext())
			}
		}
	})
}

// searchActions checks each permission of the resource's type. Its page token is the last name that it has passed.
func (s Service) searchActions(ctx context.Context, request object) (any, error) {
	subject, resource, arguments := request.subject(), request.reference("resource"), request.arguments()
	token, limit, after := request.token(), int(request.limit()), request.cursor().GetToken()
	if *request.err != nil {
		return nil, *request.err
	}
	names, at, err := s.permissionsOf(ctx, resource.GetObjectType(), token)
	if err != nil {
		return nil, s.refuseAll(ctx, err, &v1.CheckBulkPermissionsRequestItem{Resource: resource, Subject: subject, Context: arguments})
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after })
	var checks []*v1.CheckBulkPermissionsRequestItem
	for _, name := range names[:min(len(names), maxPage)] {
		item := &v1.CheckBulkPermissionsRequestItem{Resource: resource, Permission: name, Subject: subject, Context: arguments}
		if err := pay(ctx, question{item: item}); err != nil {
			return nil, err
		}
		checks = append(checks, item)
	}
	answers, err := s.checkAll(auth.Continuing(ctx), wire.Exactly(at), Origin{Passed: checks})
	if err != nil {
		return nil, err
	}
	r, passed := newResults(), 0
	r.Context.Token = at.GetToken()
	for ; passed < len(answers.GetPairs()) && r.Page.Count < limit; passed++ {
		pair := answers.GetPairs()[passed]
		if pair.GetError() != nil {
			return nil, status.ErrorProto(pair.GetError())
		}
		d := decisionOf(pair.GetItem(), at)
		r.add(result{Name: names[passed]}, d.Decision, d.Context.Missing)
	}
	if passed < len(names) {
		r.Page.NextToken = names[passed-1]
	}
	return r, nil
}

// permissionsOf returns a type's permissions in order, and the snapshot that has them.
func (s Service) permissionsOf(ctx context.Context, typeName, token string) (names []string, at *v1.ZedToken, _ error) {
	described, err := s.Schema.ReflectSchema(ctx, &v1.ReflectSchemaRequest{
		Consistency: atLeastAsFresh(token), OptionalFilters: []*v1.ReflectionSchemaFilter{{OptionalDefinitionNameFilter: typeName}},
	})
	if err != nil {
		return nil, nil, err
	}
	definitions := described.GetDefinitions()
	i := slices.IndexFunc(definitions, func(d *v1.ReflectionDefinition) bool { return d.GetName() == typeName }) // The filter is a prefix.
	if i < 0 {
		return nil, nil, status.Errorf(codes.FailedPrecondition, "the schema has no type %.100q", typeName)
	}
	for _, permission := range definitions[i].GetPermissions() {
		names = append(names, permission.GetName())
	}
	slices.Sort(names)
	return names, described.GetReadAt(), nil
}
