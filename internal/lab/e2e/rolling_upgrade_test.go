package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/cluster/status"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/chaos"
	"quillhouse.example/pemba/internal/lab/chaos/nemesis"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/wire"
)

// TestRollingUpgrade follows CHANGELOG.md and docs/operating.md, under the load and the judges of pemba chaos.
func TestRollingUpgrade(t *testing.T) {
	if *release == "" {
		t.Skip("it needs -release, the path of the last release's binary")
	}
	dir := t.TempDir()
	u := &upgrade{T: t, running: map[string]*program{}}
	_, u.Manifest = startLocalOf(t, *release, filepath.Join(dir, "cluster"),
		"--regions", "3", "--nodes", "4", "--cells", "2", "--threads", "2", "--base-port", strconv.Itoa(freePorts(t)))
	t.Cleanup(u.printLogs)
	var err error
	u.trial, err = chaos.Open(t.Context(), chaos.Config{
		Seed: 1, Length: 90 * time.Second, Tuples: 100_000, Rate: 200, WriteRate: 20, Progress: t.Output(),
	}, u.Manifest, testcluster.Key, grpc.WithStreamInterceptor(excuseOldWatches))
	must(t, err)
	defer u.trial.Close()

	backup, backedUp := filepath.Join(dir, "backup"), u.takeSnapshot()
	u.run(*release, "backup", backup, "--endpoint", u.trial.Target.Nodes[0].Addr)
	snapshots := []snapshot{backedUp}
	report, err := u.trial.Drive(t.Context(), func(ctx context.Context, origin time.Time) ([]nemesis.Episode, error) {
		// The load waits for this goroutine, which a failed step would end.
		t.Run("steps", func(t *testing.T) {
			outer := u.T
			defer func() { u.T = outer }()
			u.T, u.owner = t, outer
			time.Sleep(5 * time.Second)
			u.trial.Witness.Import(ctx, u.trial.Target.Nodes[0])
			snapshots = append(snapshots, u.takeSnapshot())
			u.roll(ctx)
			t.Logf("the upgrade ended %v into the load", time.Since(origin).Round(time.Second))
		})
		return nil, nil
	})
	report.Print(t.Output())
	if must(t, err); len(report.Broken()) > 0 || report.Bench.Compared() == 0 || report.Witness.Logged == 0 {
		t.Error("the record breaks a promise, or is empty")
	}
	for _, node := range u.trial.Target.Nodes {
		for _, s := range snapshots {
			if !slices.Equal(u.export(node.Addr, wire.Exactly(s.token)), s.rows) {
				t.Errorf("%s has changed the snapshot at revision %d", node.Name, testcluster.Revision(s.token))
			}
		}
	}

	fresh := loopback(freePorts(t))
	start(t, "serve", "--data", filepath.Join(dir, "restored"), "--listen", fresh, "--key", testcluster.Key).
		awaitServing(testcluster.Connect(t, fresh, testcluster.Key))
	u.run(self(t), "restore", backup, "--endpoint", fresh)
	if !slices.Equal(u.export(fresh, wire.Latest()), backedUp.rows) {
		t.Error("the old backup restores other relationships than it was made of")
	}
}

// excuseOldWatches takes an old node's Watch, which ends at an import, for unavailable. So the watchers wait
// there until a new node lists the import's rows.
func excuseOldWatches(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	return excusedStream{stream}, err
}

type excusedStream struct{ grpc.ClientStream }

func (s excusedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	for _, detail := range grpcstatus.Convert(err).Details() {
		if info, ok := detail.(*errdetails.ErrorInfo); ok && info.GetMetadata()["imported_at"] != "" {
			return grpcstatus.Error(codes.Unavailable, err.Error())
		}
	}
	return err
}

// upgrade is a cluster that the old release's `pemba local` started.
type upgrade struct {
	*testing.T
	*local.Manifest
	// owner is the test that the processes last for.
	owner *testing.T
	trial *chaos.Trial
	// running holds the processes that have been started again.
	running map[string]*program
}

func (u *upgrade) roll(ctx context.Context) {
	for _, p := range u.Nodes {
		if p.Role == local.RoleLog {
			u.stop(p)
			u.start(self(u.T), p)
			u.awaitCleanStatus("the upgrade of " + p.Name)
		}
	}
	cells := u.cells()
	for i, cell := range cells {
		u.stop(cell...)
		awaitSegments := storefault.WatchSegments(cell[0].Data)
		u.start(self(u.T), cell...)
		if !awaitSegments(ctx, 1+4*i) {
			u.Fatal("no store was migrated")
		}
		u.running[cell[0].Name].signal(syscall.SIGKILL)
		u.start(self(u.T), cell[0])
		u.awaitCleanStatus("the upgrade of " + cell[0].Name + " and its cell")
		u.requireSound(cell)

		switch i {
		case 0:
			u.strand(self(u.T), cell[1]) // The next cell will be its source.
		case len(cells)/2 - 1:
			// While the cluster is mixed, a node of each release takes an import, and one of each loses its disk.
			newer, older := cells[0][1], cells[len(cells)-1][1]
			for _, p := range []local.Process{newer, older} {
				u.trial.Witness.Import(ctx, u.node(p))
				u.awaitCleanStatus("an import through " + p.Name)
			}
			u.refill(self(u.T), newer)
			u.refill(*release, older)
		case len(cells) - 2:
			u.strand(*release, cells[i+1][1]) // It will refill once it is upgraded.
		}
	}
	u.trial.Witness.Import(ctx, u.trial.Target.Nodes[0])
	u.refill(self(u.T), cells[1][0])
}

func (u *upgrade) empty(binary string, p local.Process) {
	u.stop(p)
	must(u.T, os.RemoveAll(p.Data))
	u.start(binary, p)
}

// strand empties a node whose slots only the other release has. Those cannot be copied, and the status must say so.
func (u *upgrade) strand(binary string, p local.Process) {
	u.empty(binary, p)
	time.Sleep(5 * time.Second)
	output, code := start(u.T, "status", "--endpoint", u.trial.Target.Nodes[0].Addr, "--key", testcluster.Key).wait()
	if u.Logf("with %s stranded:\n%s", p.Name, output); code == 0 {
		u.Error("the status is clean")
	}
}

func (u *upgrade) refill(binary string, p local.Process) {
	u.empty(binary, p)
	u.awaitCleanStatus("the refill of " + p.Name)
}

func (u *upgrade) requireSound(nodes []local.Process) {
	for _, p := range nodes {
		if storefault.WasSetAside(vfs.Default, p.Data) {
			u.Errorf("%s gave up its store in the migration", p.Name)
		}
	}
}

func (u *upgrade) node(p local.Process) *target.Node {
	return u.trial.Target.Nodes[slices.IndexFunc(u.trial.Target.Nodes, func(n *target.Node) bool { return n.Name == p.Name })]
}

// cells returns the nodes of each region's first cell, and then those of each one's second.
func (u *upgrade) cells() [][]local.Process {
	var report status.Report
	must(u.T, json.Unmarshal([]byte(u.run(self(u.T), "status", "--json", "--endpoint", u.trial.Target.Nodes[0].Addr)), &report))
	cells := make([][]local.Process, 2*len(report.Regions))
	for i, region := range report.Regions {
		for _, n := range region.Nodes {
			cell := &cells[n.Cell*len(report.Regions)+i]
			*cell = append(*cell, u.Nodes[slices.IndexFunc(u.Nodes, func(p local.Process) bool { return p.Name == n.Name })])
		}
	}
	return cells
}

func (u *upgrade) stop(these ...local.Process) {
	pid := func(p local.Process) int {
		if again := u.running[p.Name]; again != nil {
			return again.cmd.Process.Pid
		}
		return p.PID
	}
	for _, p := range these {
		must(u.T, syscall.Kill(pid(p), syscall.SIGTERM))
	}
	for _, p := range these {
		u.await(p.Name+" to stop", func() bool { return syscall.Kill(pid(p), 0) != nil })
	}
}

func (u *upgrade) start(binary string, these ...local.Process) {
	for _, p := range these {
		u.running[p.Name] = startCommand(u.owner, append([]string{binary}, p.Command[1:]...))
	}
}

func (u *upgrade) await(what string, holds func() bool) {
	u.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			u.Fatalf("gave up waiting for %s", what)
		}
	}
}

// awaitCleanStatus asks a node that is upgraded first, and one that is upgraded last.
func (u *upgrade) awaitCleanStatus(after string) {
	u.Helper()
	nodes, began, said := u.trial.Target.Nodes, time.Now(), ""
	defer func() {
		if u.Logf("%v after %s: %s", time.Since(began).Round(100*time.Millisecond), after, said[strings.LastIndex(said, "\n")+1:]); u.Failed() {
			u.Log(said)
		}
	}()
	for _, node := range []*target.Node{nodes[0], nodes[len(nodes)-1]} {
		u.await("a clean status", func() bool {
			output, code := start(u.T, "status", "--endpoint", node.Addr, "--key", testcluster.Key).wait()
			said = strings.TrimSpace(output)
			return code == 0
		})
	}
}

func (u *upgrade) run(argv ...string) string {
	u.Helper()
	output, code := startCommand(u.T, append(argv, "--key", testcluster.Key)).wait()
	if code != 0 {
		u.Fatalf("%v ended with %d", argv, code)
	}
	return output
}

// snapshot is a token, and all that it names.
type snapshot struct {
	token *v1.ZedToken
	rows  []string
}

func (u *upgrade) takeSnapshot() snapshot {
	head, err := u.trial.Target.Head(u.Context(), u.trial.Target.Nodes...)
	must(u.T, err)
	token := &v1.ZedToken{Token: head.Token}
	return snapshot{token, u.export(u.trial.Target.Nodes[0].Addr, wire.Exactly(token))}
}

func (u *upgrade) export(address string, at *v1.Consistency) (rows []string) {
	stream, err := testcluster.Connect(u.T, address, testcluster.Key).ExportBulkRelationships(u.Context(), &v1.ExportBulkRelationshipsRequest{Consistency: at})
	must(u.T, err)
	for {
		page, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			slices.Sort(rows)
			return rows
		}
		must(u.T, err)
		for _, r := range page.GetRelationships() {
			t, err := wire.TupleOf(r)
			must(u.T, err)
			rows = append(rows, t.String())
		}
	}
}

// printLogs shows what the old release's processes logged, if the test has failed.
func (u *upgrade) printLogs() {
	for _, p := range u.Nodes {
		if logged, _ := os.ReadFile(p.Output); u.Failed() {
			u.Logf("%s logged:\n%s", p.Name, logged)
		}
	}
}
