package proxy_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAssumedRelationshipsArePassedOn(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		const assumed = "doc:1#viewer@user:ana"
		w.saveKeys("sso read-only,assume sso\n")
		time.Sleep(10 * time.Second)
		sso, ctx := w.proxy.Client("sso"), metadata.AppendToOutgoingContext(w.Context(), wire.AssumeHeader, testcluster.Assumed(assumed))
		if reply := must.Get(sso.CheckPermission(ctx, view(1))); reply.Permissionship != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
			w.Errorf("the check gives %v", reply)
		}
		w.check(1)
		for doc, want := range map[int]error{1: nil, 3: io.EOF} {
			stream := must.Get(sso.LookupSubjects(ctx, &v1.LookupSubjectsRequest{Resource: view(doc).Resource, Permission: "view", SubjectObjectType: "user"}))
			if _, err := stream.Recv(); !errors.Is(err, want) {
				w.Errorf("the lookup of %d gives %v", doc, err)
			}
		}

		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return w.proxy.Dial(ctx, addr) }}
		request := must.Get(http.NewRequestWithContext(w.Context(), http.MethodPost, "http://pemba/v1/permissions/subjects",
			strings.NewReader(`{"resource": {"objectType": "doc", "objectId": "1"}, "permission": "view", "subjectObjectType": "user"}`)))
		for header, want := range map[string]bool{assumed: true, "doc:3#viewer@user:ana": false} {
			request.Header, request.Body = http.Header{"Authorization": {"Bearer sso"}, "Pemba-Assume-Base64": {testcluster.Assumed(header)}}, must.Get(request.GetBody())
			reply, err := transport.RoundTrip(request.Clone(w.Context()))
			must.Do(err)
			text := string(must.Get(io.ReadAll(reply.Body)))
			if must.Do(reply.Body.Close()); reply.StatusCode != http.StatusOK || strings.Contains(text, `"ana"`) != want {
				w.Errorf("assuming %s, HTTP gives %d %s", header, reply.StatusCode, text)
			}
		}

		request = must.Get(http.NewRequestWithContext(w.Context(), http.MethodPost, "http://pemba/access/v1/evaluation",
			strings.NewReader(`{"resource": {"type": "doc", "id": "1"}, "action": {"name": "view"}, "subject": {"type": "user", "id": "ana"}}`)))
		request.Header = http.Header{"Authorization": {"Bearer sso"}, "Pemba-Assume-Base64": {testcluster.Assumed(assumed)}}
		reply, err := transport.RoundTrip(request)
		must.Do(err)
		text := string(must.Get(io.ReadAll(reply.Body)))
		if must.Do(reply.Body.Close()); !strings.Contains(text, `"decision":true`) {
			w.Errorf("AuthZEN gives %d %s", reply.StatusCode, text)
		}
	})
}
