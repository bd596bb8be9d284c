package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// lostTime is how long one node's clock has stood still. A simulation has one clock, so it is added to the readings that the client sends.
type lostTime struct {
	atomic.Int64
	target string
}

func (l *lostTime) concerns(conn *grpc.ClientConn) bool {
	return strings.Contains(conn.Target(), l.target)
}

func (l *lostTime) inHeader(ctx context.Context, conn *grpc.ClientConn) context.Context {
	if !l.concerns(conn) {
		return ctx
	}
	md, _ := metadata.FromOutgoingContext(ctx)
	for _, reading := range md.Get(checkstream.ClockHeader) {
		md.Set(checkstream.ClockHeader, checkstream.ParseClock(reading).Add(time.Duration(l.Load())).String())
	}
	return metadata.NewOutgoingContext(ctx, md)
}

func (l *lostTime) unary(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return invoke(l.inHeader(ctx, conn), method, request, reply, conn, options...)
}

func (l *lostTime) stream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(l.inHeader(ctx, conn), desc, conn, method, options...)
	if err != nil || method != checkstream.Method || !l.concerns(conn) || l.Load() > 0 {
		return stream, err
	}
	return streamFromBefore{stream, l}, nil
}

type streamFromBefore struct {
	grpc.ClientStream
	lost *lostTime
}

func (s streamFromBefore) SendMsg(m any) error {
	millis, queries, err := checkstream.CutClock(string(m.(*wrapperspb.BytesValue).GetValue()))
	must.Do(err)
	reading := checkstream.Clock{Millis: millis}.Add(time.Duration(s.lost.Load()))
	return s.ClientStream.SendMsg(wrapperspb.Bytes(append(checkstream.AppendClock(nil, reading), queries...)))
}

// waysToAsk each report whether Ana may view the first document.
var waysToAsk = map[string]func(context.Context, *client.Client) bool{
	"a gathered check": func(ctx context.Context, c *client.Client) bool { return must.Get(c.Check(ctx, view(0))).Allowed },
	"a standard check": func(ctx context.Context, c *client.Client) bool {
		reply := must.Get(v1.NewPermissionsServiceClient(c).CheckPermission(ctx, &v1.CheckPermissionRequest{
			Resource: wire.Object(tuple.Object(view(0).Resource)), Permission: "view", Subject: wire.Subject(tuple.Subject{Object: tuple.Object(view(0).Subject)}),
		}))
		return reply.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION
	},
	"a read": func(ctx context.Context, c *client.Client) bool { return must.Get(countRows(ctx, c)) > docs/2 },
}

func TestANodeWhoseClockStoodStillIsNotBelievedUntilItHasCaughtUp(t *testing.T) {
	for name, anaViews := range waysToAsk {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, unaware *client.Client) {
				frozen, lost := cluster.Nodes[0], &lostTime{target: cluster.Nodes[0].API}
				c := connect(t, cluster, frozen, testcluster.Key, grpc.WithUnaryInterceptor(lost.unary), grpc.WithStreamInterceptor(lost.stream))
				time.Sleep(3 * time.Second)

				// It wakes with a proof that seems recent, and has yet to hear of a revocation.
				for _, v := range cluster.Voters {
					cluster.Network.Cut(v.Name, frozen.Name)
				}
				revoked := cluster.Nodes[1].Client().MustWrite(testcluster.Delete(anaViews0))
				for _, sound := range cluster.Nodes[1:] { // Once these have it, only the frozen node can allow.
					if sound.Client().MustAllow(wire.AtLeast(revoked), anaViews0) {
						t.Fatalf("%s missed the revocation", sound.Name)
					}
				}
				lost.Store(int64(time.Minute))
				for range 10 {
					if anaViews(t.Context(), c) {
						t.Fatal("the client believed the node")
					}
					time.Sleep(100 * time.Millisecond)
				}
				if !anaViews(t.Context(), unaware) {
					t.Fatal("the node was not stale")
				}

				for _, v := range cluster.Voters {
					cluster.Network.Heal(v.Name, frozen.Name)
				}
				time.Sleep(8 * time.Second)
				before := frozen.Answered()
				if must.Get(c.Check(t.Context(), view(0))).Allowed || frozen.Answered() == before {
					t.Error("the node is not in use again")
				}
			})
		})
	}
}
