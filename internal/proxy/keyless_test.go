package proxy_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

func TestAClientWhoseKeyHasLapsedStillTellsAnOldCopyFromItsCluster(t *testing.T) {
	// Each returns a function that makes a call under a key.
	callers := map[string]func(*world) func(ctx context.Context, key string) error{
		"proxy": func(w *world) func(context.Context, string) error {
			proxy := w.StartProxy("idle", w.Nodes[0], "")
			return func(ctx context.Context, key string) error {
				_, err := proxy.Client(key).CheckPermission(ctx, view(0))
				return err
			}
		},
		"Go client": func(w *world) func(context.Context, string) error {
			file := filepath.Join(w.TempDir(), "key")
			must.Do(os.WriteFile(file, []byte("first"), 0o600))
			c := must.Get(client.New(client.Config{Endpoints: []string{"node:1"}, KeyFile: file, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(w.Nodes[0].Dial)}}))
			w.Cleanup(c.Close)
			return func(ctx context.Context, key string) error {
				must.Do(os.WriteFile(file, []byte(key), 0o600))
				time.Sleep(2 * time.Second)
				_, err := v1.NewPermissionsServiceClient(c).CheckPermission(ctx, view(0))
				return err
			}
		},
	}
	for name, connect := range callers {
		for _, then := range []string{"the cluster restarts", "an old copy starts", "an old copy of the restarted cluster starts"} {
			t.Run(name+"/"+then, func(t *testing.T) {
				simulate(t, testcluster.Options{}, "", func(w *world) {
					w.saveKeys("job check first\n")
					time.Sleep(2 * time.Second)
					call := connect(w)
					must.Do(call(w.Context(), "first"))
					w.saveKeys("job check second\n")
					time.Sleep(30 * time.Second)

					copyDisks := func() (startCopy func()) {
						node, voter := w.Nodes[0].CopyDisk(), w.Voters[0].CopyDisk()
						return func() {
							w.CrashAll()
							w.Nodes[0].Disk, w.Voters[0].Disk = node, voter
							w.Voters[0].Start()
							w.Nodes[0].Start()
							w.AwaitServing()
						}
					}
					if then != "an old copy starts" {
						copyDisks()()
						time.Sleep(30 * time.Second)
					}
					start := copyDisks()
					w.Nodes[0].Client().MustWrite(testcluster.Delete("doc:0#viewer@user:ana"))
					time.Sleep(30 * time.Second)
					if then == "the cluster restarts" {
						start = copyDisks()
					}
					start()
					time.Sleep(30 * time.Second)

					ctx, cancel := context.WithTimeout(w.Context(), 8*time.Second)
					defer cancel()
					switch err := call(ctx, "second"); {
					case then == "the cluster restarts":
						must.Do(err)
					case err == nil || !strings.Contains(err.Error(), "pemba promote"):
						w.Errorf("the call gave %v", err)
					}
				})
			})
		}
	}
}

func TestAStrangerIsNotGreeted(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		var header metadata.MD
		for range 2 { // The second shows the node's own proof.
			proof := strings.Join(header[checkstream.ProofHeader], "")
			ctx := metadata.AppendToOutgoingContext(w.Context(), checkstream.ChallengeHeader, "guess", checkstream.ProofHeader, proof)
			must.Get(healthpb.NewHealthClient(w.Nodes[0].Client().Conn).Check(ctx, &healthpb.HealthCheckRequest{}, grpc.Header(&header)))
			if len(header[checkstream.ProofHeader]) == 0 || len(header[checkstream.NewestHeader])+len(header[checkstream.IDHeader]) > 0 {
				w.Errorf("the headers are %v", header)
			}
		}
	})
}
