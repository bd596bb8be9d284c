package check_test

import (
	"fmt"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestWhatDidNotFitInTheSkeletonComesBackOnceItsGrantsHaveExpired(t *testing.T) {
	t.Run("a type", func(t *testing.T) { grantUntilFull(t, "room:%d#guest@group:%[1]d#member") })
	t.Run("subjects", func(t *testing.T) { grantUntilFull(t, "room:%d#guest@user:%[1]d") })
}

func grantUntilFull(t *testing.T, row string) {
	options := testcluster.Options{MemoryBytes: 2 << 20, History: 24 * time.Hour}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		p := cluster.Nodes[0]
		c := p.Client()
		c.MustWriteSchema(`use expiration
			definition user {}
			definition group { relation member: user }
			definition room { relation guest: user with expiration | group#member with expiration }
			definition recording {
				relation room: room
				permission view = room->guest
			}`)
		rows, expiry := []string{"group:staff#member@user:ana"}, time.Now().Add(2*time.Minute).UTC().Format(time.RFC3339)
		for i := range 70_000 {
			rows = append(rows, fmt.Sprintf(row, i)+"[expiration:"+expiry+"]")
		}
		importRows(t, c, rows)
		if time.Sleep(time.Minute); p.Node.Engine.Stats().Skeleton.Subjects {
			t.Fatalf("the live grants %s fit", row)
		}
		time.Sleep(3 * time.Minute)
		if state := p.Node.Engine.Stats().Skeleton; !state.Subjects || state.Omitted > 0 {
			t.Errorf("the grants %s have expired, and the skeleton is %+v", row, state)
		}
	})
}
