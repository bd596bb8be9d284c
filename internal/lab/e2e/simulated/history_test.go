package simulated

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const quiet = slog.LevelError + 1

// copyDisks returns a function that stops the processes, and starts them again from their disks as they are now.
func copyDisks(processes ...*testcluster.Process) (putBack func()) {
	var copies []*vfs.MemFS
	for _, p := range processes {
		copies = append(copies, p.CopyDisk())
	}
	return func() {
		for _, p := range processes {
			p.Crash()
		}
		for i, p := range processes {
			p.Disk = copies[i]
			p.Start()
		}
	}
}

// cutFromVoters parts a node from the log, and leaves it in touch with the other nodes.
func cutFromVoters(cluster *testcluster.Cluster, node *testcluster.Process) (heal func()) {
	each := func(do func(from, to string)) {
		for _, v := range cluster.Voters {
			do(v.Name, node.Name)
			do(node.Name, v.Name)
		}
	}
	each(cluster.Network.Cut)
	return func() { each(cluster.Network.Heal) }
}

func wantStopped(t *testing.T, cluster *testcluster.Cluster, p *testcluster.Process, cause string) {
	t.Helper()
	cluster.Await(p.Name+" to stop", func() bool { return p.Node.Err() != nil })
	if err := p.Node.Err(); !strings.Contains(err.Error(), cause) {
		t.Errorf("%s stopped with %v", p.Name, err)
	}
}

func wantProblem(t *testing.T, asked *testcluster.Process, part string) {
	t.Helper()
	if problems := strings.Join(asked.Node.Status.Report(t.Context()).Problems, "\n"); !strings.Contains(problems, part) {
		t.Errorf("the status lacks %q:\n%s", part, problems)
	}
}

func TestATokenOfALostWriteIsRefused(t *testing.T) {
	for _, regions := range []int{1, 3} {
		t.Run(fmt.Sprint(regions, " regions"), func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: regions}, func(t *testing.T, cluster *testcluster.Cluster) {
				c := cluster.Nodes[0].Client()
				c.MustWriteSchema(testcluster.LedgerSchema)
				var kept, lost []*v1.ZedToken
				for round := range 3 {
					kept = append(kept, c.MustWrite(testcluster.Touch(sharedPlan)))
					time.Sleep(3 * time.Second)
					putBack := copyDisks(cluster.Processes()...)
					time.Sleep(10 * time.Second)
					lost = append(lost, c.MustWrite(testcluster.Delete(sharedPlan)))
					putBack()
					cluster.AwaitServing()
					c = cluster.Nodes[0].Client()
					wantLost(t, c, lost...)
					for i := range 40 { // The revisions are given out again.
						c.MustWrite(testcluster.Touch(fmt.Sprintf("doc:%d#viewer@user:%d", round, i)))
					}
					wantLost(t, c, lost...)
					for _, token := range kept {
						if !c.MustAllow(wire.AtLeast(token), sharedPlan) || !c.MustAllow(wire.Exactly(token), sharedPlan) {
							t.Errorf("round %d: the token of a write that was kept denies", round)
						}
					}
				}
			})
		})
	}
}

func wantLost(t *testing.T, c *testcluster.Client, lost ...*v1.ZedToken) {
	t.Helper()
	shared := tuple.MustParse(sharedPlan)
	q := reference.Query{Resource: shared.Resource, Permission: shared.Relation, Subject: shared.Subject}
	for _, token := range lost {
		_, _, fresh := c.Check(t.Context(), wire.AtLeast(token), q)
		_, _, exact := c.Check(t.Context(), wire.Exactly(token), q)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		changes, watch := c.Watch(ctx, &v1.WatchRequest{OptionalStartCursor: token})
		if watch == nil {
			_, watch = changes.Recv()
		}
		cancel()
		for _, err := range []error{fresh, exact, watch} {
			if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "writes that were lost") {
				t.Fatalf("the token of a lost revocation gave %v", err)
			}
		}
	}
}

func TestACursorOfALostSnapshotIsRefused(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		page := func(after *v1.Cursor) (*v1.ReadRelationshipsResponse, error) {
			return must(cluster.Nodes[0].Client().ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{
				Consistency: wire.Latest(), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}, OptionalLimit: 1, OptionalCursor: after,
			})).Recv()
		}
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		c.MustWrite(testcluster.Touch("doc:a#viewer@user:ana", "doc:b#viewer@user:ana"))
		kept := must(page(nil)).GetAfterResultCursor()
		time.Sleep(3 * time.Second)
		putBack := copyDisks(cluster.Processes()...)
		c.MustWrite(testcluster.Delete("doc:b#viewer@user:ana"))
		lost := must(page(nil)).GetAfterResultCursor()
		putBack()
		cluster.AwaitServing()
		time.Sleep(5 * time.Second)
		if row, err := page(lost); status.Code(err) != codes.InvalidArgument {
			t.Errorf("the cursor of a lost snapshot gave %v, %v", row, err)
		}
		for _, cursor := range []*v1.Cursor{kept, must(page(nil)).GetAfterResultCursor()} {
			must(page(cursor))
		}
	})
}

func TestTokensFromBeforeEpochsStayValidAndThoseLostAreRefused(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Format: format.Level2}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		kept := c.MustWrite(testcluster.Touch(sharedPlan))
		putBack := copyDisks(cluster.Processes()...)
		time.Sleep(20 * time.Second)
		lost := c.MustWrite(testcluster.Delete(sharedPlan))
		putBack()
		cluster.AwaitServing()
		cluster.RaiseFormat()
		time.Sleep(30 * time.Second)
		c = cluster.Nodes[0].Client()
		if wantLost(t, c, lost); !c.MustAllow(wire.AtLeast(kept), sharedPlan) {
			t.Error("the token of a write that was kept denies")
		}
	})
}

func TestAReadOutlastsTheRiseOfTheFormatBesideANodeThatLags(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1, Format: format.Level2}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		c.MustWrite(testcluster.Touch(sharedPlan))
		cluster.Voters[0].Stop() // As it is upgraded.
		cluster.Voters[0].Start()
		time.Sleep(5 * time.Second)
		for _, source := range []*testcluster.Process{cluster.Voters[0], cluster.Nodes[0]} {
			cluster.Network.Delay(source.Name, cluster.Nodes[1].Name, 300*time.Millisecond)
		}
		request := &v1.ReadRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}
		var reader sync.WaitGroup
		reader.Go(func() {
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
				stream, err := c.ReadRelationships(t.Context(), request)
				for err == nil {
					_, err = stream.Recv()
				}
				if !errors.Is(err, io.EOF) {
					t.Errorf("a read was refused: %v", err)
					return
				}
			}
		})
		time.Sleep(2 * time.Second)
		cluster.RaiseFormat()
		reader.Wait()
	})
}

func TestChecksOutlastTheRiseOfTheFormatOnANodeThatIsFarFromTheLog(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1, Format: format.Level2}, func(t *testing.T, cluster *testcluster.Cluster) {
		expiry := grantFor(cluster, time.Hour)
		cluster.Voters[0].Stop() // As it is upgraded.
		cluster.Voters[0].Start()
		time.Sleep(5 * time.Second)
		cluster.Network.Delay(cluster.Voters[0].Name, cluster.Nodes[1].Name, 3*time.Second)
		time.Sleep(10 * time.Second)
		var checker sync.WaitGroup
		checker.Go(func() {
			if refused := watchGrant(t, cluster, nil, expiry, 20*time.Second); refused > 0 {
				t.Errorf("%d checks were refused", refused)
			}
		})
		time.Sleep(2 * time.Second)
		cluster.RaiseFormat()
		checker.Wait()
	})
}

func TestALeaderThatRaisesTheFormatBeginsTheEpochThatAnotherOwed(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Format: format.Level2}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(testcluster.LedgerSchema)
		c.MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(3 * time.Second)
		putBack := copyDisks(cluster.Processes()...)
		time.Sleep(3 * time.Minute)
		lost := c.MustWrite(testcluster.Delete(sharedPlan))
		putBack()
		cluster.AwaitServing()
		for _, v := range cluster.Voters {
			v.Stop()
			time.Sleep(5 * time.Second)
			v.Start()
			time.Sleep(10 * time.Second)
		}
		cluster.RaiseFormat()
		time.Sleep(3 * time.Minute)
		wantLost(t, cluster.Nodes[0].Client(), lost)
	})
}

func TestATokenOfAWriteWhoseLossWasAcceptedIsRefused(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		survivor, writer := cluster.Nodes[0], cluster.Nodes[1].Client()
		writer.MustWriteSchema(testcluster.LedgerSchema)
		kept := writer.MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(3 * time.Second)
		survivor.Stop()
		cluster.Voters[0].Stop()
		lost := writer.MustWrite(testcluster.Delete(sharedPlan))
		for _, p := range slices.Concat(cluster.Nodes[1:], cluster.Voters[1:]) {
			p.Crash()
			p.Disk = vfs.NewCrashableMem()
		}
		for _, p := range cluster.Processes() {
			p.Start()
		}
		time.Sleep(6 * time.Second)
		endpoint := must(mesh.Listen(cluster.Network.Host("operator"), "", nil))
		defer endpoint.Close()
		must(voter.Admin{Endpoint: endpoint, Addrs: []string{cluster.Voters[0].Addr}}.Override(t.Context(), true))
		cluster.AwaitServing() // The nodes were started before the loss was accepted.
		time.Sleep(time.Minute)
		if wantLost(t, survivor.Client(), lost); !survivor.Client().MustAllow(wire.AtLeast(kept), sharedPlan) {
			t.Error("the token of a write that was kept denies")
		}
	})
}

// The survivor has records that it could not commit, and the others have given their revisions to other writes.
func TestALossIsAcceptedBesideALeaderThatWasCutOff(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		kept := cluster.Nodes[0].Client().MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(10 * time.Second)
		i := leaderOf(cluster)
		survivor, innocent, ahead := cluster.Voters[i], cluster.Nodes[i], cluster.Nodes[(i+1)%3]
		innocent.Stop()
		cluster.Nodes[(i+2)%3].Stop()
		heal := strandRecords(t, cluster, survivor)
		lost := ahead.Client().MustWrite(testcluster.Delete(sharedPlan))
		time.Sleep(3 * time.Second)
		acceptLossOfAllBut(t, cluster, survivor, heal)
		ahead.Stop()
		ahead.Start()
		innocent.Start()
		cluster.Await("the innocent node to serve", innocent.Node.API.Serving)
		c := innocent.Client()
		if wantLost(t, c, lost); !c.MustAllow(wire.AtLeast(kept), sharedPlan) {
			t.Error("the token of a write that was kept denies")
		}
		wantStopped(t, cluster, ahead, "the log has lost records")
	})
}

// acceptLossOfAllBut empties the other voters' disks, heals the network, and has the log go on from what the survivor holds.
func acceptLossOfAllBut(t *testing.T, cluster *testcluster.Cluster, survivor *testcluster.Process, heal func()) {
	for _, p := range cluster.Voters {
		if p != survivor {
			p.Crash()
			p.Disk = vfs.NewCrashableMem()
			p.Start()
		}
	}
	heal()
	time.Sleep(6 * time.Second)
	endpoint := must(mesh.Listen(cluster.Network.Host("operator"), "", nil))
	defer endpoint.Close()
	must(voter.Admin{Endpoint: endpoint, Addrs: []string{survivor.Addr}}.Override(t.Context(), true))
	time.Sleep(5 * time.Second)
}

func leaderOf(cluster *testcluster.Cluster) int {
	leader := cluster.Voters[0].Voter.Log.Status().Leader
	return slices.IndexFunc(cluster.Voters, func(v *testcluster.Process) bool { return v.Name == leader })
}

// strandRecords cuts the leader off from the other voters, and gives it a hundred records that it cannot commit.
func strandRecords(t *testing.T, cluster *testcluster.Cluster, leader *testcluster.Process) (heal func()) {
	eachLink := func(do func(from, to string)) {
		for _, v := range cluster.Voters {
			do(leader.Name, v.Name)
			do(v.Name, leader.Name)
		}
	}
	eachLink(cluster.Network.Cut)
	log := leader.Voter.Log
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	var proposers sync.WaitGroup
	for range 100 {
		proposers.Go(func() {
			_, _ = log.Propose(ctx, change.Proposal{ReadAt: log.Checkpoint().Revision, Body: change.Body{Kind: change.Tick}})
		})
	}
	proposers.Wait()
	return func() { eachLink(cluster.Network.Heal) }
}

func TestNodesThatRunOnWhileTheVotersArePutBackStop(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		ahead := cluster.Nodes[0]
		ahead.Client().MustWriteSchema(testcluster.LedgerSchema)
		putBack := copyDisks(cluster.Voters...)
		time.Sleep(10 * time.Second)
		ahead.Client().MustWrite(testcluster.Touch(sharedPlan))
		putBack()
		for _, p := range cluster.Nodes {
			wantStopped(t, cluster, p, "the log has lost records")
		}
	})
}

// The copy's uncommitted records reach past the node's, so the new epoch begins after all that the node has heard of.
func TestANodeThatRunsOnStopsIfTheCopyHasOtherRecordsAtItsRevisions(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		time.Sleep(10 * time.Second)
		i := leaderOf(cluster)
		heal := strandRecords(t, cluster, cluster.Voters[i])
		putBack := copyDisks(cluster.Voters...)
		cluster.Voters[i].Crash()
		ahead := cluster.Nodes[(i+1)%3]
		ahead.Client().MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(time.Second)
		putBack()
		heal()
		wantStopped(t, cluster, ahead, "the log has lost records")
	})
}

// The voter that ran on leads again, and commits records whose revisions the others had used meanwhile.
func TestANodeStopsIfCopiesArePutBackBesideALeaderThatWasCutOff(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Delays: true, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		time.Sleep(10 * time.Second)
		i := leaderOf(cluster)
		one, other, ahead := cluster.Voters[(i+1)%3], cluster.Voters[(i+2)%3], cluster.Nodes[(i+1)%3]
		cluster.Network.Cut(one.Name, other.Name)
		heal := strandRecords(t, cluster, cluster.Voters[i])
		time.Sleep(time.Second)
		putBack := copyDisks(one, other)
		cluster.Network.Heal(one.Name, other.Name)
		ahead.Client().MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(15 * time.Second) // What they have sent to the old leader is given up.
		putBack()
		heal()
		wantStopped(t, cluster, ahead, "the log has lost records")
	})
}

// The log no longer has the disk's last record to compare it with.
func TestADivergedDiskAtTheTrimIsRefused(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 2, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		sound, diverged := cluster.Nodes[0], cluster.Nodes[1]
		sound.Client().MustWriteSchema(testcluster.LedgerSchema)
		time.Sleep(3 * time.Second)
		putBack := copyDisks(cluster.Voters[0], sound)
		sound.Client().MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(5 * time.Second)
		store := diverged.Node.Replica.Store()
		diverged.Stop()
		putBack()
		cluster.AwaitServing()
		time.Sleep(20 * time.Second)
		if err := sound.Node.Feed.Trim(t.Context(), store.Applied(), sound.Node.Replica.Routes().Revision); err != nil {
			t.Fatal(err)
		}
		diverged.Start()
		wantStopped(t, cluster, diverged, "the log has lost records")
	})
}

// A node misses a restore, or the return of old disks, and runs on where the others can reach it.
func TestANodeOfAnotherHistoryAnswersNoOtherNode(t *testing.T) {
	for name, cause := range map[string]string{"another cluster": "the voters are now those of cluster", "old disks": "lost records"} {
		t.Run(name, func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{Regions: 3, Nodes: 2, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
				asked, left := cluster.Nodes[0], cluster.Nodes[1]
				others := slices.Concat(cluster.Nodes[:1], cluster.Nodes[2:], cluster.Voters)
				asked.Client().MustWriteSchema(testcluster.LedgerSchema)
				time.Sleep(3 * time.Second)
				putBack := copyDisks(others...)
				var rows []string
				for i := range 40 {
					rows = append(rows, fmt.Sprintf("doc:%d#viewer@user:ana", i))
				}
				asked.Client().MustWrite(testcluster.Touch(rows...))
				time.Sleep(time.Minute)

				heal := cutFromVoters(cluster, left)
				if name == "old disks" {
					putBack()
				} else {
					for _, p := range others {
						p.Crash()
						p.Disk = vfs.NewCrashableMem()
					}
					for _, p := range others {
						p.Start()
					}
				}
				cluster.Await("the others to serve", asked.Node.API.Serving)
				c := asked.Client()
				if name == "another cluster" {
					c.MustWriteSchema(testcluster.LedgerSchema)
				}
				time.Sleep(10 * time.Second)
				for _, row := range rows {
					if c.MustAllow(wire.Latest(), row) {
						t.Fatalf("%s, which only the other history has, is allowed", row)
					}
				}
				read := must(c.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}))
				if row, err := read.Recv(); !errors.Is(err, io.EOF) {
					t.Errorf("a read of no rows gave %v, %v", row, err)
				}
				wantProblem(t, asked, left.Name+" has the data of another cluster, or of another history")
				heal()
				wantStopped(t, cluster, left, cause)
			})
		})
	}
}

func TestANodeAtAnothersAddressIsNotThatNode(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		asked, dead, squatter := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
		dead.Stop()
		squatter.Stop()
		squatter.Addr = dead.Addr
		squatter.Start()
		cluster.Await("the new address to be known", func() bool { return asked.Node.Replica.Routes().Placement.Member(squatter.Name).Addr == dead.Addr })
		wantProblem(t, asked, "is "+squatter.Name+", and not "+dead.Name)

		endpoint := must(mesh.Listen(cluster.Network.Host("caller"), "", nil))
		defer endpoint.Close()
		if _, err := endpoint.OpenStream(t.Context(), mesh.Named(dead.Name, dead.Addr), "any"); mesh.Stranger(err) == nil {
			t.Errorf("a stream to the dead node gave %v", err)
		}
	})
}

// A leader that was frozen for hours cannot tell that from this, and the others' disks could then be copies.
func TestALeaderThatOutlastsARestartOfMostVotersBeginsAnEpoch(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		n := cluster.Nodes[0]
		n.Client().MustWriteSchema(testcluster.LedgerSchema)
		time.Sleep(10 * time.Second)
		i := leaderOf(cluster)
		copyDisks(cluster.Voters[(i+1)%3], cluster.Voters[(i+2)%3])()
		if n.Client().MustWrite(testcluster.Touch(sharedPlan)); n.Node.Feed.Epochs() == "" {
			t.Error("the leader went on in its epoch")
		}
	})
}

func TestOnlyAColdStartBeginsAnEpoch(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
		n := cluster.Nodes[0]
		n.Client().MustWriteSchema(testcluster.LedgerSchema)
		for _, down := range []time.Duration{0, 5 * time.Second} {
			for _, v := range cluster.Voters {
				v.Crash()
				time.Sleep(down)
				v.Start()
				time.Sleep(15 * time.Second)
			}
		}
		if epochs := n.Node.Feed.Epochs(); epochs != "" {
			t.Errorf("crashes of one voter at a time began epochs %x", epochs)
		}
		before := n.Client().MustWrite(testcluster.Touch(sharedPlan))
		copyDisks(cluster.Voters...)()
		after := n.Client().MustWrite(testcluster.Delete(sharedPlan))
		if n.Node.Feed.Epochs() == "" {
			t.Error("a cold start of the voters began no epoch")
		}
		time.Sleep(5 * time.Second)
		for _, p := range cluster.Nodes {
			if c := p.Client(); c.MustAllow(wire.AtLeast(after), sharedPlan) || !c.MustAllow(wire.Exactly(before), sharedPlan) {
				t.Errorf("%s, which ran on, answers wrongly", p.Name)
			}
		}
	})
}

func TestATokenIsRefusedIfTheCopyHasAnotherRecordThatWasNeverCommitted(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		cluster.Nodes[0].Client().MustWrite(testcluster.Touch(sharedPlan))
		lost := loseToAnUncommittedTail(t, cluster)
		wantLost(t, cluster.Nodes[0].Client(), lost)
	})
}

// loseToAnUncommittedTail returns the token of a revocation, after putting back disks that have another record in its place.
func loseToAnUncommittedTail(t *testing.T, cluster *testcluster.Cluster) *v1.ZedToken {
	time.Sleep(10 * time.Second)
	i := leaderOf(cluster)
	heal := strandRecords(t, cluster, cluster.Voters[i])
	putBack := copyDisks(cluster.Processes()...)
	cluster.Voters[i].Crash()
	lost := cluster.Nodes[(i+1)%3].Client().MustWrite(testcluster.Delete(sharedPlan))
	putBack()
	heal()
	cluster.AwaitServing()
	return lost
}
