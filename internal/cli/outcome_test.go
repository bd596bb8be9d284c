package cli

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/lostreply"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestASchemaIsDeniedOnlyIfANodeHasRefusedEveryTry(t *testing.T) {
	lostreply.Run(t, func(t *testing.T, _ *testcluster.Cluster, dial lostreply.Dial) error {
		flags := clientFlags{endpoint: "127.0.0.1:1", key: testcluster.Key}
		conn := must.Get(flags.dial(grpc.WithContextDialer(dial)))
		defer conn.Close()
		_, err := sendSchema(t.Context(), conn, lostreply.Schema)
		if status.Code(err) == codes.Unavailable && !strings.Contains(locateRefusal("schema.zed", status.Convert(err)).Error(), "may or may not be saved") {
			t.Errorf("the command does not tell of the doubt: %v", err)
		}
		return err
	})
}
