package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/chaos"
	"quillhouse.example/pemba/internal/lab/chaos/nemesis"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// TestRollingUpgrade replaces the last release's processes in several orders, under the load and the judges of
// pemba chaos. Cells are two nodes wide, and each order has some in which the two differ.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]func(*loadedUpgrade){
		"one node and the leader first": func(u *loadedUpgrade) {
			cells := u.cells()
			u.restart(cells[0][0], u.process(u.status().Leader))
			u.exercise()
			for _, cell := range cells[1:] {
				u.restart(cell[0])
			}
			u.exercise()
			for _, cell := range cells {
				u.restart(cell[1])
			}
			u.exercise()
			u.restart(u.voters()...)
		},
		"nodes first, and the leader last": func(u *loadedUpgrade) {
			u.restart(u.nodes()...)
			u.exercise()
			leader := u.status().Leader
			u.restart(slices.DeleteFunc(u.voters(), func(p local.Process) bool { return p.Name == leader })...)
			u.exercise()
			u.restart(u.process(leader))
		},
		"voters first, and disks are lost": func(u *loadedUpgrade) {
			cells := u.cells()
			u.restart(u.voters()...)
			u.restart(cells[0][1])
			u.refill(self(u.T), cells[0][1]) // Only old nodes have its slots.
			last := cells[len(cells)-1]
			for i, cell := range cells[:len(cells)-1] {
				u.upgradeAndKill(cell, time.Duration(i)*50*time.Millisecond)
			}
			u.restart(last[0])
			u.refill(u.old, last[1]) // Only new nodes have its slots.
			u.exercise()
			u.restart(last[1])
		},
	} {
		t.Run(name, func(t *testing.T) { upgradeUnderLoad(t, order) })
	}
}

// loadedUpgrade is an upgrade beside a trial.
type loadedUpgrade struct {
	*upgrade
	trial *chaos.Trial
	// rows are those that it began with.
	rows []string
	// steady is odd while every process is up. A call that begins and ends in one such time may not be refused.
	steady atomic.Int64
}

func upgradeUnderLoad(t *testing.T, order func(*loadedUpgrade)) {
	u := &loadedUpgrade{upgrade: startRelease(t, lastRelease, "--nodes", "4", "--cells", "2")}
	var err error
	u.trial, err = chaos.Open(t.Context(), chaos.Config{
		Seed: 1, Length: 90 * time.Second, Tuples: 100_000, Rate: 200, WriteRate: 20, Progress: t.Output(),
	}, u.Manifest, testcluster.Key, grpc.WithUnaryInterceptor(u.intercept), grpc.WithStreamInterceptor(u.interceptStream))
	must(t, err)
	defer u.trial.Close()

	backup, backedUp := filepath.Join(t.TempDir(), "backup"), u.takeSnapshot()
	u.run(u.old, "backup", backup, "--endpoint", u.nodes()[0].API)
	snapshots := []snapshot{backedUp}
	u.rows = backedUp.rows
	report, err := u.trial.Drive(t.Context(), func(ctx context.Context, origin time.Time) ([]nemesis.Episode, error) {
		// The load waits for this goroutine, which a failed step would end.
		t.Run("steps", func(t *testing.T) {
			defer func() { u.T = u.owner }()
			u.T = t
			time.Sleep(2 * time.Second)
			u.trial.Witness.Import(ctx, u.trial.Target.Nodes[0])
			snapshots = append(snapshots, u.takeSnapshot())
			order(u)
			u.steadily(func() {
				u.awaitFormat(format.Newest)
				u.useEveryNode()
			})
			u.refill(self(t), u.nodes()[1])
			t.Logf("the upgrade ended %v into the load", time.Since(origin).Round(time.Second))
		})
		return nil, nil
	})
	report.Print(t.Output())
	if must(t, err); len(report.Broken()) > 0 || report.Bench.Compared() == 0 || report.Witness.Logged == 0 {
		t.Error("the record breaks a promise, or is empty")
	}
	for _, node := range u.nodes() {
		for _, s := range snapshots {
			if !slices.Equal(export(t, node.API, wire.Exactly(s.token)), s.rows) {
				t.Errorf("%s has changed the snapshot at revision %d", node.Name, testcluster.Revision(s.token))
			}
		}
	}

	fresh := loopback(freePorts(t))
	start(t, "serve", "--data", t.TempDir(), "--listen", fresh, "--key", testcluster.Key).
		awaitServing(testcluster.Connect(t, fresh, testcluster.Key))
	u.run(self(t), "restore", backup, "--endpoint", fresh)
	if !slices.Equal(export(t, fresh, wire.Latest()), backedUp.rows) {
		t.Error("the old backup restores other relationships than it was made of")
	}
}

// intercept gives each write a key if it has none, and repeats it through another node if it succeeds.
func (u *loadedUpgrade) intercept(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	write, isWrite := request.(*v1.WriteRelationshipsRequest)
	if sent, _ := metadata.FromOutgoingContext(ctx); isWrite && len(sent.Get(wire.IdempotencyKey)) == 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, rand.Text())
	}
	began := u.steady.Load()
	err := invoke(ctx, method, request, reply, conn, options...)
	if isWrite && err == nil {
		first := reply.(*v1.WriteRelationshipsResponse).GetWrittenAt()
		other := u.clients[int(testcluster.Revision(first))%len(u.clients)]
		again, err := other.WriteRelationships(ctx, write)
		if err == nil && again.GetWrittenAt().GetToken() != first.GetToken() || err != nil && !refused(err) {
			u.owner.Errorf("a write of revision %d, repeated through %s, gave %v, %v", testcluster.Revision(first), other.Conn.Target(), again, err)
		}
	}
	return u.judge(began, conn, method, err)
}

func (u *loadedUpgrade) interceptStream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	began := u.steady.Load()
	return open(ctx, desc, conn, method, append(options, grpc.OnFinish(func(err error) { _ = u.judge(began, conn, method, err) }))...)
}

// judge fails the test if a call that began at the given value of steady should not have been refused.
func (u *loadedUpgrade) judge(began int64, conn *grpc.ClientConn, method string, err error) error {
	if refused(err) && began%2 == 1 && u.steady.Load() == began {
		u.owner.Errorf("with every process up, %s refused %s: %v", conn.Target(), method, err)
	}
	return err
}

func (u *loadedUpgrade) steadily(do func()) {
	u.steady.Add(1)
	defer u.steady.Add(1)
	do()
}

// exercise shows that a mixed cluster does all its work, and keeps the old format.
func (u *loadedUpgrade) exercise() {
	u.steadily(u.useEveryNode)
	r := u.status()
	if r.Format != u.from.format || !strings.Contains(r.Upgrade, fmt.Sprint("keeps format ", u.from.format)) {
		u.Errorf("a mixed cluster has format %d, and says %q", r.Format, r.Upgrade)
	}
}

// useEveryNode imports and changes the schema through the node that is upgraded first and one that is upgraded last,
// and pages and checks through all.
func (u *loadedUpgrade) useEveryNode() {
	cells := u.cells()
	for _, p := range []local.Process{cells[0][0], cells[len(cells)-1][1]} {
		i := slices.IndexFunc(u.nodes(), func(n local.Process) bool { return n.Name == p.Name })
		u.trial.Witness.Import(u.Context(), u.trial.Target.Nodes[i])
		u.trial.Witness.Reshape(u.Context(), u.trial.Target.Nodes[i])
	}
	head, err := u.trial.Target.Head(u.Context(), u.trial.Target.Nodes...)
	must(u.T, err)
	token := &v1.ZedToken{Token: head.Token}
	for _, at := range []*v1.Consistency{nil, wire.Latest(), wire.AtLeast(token), wire.Exactly(token)} {
		u.pageThroughAll(at)
	}
	u.checkThroughAll(wire.Exactly(token))
	u.awaitCleanStatus("imports and paging")
}

// checkThroughAll asks every node about documents in folders, which none has been asked about lately. All must agree.
func (u *loadedUpgrade) checkThroughAll(at *v1.Consistency) {
	rowOf := func(part string) tuple.Key {
		for {
			if row := u.rows[mathrand.N(len(u.rows))]; strings.HasPrefix(row, "doc:") && strings.Contains(row, part) && !strings.Contains(row, ":*") {
				return tuple.MustParse(row).Key
			}
		}
	}
	for range 50 {
		question := reference.Query{Resource: rowOf("@folder:").Resource, Permission: "view", Subject: rowOf("@user:").Subject}
		answers := map[reference.Answer]bool{}
		for _, client := range u.clients {
			result, _, err := client.Check(u.Context(), at, question)
			must(u.T, err)
			answers[result.Answer] = true
		}
		if len(answers) > 1 {
			u.Errorf("the nodes disagree on %+v", question)
		}
	}
}

// pageThroughAll lists the pages that the witness always lets one user read. Each comes from the next node.
func (u *loadedUpgrade) pageThroughAll(at *v1.Consistency) {
	const pages = 16
	lookup := &v1.LookupResourcesRequest{
		Consistency: at, ResourceObjectType: "page", Permission: "read", OptionalLimit: 1,
		Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: "w0"}},
	}
	read := &v1.ReadRelationshipsRequest{Consistency: at, OptionalLimit: 1, RelationshipFilter: &v1.RelationshipFilter{
		ResourceType: "page", OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: "w0"},
	}}
	lookedUp, wasRead := map[string]bool{}, map[string]bool{}
	for i := range pages {
		client := u.clients[i%len(u.clients)]
		resource, err := first(client.LookupResources(u.Context(), lookup))
		row, readErr := first(client.ReadRelationships(u.Context(), read))
		if err != nil || readErr != nil {
			u.Fatalf("for page %d with {%v}, %s gave the lookup %v, and the read %v", i+1, at, client.Conn.Target(), err, readErr)
		}
		lookup.OptionalCursor, lookedUp[resource.GetResourceObjectId()] = resource.GetAfterResultCursor(), true
		read.OptionalCursor, wasRead[row.GetRelationship().GetResource().GetObjectId()] = row.GetAfterResultCursor(), true
	}
	if len(lookedUp) != pages || len(wasRead) != pages {
		u.Errorf("with {%v}, the lookup found %v, and the read %v", at, lookedUp, wasRead)
	}
}

func first[T any](stream grpc.ServerStreamingClient[T], err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

// upgradeAndKill restarts a whole cell at once, and kills one of its nodes as it first starts.
func (u *loadedUpgrade) upgradeAndKill(cell []local.Process, after time.Duration) {
	u.stop(cell...)
	u.start(self(u.T), cell...)
	time.Sleep(after)
	u.running[cell[0].Name].signal(syscall.SIGKILL)
	u.start(self(u.T), cell[0])
	u.awaitCleanStatus("the upgrade of " + cell[0].Name + " and its cell")
	for _, p := range cell {
		if storefault.WasSetAside(vfs.Default, p.Data) {
			u.Errorf("%s gave up its store in the upgrade", p.Name)
		}
	}
}

func (u *upgrade) refill(binary string, p local.Process) {
	u.stop(p)
	must(u.T, os.RemoveAll(p.Data))
	u.start(binary, p)
	u.awaitCleanStatus("the refill of " + p.Name)
}

// snapshot is a token, and all that it names.
type snapshot struct {
	token *v1.ZedToken
	rows  []string
}

func (u *loadedUpgrade) takeSnapshot() snapshot {
	head, err := u.trial.Target.Head(u.Context(), u.trial.Target.Nodes...)
	must(u.T, err)
	token := &v1.ZedToken{Token: head.Token}
	return snapshot{token, export(u.T, u.nodes()[0].API, wire.Exactly(token))}
}
