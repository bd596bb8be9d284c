package simulated

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
)

// unionSchema has folders whose results are unions, where those of foldersSchema are lists.
var unionSchema = strings.Replace(foldersSchema, "(viewer + parent->view) - banned - rival->view", "viewer + parent->view", 1)

const towerHeight = 6

// inTowers runs a test under both schemas in a cell that has no skeleton, and where each folder:topN lies under a chain of more.
func inTowers(t *testing.T, thresholds check.Thresholds, test func(*forest)) {
	thresholds.SkeletonBytes, thresholds.AlwaysAsk = 1, true
	if thresholds.HaloBytes == 0 {
		thresholds.HaloBytes = 1 << 20
	}
	o := withThresholds(thresholds)
	o.Nodes = 5
	for name, text := range map[string]string{"unions": unionSchema, "lists": foldersSchema} {
		t.Run(name, func(t *testing.T) {
			inForestOf(t, o, func(f *forest) {
				f.setSchema(strings.Replace(text, "| group#member", "| group#member | group#member with expiration", 1))
				chain := inEachTree("folder:top%d#parent@folder:above%[1]d-1", "folder:root%d#viewer@group:staff#member")
				for level := 1; level < towerHeight; level++ {
					chain = append(chain, inEachTree(fmt.Sprintf("folder:above%%d-%d#parent@folder:above%%[1]d-%d", level, level+1))...)
				}
				chain = append(chain, inEachTree(fmt.Sprintf("folder:above%%d-%d#parent@folder:root%%[1]d", towerHeight))...)
				f.write(testcluster.Delete(inEachTree("folder:top%d#viewer@group:staff#member")...))
				f.write(testcluster.Touch(append(chain, "group:staff#member@user:ana")...))
				time.Sleep(2 * time.Second)
				f.settled()
				test(f)
			})
		})
	}
}

func (f *forest) setSchema(text string) {
	f.history.SetSchema(testcluster.Revision(f.client.MustWriteSchema(text)), must(schema.Compile(text)))
}

// gain returns what some steps add to the asker's counts of subproblems.
func (f *forest) gain(steps func()) (gained check.Stats) {
	before := f.asker.Node.Engine.Stats()
	steps()
	after := f.asker.Node.Engine.Stats()
	gained.Asked, gained.Shared, gained.Stale = after.Asked-before.Asked, after.Shared-before.Shared, after.Stale-before.Stale
	gained.Cached, gained.Remote = after.Cached-before.Cached, after.Remote-before.Remote
	return gained
}

func (f *forest) expectTwoRounds() {
	f.Helper()
	if rounds := f.compare(f.settled()); rounds > 2 {
		f.Errorf("a check took %d rounds", rounds)
	}
}

func TestAChainOfFoldersIsOneHopAsItChanges(t *testing.T) {
	inTowers(t, check.Thresholds{}, func(f *forest) {
		if gained := f.gain(f.expectTwoRounds); gained.Asked == 0 || gained.Asked > forestTrees {
			f.Errorf("%d subproblems were asked for %d chains", gained.Asked, forestTrees)
		}
		// Each tower moves under a chain that no halo has had.
		f.write(testcluster.Touch(inEachTree("folder:new%d#parent@folder:newer%[1]d", "folder:newer%d#parent@folder:newest%[1]d", "folder:newest%d#viewer@user:bob")...))
		f.write(slices.Concat(testcluster.Delete(inEachTree("folder:top%d#parent@folder:above%[1]d-1")...), testcluster.Touch(inEachTree("folder:top%d#parent@folder:new%[1]d")...)))
		time.Sleep(time.Second)
		f.expectTwoRounds()
	})
}

func TestAResultIsCachedUntilAnInputChanges(t *testing.T) {
	inTowers(t, check.Thresholds{}, func(f *forest) {
		f.expectTwoRounds()
		before := f.write(testcluster.Touch("doc:other#parent@folder:other", "folder:root0#viewer@user:bob"))
		if gained := f.gain(f.expectTwoRounds); gained.Asked > 0 || gained.Cached == 0 {
			f.Errorf("after a write to no input, %d subproblems were asked and %d found in the cache", gained.Asked, gained.Cached)
		}
		for _, change := range [][]tuple.Update{
			testcluster.Delete(inEachTree("folder:root%d#viewer@group:staff#member")...),
			testcluster.Touch(inEachTree("folder:root%d#viewer@group:staff#member")...), // To a list that was empty.
			testcluster.Delete(inEachTree("folder:above%d-3#parent@folder:above%[1]d-4")...),
		} {
			f.write(change)
			if gained := f.gain(f.expectTwoRounds); gained.Asked == 0 {
				f.Errorf("no subproblem was asked after %v", change[0])
			}
			f.compare(before)
		}
	})
}

func TestChecksThatWantOneResultShareARequest(t *testing.T) {
	inTowers(t, check.Thresholds{}, func(f *forest) {
		var requests []check.Request
		for _, text := range inEachTree("folder:low%d#view@user:ana", "folder:low%d#view@user:bob") {
			q := tuple.MustParse(text)
			requests = append(requests, check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject})
		}
		gained := f.gain(func() {
			for i, o := range must(f.asker.Node.Engine.CheckAll(f.Context(), f.settled(), requests)) {
				if o.Err != nil || o.Answer == check.Yes != (i%2 == 0) {
					f.Errorf("%v is %+v", requests[i], o)
				}
			}
		})
		if gained.Shared == 0 || gained.Asked > forestTrees {
			f.Errorf("%d subproblems were asked, and %d shared", gained.Asked, gained.Shared)
		}
	})
}

func TestAResultFromAnOwnerThatLagsHoldsUnlessAnInputHasChanged(t *testing.T) {
	inTowers(t, check.Thresholds{}, func(f *forest) {
		f.write(testcluster.Touch("doc:other#parent@folder:other"))
		f.settled()
		for _, p := range f.cluster.Nodes[1:] {
			f.cluster.Network.Cut(f.cluster.Voters[0].Name, p.Name)
		}
		ahead := f.write(testcluster.Touch(inEachTree("folder:root%d#viewer@user:bob")...))
		var rounds int
		if gained := f.gain(func() { rounds = f.compare(ahead) }); gained.Asked == 0 || gained.Stale > 0 || rounds > 2 {
			f.Errorf("with no input changed, %d of %d results were stale, and a check took %d rounds", gained.Stale, gained.Asked, rounds)
		}
		revoked := f.write(testcluster.Delete(inEachTree("folder:root%d#viewer@group:staff#member")...))
		if gained := f.gain(func() { f.compare(revoked) }); gained.Stale == 0 {
			f.Errorf("none of %d results was stale", gained.Asked)
		}
	})
}

func TestAnOwnerThatLeadsGivesTheResultOfTheAskersSnapshot(t *testing.T) {
	inTowers(t, check.Thresholds{}, func(f *forest) {
		granted := f.settled()
		f.write(testcluster.Delete(inEachTree("folder:root%d#viewer@group:staff#member")...))
		revoked := f.settled()
		if gained := f.gain(func() { f.compare(granted) }); gained.Asked == 0 {
			f.Error("no subproblem was asked")
		}
		f.compare(revoked)
		f.compare(granted)
	})
}

func TestACycleAcrossNodesIsClosedByTheAsker(t *testing.T) {
	// No owner has a halo, so each gives only its own stretch of a cycle.
	inTowers(t, check.Thresholds{HaloBytes: 1}, func(f *forest) {
		f.write(testcluster.Touch(inEachTree("folder:root%d#parent@folder:low%[1]d", "folder:above%d-2#viewer@user:bob[senior]")...))
		var rounds int
		if gained := f.gain(func() { rounds = f.compare(f.settled()) }); gained.Asked <= forestTrees || rounds < 4 {
			f.Errorf("%d subproblems were asked, and no check took over %d rounds", gained.Asked, rounds)
		}
		// The cached results now come from the middle of cycles, and must hold for a check that enters elsewhere.
		f.write(testcluster.Delete(inEachTree("doc:%d#parent@folder:low%[1]d")...))
		f.write(testcluster.Touch(inEachTree("doc:%d#parent@folder:above%[1]d-4")...))
		if gained := f.gain(func() { f.compare(f.settled()) }); gained.Cached == 0 {
			f.Error("no result came from the cache")
		}
		f.write(testcluster.Touch(inEachTree("folder:top%d#rival@folder:low%[1]d")...))
		f.compare(f.settled())
	})
}

func TestACheckThatFansOutAsksForListsInstead(t *testing.T) {
	inTowers(t, check.Thresholds{HaloBytes: 1}, func(f *forest) {
		// One tower gets many chains of parents. The far end of one grants Bob, and the middle of that bans him where bans count.
		const width, depth = 400, 2
		lattice := []string{fmt.Sprintf("folder:wide%d-7#viewer@user:bob", depth)}
		for i := range width {
			lattice = append(lattice, fmt.Sprintf("folder:top0#parent@folder:wide0-%d", i))
			for level := range depth {
				lattice = append(lattice, fmt.Sprintf("folder:wide%d-%d#parent@folder:wide%d-%[2]d", level, i, level+1))
			}
		}
		for some := range slices.Chunk(lattice, 1000) {
			f.write(testcluster.Touch(some...))
		}
		if gained := f.gain(func() { f.compare(f.settled()) }); gained.Asked > width/2 || gained.Remote < width {
			f.Errorf("%d of %d requests were subproblems", gained.Asked, gained.Remote)
		}
		f.write(testcluster.Touch("folder:wide1-7#banned@user:bob"))
		f.compare(f.settled())
	})
}

func TestACachedResultLeavesExpiryToEachCheck(t *testing.T) {
	inTowers(t, check.Thresholds{}, func(f *forest) {
		const life = 3 * time.Second
		link := testcluster.Touch(inEachTree("folder:above%d-2#viewer@group:temps#member")...)
		for i := range link {
			link[i].Expires = tuple.TimeOf(time.Now().Add(life))
		}
		f.write(append(link, testcluster.Touch("group:temps#member@user:bob")...))
		time.Sleep(time.Second)
		f.expectTwoRounds()
		time.Sleep(2 * life)
		if gained := f.gain(f.expectTwoRounds); gained.Asked > 0 || gained.Cached == 0 {
			f.Errorf("%d subproblems were asked, and %d found in the cache", gained.Asked, gained.Cached)
		}
	})
}

func TestAChangeOfSchemaEndsEveryResultAndKeepsTheHalo(t *testing.T) {
	inTowers(t, check.Thresholds{}, func(f *forest) {
		f.expectTwoRounds()
		before, fetched := f.settled(), f.asker.Node.Engine.Stats().Halo.Read
		f.setSchema(strings.Replace(unionSchema, "viewer + parent->view", "banned + parent->view + (viewer & nil)", 1))
		time.Sleep(time.Second)
		if more := f.asker.Node.Engine.Stats().Halo.Read - fetched; more > 0 && before.Plan.Keeps(f.settled().Plan) {
			f.Errorf("%d lists were fetched again", more)
		}
		f.expectTwoRounds()
		f.compare(before)
	})
}

func TestAnImportEndsTheResultsThatItChanges(t *testing.T) {
	inTowers(t, check.Thresholds{}, func(f *forest) {
		before := f.write(testcluster.Touch("group:guests#member@user:bob"))
		f.expectTwoRounds()
		updates := testcluster.Touch(inEachTree("folder:root%d#viewer@group:guests#member")...)
		part := must(loading.Client{Conn: f.client.Conn}.Stage(f.Context(), func(send func([]*v1.Relationship) error) error {
			var rows []*v1.Relationship
			for _, u := range updates {
				rows = append(rows, must(wire.Relationship(u.Tuple)))
			}
			return send(rows)
		}))
		revision := testcluster.Revision(overwriteWith(f.T, f.client, part))
		f.history.Apply(revision, updates)
		f.compare(must(f.asker.Node.Replica.Await(f.Context(), revision)))
		time.Sleep(2 * time.Second)
		f.write(testcluster.Touch(inEachTree("folder:low%d#viewer@group:nobody#member")...))
		f.expectTwoRounds()
		f.compare(before)
	})
}

func TestResultsAndHalosFollowImports(t *testing.T) {
	small := func(c *node.Config) { c.Thresholds.SkeletonBytes, c.Thresholds.HaloBytes = 1, 1<<20 }
	inMesh(t, testcluster.Options{Configure: small}, func(m *meshed) {
		for range 4 {
			before := m.edit()
			m.compare(before)
			m.compare(m.importRows())
			m.compare(before)
			time.Sleep(time.Second)
		}
		if s := m.asker.Node.Engine.Stats(); s.Halo.Lists == 0 || s.Asked == 0 {
			m.Errorf("the halo is %+v, and %d subproblems were asked", s.Halo, s.Asked)
		}
	})
}
