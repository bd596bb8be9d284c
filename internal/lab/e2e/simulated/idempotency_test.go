package simulated

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func withKey(ctx context.Context, key string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "idempotency-key", key)
}

func TestARetriedShareDoesNotUndoARevocation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const share = "doc:plan#viewer@user:ana"
		cluster := testcluster.Start(t, testcluster.Options{Regions: 3, Delays: true})
		near, far := cluster.Nodes[0].Client(), cluster.Nodes[2].Client()
		near.MustWriteSchema(testcluster.LedgerSchema)
		tokens := make([]*v1.ZedToken, 4)
		var tries sync.WaitGroup
		for i := range tokens {
			tries.Go(func() {
				tokens[i], _ = []*testcluster.Client{near, far}[i%2].Write(withKey(t.Context(), "share"), testcluster.Touch(share))
			})
		}
		tries.Wait()
		near.MustWrite(testcluster.Delete(share))

		cluster.CrashAll()
		for _, p := range cluster.Processes() {
			p.Start()
		}
		cluster.AwaitServing()
		retried, err := far.Write(withKey(t.Context(), "share"), testcluster.Touch(share), grpc.WaitForReady(true))
		for _, token := range tokens {
			if err != nil || token.GetToken() != retried.GetToken() {
				t.Errorf("one try got %v, and the last %v (%v)", token, retried, err)
			}
		}
		if far.MustAllow(wire.Latest(), share) {
			t.Error("the retry brought access back")
		}
	})
}

func TestARepeatGetsTheFirstResponseWhateverHasChanged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{}).Nodes[0].Client()
		docs := &v1.RelationshipFilter{ResourceType: "doc"}
		write := func(text string, operation v1.RelationshipUpdate_Operation, preconditions ...*v1.Precondition) func(context.Context) (proto.Message, error) {
			updates, _ := wire.Updates(testcluster.Touch(text))
			updates[0].Operation = operation
			return func(ctx context.Context) (proto.Message, error) {
				return c.WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: updates, OptionalPreconditions: preconditions})
			}
		}
		remove := func(limit uint32) func(context.Context) (proto.Message, error) {
			return func(ctx context.Context) (proto.Message, error) {
				return c.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: docs, OptionalLimit: limit, OptionalAllowPartialDeletions: true})
			}
		}
		calls := []func(context.Context) (proto.Message, error){
			func(ctx context.Context) (proto.Message, error) {
				return c.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: testcluster.LedgerSchema})
			},
			write("doc:a#viewer@user:ana", v1.RelationshipUpdate_OPERATION_TOUCH, &v1.Precondition{Operation: v1.Precondition_OPERATION_MUST_NOT_MATCH, Filter: docs}),
			write("doc:b#viewer@user:ana", v1.RelationshipUpdate_OPERATION_CREATE),
			write("doc:c#viewer@user:ana", v1.RelationshipUpdate_OPERATION_TOUCH),
			remove(2), remove(0),
		}
		var firsts []proto.Message
		repeatAll := func() {
			t.Helper()
			for i, first := range firsts {
				ctx := withKey(t.Context(), strings.Repeat("k", i+1))
				if again, err := calls[i](ctx); err != nil || !proto.Equal(again, first) {
					t.Fatalf("after %d calls, call %d gave %v (%v), and at first %v", len(firsts), i, again, err, first)
				}
				if _, err := calls[(i+1)%len(calls)](ctx); status.Code(err) != codes.InvalidArgument {
					t.Fatalf("another request with the key of call %d gave %v", i, err)
				}
			}
		}
		for i, call := range calls {
			first, err := call(withKey(t.Context(), strings.Repeat("k", i+1)))
			if err != nil {
				t.Fatal(err)
			}
			firsts = append(firsts, first)
			repeatAll()
		}
		if partial := firsts[4].(*v1.DeleteRelationshipsResponse); partial.GetRelationshipsDeletedCount() != 2 ||
			partial.GetDeletionProgress() != v1.DeleteRelationshipsResponse_DELETION_PROGRESS_PARTIAL {
			t.Errorf("the partial deletion gave %v", partial)
		}
		c.MustWriteSchema("definition user {}")
		time.Sleep(5*time.Minute - time.Second)
		repeatAll()

		if _, err := calls[2](withKey(t.Context(), "refused")); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("a new write that the schema forbids gave %v", err)
		}
		c.MustWriteSchema(testcluster.LedgerSchema)
		if _, err := calls[2](withKey(t.Context(), "refused")); err != nil {
			t.Errorf("a refusal used up its key: %v", err)
		}
		for _, ctx := range []context.Context{withKey(t.Context(), ""), withKey(t.Context(), strings.Repeat("k", 256)), withKey(withKey(t.Context(), "a"), "b")} {
			if _, err := calls[3](ctx); status.Code(err) != codes.InvalidArgument {
				t.Errorf("a malformed key gave %v", err)
			}
		}
	})
}

func TestClientsDoNotShareIdempotencyKeys(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(file, []byte("billing read-write other-secret\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		keys, err := auth.NewKeyring(testcluster.Key, file)
		if err != nil {
			t.Fatal(err)
		}
		p := testcluster.Start(t, testcluster.Options{Configure: func(c *node.Config) { c.Keys = keys }}).Nodes[0]
		one, other := p.Client(), testcluster.Connect(t, p.API, "other-secret", grpc.WithContextDialer(p.Dial))
		one.MustWriteSchema(testcluster.LedgerSchema)
		const share = "doc:plan#viewer@user:ana"
		for _, c := range []*testcluster.Client{one, other} {
			one.MustWrite(testcluster.Touch(share))
			if _, err := c.Write(withKey(t.Context(), "1"), testcluster.Delete(share)); err != nil || one.MustAllow(wire.Latest(), share) {
				t.Fatalf("a revocation was taken for another client's: %v", err)
			}
		}
	})
}
