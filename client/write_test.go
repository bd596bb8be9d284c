package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const share = "doc:plan#viewer@user:ana"

func sharing(t *testing.T) *v1.WriteRelationshipsRequest {
	updates, err := wire.Updates(testcluster.Touch(share))
	if err != nil {
		t.Fatal(err)
	}
	return &v1.WriteRelationshipsRequest{Updates: updates}
}

func TestAWriteWhoseAnswerIsLostIsRetriedAndAppliedOnce(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		home, admin := cluster.Nodes[0], cluster.Nodes[1].Client()
		cluster.Network.Cut(home.Name, "client")
		defer cluster.Network.Heal(home.Name, "client")
		revoked := make(chan *v1.ZedToken, 1)
		time.AfterFunc(time.Second, func() {
			if !admin.MustAllow(wire.Latest(), share) {
				t.Error("the first try was not saved")
			}
			revoked <- admin.MustWrite(testcluster.Delete(share))
		})
		token, err := c.Write(t.Context(), sharing(t))
		if err != nil {
			t.Fatal(err)
		}
		if revocation := client.Token((<-revoked).GetToken()); client.Newer(token, revocation) != revocation || admin.MustAllow(wire.Latest(), share) {
			t.Error("the retry undid the revocation")
		}
	})
}

func TestAWriteIsRetriedOnlyWithinTheWindow(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		cluster.Voters[0].Stop()
		began := time.Now()
		if _, err := c.Write(t.Context(), sharing(t)); status.Code(err) != codes.Unavailable || time.Since(began) < time.Minute || time.Since(began) > 2*time.Minute {
			t.Errorf("after %v of simulated time: %v", time.Since(began), err)
		}
	})
}

func TestACallersKeyIsKept(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *client.Client) {
		ctx := client.WithIdempotencyKey(t.Context(), "job-1")
		first, _ := c.Write(ctx, sharing(t))
		again, _ := c.Write(ctx, sharing(t))
		if other, err := c.Write(t.Context(), sharing(t)); err != nil || first == "" || again != first || other == first {
			t.Errorf("with one key %q and %q, and without %q (%v)", first, again, other, err)
		}
	})
}

func TestAWriteThatWasSavedIsNeverSaidNotToBe(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		for _, later := range []codes.Code{codes.Unavailable, codes.Aborted, codes.Internal} {
			saved := false
			loseTheAnswer := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
				if saved {
					return status.Error(later, "nothing was written: this node could not catch up with the log")
				}
				saved = invoke(ctx, method, req, reply, conn, options...) == nil
				return status.Error(codes.Unavailable, "the connection broke")
			}
			c := connect(t, cluster, cluster.Nodes[0], testcluster.Key, grpc.WithUnaryInterceptor(loseTheAnswer))
			if _, err := c.Write(t.Context(), sharing(t)); !saved || status.Code(err) != codes.Unavailable || strings.Contains(err.Error(), "nothing was written") {
				t.Errorf("after a later %v: %v", later, err)
			}
		}
	})
}
