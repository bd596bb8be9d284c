package client_test

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const mayBeSaved = "may or may not be saved"

// heldTry is a client's first standard call, which the network holds back while the client is told that it broke.
type heldTry struct {
	headers metadata.MD
	method  string
	request any
}

func (h *heldTry) intercept(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if h.request != nil {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	h.headers, _ = metadata.FromOutgoingContext(ctx)
	h.method, h.request = method, request
	return status.Error(codes.Unavailable, "the connection broke")
}

func (h *heldTry) deliver(ctx context.Context, to *testcluster.Client) error {
	return to.Conn.Invoke(metadata.NewOutgoingContext(ctx, h.headers), h.method, h.request, &v1.WriteRelationshipsResponse{})
}

func TestARefusalDoesNotSpeakForAnEarlierTry(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, plain *client.Client) {
		admin, create := cluster.Nodes[0].Client(), sharing(t)
		create.Updates[0].Operation = v1.RelationshipUpdate_OPERATION_CREATE
		admin.MustWrite(testcluster.Touch(share))
		if _, err := plain.Write(t.Context(), create); status.Code(err) != codes.AlreadyExists {
			t.Errorf("an only try: %v", err)
		}
		var held heldTry
		_, err := connect(t, cluster, cluster.Nodes[0], testcluster.Key, grpc.WithUnaryInterceptor(held.intercept)).Write(t.Context(), create)
		admin.MustWrite(testcluster.Delete(share))
		saved := held.deliver(t.Context(), admin) == nil
		if err == nil || saved && (status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), mayBeSaved)) {
			t.Errorf("the first try was saved after the caller got: %v", err)
		}
	})
}

func TestATryCannotOutliveItsKey(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		admin, guarded := cluster.Nodes[0].Client(), sharing(t)
		guarded.OptionalPreconditions = []*v1.Precondition{{Operation: v1.Precondition_OPERATION_MUST_MATCH, Filter: &v1.RelationshipFilter{ResourceType: "doc"}}}
		for _, request := range []*v1.WriteRelationshipsRequest{sharing(t), guarded} { // A node has a path for each.
			var held heldTry
			c := connect(t, cluster, cluster.Nodes[0], testcluster.Key, grpc.WithUnaryInterceptor(held.intercept))
			if _, err := c.Write(t.Context(), request); err != nil {
				t.Fatal(err)
			}
			admin.MustWrite(testcluster.Delete(share))
			time.Sleep(2 * time.Minute)
			held.headers.Set(wire.IdempotencyKey, "one that the log does not know")
			if err := held.deliver(t.Context(), admin); status.Code(err) != codes.DeadlineExceeded || admin.MustAllow(wire.Latest(), share) {
				t.Errorf("the late try undid the revocation: %v", err)
			}
			if _, err := c.Write(t.Context(), request); err != nil {
				t.Errorf("a new write on a link of that age: %v", err)
			}
		}
	})
}

func TestADeletionInRoundsEndsUnderOneKeyAndIsReplayed(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		request := &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}, OptionalLimit: 8, OptionalAllowPartialDeletions: true}
		job := func() (rounds int) {
			ctx := client.WithIdempotencyKey(t.Context(), "job")
			for partial := true; partial && rounds < 10; rounds++ {
				reply, err := v1.NewPermissionsServiceClient(c).DeleteRelationships(ctx, request)
				if err != nil {
					t.Fatal(err)
				}
				partial = reply.GetDeletionProgress() == v1.DeleteRelationshipsResponse_DELETION_PROGRESS_PARTIAL
			}
			return rounds
		}
		admin, first := cluster.Nodes[0].Client(), job()
		admin.MustWrite(testcluster.Touch(share))
		if again := job(); first != 3 || again != 3 || !admin.MustAllow(wire.Latest(), share) {
			t.Errorf("the job took %d rounds and then %d, or deleted a later grant", first, again)
		}
	})
}

func TestACancelledWriteSaysThatItMayBeSaved(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		cluster.Network.Delay(cluster.Nodes[0].Name, "client", 50*time.Millisecond)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(40*time.Millisecond, cancel)
		if _, err := c.Write(ctx, sharing(t)); status.Code(err) != codes.Canceled || !strings.Contains(err.Error(), mayBeSaved) {
			t.Errorf("cancelled on its way: %v", err)
		}
		if _, err := c.Write(ctx, sharing(t)); status.Code(err) != codes.Canceled || strings.Contains(err.Error(), mayBeSaved) {
			t.Errorf("cancelled before it was sent: %v", err)
		}
	})
}

// The log does not follow a lone voter's clock that jumps ahead, so its time is then an hour behind that of callers.
func TestWhileTheLogsTimeIsInDoubtOnlyTheClientsOwnLimitIsJudgedByIt(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		cluster.Voters[0].Skew.Store(int64(time.Hour))
		time.Sleep(10 * time.Second)
		passed := strconv.FormatInt(time.Now().Add(time.Hour-time.Second).UnixMicro(), 10)
		ctx, admin := metadata.AppendToOutgoingContext(t.Context(), wire.NotAfterHeader, passed), cluster.Nodes[0].Client()
		_, direct := admin.WriteRelationships(ctx, sharing(t))
		if _, routed := c.Write(ctx, sharing(t)); direct == nil || routed == nil || admin.MustAllow(wire.Latest(), share) {
			t.Errorf("a write whose limit had passed gave %v, and through the client %v", direct, routed)
		}
		if _, err := c.Write(t.Context(), sharing(t)); err != nil {
			t.Errorf("a write with no limit of the caller's gave %v", err)
		}
	})
}
