package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// withholding is a node that fails every request for changes.
type withholding struct {
	grpc.ClientConnInterface
	code codes.Code
}

func (w withholding) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if method == trail.FollowMethod {
		return nil, status.Error(w.code, "withheld")
	}
	return w.ClientConnInterface.NewStream(ctx, desc, method, options...)
}

func TestOneNodesRefusalCostsABackupNothing(t *testing.T) {
	for _, code := range []codes.Code{codes.OutOfRange, codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented} {
		t.Run(code.String(), func(t *testing.T) {
			withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
				f.settle()
				revoked := f.client.MustWrite(testcluster.Delete(viewers(1)...))
				f.client.MustWrite(testcluster.Delete(viewers(2)...))
				f.Nodes = slices.Insert(f.Nodes, 0, grpc.ClientConnInterface(withholding{f.Nodes[0], code}))
				f.follow()
				f.settle()
				f.restored(Until{Token: revoked.GetToken()}).want(viewers(20)[1:])
			})
		})
	}
}

func TestAFollowerEndsOnlyIfEveryNodeRefusesIt(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.settle()
		refusing := withholding{f.Nodes[0], codes.PermissionDenied}
		f.Nodes = []grpc.ClientConnInterface{refusing, withholding{f.Nodes[0], codes.Unavailable}}
		f.follow()
		f.settle()
		f.Nodes[1] = refusing
		f.follow()
		time.Sleep(2 * time.Second)
		if err := f.stop(); err == nil || !strings.Contains(err.Error(), "withheld") {
			f.Errorf("the follower ended with %v", err)
		}
	})
}

func TestAnOldNodeGivesNoBaseThoughItHadNoSchemaAtFirst(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f := &followed{fixture: through(t, cluster.Nodes[0], ""), dir: t.TempDir(), keep: time.Hour}
		f.Nodes[0] = hooked{f.Nodes[0], func(method string, call func() error) error {
			if method == loading.BackupMethod {
				return status.Error(codes.Unimplemented, "unknown method")
			}
			return call()
		}}
		f.follow()
		time.Sleep(time.Second)
		f.client.MustWriteSchema(testSchema)
		time.Sleep(2 * time.Second)
		if err := f.stop(); !errors.Is(err, errNoTime) || len(f.list().bases) > 0 {
			f.Errorf("the follower ended with %v, and has the bases %v", err, f.list().bases)
		}
	})
}
