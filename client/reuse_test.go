package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestTheAnswerToAnAbandonedCheckReachesNoOther(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		cluster.Network.Delay(cluster.Nodes[0].Name, "client", 2*time.Millisecond)
		for range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			_, err := c.Check(ctx, view(0))
			cancel()
			if err == nil {
				t.Fatal("the check that is allowed was not abandoned")
			}
			if must.Get(c.Check(t.Context(), view(1))).Allowed {
				t.Fatal("the next check was given its answer")
			}
		}
	})
}

// keepingStream notes each message that is sent, and what it held then.
type keepingStream struct {
	grpc.ClientStream
	sent *sync.Map
}

func (s keepingStream) SendMsg(message any) error {
	if bytes, ok := message.(*wrapperspb.BytesValue); ok {
		s.sent.Store(bytes, string(bytes.GetValue()))
	}
	return s.ClientStream.SendMsg(message)
}

func TestAnInterceptorMayKeepMessages(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		var sent sync.Map
		keep := func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, options...)
			return keepingStream{stream, &sent}, err
		}
		c := connect(t, cluster, cluster.Nodes[0], testcluster.Key, grpc.WithStreamInterceptor(keep))
		for doc := range docs {
			must.Get(c.Check(t.Context(), view(doc)))
		}
		messages := 0
		for message, was := range sent.Range {
			messages++
			if is := string(message.(*wrapperspb.BytesValue).GetValue()); is != was {
				t.Fatalf("%q has become %q", was, is)
			}
		}
		if messages < docs {
			t.Errorf("the interceptor saw %d messages", messages)
		}
	})
}
