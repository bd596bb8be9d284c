package api_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// rekeyed is a cluster whose key file changes.
type rekeyed struct {
	*testing.T
	*testcluster.Cluster
	admin *testcluster.Client
	file  string
}

func withKeyFile(t *testing.T, o testcluster.Options, keys string, test func(rekeyed)) {
	file := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(file, []byte(keys+"\n"), 0o600))
	o.Configure = func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, file)) }
	simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client) {
		admin.MustWriteSchema(documents + "\ndefinition note { relation viewer: user }")
		test(rekeyed{t, cluster, admin, file})
	})
}

func (r rekeyed) change(keys string) {
	must.Do(os.WriteFile(r.file, []byte(keys+"\n"), 0o600))
	time.Sleep(2 * time.Second)
}

func (r rekeyed) as(secret string) *testcluster.Client {
	return testcluster.Connect(r.T, r.Nodes[0].API, secret, grpc.WithContextDialer(r.Nodes[0].Dial))
}

func (r rekeyed) wantDenied(what string, err error) {
	r.Helper()
	if rows := everything(r.T, r.admin); status.Code(err) != codes.PermissionDenied || len(rows) > 0 {
		r.Errorf("%s gave %v, and left %d rows", what, err, len(rows))
	}
}

func touchRequest(text string) *v1.WriteRelationshipsRequest {
	return &v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{update(v1.RelationshipUpdate_OPERATION_TOUCH, text)}}
}

func TestACallThatIsKeptOpenIsJudgedByItsSecretAsThatIsNow(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "", func(r rekeyed) {
		for _, change := range [][2]string{
			{"job read-write old", ""},
			{"job read-write old", "job read-write new"},
			{"job check old", "job read-write new"},
			{"job read-write old", "job read-write:note old"},
		} {
			for method, request := range map[string]any{
				v1.PermissionsService_WriteRelationships_FullMethodName:  touchRequest(anaViews),
				v1.PermissionsService_DeleteRelationships_FullMethodName: &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}},
				v1.PermissionsService_CheckPermission_FullMethodName:     checkRequest(nil, anaMayView),
			} {
				r.change(change[0])
				call := must.Get(r.as("old").Conn.NewStream(r.Context(), &grpc.StreamDesc{}, method))
				time.Sleep(time.Second)
				r.change(change[1])
				_ = call.SendMsg(request) // The receive reports any failure.
				r.wantDenied(method+" after "+change[1], call.RecvMsg(new(v1.WriteRelationshipsResponse)))
			}
		}
	})
}

func TestAChangeThatWaitsForTheLogIsNotProposedForARemovedKey(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "job read-write secret", func(r rekeyed) {
		rows := []*v1.Relationship{relationship(anaViews)}
		job := loading.Client{Conn: r.as("secret").Conn}
		part := must.Get(job.Stage(r.Context(), func(send func([]*v1.Relationship) error) error { return send(rows) }))
		small := must.Get(proto.Marshal(&v1.ImportBulkRelationshipsRequest{Relationships: rows}))
		r.Voters[0].Stop()
		outcomes := make(chan error, 2)
		for _, commit := range []loading.Commit{{Load: part, Parts: []loading.ID{part}}, {Load: loading.ID{1}, Small: small}} {
			go func() {
				_, err := job.Commit(r.Context(), commit)
				outcomes <- err
			}()
		}
		time.Sleep(time.Second)
		r.change("")
		r.Voters[0].Start()
		r.wantDenied("one commit", <-outcomes)
		r.wantDenied("the other", <-outcomes)
	})
}

func TestAStreamCommitsNoRowOfATypeThatItsKeyHasLost(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "", func(r rekeyed) {
		importAcross := func(text string) error {
			r.change("job import:doc,note secret")
			stream := must.Get(r.as("secret").ImportBulkRelationships(r.Context()))
			must.Do(stream.Send(&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{relationship(text)}}))
			time.Sleep(time.Second)
			r.change("job import:note secret")
			_, err := stream.CloseAndRecv()
			return err
		}
		r.wantDenied("the import", importAcross(anaViews))
		if err := importAcross("note:plan#viewer@user:ana"); err != nil {
			r.Errorf("a stream that is still permitted gave %v", err)
		}
	})
}

func TestAPartIsCommittedAndAbandonedOnlyWithTheTypesThatStagedIt(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "docs import:doc docs\nnotes import:note notes", func(r rekeyed) {
		docs, notes := loading.Client{Conn: r.as("docs").Conn}, loading.Client{Conn: r.as("notes").Conn}
		part := must.Get(docs.Stage(r.Context(), func(send func([]*v1.Relationship) error) error {
			return send([]*v1.Relationship{relationship(anaViews)})
		}))
		commit := loading.Commit{Load: part, Parts: []loading.ID{part}}
		if outcome, err := notes.Commit(r.Context(), commit); err != nil || len(outcome.Lost) != 1 || outcome.Lost[0] != part {
			r.Errorf("another key's commit gave %+v and %v", outcome, err)
		}
		wantSame(r.T, everything(r.T, r.admin), nil)
		must.Do(notes.Keep(r.Context(), loading.Keep{Abandoned: commit.Parts}))
		time.Sleep(20 * time.Minute)
		must.Get(docs.Commit(r.Context(), commit))
		wantSame(r.T, everything(r.T, r.admin), []string{anaViews})
	})
}

func TestAQuietWatchEndsWhenItsKeyLosesTheType(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "job watch:doc secret", func(r rekeyed) {
		ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
		defer cancel()
		watch := must.Get(r.as("secret").Watch(ctx, &v1.WatchRequest{OptionalObjectTypes: []string{"doc"}}))
		must.Get(watch.Header())
		r.change("job watch:note secret")
		_, err := watch.Recv()
		r.wantDenied("the watch", err)
	})
}

func TestARetryAcrossARotationOfTheSecretIsNotAppliedAgain(t *testing.T) {
	withKeyFile(t, testcluster.Options{}, "job write old", func(r rekeyed) {
		keyed := metadata.AppendToOutgoingContext(r.Context(), wire.IdempotencyKey, "grant-1")
		first := must.Get(r.as("old").WriteRelationships(keyed, touchRequest(anaViews)))
		r.admin.MustWrite(testcluster.Delete(anaViews))
		r.change("job write old\njob write new")
		for _, secret := range []string{"old", "new"} {
			again, err := r.as(secret).WriteRelationships(keyed, touchRequest(anaViews))
			if again.GetWrittenAt().GetToken() != first.GetWrittenAt().GetToken() {
				r.Errorf("the retry with the %s secret gave %v and %v", secret, again, err)
			}
		}
		wantSame(r.T, everything(r.T, r.admin), nil)
	})
}

func TestAWatchRefusesACursorThatIsEmpty(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := must.Get(c.Watch(ctx, &v1.WatchRequest{OptionalStartCursor: &v1.ZedToken{}})).Recv()
		wantError(t, err, codes.InvalidArgument, "", "token")
	})
}
