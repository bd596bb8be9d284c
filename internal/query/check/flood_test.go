package check_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
)

// shelves is a node on which a check of shelf:long takes a long pass, and one of shelf:short much of a quick one.
// The client has no room for long passes at first.
type shelves struct {
	*testing.T
	node *node.Node
}

type outcomeWithin struct {
	outcomeChannel
	ctx context.Context
}

func (o outcomeWithin) Context(int) context.Context { return o.ctx }

func withShelves(t *testing.T, test func(shelves)) {
	testcluster.SkipOnRealClock(t)
	options := testcluster.Options{Configure: func(c *node.Config) { c.Thresholds.QuickSteps = 128 }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(`definition user {}
			definition shelf { relation reader: user
				relation book: book
				permission purge = book.all(read) }
			definition book { relation shelf: shelf
				permission read = shelf->reader }`)
		for shelf, books := range map[string]int{"long": 200, "short": 10} {
			rows := []string{fmt.Sprintf("shelf:%s#reader@user:ana", shelf)}
			for i := range books {
				rows = append(rows, fmt.Sprintf("book:%s%d#shelf@shelf:%[1]s", shelf, i), fmt.Sprintf("shelf:%s#book@book:%[1]s%d", shelf, i))
			}
			c.MustWrite(testcluster.Touch(rows...))
		}
		time.Sleep(time.Minute)
		cluster.Nodes[0].Node.Engine.OccupyLongPasses("app")
		test(shelves{t, cluster.Nodes[0].Node})
	})
}

// start begins some checks with deadlines of a second. Being lenient has them walked.
func (s shelves) start(shelf string, count int) outcomeChannel {
	ctx, cancel := context.WithTimeout(s.Context(), time.Second)
	s.Cleanup(cancel)
	q, ended, batch := tuple.MustParse("shelf:"+shelf+"#purge@user:ana"), make(outcomeChannel, count), s.node.Engine.NewBatch()
	for range count {
		request := check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject, Client: "app", Lenient: true}
		batch.Start(s.node.Replica.Head(), &request, outcomeWithin{ended, ctx}, 0)
	}
	batch.Flush()
	synctest.Wait()
	return ended
}

// refused waits for all of some checks. Those that are not refused must be allowed.
func (s shelves) refused(ended outcomeChannel) (count int) {
	for range cap(ended) {
		if o := <-ended; o.Err != nil && fault.From(o.Err).Code == codes.Unavailable {
			count++
		} else if o.Err != nil || o.Answer != check.Yes {
			s.Fatalf("a check gave %v, %v", o.Answer, o.Err)
		}
	}
	return count
}

func TestFirstPassesAreCutShortOnlyWhileAllAreInVain(t *testing.T) {
	withShelves(t, func(s shelves) {
		queued := s.start("long", 1100)
		time.Sleep(200 * time.Millisecond)
		for range 20 {
			if long, short := s.refused(s.start("long", 10)), s.refused(s.start("short", 1)); long != 10 || short != 0 {
				s.Fatalf("in a mixture, %d of 10 long checks were refused, and %d short", long, short)
			}
		}
		s.refused(s.start("long", 40))
		// A short check runs out only if its pass is cut short. The first whole pass ends that.
		if refused := s.refused(s.start("short", 300)); refused < 64 || refused >= 128 {
			s.Errorf("after a run of refusals, %d passes were cut short", refused)
		}
		s.refused(s.start("long", 40))
		s.node.Engine.VacateLongPasses("app")
		if refused := s.refused(queued); refused > 0 {
			s.Errorf("%d checks that had been admitted in time were refused", refused)
		}
		if before := s.node.Engine.LongSteps(); s.refused(s.start("short", 10)) > 0 || s.node.Engine.LongSteps() != before {
			s.Error("first passes were cut short after the flood")
		}
	})
}

func TestACrowdOfLongPassesIsThinnedOnceHalfOfItsTimeHasGone(t *testing.T) {
	for checks, isCrowd := range map[int]bool{300: false, 1000: true} {
		t.Run(fmt.Sprint(checks), func(t *testing.T) {
			withShelves(t, func(s shelves) {
				queued := s.start("long", checks)
				time.Sleep(600 * time.Millisecond)
				s.node.Engine.VacateLongPasses("app")
				if refused := s.refused(queued); (refused > 0) != isCrowd || refused == checks {
					s.Errorf("%d of %d checks were refused", refused, checks)
				}
			})
		})
	}
}

func TestAFloodOfLongChecksRefusesNoCheckThatAQuickPassWouldAnswer(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "mixed-flood-starves-checks", "short checks were refused", func(t *testing.T) {
		withShelves(t, func(s shelves) {
			queued := s.start("long", 1100)
			time.Sleep(200 * time.Millisecond)
			s.refused(s.start("long", 40))
			if refused := s.refused(s.start("short", 10)); refused > 0 {
				s.Errorf("%d short checks were refused", refused)
			}
			s.node.Engine.VacateLongPasses("app")
			s.refused(queued)
		})
	})
}
