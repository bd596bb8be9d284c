package client_test

import (
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/lostreply"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAWriteIsDeniedOnlyIfANodeHasRefusedEveryTry(t *testing.T) {
	lostreply.Run(t, func(t *testing.T, _ *testcluster.Cluster, dial lostreply.Dial) error {
		c := must.Get(client.New(client.Config{Endpoints: []string{"relay:1"}, Key: testcluster.Key, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}}))
		defer c.Close()
		_, err := v1.NewSchemaServiceClient(c).WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: lostreply.Schema})
		return err
	})
}

func TestAWriteThatCannotBeSentIsRefusedAtOnce(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *client.Client) {
		garbled := sharing(t)
		garbled.Updates[0].Relationship.Resource.ObjectId = "\xff"
		if _, err := c.Write(t.Context(), garbled); status.Code(err) != codes.InvalidArgument {
			t.Errorf("with an id that is not UTF-8: %v", err)
		}
		if _, err := c.Write(client.WithIdempotencyKey(t.Context(), "né"), sharing(t)); status.Code(err) != codes.InvalidArgument {
			t.Errorf("with a key that is not ASCII: %v", err)
		}
		unknown := sharing(t)
		unknown.Updates[0].Relationship.Relation = "unknown"
		if _, err := c.Write(metadata.AppendToOutgoingContext(t.Context(), "x-request-id", ""), unknown); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("with a request id that a node would not repeat: %v", err)
		}
	})
}
