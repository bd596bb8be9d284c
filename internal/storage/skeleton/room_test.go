package skeleton_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// crowd is a cell whose users are each in some of a few groups. It has too many relationships for a world's reference.
type crowd struct {
	*world
	users, groupsEach int
	// These are what its keeper is told of the room for subjects, and the most that that has reserved.
	neededBytes, roomBytes, peakBytes atomic.Int64
	// readings counts the times that its memberships have been asked for.
	readings atomic.Int64
	// readingTime is how long each of those takes.
	readingTime time.Duration
}

func (c *crowd) EachEdge(_ context.Context, q replica.EdgeQuery, visit func([]list.Edge) error) error {
	idOf := func(n int) ident.ID {
		random := rand.NewPCG(uint64(n), 1)
		return ident.ID{Hi: random.Uint64(), Lo: random.Uint64()}
	}
	if !q.Kinds[0].Walked {
		c.readings.Add(1)
		time.Sleep(c.readingTime)
	}
	const pageEdges = 500
	random := rand.New(rand.NewPCG(1, 2))
	for group := 0; !q.Kinds[0].Walked && group < c.users*c.groupsEach/pageEdges; group++ {
		page := make([]list.Edge, pageEdges)
		for i := range page {
			page[i] = list.Edge{Kind: q.Kinds[0], Resource: idOf(c.users + group), Subject: idOf(i + pageEdges*random.IntN(c.users/pageEdges))}
		}
		if err := visit(page); err != nil {
			return err
		}
	}
	return nil
}

// keep runs a test once a keeper has read the crowd.
func (c *crowd) keep(t *testing.T, maxBytes int, test func(*skeleton.Keeper)) {
	synctest.Test(t, func(t *testing.T) {
		c.world = newWorld(t, roomy)
		c.setSchema("definition user {}\ndefinition group { relation member: user | group#member }")
		c.roomBytes.Store(int64(maxBytes))
		c.peakBytes.Store(0)
		k := skeleton.NewKeeper(skeleton.Config{
			Source: c, MaxBytes: maxBytes, Pacer: func() func() { return c.pace }, Logger: slog.New(slog.DiscardHandler),
			SubjectRoom: func() (int, int) { return int(c.neededBytes.Load()), int(c.roomBytes.Load()) },
			Reserve:     func(sizeBytes int) { c.peakBytes.Store(max(c.peakBytes.Load(), int64(sizeBytes))) },
		})
		k.Reset(c.head.Snapshot)
		var running sync.WaitGroup
		running.Go(func() { k.Run(t.Context()) })
		t.Cleanup(running.Wait)
		settle()
		test(k)
	})
}

// leastBytes allows each object its ID, one entry and a cell and a half, and each relationship one word.
func leastBytes(u skeleton.Usage) int { return u.Objects*(16+8+6) + u.Memberships*4 }

func TestReadingSubjectsTakesLittleMoreRoomThanKeepingThem(t *testing.T) {
	for _, c := range []*crowd{{users: 20_000, groupsEach: 8}, {users: 40_000, groupsEach: 3}, {users: 70_000, groupsEach: 1}} {
		var usage skeleton.Usage
		c.keep(t, roomy, func(k *skeleton.Keeper) { usage = k.State().Usage })
		c.keep(t, leastBytes(usage)*9/8, func(k *skeleton.Keeper) {
			if state := k.State(); !state.Subjects || state.Memberships != c.users*c.groupsEach {
				t.Errorf("%d users need %d bytes, but took %d while they were read, and the skeleton is %+v", c.users, leastBytes(usage), c.peakBytes.Load(), state)
			}
		})
	}
}

func TestSubjectsThatWereShedAreNotChargedTwiceForTheirNumbers(t *testing.T) {
	c := &crowd{users: 20_000, groupsEach: 3}
	c.keep(t, roomy, func(k *skeleton.Keeper) {
		sizeBytes := int64(k.State().Bytes)
		c.roomBytes.Store(0)
		if settle(); k.State().Subjects {
			t.Fatal("it has subjects, and no room for them")
		}
		c.neededBytes.Store(sizeBytes)
		c.roomBytes.Store(sizeBytes * 11 / 10)
		if time.Sleep(2 * time.Minute); !k.State().Subjects {
			t.Errorf("subjects that took %d bytes have not come back to %d: %+v", sizeBytes, c.roomBytes.Load(), k.State())
		}
	})
}

// The numbers of subjects that were shed are garbage, for which their graph is replaced.
func TestSubjectsThatDoNotFitAreTriedEverMoreRarely(t *testing.T) {
	c := &crowd{users: 70_000, groupsEach: 1}
	c.keep(t, 1<<20, func(k *skeleton.Keeper) {
		time.Sleep(10 * time.Minute)
		if n := c.readings.Load(); n != 4 || k.State().Subjects {
			t.Errorf("they were read %d times, and not at the start and after 1, 3 and 7 minutes. The skeleton is %+v", n, k.State())
		}
	})
}

// Objects of a type that has no relations get no entries, where the hashes are that a subject's list is filtered by.
func TestSubjectsCanBecomeSetsUnderANewSchema(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const others = `definition group { relation member: user }
			definition folder {
				relation owner: user
				relation viewer: group#member
				permission view = viewer %s
			}
			definition doc {
				relation parent: folder
				permission view = parent->view
			}`
		w := newSavingWorld(t)
		w.setSchema("definition user {}\n" + fmt.Sprintf(others, ""))
		w.write(testcluster.Touch("group:staff#member@user:ana", "group:staff#member@user:bo", "group:staff#member@user:cy", "folder:f#owner@user:bo", "doc:plan#parent@folder:f"))
		settle()
		w.setSchema("definition user { relation deputy: user | group#member }\n" + fmt.Sprintf(others, "+ owner->deputy"))
		for _, row := range []string{"user:bo#deputy@user:ana", "user:bo#deputy@group:other#member"} { // The second gives their block its entries.
			w.write(testcluster.Touch(row))
			settle()
			w.expect(w.head, anaViews, "yes", true)
			time.Sleep(time.Minute)
			w.restart()
			if settle(); !w.State().Restored {
				t.Fatalf("the skeleton is %+v", w.State())
			}
			w.expect(w.head, anaViews, "yes", true)
			w.expect(w.head, "doc:plan#view@user:cy", "no", true)
		}
	})
}

// A node that awaits its subjects counts as impaired, and may send its clients to others. Those
// lack them too, if they do not fit.
func TestOnlyTheFirstTryOfSubjectsThatDoNotFitIsAwaited(t *testing.T) {
	c := &crowd{users: 70_000, groupsEach: 1, readingTime: 20 * time.Second}
	c.keep(t, 1<<20, func(k *skeleton.Keeper) {
		if !k.State().AwaitsSubjects {
			t.Error("the first try is not awaited")
		}
		time.Sleep(c.readingTime)
		for ; c.readings.Load() < 3; time.Sleep(time.Second) {
			if k.State().AwaitsSubjects {
				t.Errorf("try %d is awaited", c.readings.Load())
				return
			}
		}
	})
}
