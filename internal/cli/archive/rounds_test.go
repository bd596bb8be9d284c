package archive

import (
	"fmt"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// deleteRound removes two documents' rows, under a key that the round's number gives.
func (f fixture) deleteRound(number int, after *v1.Cursor) (*v1.DeleteRelationshipsResponse, error) {
	return f.client.DeleteRelationships(f.keyed(fmt.Sprint("round-", number)), &v1.DeleteRelationshipsRequest{
		RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}, OptionalLimit: 2, OptionalAllowPartialDeletions: true, OptionalCursor: after,
	})
}

// restoreAfterTwoRounds returns a cluster that has three rows left, and the cursor of each round.
func restoreAfterTwoRounds(t *testing.T) (restored fixture, first, second *v1.Cursor) {
	old := start(t, testSchema)
	for range 100 { // So that no revision is the same in both clusters by chance.
		old.client.MustWrite(testcluster.Touch(viewers(7)...))
	}
	first = must.Get(old.deleteRound(1, nil)).GetAfterResultCursor()
	second = must.Get(old.deleteRound(2, first)).GetAfterResultCursor()
	return start(t, "").mustRestore(old.backup()), first, second
}

func TestAKeyedDeletionGoesOnAfterARestoreAndRepeatsNoRound(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		f, first, second := restoreAfterTwoRounds(t)
		for _, step := range []struct {
			round int
			after *v1.Cursor
			left  int
		}{{2, first, 3}, {3, second, 1}, {3, second, 1}} {
			reply, err := f.deleteRound(step.round, step.after)
			if left := f.rowsAt(f.client.MustWrite(nil)); err != nil || reply.GetRelationshipsDeletedCount() != 2 || len(left) != step.left {
				t.Fatalf("round %d gave %v and %v, and left %q", step.round, reply, err, left)
			}
		}
		must.Get(f.deleteRound(4, must.Get(f.deleteRound(2, first)).GetAfterResultCursor()))
		f.want(nil)
		if _, err := start(t, testSchema).deleteRound(2, first); err == nil {
			t.Error("a cluster that was not restored took another's cursor")
		}
	})
}

func TestAKeyedDeletionCanBeRepeatedFromItsStartAfterARestore(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "paged-deletion-after-restore", "the second round gave", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
			f, _, _ := restoreAfterTwoRounds(t)
			if _, err := f.deleteRound(2, must.Get(f.deleteRound(1, nil)).GetAfterResultCursor()); err != nil {
				t.Errorf("the second round gave %v", err)
			}
		})
	})
}
