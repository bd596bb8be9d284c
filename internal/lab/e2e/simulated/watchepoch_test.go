package simulated

import (
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// slowPlacements keeps a node's head before each placement for a while, and says which.
type slowPlacements chan tuple.Revision

func (slowPlacements) Reset(*replica.Snapshot) {}

func (s slowPlacements) Apply(records []list.Resolved, head *replica.Snapshot) {
	if len(records) > 0 && records[len(records)-1].Kind == change.Placement {
		s <- head.Revision
		time.Sleep(time.Second)
	}
}

// It runs on the real clock, since the head is held under a mutex.
func TestAWatchThatIsAheadOfItsNodeGivesTokensOfTheNewEpoch(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	c := cluster.Nodes[0].Client()
	c.MustWriteSchema(testcluster.LedgerSchema)
	stream := must(c.Watch(t.Context(), &v1.WatchRequest{
		OptionalStartCursor: c.MustWrite(testcluster.Touch(sharedPlan)), OptionalUpdateKinds: []v1.WatchKind{v1.WatchKind_WATCH_KIND_INCLUDE_CHECKPOINTS},
	}))
	must(stream.Recv())
	held := make(slowPlacements, 16)
	cluster.Nodes[0].Node.Replica.Observe(held)
	cluster.Voters[0].Stop()
	cluster.Voters[0].Start()

	epochStart := <-held
	through := must(stream.Recv()).GetChangesThrough()
	for testcluster.Revision(through) < epochStart {
		through = must(stream.Recv()).GetChangesThrough()
	}
	if !c.MustAllow(wire.AtLeast(through), sharedPlan) {
		t.Error("the watch's token denies")
	}
}
