package simulated

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// followBriefly brings a continuous backup up to date from one node.
func followBriefly(t *testing.T, p *testcluster.Process, dir string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	follower := &archive.Follower{Nodes: []grpc.ClientConnInterface{p.Client().Conn}, Dir: dir, Keep: time.Hour, Logger: slog.New(slog.DiscardHandler)}
	return follower.Run(ctx)
}

func restoreLastMoment(t *testing.T, dir string) *testcluster.Client {
	c := testcluster.Start(t, testcluster.Options{}).Nodes[0].Client()
	importer := &archive.Importer{Nodes: []grpc.ClientConnInterface{c.Conn}, Streams: 1, LedgerDir: t.TempDir()}
	must(importer.Restore(t.Context(), must(new(archive.Storage).Open(dir, archive.Until{}))))
	return c
}

// The survivor's stranded records take the revisions of a revocation that one backup has, and the other lacks.
func TestBackupsKeepTheHistoriesOfAnAcceptedLossApart(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3, LogLevel: quiet}, func(t *testing.T, cluster *testcluster.Cluster) {
		mustFollow := func(p *testcluster.Process, dir string) {
			if err := followBriefly(t, p, dir); err != nil {
				t.Fatal(err)
			}
		}
		with, without := t.TempDir(), t.TempDir()
		cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		mustFollow(cluster.Nodes[0], with)
		mustFollow(cluster.Nodes[0], without)
		kept := cluster.Nodes[0].Client().MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(10 * time.Second)
		i := leaderOf(cluster)
		survivor, innocent, ahead := cluster.Voters[i], cluster.Nodes[i], cluster.Nodes[(i+1)%3]
		innocent.Stop()
		cluster.Nodes[(i+2)%3].Stop()
		heal := strandRecords(t, cluster, survivor)
		lost := ahead.Client().MustWrite(testcluster.Delete(sharedPlan))
		mustFollow(ahead, with)
		ahead.Stop()
		acceptLossOfAllBut(t, cluster, survivor, heal)
		innocent.Start()
		cluster.Await("the innocent node to serve", innocent.Node.API.Serving)

		if err := followBriefly(t, innocent, with); err == nil || !strings.Contains(err.Error(), "another history") {
			t.Errorf("the backup that has the lost write gave %v", err)
		}
		if restoreLastMoment(t, with).MustAllow(wire.AtLeast(lost), sharedPlan) {
			t.Error("the backup did not keep the revocation")
		}
		mustFollow(innocent, without)
		if _, err := new(archive.Storage).Open(without, archive.Until{Token: lost.GetToken()}); err == nil || !strings.Contains(err.Error(), "not from the history") {
			t.Errorf("a restore until the lost token gave %v", err)
		}
		c := restoreLastMoment(t, without)
		if wantLost(t, c, lost); !c.MustAllow(wire.AtLeast(kept), sharedPlan) {
			t.Error("the token of a write that was kept denies")
		}
	})
}
