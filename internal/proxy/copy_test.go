package proxy_test

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// expectCopyRefused copies the disks, revokes Ana's access behind the proxy's back, and lets a function
// see that through the proxy. It then starts the copy in the cluster's place.
func (w *world) expectCopyRefused(see func()) {
	node, voter := w.Nodes[0].CopyDisk(), w.Voters[0].CopyDisk()
	w.Nodes[0].Client().MustWrite(testcluster.Delete("doc:0#viewer@user:ana"))
	see()
	w.CrashAll()
	w.Nodes[0].Disk, w.Voters[0].Disk = node, voter
	w.Voters[0].Start()
	w.Nodes[0].Start()
	w.AwaitServing()
	time.Sleep(10 * time.Second)
	if reply, err := w.client.CheckPermission(w.Context(), view(0)); err == nil || !strings.Contains(err.Error(), "pemba promote") {
		w.Errorf("the copy gave %v, %v", reply.GetPermissionship(), err)
	}
}

const firstDoc = `"resource": {"objectType": "doc", "objectId": "0"}, "permission": "view"`

func TestWhatAWatchOverHTTPHasShownIsNotUndoneByACopy(t *testing.T) {
	for name, c := range map[string]struct{ path, body, revoked string }{
		"Watch":  {"/v1/watch", `{"optionalUpdateKinds": ["WATCH_KIND_INCLUDE_RELATIONSHIP_UPDATES", "WATCH_KIND_INCLUDE_CHECKPOINTS"]}`, "OPERATION_DELETE"},
		"checks": {"/v1/permissions/watch", `{"items": [{` + firstDoc + `, "subject": {"object": {"objectType": "user", "objectId": "ana"}}}]}`, "NO_PERMISSION"},
	} {
		t.Run(name, func(t *testing.T) {
			overEachHTTP(t, func(w *world, post post) {
				reply, err := post(c.path, c.body)
				must.Do(err)
				defer reply.Body.Close()
				lines := bufio.NewReader(reply.Body)
				must.Get(lines.ReadString('\n'))
				time.Sleep(time.Second) // The copy has that line's token.
				w.expectCopyRefused(func() {
					for !strings.Contains(must.Get(lines.ReadString('\n')), c.revoked) {
						continue
					}
				})
			})
		})
	}
}

func TestWhatAnEmptyReplyHasShownIsNotUndoneByACopy(t *testing.T) {
	const latest = `"consistency": {"fullyConsistent": true}`
	for path, body := range map[string]string{
		"/v1/relationships/read":   `{` + latest + `, "relationshipFilter": {"resourceType": "doc", "optionalResourceId": "0"}}`,
		"/v1/permissions/subjects": `{` + latest + `, ` + firstDoc + `, "subjectObjectType": "user"}`,
	} {
		t.Run(path, func(t *testing.T) {
			simulate(t, testcluster.Options{}, "", func(w *world) {
				w.expectCopyRefused(func() {
					if code, text := w.fetch(w.proxy.Dial, path, testcluster.Key, body); code != http.StatusOK || text != "" {
						w.Fatal(code, text)
					}
				})
			})
		})
	}
	t.Run("gRPC", func(t *testing.T) {
		simulate(t, testcluster.Options{}, "", func(w *world) {
			w.expectCopyRefused(func() {
				request := &v1.ReadRelationshipsRequest{Consistency: wire.Latest(), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: "0"}}
				if _, err := must.Get(w.client.ReadRelationships(w.Context(), request)).Recv(); !errors.Is(err, io.EOF) {
					w.Fatal(err)
				}
			})
		})
	})
}
