package api

import (
	"cmp"
	"context"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/authzen"
	"quillhouse.example/pemba/internal/server/decisions"
	"quillhouse.example/pemba/internal/server/front"
	"quillhouse.example/pemba/internal/server/methods"
)

// The decision log gets what the client was told, on the node that the client called. A call's decisions are recorded
// when it is released, however it ended. Only a stream that goes on answering, of checks or of watched checks, records
// each answer as it is sent. Nothing here runs unless there is a log.

// exchange is what the decision log needs of a handler's call.
type exchange struct {
	// request is nil unless it has been decoded, and response is that of a unary call.
	request, response any
	// readAt names the snapshot of a lookup, and results counts what the lookup has sent.
	readAt  *v1.ZedToken
	results int
	// required holds the outcomes of a change's required permissions at its last attempt, whose snapshot is readAt.
	required []check.Outcome
	// isRepeat says that an earlier try had saved the change.
	isRepeat bool
	// watched is nil unless the call is a stream.
	watched *unanswered
}

func (c *caller) logsDecisions() bool {
	return c.Decisions != nil && c.Has(methods.Decides)
}

var loggedOutcomes = [...]decisions.Outcome{
	v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION:          decisions.Denied,
	v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION:         decisions.Allowed,
	v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION: decisions.Conditional,
}

// newDecision fills in what all the decisions of a call share. A fast path has no context.
func (c *caller) newDecision(ctx context.Context, h headers, failure *status.Status) decisions.Decision {
	d := decisions.Decision{Method: c.name, Key: c.keyName, Failure: failure}
	if id := h.Header(front.RequestID); front.IsRequestID(id) {
		d.RequestID = id
	}
	if ctx != nil && assumedIn(ctx) != nil {
		d.Assumed = wire.FormatAssumed(assumedIn(ctx))
	}
	return d
}

func (c *call) recordDecisions(failure *status.Status) {
	if c.keyName == "" { // Otherwise anybody could crowd decisions out of the log.
		return
	}
	d := c.newDecision(c.ctx, c.headers, failure)
	if c.checks != nil {
		c.recordScanned(d)
		return
	}
	if origin := authzen.OriginOf(c.ctx); origin != nil {
		c.recordForAuthZEN(d, origin)
		return
	}
	if c.watched != nil && c.recordUnanswered(d) {
		return
	}
	if r, has := c.request.(interface{ GetConsistency() *v1.Consistency }); has {
		d.Exact = r.GetConsistency().GetAtExactSnapshot() != nil
	}
	if r, has := c.request.(interface{ GetWithTracing() bool }); has {
		d.Replay = d.Exact && r.GetWithTracing()
	}
	switch request := c.request.(type) {
	case nil: // It was refused unread. Most changes ask nothing.
		if failure != nil && c.Effect == methods.OnlyReads {
			c.Decisions.Record(&d)
		}
	case *v1.CheckPermissionRequest:
		response, _ := c.response.(*v1.CheckPermissionResponse)
		d.Token = response.GetCheckedAt().GetToken()
		c.recordCheck(d, request, response)
	case *v1.CheckBulkPermissionsRequest:
		c.recordBulk(d, request.GetItems())
	case *changing.ChangeRequest:
		c.recordRequired(d, request)
	case *listing.FilterRequest:
		c.recordFilter(d, request)
	case resourcesMessage:
		d.Resource.Type, d.Permission, d.Subject = request.GetResourceObjectType(), request.GetPermission(), wire.SubjectOf(request.GetSubject())
		c.recordLookup(d, request.GetContext())
	case *v1.LookupSubjectsRequest:
		d.Resource, d.Permission = wire.ObjectOf(request.GetResource()), request.GetPermission()
		d.Subject.Type, d.Subject.Relation = request.GetSubjectObjectType(), request.GetOptionalSubjectRelation()
		c.recordLookup(d, request.GetContext())
	case setMessage:
		d.Resource, d.Permission = wire.ObjectOf(request.GetResource()), request.GetPermission()
		c.recordLookup(d, nil)
	}
}

// noAnswer stands for the answer of a check that has failed.
var noAnswer *v1.CheckPermissionResponse

// recordUnanswered records the watched checks that the end of their stream has failed. It reports whether the stream had any checks.
func (c *call) recordUnanswered(d decisions.Decision) (hasAsked bool) {
	items, hasAsked := c.watched.take()
	for i := 0; d.Failure != nil && i < len(items); i++ {
		c.recordCheck(d, items[i], noAnswer)
	}
	return hasAsked
}

// recordForAuthZEN records all the questions of the request that a bulk check was made for.
func (c *call) recordForAuthZEN(d decisions.Decision, origin *authzen.Origin) {
	failure := cmp.Or(origin.Failure, d.Failure)
	c.recordBulk(d, origin.Passed)
	for _, refused := range origin.Refused {
		d.Failure = cmp.Or(failure, refused.Failure)
		c.recordCheck(d, refused.Item, noAnswer)
	}
}

func (c *call) recordBulk(d decisions.Decision, items []*v1.CheckBulkPermissionsRequestItem) {
	response, _ := c.response.(*v1.CheckBulkPermissionsResponse)
	isAnswered := d.Failure == nil
	d.Token = response.GetCheckedAt().GetToken()
	for i, item := range items[:min(len(items), maxBulkChecks)] {
		var pair *v1.CheckBulkPermissionsPair
		if isAnswered {
			pair = response.GetPairs()[i]
			d.Failure = failureOf(pair)
		}
		c.recordCheck(d, item, pair.GetItem())
	}
}

// recordRequired records a change's required permissions as they were judged, even if it then failed of
// something else. The retry of a change that was saved is answered from the first, and decides nothing.
func (c *call) recordRequired(d decisions.Decision, request *changing.ChangeRequest) {
	if c.isRepeat {
		return
	}
	items := request.GetRequiredPermissions()
	isJudged := len(c.required) == len(items)
	for i, item := range items[:min(len(items), maxChangeParts)] {
		setQuestion(&d, item)
		if isJudged {
			d.Token = c.readAt.GetToken()
			setOutcome(&d, &c.required[i])
		}
		c.Decisions.Record(&d)
	}
}

func failureOf(pair *v1.CheckBulkPermissionsPair) *status.Status {
	if pair.GetError() == nil {
		return nil
	}
	return status.FromProto(pair.GetError())
}

func (c *call) recordScanned(d decisions.Decision) {
	failure := d.Failure
	if failure == nil {
		d.Token = c.checkedAtOf(c.snapshot).token
	}
	for i := range c.checks.Items {
		item := &c.checks.Items[i]
		d.Resource, d.Permission, d.Subject, d.Context = item.Resource, item.Permission, item.Subject, item.Context
		if failure == nil {
			setOutcome(&d, &c.outcomes[i])
		}
		c.Decisions.Record(&d)
	}
}

func setOutcome(d *decisions.Decision, o *check.Outcome) {
	d.Outcome, d.Missing, d.Failure = loggedOutcomes[permissionshipOf(o.Answer)], o.Missing, nil
	if o.Err != nil {
		d.Failure = statusOf(o.Err)
	}
}

// answerMessage is what the response to a single check and an item of a bulk response have in common.
type answerMessage interface {
	GetPermissionship() v1.CheckPermissionResponse_Permissionship
	GetPartialCaveatInfo() *v1.PartialCaveatInfo
}

func setQuestion(d *decisions.Decision, m checkMessage) {
	d.Resource, d.Permission, d.Subject = wire.ObjectOf(m.GetResource()), m.GetPermission(), wire.SubjectOf(m.GetSubject())
	d.Context, _ = tuple.EncodeContext(m.GetContext()) // If that fails, so has the call.
}

func (s *observer) recordCheck(d decisions.Decision, m checkMessage, answer answerMessage) {
	setQuestion(&d, m)
	d.Outcome, d.Missing = loggedOutcomes[answer.GetPermissionship()], answer.GetPartialCaveatInfo().GetMissingRequiredContext()
	s.Decisions.Record(&d)
}

// recordFilter records a check for each id. The response has its ids in the order of the request.
func (c *call) recordFilter(d decisions.Decision, request *listing.FilterRequest) {
	response, _ := c.response.(*listing.FilterResponse)
	allowed, conditional := response.GetIds(), response.GetConditionalIds()
	d.Resource.Type, d.Permission, d.Subject = request.GetResourceObjectType(), request.GetPermission(), wire.SubjectOf(request.GetSubject())
	d.Token = response.GetCheckedAt().GetToken()
	d.Context, _ = tuple.EncodeContext(request.GetContext()) // If that fails, so has the call.
	for _, d.Resource.ID = range request.GetIds()[:min(len(request.GetIds()), maxBulkChecks)] {
		switch {
		case len(allowed) > 0 && allowed[0] == d.Resource.ID:
			d.Outcome, allowed = decisions.Allowed, allowed[1:]
		case len(conditional) > 0 && conditional[0] == d.Resource.ID:
			d.Outcome, conditional = decisions.Conditional, conditional[1:]
		default:
			d.Outcome = decisions.Denied
		}
		c.Decisions.Record(&d)
	}
}

func (c *call) recordLookup(d decisions.Decision, arguments *structpb.Struct) {
	d.Outcome, d.Token, d.Results = decisions.Listed, c.readAt.GetToken(), c.results
	if d.Failure == nil {
		d.Results += resultsIn(c.response)
	}
	d.Context, _ = tuple.EncodeContext(arguments) // If that fails, so has the call.
	c.Decisions.Record(&d)
}

// resultsIn counts the objects or grants that one message of a lookup names.
func resultsIn(response any) (count int) {
	switch r := response.(type) {
	case *v1.LookupResourcesResponse, *v1.LookupSubjectsResponse, *v1.ExpandPermissionTreeResponse:
		return 1
	case *listing.BatchedLookupResponse:
		return len(r.GetBatched().GetResults())
	case *listing.CountResponse:
		return int(r.GetCount() + r.GetConditionalCount())
	case *listing.GrantsResponse:
		return len(r.GetGrants())
	case *listing.CoverResponse:
		for _, through := range r.GetThrough() {
			count += len(through.GetIds())
		}
		return count + len(r.GetIds())
	}
	return 0
}

// recordQuery records a check on a stream. The query is not kept.
func (c *checkStream) recordQuery(q *checkstream.Query, answer v1.CheckPermissionResponse_Permissionship, missing []string, at string, failure *status.Status) {
	c.Decisions.Record(&decisions.Decision{
		Method: c.checks.name, Key: c.client, Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, Context: q.Context,
		Outcome: loggedOutcomes[answer], Missing: missing, Token: at, Failure: failure,
	})
}
