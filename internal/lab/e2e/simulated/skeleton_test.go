package simulated

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const meshSchema = "use expiration\ndefinition user {}" + randomcase.MeshSchema

// meshed is a cluster that holds a random mesh. Its first node is asked, and its second is written to. No lists
// are copied, so a check takes more than one round only if it does without the skeleton.
type meshed struct {
	*testing.T
	*testcluster.Cluster
	randomcase.Mesh
	asker   *testcluster.Process
	writer  *testcluster.Client
	history *reference.History
	// acknowledged is when the last change was.
	acknowledged time.Time
}

func inMesh(t *testing.T, o testcluster.Options, test func(*meshed)) {
	configure := o.Configure
	o.Nodes, o.Configure = max(o.Nodes, 3), func(c *node.Config) {
		if c.Thresholds.AlwaysAsk = true; configure != nil {
			configure(c)
		}
	}
	testcluster.Simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster) {
		m := &meshed{t, cluster, randomcase.Mesh{Rand: rand.New(rand.NewPCG(*firstSeed, 0))}, cluster.Nodes[0], cluster.Nodes[1].Client(), reference.New(), time.Time{}}
		m.setSchema(meshSchema)
		m.redraw()
		time.Sleep(time.Second)
		awaitWarm(cluster)
		test(m)
	})
}

// record returns the asker's snapshot at a token.
func (m *meshed) record(token *v1.ZedToken, updates []tuple.Update) *replica.Snapshot {
	m.acknowledged = time.Now()
	m.history.Apply(testcluster.Revision(token), updates)
	return must(m.asker.Node.Replica.At(m.Context(), testcluster.Revision(token)))
}

func (m *meshed) setSchema(text string) *replica.Snapshot {
	token := m.writer.MustWriteSchema(text)
	m.history.SetSchema(testcluster.Revision(token), must(schema.Compile(text)))
	return m.record(token, nil)
}

func (m *meshed) write(updates []tuple.Update) *replica.Snapshot {
	return m.record(m.writer.MustWrite(updates), updates)
}

func (m *meshed) edit() *replica.Snapshot { return m.write(m.Edits(8, time.Now())) }

func (m *meshed) redraw() *replica.Snapshot { return m.write(m.Graph(time.Now())) }

// stageRows prepares an import that overwrites some relationships.
func (m *meshed) stageRows() (commit func() (*v1.ZedToken, *replica.Snapshot)) {
	var updates []tuple.Update
	var relationships []*v1.Relationship
	for _, t := range m.Rows(time.Now()) {
		updates, relationships = append(updates, tuple.Update{Tuple: t}), append(relationships, must(wire.Relationship(t)))
	}
	part := must(loading.Client{Conn: m.writer.Conn}.Stage(m.Context(), func(send func([]*v1.Relationship) error) error {
		return send(relationships)
	}))
	return func() (*v1.ZedToken, *replica.Snapshot) {
		token := overwriteWith(m.T, m.writer, part)
		return token, m.record(token, updates)
	}
}

func (m *meshed) importRows() *replica.Snapshot {
	_, at := m.stageRows()()
	return at
}

func (m *meshed) state() skeleton.State { return m.asker.Node.Engine.Stats().Skeleton }

// crashAsker has the asker need a transfer. Had it lost the schema too, it might get its whole skeleton from the log.
func (m *meshed) crashAsker() {
	must(m.asker.Node.Replica.Store().Sync())
	m.asker.Crash()
}

// slowPeers delays all that the asker hears from other nodes, but not the log.
func (m *meshed) slowPeers(delay time.Duration) {
	for _, p := range m.Nodes[1:] {
		m.Network.Delay(p.Name, m.asker.Name, delay)
	}
}

func (m *meshed) judge(at *replica.Snapshot, q reference.Query, got reference.Answer, err error) {
	if want := must(m.history.At(at.Revision, at.Time).Check(q)); err != nil || got != want.Answer {
		m.Errorf("%v at %d is %v, %v; the reference says %v", q, at.Revision, got, err, want.Answer)
	}
}

var referenceAnswers = map[check.Answer]reference.Answer{check.No: reference.No, check.Yes: reference.Yes, check.Conditional: reference.Conditional}

// compare makes many checks at once, and returns the most rounds that one took.
func (m *meshed) compare(at *replica.Snapshot) (rounds int) {
	queries, requests := make([]reference.Query, 32), make([]check.Request, 32)
	for i := range queries {
		q := m.Query()
		queries[i], requests[i] = q, check.Request{Resource: q.Resource, Permission: q.Permission, Subject: q.Subject, Context: q.Context}
	}
	for i, got := range must(m.asker.Node.Engine.CheckAll(m.Context(), at, requests)) {
		m.judge(at, queries[i], referenceAnswers[got.Answer], got.Err)
		rounds = max(rounds, got.Rounds)
	}
	return rounds
}

const withSkeleton, withoutSkeleton = true, false

func (m *meshed) expect(at *replica.Snapshot, used bool) {
	m.Helper()
	if rounds := m.compare(at); rounds <= 1 != used {
		m.Errorf("at %d a check took %d rounds beside a skeleton of %+v; want it used: %v", at.Revision, rounds, m.state(), used)
	}
}

func TestSearchesFromBothEndsAreRightAsLabelsAreFloodedAndRecomputed(t *testing.T) {
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		// Most edits change nothing, so now and then all the bridges are drawn afresh.
		before, relabellings := m.edit(), m.state().Relabellings
		for i := range 30 {
			after := m.edit()
			if i%4 == 0 {
				after = m.redraw()
			}
			if i%10 == 0 { // A new part above a hierarchy wears all its labels.
				m.write(testcluster.Touch(fmt.Sprintf("team:top%d#member@team:new%[1]d#within", i)))
				after = m.write(testcluster.Touch(fmt.Sprintf("team:new%d#member@team:0#within", i), fmt.Sprintf("team:new%d#member@team:1#within", i)))
			}
			m.expect(after, withSkeleton)
			time.Sleep(400 * time.Millisecond)
			m.expect(before, withSkeleton)
			before = after
		}
		if stats := m.asker.Node.Engine.Stats(); stats.Bidirectional < 100 || stats.Skeleton.Relabellings < relabellings+2 {
			m.Errorf("there were %d bidirectional searches, in a skeleton of %+v", stats.Bidirectional, stats.Skeleton)
		}
	})
}

func TestChecksAreRightWhileTheSkeletonIsInTransit(t *testing.T) {
	// A write that happened to ask the slow node for an object's size could outlast the transfer.
	unmeasured := func(c *node.Config) {
		c.Thresholds.Limits = list.DefaultLimits
		c.Thresholds.Limits.ObjectBytes = 1 << 60
	}
	inMesh(t, testcluster.Options{Configure: unmeasured}, func(m *meshed) {
		m.crashAsker()
		m.asker.LoseFile(skeleton.FileName)
		m.slowPeers(200 * time.Millisecond)
		m.asker.Start()
		m.Await("the transfer", func() bool { return m.asker.Node.Replica.Ready() })
		written := []*replica.Snapshot{m.redraw(), m.redraw()}
		if synctest.Wait(); !m.state().Filling {
			m.Fatal("the writes came after the transfer")
		}
		m.slowPeers(0)
		m.expect(written[1], withoutSkeleton)
		awaitWarm(m.Cluster)
		time.Sleep(time.Second)
		for _, at := range append(written, m.edit()) {
			m.expect(at, withSkeleton)
		}
	})
}

func TestTheSkeletonFollowsImports(t *testing.T) {
	for name, mergeRows := range map[string]int{"in layers": 1 << 20, "merged before they are read": 1} {
		t.Run(name, func(t *testing.T) {
			inMesh(t, testcluster.Options{Configure: func(c *node.Config) { c.MergeRows = mergeRows }}, func(m *meshed) {
				for range 5 {
					m.redraw()
					m.slowPeers(300 * time.Millisecond)
					imported := m.importRows()
					before, after := must(m.asker.Node.Replica.At(m.Context(), imported.Revision-1)), m.edit()
					if synctest.Wait(); !m.state().Behind {
						m.Fatal("the skeleton did not wait for the import")
					}
					m.slowPeers(0)
					m.expect(imported, withoutSkeleton)
					m.Await("the import", func() bool { return !m.state().Behind })
					// A skeleton that had been filled afresh would lack the first of these.
					for _, at := range []*replica.Snapshot{before, imported, after} {
						m.expect(at, withSkeleton)
					}
				}
			})
		})
	}
}

func TestABusyNodeHoldsChecksBeforeAnImportOnlyAsThePromisesAllow(t *testing.T) {
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		client, q := m.asker.Client(), m.localQuery()
		ask := func(at *v1.Consistency) tuple.Revision {
			got, token, err := client.Check(m.Context(), at, q)
			if err != nil {
				m.Fatal(err)
			}
			m.judge(must(m.asker.Node.Replica.At(m.Context(), testcluster.Revision(token))), q, got.Answer, nil)
			return testcluster.Revision(token)
		}
		const pause = 15 * time.Millisecond
		for range 2 * time.Second / pause {
			ask(nil)
			time.Sleep(pause)
		}
		old := m.writer.MustWrite(testcluster.Touch("book:other#place@shelf:0"))
		commit := m.stageRows()
		m.slowPeers(2800 * time.Millisecond)
		// The skeleton's wait begins when the node hears of the import, so it then ends after a check may be stale.
		m.Network.Delay(m.Voters[0].Name, m.asker.Name, time.Second)
		token, imported := commit()
		m.Network.Delay(m.Voters[0].Name, m.asker.Name, 0)
		held, released := 0, 0
		for acknowledged := m.acknowledged; m.state().Behind; time.Sleep(4 * pause) {
			late := time.Since(acknowledged) > 5*time.Second
			switch at := min(ask(nil), ask(wire.AtLeast(old))); {
			case at < testcluster.Revision(old), at < imported.Revision && late:
				m.Fatalf("P2, P4: %v after the import at %d, a check was answered at %d", time.Since(acknowledged), imported.Revision, at)
			case at < imported.Revision:
				held++
			case late:
				released++
			}
			if at := min(ask(wire.AtLeast(token)), ask(wire.Latest())); at < imported.Revision {
				m.Fatalf("P2: a check that needs the import at %d was answered at %d", imported.Revision, at)
			}
		}
		if held == 0 || released == 0 {
			m.Errorf("while the skeleton waited, %d checks were held back, and %d came too late for that", held, released)
		}
	})
}

// localQuery returns a check that the asker can answer from its own lists, with or without the skeleton.
func (m *meshed) localQuery() (q reference.Query) {
	r := m.asker.Node.Replica
	own := func(typeName string) tuple.Object {
		for i := 0; ; i++ {
			if o := (tuple.Object{Type: typeName, ID: fmt.Sprint("own", i)}); r.Routes().Serves(r.Cluster().Of(o).Slot()) {
				return o
			}
		}
	}
	q = reference.Query{Resource: own("team"), Permission: "member", Subject: tuple.Subject{Object: own("user")}}
	m.write(testcluster.Touch(fmt.Sprintf("%v#member@%v", q.Resource, q.Subject)))
	return q
}

func TestTheSkeletonFollowsChangesOfSchema(t *testing.T) {
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		// Aides renumber the types and the kinds.
		aides := strings.NewReplacer("definition user {}", "definition agent {}\ndefinition user {}",
			"relation parent: shelf", "relation aide: team#within\nrelation parent: shelf", "read = reader +", "read = aide + reader +").Replace(meshSchema)
		kept, extended := 0, 0
		change := func(text string) {
			m.slowPeers(100 * time.Millisecond)
			at := m.setSchema(text)
			synctest.Wait()
			reading := m.state().Reading
			m.slowPeers(0)
			if reading { // It goes on serving the sets that it can, so the rounds depend on where lists lie.
				m.compare(at)
				extended++
			} else {
				m.expect(at, withSkeleton)
				kept++
			}
			m.Await("the new links", func() bool { return !m.state().Reading })
			m.expect(m.edit(), withSkeleton)
		}
		for i := range 8 {
			grants := numbered(fmt.Sprintf("shelf:%%d#aide@team:%d#within", 7*i), 8)
			change(aides)
			m.expect(m.write(testcluster.Touch(grants...)), withSkeleton)
			before := m.write(testcluster.Delete(grants...))
			change(meshSchema)
			m.expect(before, withoutSkeleton)
		}
		if kept != 16 || extended != 0 {
			m.Errorf("the skeleton outlasted %d changes, and needed a read for %d", kept, extended)
		}
		// Bars start and stop counting, and are edited meanwhile.
		for range 2 {
			change(strings.Replace(meshSchema, "reader + parent->read", "(reader + parent->read) - barred", 1))
			change(meshSchema)
			m.redraw()
		}
		if extended != 1 {
			m.Errorf("bars that came to matter twice cost %d reads", extended)
		}
	})
}

func TestChecksAreRightWhenTheSkeletonDoesNotFit(t *testing.T) {
	for omitted, maxBytes := range map[int]int{1: 100 << 10, 2: 1} {
		t.Run(fmt.Sprint(omitted, " omitted"), func(t *testing.T) {
			// With no halo and no results, the rounds show what the skeleton lacks.
			small := func(c *node.Config) {
				c.Thresholds.SkeletonBytes, c.Thresholds.HaloBytes, c.Thresholds.ResultBytes = maxBytes, 1, 1
			}
			inMesh(t, testcluster.Options{Configure: small}, func(m *meshed) {
				m.write(testcluster.Touch("team:open#member@user:*")) // Users then take a block, whatever the seed.
				for range 5 {
					m.importRows()
					time.Sleep(time.Second)
					m.expect(m.edit(), withoutSkeleton)
				}
				stats := m.asker.Node.Engine.Stats()
				if s := stats.Skeleton; s.Omitted != omitted || s.Bytes > maxBytes*9/8 || stats.Bidirectional > 0 != (omitted == 1) {
					m.Errorf("there were %d bidirectional searches, in a skeleton of %+v", stats.Bidirectional, s)
				}
			})
		})
	}
}

func TestChecksAreRightWhenTheHaloHasWhatTheSkeletonOmits(t *testing.T) {
	const maxBytes = 100 << 10
	inMesh(t, testcluster.Options{Configure: func(c *node.Config) { c.Thresholds.SkeletonBytes = maxBytes }}, func(m *meshed) {
		m.write(testcluster.Touch("team:open#member@user:*")) // Users then take a block, whatever the seed.
		for range 5 {
			m.importRows()
			time.Sleep(time.Second)
			m.compare(m.edit())
		}
		if s := m.asker.Node.Engine.Stats(); s.Skeleton.Omitted != 1 || s.Skeleton.Bytes > maxBytes*9/8 || s.Bidirectional == 0 {
			m.Errorf("there were %d bidirectional searches, in a skeleton of %+v", s.Bidirectional, s.Skeleton)
		}
	})
}

func TestSnapshotsStayRightAsTheSkeletonLeavesThemBehind(t *testing.T) {
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		var written []*replica.Snapshot
		for range 10 {
			written = append(written, m.redraw())
			time.Sleep(time.Second)
		}
		for i, at := range written {
			if i < 4 || i > 6 {
				m.expect(at, i > 6)
			} else {
				m.compare(at)
			}
		}
	})
}

func TestACheckOutlastsItsViewOfTheSkeleton(t *testing.T) {
	mostTakeARound := func(c *node.Config) { c.Thresholds.NoSubjects = true }
	inMesh(t, testcluster.Options{Configure: mostTakeARound}, func(m *meshed) {
		at := m.edit()
		m.redraw()
		time.Sleep(3500 * time.Millisecond)
		m.expect(at, withSkeleton)
		// The checks start with the skeleton, and it has moved on when their first round ends.
		m.slowPeers(2 * time.Second)
		time.AfterFunc(time.Second, func() { m.slowPeers(0) })
		m.expect(at, withoutSkeleton)
	})
}

func TestACheckOutlastsItsViewOfTheSubjects(t *testing.T) {
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		at := m.edit()
		m.redraw()
		time.Sleep(3500 * time.Millisecond)
		m.slowPeers(2 * time.Second)
		time.AfterFunc(time.Second, func() { m.slowPeers(0) })
		if rounds := m.compareInOneBatch(at); rounds < 2 || !m.state().Subjects {
			m.Errorf("the checks took up to %d rounds beside a skeleton of %+v", rounds, m.state())
		}
	})
}

func TestTheSkeletonIsReadOnlyOnceEveryNodeCanSendIt(t *testing.T) {
	inMesh(t, testcluster.Options{Format: format.Level1}, func(m *meshed) {
		if m.expect(m.edit(), withoutSkeleton); m.state().Objects > 0 {
			m.Errorf("under the old format the skeleton is %+v", m.state())
		}
		m.RaiseFormat()
		m.Await("the skeleton", func() bool { return m.state().Objects > 0 })
		for range 3 {
			m.compare(m.edit())
		}
		if m.asker.Node.Engine.Stats().Bidirectional == 0 {
			m.Error("no check searched the skeleton")
		}
		m.setSchema(meshSchema + "\n")
		synctest.Wait() // An owner that has not reached the new schema costs a second round.
		awaitWarm(m.Cluster)
		m.expect(m.edit(), withSkeleton)
	})
}

func TestACheckAtItsResourcesOwnerTakesNoRound(t *testing.T) {
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		m.asker.Crash()
		m.asker.Start()
		m.Await("the subjects", func() bool { return m.state().Subjects })
		m.importRows()
		time.Sleep(time.Second)
		at, r, own := m.edit(), m.asker.Node.Replica, 0
		for range 200 {
			q := m.Query()
			got, err := m.asker.Node.Engine.Check(m.Context(), at, check.Request{Resource: q.Resource, Permission: q.Permission, Subject: q.Subject, Context: q.Context})
			m.judge(at, q, referenceAnswers[got.Answer], err)
			if r.Routes().Serves(r.Cluster().Of(q.Resource).Slot()) && q.Subject.Relation == "" {
				own++
				if got.Rounds > 0 {
					m.Errorf("%v took %d rounds", q, got.Rounds)
				}
			}
		}
		if batched := m.asker.Node.Engine.Stats().Batched; own < 20 || batched < uint64(own) {
			m.Errorf("%d checks were of the node's own resources, and %d were decided in batches", own, batched)
		}
	})
}

func TestNoCheckReadsTheDiskWhileTheSkeletonLacksAnImportsSubjects(t *testing.T) {
	inMesh(t, testcluster.Options{Configure: func(c *node.Config) { c.MergeRows = 1 }}, func(m *meshed) {
		time.Sleep(2 * time.Minute)
		if !m.state().Subjects {
			m.Fatalf("the skeleton is %+v", m.state())
		}
		fromDisk := func() (reads uint64) {
			for _, p := range m.Nodes {
				reads += p.Node.Engine.Stats().Disk
			}
			return reads
		}
		commit := m.stageRows()
		m.slowPeers(3 * time.Second)
		commit()
		m.Await("the import to be left to a read", func() bool { return !m.state().Subjects })
		m.slowPeers(0)
		synctest.Wait() // The import's own segments are read in after its commit. No time passes, so what is spared stays so.
		before := fromDisk()
		m.compare(m.asker.Node.Replica.Head())
		if reads := fromDisk() - before; reads > 0 {
			m.Errorf("checks read %d lists from disk", reads)
		}
	})
}

func TestANodeIsStartingUntilItsSkeletonHasItsSubjects(t *testing.T) {
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		m.crashAsker()
		m.asker.LoseFile(skeleton.FileName)
		m.slowPeers(200 * time.Millisecond)
		m.asker.Start()
		for m.asker.Node.Engine.IsSpared() {
			time.Sleep(time.Millisecond)
		}
		if !m.state().Subjects {
			m.Errorf("the node takes its share beside a skeleton of %+v", m.state())
		}
	})
}
