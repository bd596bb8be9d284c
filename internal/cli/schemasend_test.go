package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// earlierNode knows nothing of conditional writes of the schema.
type earlierNode struct {
	grpc.ClientConnInterface
	answer error
	writes int
}

func (n *earlierNode) Invoke(_ context.Context, method string, _, _ any, _ ...grpc.CallOption) error {
	if method != v1.SchemaService_WriteSchema_FullMethodName {
		return n.answer
	}
	n.writes++
	return nil
}

func readAt(t *testing.T, token string) context.Context {
	return metadata.AppendToOutgoingContext(t.Context(), wire.SchemaReadAtHeader, token)
}

func TestAConditionalSchemaIsNotSentWhereItsConditionWouldBeIgnored(t *testing.T) {
	for _, answer := range []error{nil, status.Error(codes.Unimplemented, "unknown method")} {
		old := &earlierNode{answer: answer}
		if _, err := sendSchema(readAt(t, "token"), old, ""); !errors.Is(err, router.ErrConditionIgnored) || old.writes > 0 {
			t.Errorf("after %v: %d writes, and %v", answer, old.writes, err)
		}
		if _, err := sendSchema(t.Context(), old, ""); err != nil || old.writes != 1 {
			t.Errorf("without one: %d writes, and %v", old.writes, err)
		}
	}
}

func TestTheCommandWritesASchemaConditionallyAtTheLeastRate(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(keys, []byte("deploy write-schema,rate=1 limited\n"), 0o600))
	options := testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keys)) }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		written := cluster.Nodes[0].Client().MustWriteSchema("definition user {}")
		limited := testcluster.Connect(t, cluster.Nodes[0].API, "limited", grpc.WithContextDialer(cluster.Nodes[0].Dial))
		if _, err := sendSchema(readAt(t, written.GetToken()), limited.Conn, "definition robot {}"); err != nil {
			t.Error(err)
		}
	})
}
