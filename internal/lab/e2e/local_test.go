package e2e

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/authzed/authzed-go/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestOfficialClientsCrossRegions(t *testing.T) {
	t.Parallel()
	base := strconv.Itoa(freePorts(t))
	running, manifest := startLocal(t, t.TempDir(), "--regions", "3", "--base-port", base)
	here, there := manifest.APIs("us-east")[0], manifest.APIs("eu-west")[1]

	t.Run("authzed-go", func(t *testing.T) {
		dial := func(address string) *authzed.Client {
			client, err := authzed.NewClient(address,
				grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(wire.Bearer(testcluster.Key)))
			must(t, err)
			t.Cleanup(func() { client.Close() })
			return client
		}
		writer, reader := dial(here), dial(there)
		_, err := writer.WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: smallSchema})
		must(t, err)
		updates, err := wire.Updates(testcluster.Touch(viewer(1, 1)))
		must(t, err)
		written, err := writer.WriteRelationships(t.Context(), &v1.WriteRelationshipsRequest{Updates: updates})
		must(t, err)
		r := updates[0].Relationship
		reply, err := reader.CheckPermission(t.Context(), &v1.CheckPermissionRequest{
			Consistency: wire.AtLeast(written.WrittenAt), Resource: r.Resource, Permission: r.Relation, Subject: r.Subject,
		})
		if reply.GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
			t.Errorf("the check gave %v, %v", reply, err)
		}
	})

	t.Run("zed", func(t *testing.T) {
		if _, err := exec.LookPath("zed"); err != nil {
			t.Skip("zed is not installed")
		}
		home := t.TempDir()
		zed := func(address string, args ...string) string {
			cmd := exec.Command("zed", append(args, "--endpoint", address, "--token", testcluster.Key, "--insecure", "--skip-version-check")...)
			cmd.Env = append(os.Environ(), "HOME="+home, "XDG_CONFIG_HOME="+home)
			output, err := cmd.CombinedOutput()
			if err != nil {
				t.Fatalf("zed %v: %v\n%s", args, err, output)
			}
			return strings.TrimSpace(string(output))
		}
		file := filepath.Join(home, "schema.zed")
		must(t, os.WriteFile(file, []byte(smallSchema+"\ndefinition folder { relation owner: user }"), 0o600))
		zed(here, "schema", "write", file)
		token := zed(here, "relationship", "create", "folder:f", "owner", "user:ana")
		for user, want := range map[string]string{"user:ana": "true", "user:bob": "false"} {
			if got := zed(there, "permission", "check", "folder:f", "owner", user, "--consistency-at-least", token); got != want {
				t.Errorf("for %s zed printed %q, want %q", user, got, want)
			}
		}
	})

	t.Run("a killed node restarts from its command", func(t *testing.T) {
		victim := manifest.Nodes[len(manifest.Nodes)-1]
		client := testcluster.Connect(t, victim.API, testcluster.Key)
		ended := watchExit(t, victim.PID)
		must(t, syscall.Kill(victim.PID, syscall.SIGKILL))
		running.await("the node was gone", ended)
		token := testcluster.Connect(t, here, testcluster.Key).MustWrite(testcluster.Touch(viewer(2, 2)))
		startCommand(t, victim.Command).awaitServing(client)
		if !client.MustAllow(wire.AtLeast(token), viewer(2, 2)) {
			t.Error("the node missed a write made while it was down")
		}
	})
}

func TestDemo(t *testing.T) {
	t.Parallel()
	output, code := start(t, "demo", "--base-port", strconv.Itoa(freePorts(t))).wait()
	if code != 0 || strings.Count(output, "allowed") != 1 || strings.Count(output, "denied") != 3 || !strings.Contains(output, "pemba local") {
		t.Errorf("exit code %d", code)
	}
}

func TestALocalClusterStartsAgainAfterALeave(t *testing.T) {
	t.Parallel()
	dir, base := t.TempDir(), strconv.Itoa(freePorts(t))
	running, before := startLocal(t, dir, "--regions", "1", "--nodes", "2", "--cells", "2", "--base-port", base)
	leaver := before.Nodes[len(before.Nodes)-1]
	if output, code := start(t, "leave", leaver.Name, "--config", leaver.Command[3]).wait(); code != 0 {
		t.Fatal(output)
	}
	running.signal(syscall.SIGINT)

	_, after := startLocal(t, dir, "--base-port", base)
	if len(after.Nodes) != len(before.Nodes)-1 {
		t.Errorf("the cluster has %v", after.Nodes)
	}
	testcluster.Connect(t, after.APIs(leaver.Region)[0], testcluster.Key).MustWriteSchema(smallSchema)
}

func TestALocalClusterResumesOnOtherPorts(t *testing.T) {
	t.Parallel()
	dir, base := t.TempDir(), freePorts(t)
	running, before := startLocal(t, dir, "--regions", "3", "--nodes", "1", "--base-port", strconv.Itoa(base))
	region := before.Nodes[0].Region
	client := testcluster.Connect(t, before.APIs(region)[0], testcluster.Key)
	client.MustWriteSchema(smallSchema)
	client.MustWrite(testcluster.Touch(viewer(1, 1)))
	running.signal(syscall.SIGINT)

	// Two of the voters now have an address that was another's.
	_, after := startLocal(t, dir, "--base-port", strconv.Itoa(base+1))
	newest := &v1.Consistency{Requirement: &v1.Consistency_FullyConsistent{FullyConsistent: true}}
	if !testcluster.Connect(t, after.APIs(region)[0], testcluster.Key).MustAllow(newest, viewer(1, 1)) {
		t.Error("the write is gone")
	}
}

func TestALocalClusterResumesOnACopyOfItsFolder(t *testing.T) {
	t.Parallel()
	dir, copied, base := t.TempDir(), filepath.Join(t.TempDir(), "copy"), strconv.Itoa(freePorts(t))
	running, before := startLocal(t, dir, "--regions", "1", "--nodes", "1", "--cells", "1", "--base-port", base)
	region := before.Nodes[0].Region
	client := testcluster.Connect(t, before.APIs(region)[0], testcluster.Key)
	client.MustWriteSchema(smallSchema)
	client.MustWrite(testcluster.Touch(viewer(1, 1)))
	running.signal(syscall.SIGINT)
	must(t, os.CopyFS(copied, os.DirFS(dir)))

	_, after := startLocal(t, copied, "--base-port", base)
	newest := &v1.Consistency{Requirement: &v1.Consistency_FullyConsistent{FullyConsistent: true}}
	if !testcluster.Connect(t, after.APIs(region)[0], testcluster.Key).MustAllow(newest, viewer(1, 1)) {
		t.Error("the write is gone")
	}
}

// A listener stands for a process that has been killed, and has yet to end.
func TestALocalClusterWaitsForItsLastRunToEnd(t *testing.T) {
	t.Parallel()
	const clientPort, peerPort, voterPort = 0, 495, 990
	base, dir := freePorts(t), t.TempDir()
	runOnce := func() {
		running, _ := startLocal(t, dir, "--regions", "1", "--nodes", "1", "--cells", "1", "--base-port", strconv.Itoa(base))
		running.signal(syscall.SIGINT)
	}
	runOnce()
	for _, offset := range []int{clientPort, peerPort, voterPort} {
		dying, err := net.Listen("tcp", loopback(base+offset))
		must(t, err)
		t.Cleanup(func() { dying.Close() })
		go func() {
			if conn, err := dying.Accept(); err == nil {
				conn.Close()
				time.Sleep(300 * time.Millisecond)
				dying.Close()
			}
		}()
		runOnce()
	}
}
