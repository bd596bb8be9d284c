package api_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// listedFilters returns the filters of each entry that an audit lists.
func listedFilters(t *testing.T, c *testcluster.Client, request trail.Request) (filters []string, _ error) {
	stream := must.Get(c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, trail.ListMethod))
	_, _ = stream.SendMsg(must.Get(loading.Encode(request))), stream.CloseSend()
	for {
		entry, err := loading.Receive[trail.Entry](stream.RecvMsg)
		if errors.Is(err, io.EOF) {
			return filters, nil
		}
		if err != nil {
			return filters, err
		}
		filters = append(filters, entry.Filter)
	}
}

func TestTheTrailShowsALimitedKeyNoFilterOfAnotherType(t *testing.T) {
	withTenants(t, func(t *testing.T, p *testcluster.Process, save func(string)) {
		save("auditor audit:docs/* auditor\n")
		admin, auditor := p.Client(), connectAs(t, p, "auditor")
		admin.MustWriteSchema(tenants + "\ndefinition layoff { relation candidate: user | layoff }")
		time.Sleep(5 * time.Second)
		const berlin = `{"objectType": "layoff", "objectId": "berlin"}`
		docs := trail.Request{Since: time.Now(), Object: "docs/doc"}
		must.Get(goClientOf(t, p, testcluster.Key).Change(t.Context(), changeOf(onlyBoViews+`, "deleteObjects": [`+berlin+`]`)))
		for _, filter := range []string{
			`{"optionalRelation": "candidate", "optionalSubjectFilter": {"subjectType": "user", "optionalSubjectId": "bo"}}`,
			`{"optionalSubjectFilter": {"subjectType": "user", "optionalSubjectId": "bo"}}`,
		} {
			must.Get(callJSON(t.Context(), admin, "PermissionsService.DeleteRelationships", `{"relationshipFilter": `+filter+`}`))
		}
		for _, docs.Subject = range []string{"", "user:bo"} {
			wantSame(t, must.Get(listedFilters(t, auditor, docs)), []string{"docs/doc:plan#viewer@?:?", "?:?#?@user:bo"})
		}
		if all := must.Get(listedFilters(t, admin, docs)); len(all) != 3 || !strings.Contains(all[0], "layoff:berlin") {
			t.Errorf("a key for all types is shown %q", all)
		}
		docs.Subject = "layoff:berlin"
		if found, err := listedFilters(t, auditor, docs); err == nil || len(found) > 0 {
			t.Errorf("a guess at another type's object gave %q and %v", found, err)
		}
	})
}
