package archive

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/server/node"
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

// cursorForm turns the cursor that a round gave into the one that the next is sent with.
type cursorForm func(*v1.Cursor) *v1.Cursor

func asGiven(cursor *v1.Cursor) *v1.Cursor { return cursor }

// beforeFormat5 is the form of a cluster's cursors when they did not name their round.
func beforeFormat5(cluster *testcluster.Cluster) cursorForm {
	secret := cluster.Nodes[0].Node.Replica.Cluster()
	query := token.QueryOf(secret, "delete", tuple.Filter{ResourceType: "doc"}.String())
	return func(given *v1.Cursor) *v1.Cursor {
		if given == nil {
			return nil
		}
		cursor := must.Get(token.DecodeCursor(secret, given.GetToken(), query))
		cursor.Position = nil
		return &v1.Cursor{Token: cursor.Encode(secret)}
	}
}

// deleteAll takes a deletion from its first round to its end, and returns each round's count.
func (f fixture) deleteAll(form cursorForm) (counts []uint64) {
	for cursor := (*v1.Cursor)(nil); len(counts) == 0 || cursor != nil; {
		reply, err := f.deleteRound(len(counts)+1, cursor)
		if err != nil {
			f.Fatalf("round %d gave %v", len(counts)+1, err)
		}
		counts, cursor = append(counts, reply.GetRelationshipsDeletedCount()), form(reply.GetAfterResultCursor())
	}
	return counts
}

// deleteAllAndWriteAgain leaves rows that a repeat of the deletion must spare.
func (f fixture) deleteAllAndWriteAgain(form cursorForm) {
	for range 100 { // So that no revision is the same in a restored cluster by chance.
		f.client.MustWrite(testcluster.Touch(viewers(7)...))
	}
	f.deleteAll(form)
	f.client.MustWrite(testcluster.Touch(viewers(7)...))
}

func (f fixture) wantHarmlessRounds() {
	f.Helper()
	if got := fmt.Sprint(f.deleteAll(asGiven)); got != "[2 2 2 1]" {
		f.Errorf("the repeated rounds gave the counts %s", got)
	}
	f.want(viewers(7))
}

func TestAKeyedDeletionCanBeRepeatedFromItsStartAfterARestore(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		f, _, _ := restoreAfterTwoRounds(t)
		f.deleteAll(asGiven)
		f.want(nil)
		f.client.MustWrite(testcluster.Touch(viewers(7)...))
		start(t, "").mustRestore(f.backup()).wantHarmlessRounds()
	})
}

func TestARenamedClientsRoundsAreNotAppliedAgainAfterARestore(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		old, as := startWithClients(t, testSchema, "app")
		as("app").deleteAllAndWriteAgain(asGiven)
		first := must.Get(as("app").deleteRound(1, nil)).GetAfterResultCursor()
		restored, as := startWithClients(t, "", "web")
		restored.mustRestore(old.backup())
		if _, err := as("web").deleteRound(1, nil); status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "may have left rows") {
			t.Errorf("the first round gave %v", err)
		}
		if _, err := as("web").deleteRound(2, first); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("the second round gave %v", err)
		}
		restored.want(viewers(7))
	})
}

func TestAKeyedDeletionCanBeRepeatedFromItsStartAfterAnUpgrade(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Format: format.Level4}, func(t *testing.T, cluster *testcluster.Cluster) {
		f := through(t, cluster.Nodes[0], testSchema)
		f.deleteAllAndWriteAgain(beforeFormat5(cluster))
		cluster.RaiseFormat()
		f.wantHarmlessRounds()
	})
}

func TestARoundsKeyDoesNotServeAnotherRound(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		f, first, second := restoreAfterTwoRounds(t)
		for _, cursor := range []*v1.Cursor{nil, second, must.Get(f.deleteRound(2, first)).GetAfterResultCursor()} {
			if _, err := f.deleteRound(2, cursor); fault.ReasonOf(status.Convert(err)) != change.KeyReusedReason {
				t.Errorf("with the cursor %v, the second round's key gave %v", cursor, err)
			}
		}
	})
}

// restoreOldRounds returns a client of a cluster that has the keys of a deletion from before format 5, and its first cursor.
func restoreOldRounds(t *testing.T, client string) (fixture, *v1.Cursor) {
	cluster, old, as := startClusterWithClients(t, testcluster.Options{Format: format.Level4}, func(*node.Config) {}, testSchema, "app")
	as("app").deleteAllAndWriteAgain(beforeFormat5(cluster))
	first := beforeFormat5(cluster)(must.Get(as("app").deleteRound(1, nil)).GetAfterResultCursor())
	cluster.RaiseFormat()
	restored, as := startWithClients(t, "", client)
	restored.mustRestore(old.backup())
	return as(client), first
}

func TestRoundsFromBeforeTheUpgradeAreNotAppliedAgainAfterARestore(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		for client, want := range map[string]codes.Code{"app": codes.OK, "web": codes.FailedPrecondition} {
			f, oldFirst := restoreOldRounds(t, client)
			first, err := f.deleteRound(1, nil)
			if status.Code(err) != want {
				t.Errorf("the first round by %s gave %v", client, err)
			}
			_, _ = f.deleteRound(2, cmp.Or(first.GetAfterResultCursor(), oldFirst)) // The next test judges the answer.
			f.want(viewers(7))
		}
	})
}

func TestRoundsFromBeforeTheUpgradeCanBeRepeatedAfterARestore(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "paged-deletion-after-restore", "round 2 gave", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
			f, _ := restoreOldRounds(t, "app")
			f.wantHarmlessRounds()
		})
	})
}

func TestAKeyFromBeforeTheUpgradeDoesNotServeAnotherRoundAfterARestore(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		f, _ := restoreOldRounds(t, "app")
		if reply, err := f.deleteRound(4, must.Get(f.deleteRound(100, nil)).GetAfterResultCursor()); err == nil {
			t.Errorf("a new deletion's second round, under an old key, was told %v with %d rows left", reply.GetDeletionProgress(), len(f.rowsAt(f.client.MustWrite(nil))))
		}
	})
}
