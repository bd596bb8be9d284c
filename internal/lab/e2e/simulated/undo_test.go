package simulated

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	folderSchema = `use expiration
		definition user {}
		definition folder { relation viewer: user }
		definition doc {
			relation parent: folder | folder with expiration
			relation viewer: user | user with expiration
			relation editor: user | user with expiration
			relation banned: user | user with expiration
			permission view = (viewer + editor + parent->viewer) - banned
		}`
	inPublic = "doc:plan#parent@folder:public"
	anaViews = "doc:plan#view@user:ana"
)

func withFolders(t *testing.T, options testcluster.Options, test func(*testing.T, *testcluster.Cluster, *testcluster.Client)) {
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(folderSchema)
		test(t, cluster, c)
	})
}

func only(token string) trail.Request { return trail.Request{First: token, Last: token, Apply: true} }

func move(c *testcluster.Client, from, to string) string {
	return c.MustWrite(append(testcluster.Delete("doc:plan#parent@folder:"+from), testcluster.Touch("doc:plan#parent@folder:"+to)...)).GetToken()
}

// expectRefusal requires an undo to list a relationship as one that it cannot put back, and to leave Ana without access.
func expectRefusal(t *testing.T, c *testcluster.Client, request trail.Request, skipped string) {
	t.Helper()
	got, err := callTrail(t, c, trail.UndoMethod, request)
	if status.Code(err) != codes.FailedPrecondition || !slices.Contains(got, "undo ="+skipped) || c.MustAllow(wire.Latest(), anaViews) {
		t.Errorf("%+v gave %v and %q", request, err, got)
	}
}

func TestAnUndoLeavesAnOffboardingThatWasMadeAgain(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(sharedPlan))
		mistake := deleteBy(t, c, rowsOf("ana"), 0)
		meant := deleteBy(t, c, rowsOf("ana"), 0)
		expectRefusal(t, c, only(mistake), sharedPlan)
		expectRefusal(t, c, trail.Request{First: mistake, Last: meant, Object: "doc:plan", Apply: true}, sharedPlan)

		c.MustWrite(testcluster.Touch(sharedPlan))
		mistake = deleteBy(t, c, rowsOf("ana"), 0)
		c.MustWrite(testcluster.Touch("doc:menu#viewer@user:ana"))
		deleteBy(t, c, rowsOf("ana"), 0)
		expectRefusal(t, c, only(mistake), sharedPlan)
	})
}

func TestAnUndoOfOneObjectSeesADeletionBySubject(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(sharedPlan))
		mistake := deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: "plan"}, 0)
		offboarding := deleteBy(t, c, &v1.RelationshipFilter{OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: "ana"}}, 0)
		expectRefusal(t, c, trail.Request{First: mistake, Last: offboarding, Object: "doc:plan", Apply: true}, sharedPlan)
		expectTrail(t, c, trail.ListMethod, trail.Request{First: offboarding, Subject: "user:ana"}, "default delete")
		expectTrail(t, c, trail.ListMethod, trail.Request{First: offboarding, Subject: "user:bob"})
	})
}

func TestAnUndoLeavesWhatAnImportNamedAgain(t *testing.T) {
	withFolders(t, testcluster.Options{Nodes: 2}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		const ban = "doc:plan#banned@user:ana"
		c.MustWrite(testcluster.Touch(sharedPlan))
		banned := c.MustWrite(testcluster.Touch(ban)).GetToken()
		overwriteWith(t, c, stagePart(t, c, ban, "doc:menu#viewer@user:bob"))
		expectRefusal(t, c, only(banned), ban)
	})
}

func TestAnUndoGivesNoObjectASecondParent(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(inPublic, "folder:public#viewer@user:ana"))
		moved := move(c, "public", "other")
		half := only(moved)
		half.Subject = "folder:public"
		expectRefusal(t, c, half, inPublic)
		move(c, "other", "private")
		expectRefusal(t, c, only(moved), inPublic)
	})
}

func TestAnUndoOfAPeriodAppliesOnlyWhatWasShown(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(sharedPlan, "doc:menu#viewer@user:bob"))
		time.Sleep(time.Second)
		period := trail.Request{Since: time.Now()}
		deleteBy(t, c, rowsOf("bob"), 0)
		expectTrail(t, c, trail.UndoMethod, period, "undo +doc:menu#viewer@user:bob")
		c.MustWrite(testcluster.Delete(sharedPlan))
		period.Apply = true
		if _, err := callTrail(t, c, trail.UndoMethod, period); status.Code(err) != codes.FailedPrecondition || c.MustAllow(wire.Latest(), anaViews) {
			t.Errorf("a revocation after the preview was undone (%v)", err)
		}
	})
}

func TestAnUndoBringsBackNoGrantWhoseReplacementWasRevoked(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		for _, replacement := range []string{"doc:plan#editor@user:ana", "doc:plan#viewer@user:bob", "doc:menu#viewer@user:ana"} {
			c.MustWrite(testcluster.Touch(sharedPlan))
			replaced := c.MustWrite(append(testcluster.Delete(sharedPlan), testcluster.Touch(replacement)...)).GetToken()
			c.MustWrite(testcluster.Delete(replacement))
			expectRefusal(t, c, only(replaced), sharedPlan)
		}
	})
}

func TestAnUndoBringsBackNoGrantWhoseReplacementWasLost(t *testing.T) {
	const editor, bob, bobsMenu = "doc:plan#editor@user:ana", "doc:plan#viewer@user:bob", "doc:menu#viewer@user:bob"
	briefly := func(row string) []tuple.Update {
		updates := testcluster.Touch(row)
		updates[0].Expires = tuple.Expiry(time.Now().Add(time.Second))
		return updates
	}
	replace := func(c *testcluster.Client, old string, with []tuple.Update) trail.Request {
		return only(c.MustWrite(append(testcluster.Delete(old), with...)).GetToken())
	}
	for name, lose := range map[string]func(*testcluster.Client) trail.Request{
		"by expiry": func(c *testcluster.Client) trail.Request { return replace(c, sharedPlan, briefly(editor)) },
		"by being shortened": func(c *testcluster.Client) trail.Request {
			request := replace(c, sharedPlan, testcluster.Touch(bob))
			c.MustWrite(briefly(bob))
			return request
		},
		"outside the selection": func(c *testcluster.Client) trail.Request {
			request := replace(c, sharedPlan, testcluster.Touch(bob))
			c.MustWrite(testcluster.Delete(bob))
			request.Subject = "user:ana"
			return request
		},
		"that was there before": func(c *testcluster.Client) trail.Request {
			c.MustWrite(testcluster.Touch(editor))
			request := replace(c, sharedPlan, nil)
			c.MustWrite(testcluster.Delete(editor))
			return request
		},
		"that the change made lasting": func(c *testcluster.Client) trail.Request {
			c.MustWrite(briefly(bob))
			request := only(c.MustWrite(append(briefly(sharedPlan), testcluster.Touch(bob)...)).GetToken())
			c.MustWrite(testcluster.Delete(bob))
			return request
		},
		"that one change made lasting, and the next limited": func(c *testcluster.Client) trail.Request {
			place := testcluster.Touch(bob)
			place[0].Expires = tuple.Expiry(time.Now().Add(time.Hour))
			c.MustWrite(place)
			request := only(c.MustWrite(append(briefly(sharedPlan), testcluster.Touch(bob)...)).GetToken())
			request.Last = c.MustWrite(briefly(bob)).GetToken()
			c.MustWrite(testcluster.Delete(bob))
			return request
		},
		"after it was replaced in turn": func(c *testcluster.Client) trail.Request {
			request := replace(c, sharedPlan, testcluster.Touch(bob))
			request.Last = replace(c, bob, testcluster.Touch(bobsMenu)).Last
			c.MustWrite(testcluster.Delete(bobsMenu))
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
				c.MustWrite(testcluster.Touch(sharedPlan))
				request := lose(c)
				time.Sleep(5 * time.Second)
				expectRefusal(t, c, request, sharedPlan)
			})
		})
	}
}

func TestDeletionsThatFindNothingStarveNoWrite(t *testing.T) {
	const bobs = "doc:menu#viewer@user:bob"
	for name, write := range map[string]func(t *testing.T, far *testcluster.Client, mistake string){
		"an undo that skips the row which they match": func(t *testing.T, far *testcluster.Client, mistake string) {
			request := only(mistake)
			request.AllowSkips = true
			expectTrail(t, far, trail.UndoMethod, request, "undo +"+sharedPlan, "undo ="+bobs)
		},
		"a small import": func(t *testing.T, far *testcluster.Client, _ string) {
			rows := &v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{must(wire.Relationship(tuple.MustParse(bobs)))}}
			if _, err := (loading.Client{Conn: far.Conn}).Commit(t.Context(), loading.Commit{Load: loading.ID{1}, Small: must(proto.Marshal(rows))}); err != nil {
				t.Error(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFolders(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				c.MustWrite(testcluster.Touch(sharedPlan, bobs))
				mistake := c.MustWrite(testcluster.Delete(sharedPlan, bobs)).GetToken()
				deleteBy(t, c, rowsOf("bob"), 0)
				var calls sync.WaitGroup
				var done atomic.Bool
				calls.Go(func() {
					write(t, cluster.Nodes[2].Client(), mistake)
					done.Store(true)
				})
				for i := 0; i < 500 && !done.Load(); i++ {
					calls.Go(func() { deleteBy(t, c, rowsOf("bob"), 0) })
					time.Sleep(20 * time.Millisecond)
				}
				if !done.Load() {
					t.Error("it did not commit in 10 s of deletions")
				}
				calls.Wait()
			})
		})
	}
}

func TestAnUndoWhoseRowsAreSlowToReadCommitsBesideSteadyWrites(t *testing.T) {
	withFolders(t, testcluster.Options{Regions: 3, Nodes: 2, Cells: 1, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		rows := make([]string, 6000)
		for i := range rows {
			rows[i] = fmt.Sprintf("doc:d%d#parent@folder:public", i)
		}
		for page := range slices.Chunk(rows, 1000) {
			c.MustWrite(testcluster.Touch(page...))
		}
		mistake := deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc"}, 0)
		far := cluster.Nodes[4]
		cluster.Nodes[5].Crash()
		for _, holder := range cluster.Nodes[:4] { // To read all the rows then takes longer than a reservation lasts.
			cluster.Network.Delay(holder.Name, far.Name, time.Second)
		}
		var calls sync.WaitGroup
		var done atomic.Bool
		calls.Go(func() {
			if lines, err := callTrail(t, far.Client(), trail.UndoMethod, only(mistake)); err != nil || len(lines) != len(rows) {
				t.Errorf("the undo gave %d rows and %v", len(lines), err)
			}
			done.Store(true)
		})
		for began := time.Now(); !done.Load() && time.Since(began) < 90*time.Second; time.Sleep(200 * time.Millisecond) {
			c.MustWrite(testcluster.Touch("doc:other#parent@folder:public"))
		}
		if !done.Load() {
			t.Error("it did not commit in 90 s of writes")
		}
		calls.Wait()
	})
}

func TestAnUndoSeesAnOffboardingWhoseFilterWasNotRecorded(t *testing.T) {
	withFolders(t, testcluster.Options{Format: format.Level1}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(sharedPlan))
		mistake := deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc"}, 0)
		n, offboarding := cluster.Nodes[0].Node, write.Deletion{Filter: tuple.Filter{SubjectType: "user", SubjectID: "ana"}}
		must(write.New(n.Replica, n.Feed).Delete(t.Context(), offboarding)) // With no author, its record is as the first format had it.
		if level := cluster.Nodes[0].Node.Replica.Head().Format; level != format.Level1 {
			t.Fatalf("the format is %d", level)
		}
		cluster.RaiseFormat()
		expectRefusal(t, c, only(mistake), sharedPlan)
	})
}

func TestRepeatingAnUndoByAgeChangesNothing(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		recent := func() trail.Request {
			return trail.Request{Since: time.Now().Add(-30 * time.Second), Slides: true, Apply: true}
		}
		time.Sleep(time.Minute)
		c.MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(20 * time.Second)
		expectTrail(t, c, trail.UndoMethod, recent(), "undo -"+sharedPlan)
		for range 4 {
			_, err := callTrail(t, c, trail.UndoMethod, recent())
			if c.MustAllow(wire.Latest(), anaViews) {
				t.Fatalf("a repeat undid the undo (%v)", err)
			}
			time.Sleep(12 * time.Second)
		}
	})
}

func TestAnUndoByAgeDoesNotSlideOnToARevocation(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(sharedPlan))
		time.Sleep(time.Minute)
		c.MustWrite(testcluster.Delete(sharedPlan))
		_, err := callTrail(t, c, trail.UndoMethod, trail.Request{Since: time.Now().Add(-30 * time.Second), Slides: true, Apply: true})
		if status.Code(err) != codes.FailedPrecondition || c.MustAllow(wire.Latest(), anaViews) {
			t.Errorf("a change that a preview may not have shown was undone (%v)", err)
		}
	})
}

// The rival names no row that the undo writes. If it commits first, the undo must see it all the same.
func TestAnUndoThatCommitsAfterARivalHasSeenIt(t *testing.T) {
	for name, race := range map[string]func(*testing.T, *testcluster.Client) (mistake string, rival func() string){
		"an offboarding": func(t *testing.T, c *testcluster.Client) (string, func() string) {
			c.MustWrite(testcluster.Touch(sharedPlan))
			return c.MustWrite(testcluster.Delete(sharedPlan)).GetToken(), func() string { return deleteBy(t, c, rowsOf("ana"), 0) }
		},
		"lifting a ban that was put back": func(t *testing.T, c *testcluster.Client) (string, func() string) {
			const ban = "doc:plan#banned@user:ana"
			c.MustWrite(testcluster.Touch(sharedPlan, ban))
			mistake := c.MustWrite(testcluster.Delete(sharedPlan, ban)).GetToken()
			c.MustWrite(testcluster.Touch(ban))
			return mistake, func() string { return c.MustWrite(testcluster.Delete(ban)).GetToken() }
		},
		"lifting the ban on a folder's viewer that was put back": func(t *testing.T, c *testcluster.Client) (string, func() string) {
			const ban = "doc:plan#banned@user:ana"
			c.MustWrite(testcluster.Touch(inPublic, ban))
			mistake := c.MustWrite(testcluster.Delete(inPublic, ban)).GetToken()
			c.MustWrite(testcluster.Touch(ban))
			return mistake, func() string { return c.MustWrite(testcluster.Delete(ban)).GetToken() }
		},
		"lifting the ban on a folder's viewer": func(t *testing.T, c *testcluster.Client) (string, func() string) {
			const ban = "doc:plan#banned@user:ana"
			c.MustWrite(testcluster.Touch(inPublic, ban))
			return c.MustWrite(testcluster.Delete(inPublic)).GetToken(), func() string { return c.MustWrite(testcluster.Delete(ban)).GetToken() }
		},
		"taking away another role": func(t *testing.T, c *testcluster.Client) (string, func() string) {
			const editor = "doc:plan#editor@user:ana"
			c.MustWrite(testcluster.Touch(sharedPlan, editor))
			return c.MustWrite(testcluster.Delete(sharedPlan)).GetToken(), func() string { return c.MustWrite(testcluster.Delete(editor)).GetToken() }
		},
		"removing a replacement outside the selection": func(t *testing.T, c *testcluster.Client) (string, func() string) {
			const menu = "doc:menu#viewer@user:ana"
			c.MustWrite(testcluster.Touch(sharedPlan))
			mistake := c.MustWrite(append(testcluster.Delete(sharedPlan), testcluster.Touch(menu)...)).GetToken()
			return mistake, func() string { return c.MustWrite(testcluster.Delete(menu)).GetToken() }
		},
		"a move": func(t *testing.T, c *testcluster.Client) (string, func() string) {
			deleteBy(t, c, &v1.RelationshipFilter{ResourceType: "doc"}, 0)
			c.MustWrite(testcluster.Touch(inPublic))
			return c.MustWrite(testcluster.Delete(inPublic)).GetToken(), func() string { return move(c, "none", "private") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFolders(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				outcomes := map[codes.Code]int{}
				for delay := time.Duration(0); delay < time.Second; delay += 40 * time.Millisecond {
					mistake, rival := race(t, c)
					var rivalled string
					var racing sync.WaitGroup
					racing.Go(func() {
						time.Sleep(delay)
						rivalled = rival()
					})
					request := only(mistake)
					if strings.HasSuffix(name, "outside the selection") {
						request.Object = "doc:plan"
					}
					_, err := callTrail(t, cluster.Nodes[2].Client(), trail.UndoMethod, request)
					racing.Wait()
					outcomes[status.Code(err)]++
					now := c.MustWrite(testcluster.Delete("doc:none#viewer@user:none")).GetToken()
					fromRival, _ := callTrail(t, c, trail.ListMethod, trail.Request{First: rivalled, Last: now})
					if slices.Contains(fromRival, "default write +"+sharedPlan) || slices.Contains(fromRival, "default write +"+inPublic) {
						t.Fatalf("with a rival after %s, the undo committed later: %q", delay, fromRival)
					}
				}
				if outcomes[codes.OK] == 0 || outcomes[codes.FailedPrecondition] == 0 {
					t.Errorf("the outcomes were %v", outcomes)
				}
			})
		})
	}
}

func TestAnUndoShowsNoPeriodThatCouldEndBeforeItIsApplied(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		const menu = "doc:menu#viewer@user:bob"
		c.MustWrite(testcluster.Touch(sharedPlan, menu))
		time.Sleep(time.Second)
		period := trail.Request{Since: time.Now(), Until: time.Now().Add(time.Minute)}
		c.MustWrite(testcluster.Delete(menu))
		if got, err := callTrail(t, c, trail.UndoMethod, period); status.Code(err) != codes.FailedPrecondition || len(got) > 0 {
			t.Errorf("the preview of a period that has yet to end gave %v and %q", err, got)
		}
		c.MustWrite(testcluster.Delete(sharedPlan))
		period.Until, period.Apply = time.Now().Add(time.Millisecond), true // The log's time has not got there.
		expectTrail(t, c, trail.UndoMethod, period, "undo +"+menu, "undo +"+sharedPlan)
	})
}

func TestADeletionWithAnotherLimitIsNoRoundOfAnAbandonedOne(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		for _, meant := range []*v1.DeleteRelationshipsRequest{{}, {OptionalLimit: 1}, {OptionalLimit: 5, OptionalAllowPartialDeletions: true}} {
			rows := []string{sharedPlan, "doc:menu#viewer@user:ana"}
			c.MustWrite(testcluster.Touch(rows...))
			mistake := deleteBy(t, c, rowsOf("ana"), 1)
			hit := slices.DeleteFunc(rows, func(row string) bool { return c.MustAllow(wire.Latest(), row) })[0]
			meant.RelationshipFilter = rowsOf("ana")
			offboarding := must(c.DeleteRelationships(t.Context(), meant)).GetDeletedAt().GetToken()
			expectRefusal(t, c, trail.Request{First: mistake, Last: offboarding, Object: tuple.MustParse(hit).Resource.String(), Apply: true}, hit)
		}
	})
}

func TestARowThatCameExpiredReplacesNothing(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		const temporary, expired = sharedPlan + "[expiration:2999-01-01T00:00:00Z]", "doc:old#viewer@user:ana[expiration:1999-01-01T00:00:00Z]"
		for _, object := range []string{"", "doc:plan"} {
			c.MustWrite(testcluster.Touch(temporary))
			request := only(overwriteWith(t, c, stagePart(t, c, sharedPlan, expired)).GetToken())
			request.Object = object
			expectTrail(t, c, trail.UndoMethod, request, "undo +"+temporary)
		}
	})
}

func TestAnUndoBringsBackNoGrantOnceAnEarlierRoleHasExpired(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		const editor = "doc:plan#editor@user:ana"
		for _, object := range []string{"", "doc#viewer"} {
			c.MustWrite(testcluster.Touch(sharedPlan, editor+"[expiration:"+time.Now().Add(time.Minute).UTC().Format(time.RFC3339)+"]"))
			tidied := only(c.MustWrite(testcluster.Delete(sharedPlan)).GetToken())
			tidied.Object = object
			preview := tidied
			preview.Apply = false
			expectTrail(t, c, trail.UndoMethod, preview, "undo +"+sharedPlan)
			time.Sleep(2 * time.Minute)
			expectRefusal(t, c, tidied, sharedPlan)
			c.MustWrite(testcluster.Touch(editor))
			expectTrail(t, c, trail.UndoMethod, tidied, "undo +"+sharedPlan)
		}
	})
}

func TestAnExpiredRoleCountsInAnUndoThoughASelectedWriteChangedNothingBesideIt(t *testing.T) {
	const editor = "doc:plan#editor@user:ana"
	for name, test := range map[string]struct {
		swapped, whileLive bool
		deleted, object    string
	}{
		"its row is tidied away":             {deleted: editor},
		"a replacement's row is tidied away": {deleted: editor, swapped: true},
		"the removal is repeated":            {deleted: sharedPlan, object: "doc#viewer"},
		"it never expired":                   {deleted: editor, whileLive: true},
		"the replacement never expired":      {deleted: editor, whileLive: true, swapped: true},
	} {
		t.Run(name, func(t *testing.T) {
			withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
				earlier, selected := testcluster.Touch(sharedPlan), testcluster.Delete(sharedPlan)
				if test.swapped {
					selected = append(selected, forAMinute(editor)...)
				} else {
					earlier = append(earlier, forAMinute(editor)...)
				}
				c.MustWrite(earlier)
				request := trail.Request{First: c.MustWrite(selected).GetToken(), Object: test.object, Apply: true}
				if !test.whileLive {
					time.Sleep(2 * time.Minute)
				}
				request.Last = c.MustWrite(testcluster.Delete(test.deleted)).GetToken()
				if time.Sleep(2 * time.Minute); test.whileLive {
					expectTrail(t, c, trail.UndoMethod, request, "undo +"+sharedPlan)
				} else {
					expectRefusal(t, c, request, sharedPlan)
				}
			})
		})
	}
}

func forAMinute(relationship string) []tuple.Update {
	return testcluster.Touch(relationship + "[expiration:" + time.Now().Add(time.Minute).UTC().Format(time.RFC3339) + "]")
}

func TestAnExpiredRoleCountsInAnUndoThoughTheKeyHadDeletedItBeforeItCame(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const editor = "doc:plan#editor@user:ana"
		c.MustWrite(testcluster.Touch(sharedPlan))
		request := trail.Request{First: c.MustWrite(testcluster.Delete(editor)).GetToken(), Key: "default", Apply: true}
		n := cluster.Nodes[0].Node
		must(n.Feed.Commit(t.Context(), change.Proposal{
			ReadAt: n.Replica.Head().Revision, Body: change.Body{Kind: change.Write, Author: "another", Updates: forAMinute(editor)},
		}))
		request.Last = c.MustWrite(testcluster.Delete(sharedPlan)).GetToken()
		time.Sleep(2 * time.Minute)
		expectRefusal(t, c, request, sharedPlan)
	})
}

func TestAWrongExpiryIsUndoneThoughItsRowWasThenTidiedAway(t *testing.T) {
	withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWrite(testcluster.Touch(sharedPlan))
		request := only(c.MustWrite(forAMinute(sharedPlan)).GetToken())
		time.Sleep(2 * time.Minute)
		request.Last = c.MustWrite(testcluster.Delete(sharedPlan)).GetToken()
		expectTrail(t, c, trail.UndoMethod, request, "undo +"+sharedPlan)
	})
}

func TestAnExpiredRoleCountsInAnUndoThoughTheSchemaHasRetiredIt(t *testing.T) {
	const schema = "use expiration\ndefinition user {}\ndefinition doc {\nrelation viewer: user\n%s\npermission view = viewer\n}"
	for name, retired := range map[string]string{"dropped": "", "made plain": "relation editor: user"} {
		t.Run(name, func(t *testing.T) {
			withFolders(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
				c.MustWriteSchema(fmt.Sprintf(schema, "relation editor: user with expiration"))
				c.MustWrite(testcluster.Touch(sharedPlan, "doc:plan#editor@user:ana[expiration:"+time.Now().Add(time.Minute).UTC().Format(time.RFC3339)+"]"))
				tidied := only(c.MustWrite(testcluster.Delete(sharedPlan)).GetToken())
				time.Sleep(2 * time.Minute)
				c.MustWriteSchema(fmt.Sprintf(schema, retired))
				expectRefusal(t, c, tidied, sharedPlan)
			})
		})
	}
}
