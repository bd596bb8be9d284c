package check_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestChecksOfAFolderWithThousandsOfEditsAreRight(t *testing.T) {
	const users, groups = 12, 1500
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, random := cluster.Nodes[0].Client(), rand.New(rand.NewPCG(1, 2))
		c.MustWriteSchema(`definition user {}
			definition group { relation member: user | group#member }
			definition folder {
				relation viewer: group#member
				relation banned: group#member
				permission open = viewer - banned
			}
			definition doc {
				relation parent: folder
				permission view = parent->viewer
				permission open = parent->open
			}`)
		rows := []string{"doc:d#parent@folder:hot"}
		for u := range users {
			rows = append(rows, fmt.Sprintf("group:%d#member@user:%d", u, u))
		}
		c.MustWrite(testcluster.Touch(rows...))
		time.Sleep(5 * time.Second)
		holds := map[string]bool{}
		rowOf := func(relation string, group int) string {
			return fmt.Sprintf("folder:hot#%s@group:%d#member", relation, group)
		}
		for round := range 24 {
			var added, removed []string
			for group := range groups {
				for _, relation := range []string{"viewer", "banned"} {
					if row := rowOf(relation, group); random.IntN(groups) < 150 || (group < users && random.IntN(3) == 0) {
						if holds[row] = !holds[row]; holds[row] {
							added = append(added, row)
						} else {
							removed = append(removed, row)
						}
					}
				}
			}
			at := wire.AtLeast(c.MustWrite(append(testcluster.Touch(added...), testcluster.Delete(removed...)...)))
			// Every other round has too few checks to renew the index.
			for i := range users * (1 + 4*(round%2)) {
				u := i % users
				views := holds[rowOf("viewer", u)]
				for permission, want := range map[string]bool{"view": views, "open": views && !holds[rowOf("banned", u)]} {
					if got := c.MustAllow(at, fmt.Sprintf("doc:d#%s@user:%d", permission, u)); got != want {
						t.Fatalf("in round %d, user %d may %s: %v", round, u, permission, got)
					}
				}
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}
