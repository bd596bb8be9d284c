package target

import (
	"context"
	"errors"
	"io"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	firstPage = 100
	fullPage  = 1000
)

// Listed is what a lookup said of one id, which may be the wildcard. An exception to the wildcard is denied.
type Listed struct {
	ID     string
	Answer history.Answer
	At     *v1.ZedToken
}

// Lookup asks the node for the resources of the query's user, or the users of its resource.
func (n *Node) Lookup(ctx context.Context, w *workload.World, kind history.Lookup, q workload.Query, at *v1.Consistency, visit func(Listed)) (err error) {
	var arguments *structpb.Struct
	if given := w.Contexts()[q.Context]; given != nil {
		if arguments, err = structpb.NewStruct(given); err != nil {
			return err
		}
	}
	client := v1.NewPermissionsServiceClient(n.conn)
	if !kind.OfResources() {
		return lookupSubjects(ctx, client, kind, visit, &v1.LookupSubjectsRequest{
			Consistency: at, Resource: wire.Object(w.Name(q.Resource)), Permission: w.Permission(q), SubjectObjectType: w.Type(q.Subject), Context: arguments,
		})
	}
	request := &v1.LookupResourcesRequest{
		Consistency: at, ResourceObjectType: w.Type(q.Resource), Permission: w.Permission(q), Subject: wire.Subject(tuple.Subject{Object: w.Name(q.Subject)}),
		Context: arguments, OptionalLimit: map[history.Lookup]uint32{history.FirstResources: firstPage, history.PagedResources: fullPage}[kind],
	}
	for results := fullPage; results == fullPage; {
		stream, err := client.LookupResources(ctx, request)
		for results = 0; err == nil; {
			var m *v1.LookupResourcesResponse
			if m, err = stream.Recv(); err == nil {
				results, request.OptionalCursor = results+1, m.GetAfterResultCursor()
				visit(Listed{m.GetResourceObjectId(), answerOf(m.GetPermissionship()), m.GetLookedUpAt()})
			}
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
		if kind != history.PagedResources {
			break
		}
	}
	return nil
}

// lookupSubjects ends a first page itself, since SpiceDB takes no limit.
func lookupSubjects(ctx context.Context, client v1.PermissionsServiceClient, kind history.Lookup, visit func(Listed), request *v1.LookupSubjectsRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.LookupSubjects(ctx, request)
	for results := 0; err == nil && (kind == history.AllSubjects || results < firstPage); results++ {
		var m *v1.LookupSubjectsResponse
		if m, err = stream.Recv(); err == nil {
			visit(Listed{m.GetSubject().GetSubjectObjectId(), answerOf(m.GetSubject().GetPermissionship()), m.GetLookedUpAt()})
		}
		for _, excluded := range m.GetExcludedSubjects() {
			visit(Listed{excluded.GetSubjectObjectId(), history.Denied, m.GetLookedUpAt()})
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func answerOf(p v1.LookupPermissionship) history.Answer {
	if p == v1.LookupPermissionship_LOOKUP_PERMISSIONSHIP_HAS_PERMISSION {
		return history.Allowed
	}
	return history.Conditional
}
