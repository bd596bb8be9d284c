package simulated

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

const foldersSchema = `use expiration
caveat senior(level int) { level > 3 }
definition user {}
definition group { relation member: user | user with senior | user with expiration }
definition folder {
	relation parent: folder
	relation rival: folder
	relation viewer: user | user with senior | user with expiration | group#member
	relation banned: user | user with senior
	permission view = (viewer + parent->view) - banned - rival->view
}
definition doc {
	relation parent: folder
	permission view = parent->view
	permission inherits = parent->view - parent->viewer
}`

// forestTrees is enough that every node owns some part of some tree.
const forestTrees = 12

// forest is a cell in which each doc:N lies in folder:lowN, which lies in folder:topN. Its first node is asked.
type forest struct {
	*testing.T
	cluster *testcluster.Cluster
	asker   *testcluster.Process
	client  *testcluster.Client
	history *reference.History
	// permission is the one that is compared.
	permission string
}

// inForest runs a test with subjects in the skeleton, and without.
func inForest(t *testing.T, test func(*forest)) {
	t.Parallel()
	t.Run("subjects", func(t *testing.T) { inForestWith(t, check.Thresholds{AlwaysAsk: true}, test) })
	t.Run("no subjects", func(t *testing.T) { inForestWith(t, check.Thresholds{AlwaysAsk: true, NoSubjects: true}, test) })
}

func inForestWith(t *testing.T, thresholds check.Thresholds, test func(*forest)) {
	inForestOf(t, withThresholds(thresholds), test)
}

func inForestOf(t *testing.T, o testcluster.Options, test func(*forest)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, o)
		asker := cluster.Nodes[0]
		f := &forest{T: t, cluster: cluster, asker: asker, client: asker.Client(), history: reference.New(), permission: "view"}
		compiled, err := schema.Compile(foldersSchema)
		if err != nil {
			t.Fatal(err)
		}
		f.history.SetSchema(testcluster.Revision(f.client.MustWriteSchema(foldersSchema)), compiled)
		f.write(testcluster.Touch(inEachTree("doc:%d#parent@folder:low%[1]d", "folder:low%d#parent@folder:top%[1]d", "folder:top%d#viewer@group:staff#member")...))
		awaitWarm(cluster)
		test(f)
	})
}

func inEachTree(forms ...string) (relationships []string) {
	for tree := range forestTrees {
		for _, form := range forms {
			relationships = append(relationships, fmt.Sprintf(form, tree))
		}
	}
	return relationships
}

// write returns a snapshot of the asker that has the updates.
func (f *forest) write(updates []tuple.Update) *replica.Snapshot {
	revision := testcluster.Revision(f.client.MustWrite(updates))
	f.history.Apply(revision, updates)
	head, err := f.asker.Node.Replica.Await(f.Context(), revision)
	if err != nil {
		f.Fatal(err)
	}
	return head
}

// settled returns a snapshot that every node has.
func (f *forest) settled() *replica.Snapshot {
	head := f.asker.Node.Replica.Head()
	for _, p := range f.cluster.Nodes {
		f.cluster.Await(p.Name+" to catch up", func() bool { return p.Node.Replica.Head().Revision >= head.Revision })
	}
	synctest.Wait()
	return head
}

// compare checks every document for two users and with each context, and returns the most rounds that one took.
func (f *forest) compare(at *replica.Snapshot) (rounds int) {
	f.Helper()
	answers := map[check.Answer]reference.Answer{check.No: reference.No, check.Yes: reference.Yes, check.Conditional: reference.Conditional}
	engine := f.asker.Node.Engine
	for _, text := range inEachTree("doc:%d#"+f.permission+"@user:ana", "doc:%d#"+f.permission+"@user:bob") {
		for _, arguments := range []map[string]any{nil, {"level": 1.0}, {"level": 5.0}} {
			q := tuple.MustParse(text)
			want, wantErr := f.history.At(at.Revision, at.Time).Check(reference.Query{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, Context: arguments})
			got, err := engine.Check(f.Context(), at, check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, Context: arguments})
			if (err == nil) != (wantErr == nil) || answers[got.Answer] != want.Answer || !slices.Equal(got.Missing, want.Missing) {
				f.Fatalf("%s with %v at %d is %v, %v; the reference says %v, %v", text, arguments, at.Revision, got, err, want, wantErr)
			}
			rounds = max(rounds, got.Rounds)
		}
	}
	return rounds
}

func (f *forest) expectOneRound(at *replica.Snapshot) {
	f.Helper()
	if rounds := f.compare(at); rounds != 1 {
		f.Errorf("at %d a check took %d rounds, want 1", at.Revision, rounds)
	}
}

func TestAnOwnerThatLeadsAnswersForTheAskersSnapshot(t *testing.T) {
	inForest(t, func(f *forest) {
		granted := f.write(testcluster.Touch(append(inEachTree("folder:top%d#viewer@user:bob"), "group:staff#member@user:ana")...))
		f.expectOneRound(f.settled())
		f.write(testcluster.Delete(append(inEachTree("folder:top%d#viewer@user:bob"), "group:staff#member@user:ana")...))
		f.expectOneRound(f.settled())
		f.expectOneRound(granted)
	})
}

func TestAnOwnerThatLagsCostsNoRound(t *testing.T) {
	inForest(t, func(f *forest) {
		f.write(testcluster.Touch("group:staff#member@user:ana"))
		granted := f.settled()
		for _, p := range f.cluster.Nodes[1:] {
			f.cluster.Network.Cut(f.cluster.Voters[0].Name, p.Name)
		}
		banned := f.write(testcluster.Touch(inEachTree("folder:top%d#banned@user:ana", "folder:low%d#viewer@user:bob")...))
		f.expectOneRound(banned)
		f.expectOneRound(granted)
	})
}

func TestAnOwnerThatLacksTheNewSchemaGivesListsUnderTheOld(t *testing.T) {
	inForest(t, func(f *forest) {
		f.write(testcluster.Touch("group:staff#member@user:ana"))
		f.settled()
		for _, p := range f.cluster.Nodes[1:] {
			f.cluster.Network.Cut(f.cluster.Voters[0].Name, p.Name)
		}
		// The first change renumbers the types, and the second adds a way to view.
		renumbered := strings.Replace(foldersSchema, "definition user {}", "definition agent {}\ndefinition user {}", 1)
		for _, text := range []string{renumbered, strings.Replace(renumbered, "permission view = (viewer", "relation guest: user\npermission view = (guest + viewer", 1)} {
			compiled, err := schema.Compile(text)
			if err != nil {
				f.Fatal(err)
			}
			f.history.SetSchema(testcluster.Revision(f.client.MustWriteSchema(text)), compiled)
		}
		f.compare(f.write(testcluster.Touch(inEachTree("folder:top%d#banned@user:ana", "folder:top%d#guest@user:bob")...)))
	})
}

func TestExpiryIsJudgedAtTheAskersTime(t *testing.T) {
	inForest(t, func(f *forest) {
		const life = 3 * time.Second
		updates := testcluster.Touch(append(inEachTree("folder:top%d#viewer@user:bob"), "group:staff#member@user:ana")...)
		for i := range updates {
			updates[i].Expires = tuple.TimeOf(time.Now().Add(life))
		}
		live := f.write(updates)
		time.Sleep(life + life/6)
		f.expectOneRound(f.settled())
		f.expectOneRound(live)
		time.Sleep(2 * life)
		f.expectOneRound(f.settled())
		if rounds := f.compare(live); rounds < 2 {
			f.Errorf("a snapshot that the skeleton has left behind took %d rounds", rounds)
		}
	})
}

func TestConditionsCostNoRound(t *testing.T) {
	inForest(t, func(f *forest) {
		f.write(testcluster.Touch(append(inEachTree("folder:top%d#viewer@user:bob[senior]"), "group:staff#member@user:ana[senior]")...))
		f.expectOneRound(f.settled())
		f.write(testcluster.Touch(inEachTree("folder:top%d#viewer@user:ana", "folder:top%d#banned@user:bob")...))
		f.expectOneRound(f.settled())
		f.write(testcluster.Touch(inEachTree("folder:top%d#banned@user:ana[senior]")...))
		f.compare(f.settled())
	})
}

func TestWhatDependsOnItsOwnNegationIsAnErrorInACell(t *testing.T) {
	inForest(t, func(f *forest) {
		f.write(testcluster.Touch(inEachTree("folder:top%d#rival@folder:low%[1]d", "folder:top%d#viewer@user:ana", "folder:top%d#viewer@user:bob")...))
		f.compare(f.settled())
	})
}

func TestTwoRelationsOfAFolderTakeOneRound(t *testing.T) {
	inForest(t, func(f *forest) {
		f.permission = "inherits"
		f.write(testcluster.Touch(inEachTree("folder:top%d#viewer@user:ana", "folder:low%d#viewer@user:bob")...))
		f.expectOneRound(f.settled())
	})
}
