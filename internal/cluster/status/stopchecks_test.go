package status_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/voter"
)

// useWorks reports whether a client can make a grant under an idempotency key, and then have a check allow by it.
func useWorks(t *testing.T, client *testcluster.Client, user string) error {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	token, err := client.Write(metadata.AppendToOutgoingContext(ctx, "idempotency-key", user), testcluster.Touch("doc:a#viewer@user:"+user))
	if err != nil {
		return err
	}
	reply, err := client.CheckPermission(ctx, &v1.CheckPermissionRequest{
		Consistency: &v1.Consistency{Requirement: &v1.Consistency_AtLeastAsFresh{AtLeastAsFresh: token}},
		Resource:    &v1.ObjectReference{ObjectType: "doc", ObjectId: "a"}, Permission: "viewer",
		Subject: &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: user}},
	})
	if err == nil && reply.GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
		t.Fatalf("%s is denied by the token of the grant", user)
	}
	return err
}

// Each step impairs, mends or empties a voter, and status is asked at any moment after it. A voter that it lets stop must
// cost the clients nothing, and must rejoin with no command. The first region's voter stays sound, as its clients' own.
func TestARestartThatIsAllowedCostsClientsNothing(t *testing.T) {
	for seed := range *stopSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			simulate(t, testcluster.Options{Regions: 3 + random.IntN(3), Delays: random.IntN(2) == 0}, func(t *testing.T, cluster *testcluster.Cluster) {
				client, impaired := cluster.Nodes[0].Client(), map[*testcluster.Process]string{}
				client.MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user }")
				for step := range 4 {
					disturb(t, cluster, impaired, random)
					time.Sleep(time.Duration(random.IntN(1<<random.IntN(17))) * time.Millisecond)
					v := cluster.Voters[random.IntN(len(cluster.Voters))]
					if impaired[v] != "" || !report(t, cluster.Nodes[0]).Voter(v.Name).SafeToStop {
						continue
					}
					t.Log(v.Name, "stops")
					v.Stop()
					time.Sleep(8 * time.Second)
					if err := useWorks(t, client, fmt.Sprint("user", step)); err != nil {
						t.Fatalf("%v. %s", err, report(t, cluster.Nodes[0]).Problems)
					}
					v.Start()
					cluster.Await(v.Name+" rejoins", func() bool { return v.Voter.Log.Status().Serving })
				}
			})
		})
	}
}

func disturb(t *testing.T, cluster *testcluster.Cluster, impaired map[*testcluster.Process]string, random *rand.Rand) {
	names := slices.Sorted(maps.Keys(impairments))
	switch v := cluster.Voters[1+random.IntN(len(cluster.Voters)-1)]; {
	case impaired[v] == "dead":
		delete(impaired, v)
		if random.IntN(2) == 0 && len(impaired) == 0 {
			t.Log(v.Name, "loses its disk")
			v.Disk = vfs.NewCrashableMem()
		}
		t.Log(v.Name, "returns")
		v.Start()
	case impaired[v] == "" && len(impaired) < len(cluster.Voters)/2:
		if impaired[v] = "dead"; random.IntN(2) == 0 {
			impaired[v] = names[random.IntN(len(names))]
		}
		t.Log(v.Name, "is", impaired[v])
		impairments[impaired[v]](cluster, v)
		if impaired[v] != "dead" {
			time.Sleep(8 * time.Second) // Nothing can show that a part is slow before it has been.
		}
	}
}

// Status is asked from the moment at which the new voter of a swap has its vote, and the old one still has too.
func TestAStopThatIsAllowedInTheMiddleOfASwapCostsClientsNothing(t *testing.T) {
	for seed := range *stopSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			simulate(t, testcluster.Options{Regions: 3 + 2*random.IntN(2), Delays: true}, func(t *testing.T, cluster *testcluster.Cluster) {
				from, voters := cluster.Nodes[0], slices.Clone(cluster.Voters)
				client, old := from.Client(), voters[1+random.IntN(len(voters)-1)]
				client.MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user }")
				fresh, admin := cluster.ListVoter("fresh", "fresh", old.Region, old), cluster.Admin()
				fresh.Start()
				voters = append(voters, fresh)
				ctx, cancel := context.WithCancel(t.Context())
				var swapping sync.WaitGroup
				defer swapping.Wait()
				defer cancel()
				swapping.Go(func() { _ = admin.ChangeMembers(ctx, voter.MemberChange{Add: &fresh.AsVoter, Remove: old.Name}) }) // It may never end.
				for began := time.Now(); !slices.ContainsFunc(voters, hasVotes(len(voters))); time.Sleep(time.Millisecond) {
					if time.Since(began) > time.Minute {
						t.Fatal("both voters of the swap were never seen to vote")
					}
				}
				if victim := random.IntN(len(voters)); victim > 0 {
					t.Log(voters[victim].Name, "is dead")
					voters[victim].Crash()
				}
				for _, i := range random.Perm(len(voters)) {
					if v := report(t, from).Voter(voters[i].Name); v != nil && v.SafeToStop && voters[i].Running() {
						t.Log(voters[i].Name, "stops")
						voters[i].Stop()
						time.Sleep(8 * time.Second)
						if err := useWorks(t, client, fmt.Sprint("user", i)); err != nil {
							t.Fatalf("%v. %s", err, report(t, from).Problems)
						}
					}
				}
			})
		})
	}
}

func hasVotes(votes int) func(*testcluster.Process) bool {
	return func(p *testcluster.Process) bool {
		return len(slices.DeleteFunc(slices.Clone(p.Voter.Log.Status().Peers), func(p voter.Peer) bool { return !p.Votes() })) == votes
	}
}
