package simulated

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	bansThatExpire = `use expiration
definition user {}
definition doc {
	relation viewer: user
	relation banned: user with expiration
	permission view = viewer - banned
}`
	anasView = "doc:a#view@user:ana"
)

// withBan runs a test on a lone voter, under which a viewer has just been banned for a minute.
func withBan(t *testing.T, test func(*testing.T, *testcluster.Cluster, *testcluster.Client)) {
	t.Helper()
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(bansThatExpire)
		until := time.Now().Add(time.Minute).UTC().Format(time.RFC3339)
		c.MustWrite(testcluster.Touch("doc:a#viewer@user:ana", fmt.Sprintf("doc:a#banned@user:ana[expiration:%s]", until)))
		test(t, cluster, c)
	})
}

func setClockAhead(cluster *testcluster.Cluster, by time.Duration) {
	cluster.Voters[0].Skew.Store(int64(by))
	time.Sleep(2 * time.Second)
}

// wantTimeRefused expects each kind of call that judges expiry to be refused, and it and status to give a reason.
func wantTimeRefused(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client, reason string) {
	t.Helper()
	ctx, key := t.Context(), tuple.MustParse(anasView)
	q, bans := reference.Query{Resource: key.Resource, Permission: key.Relation, Subject: key.Subject}, &v1.RelationshipFilter{ResourceType: "doc", OptionalRelation: "banned"}
	errs := map[string]error{}
	_, _, errs["a check"] = c.Check(ctx, nil, q)
	_, _, errs["a fully consistent check"] = c.Check(ctx, wire.Latest(), q)
	_, errs["a read"] = must(c.ReadRelationships(ctx, &v1.ReadRelationshipsRequest{RelationshipFilter: bans})).Recv()
	_, errs["a lookup"] = must(c.LookupResources(ctx, &v1.LookupResourcesRequest{ResourceObjectType: "doc", Permission: "view", Subject: wire.Subject(key.Subject)})).Recv()
	_, errs["a precondition"] = c.WriteRelationships(ctx, &v1.WriteRelationshipsRequest{
		OptionalPreconditions: []*v1.Precondition{{Operation: v1.Precondition_OPERATION_MUST_NOT_MATCH, Filter: bans}},
	})
	_, errs["a backup"] = loading.Client{Conn: c.Conn}.Backup(ctx, loading.Backup{})
	_, errs["a schema without expiry"] = c.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: strings.Replace(bansThatExpire, " with expiration", "", 1)})
	if cluster.Nodes[0].Node.API.Serving() {
		t.Error("the node passes its health check")
	}
	for path, want := range map[string]int{"/healthz": http.StatusServiceUnavailable, "/healthz?service=pemba.v1.ChangeService": http.StatusOK} {
		reply := httptest.NewRecorder()
		if cluster.Nodes[0].Node.HTTP.ServeHTTP(reply, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil)); reply.Code != want {
			t.Errorf("%s gave %d, want %d", path, reply.Code, want)
		}
	}
	for call, err := range errs {
		if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s gave %v", call, err)
		}
	}
	if problems := cluster.Nodes[0].Node.Status.Report(ctx).Problems; !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, reason) }) {
		t.Errorf("status reports %q", problems)
	}
	c.MustWrite(testcluster.Delete("doc:a#viewer@user:bo"))
}

func TestNoBanIsIgnoredOnceAClockThatWasAheadIsCorrected(t *testing.T) {
	withBan(t, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		cluster.Voters[0].StepClock(90 * time.Second)
		time.Sleep(2 * time.Second)
		setClockAhead(cluster, 0)
		wantTimeRefused(t, cluster, c, "ahead of the voters' clocks")
		cluster.Voters[0].Crash()
		cluster.Voters[0].Start()
		time.Sleep(5 * time.Second)
		wantTimeRefused(t, cluster, c, "ahead of the voters' clocks")
		time.Sleep(90 * time.Second)
		if !c.MustAllow(nil, anasView) {
			t.Error("the ban outlasted its time")
		}
	})
}

func TestAClockThatIsAYearAheadForAWhileExpiresNothing(t *testing.T) {
	withBan(t, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		setClockAhead(cluster, 365*24*time.Hour)
		wantTimeRefused(t, cluster, c, "has jumped 365 days ahead")
		setClockAhead(cluster, 0)
		if c.MustAllow(nil, anasView) {
			t.Error("the ban was ignored")
		}
		time.Sleep(time.Minute)
		if !c.MustAllow(nil, anasView) {
			t.Error("the ban outlasted its time")
		}
	})
}

func TestAWrongClockRefusesNothingIfNothingCanExpire(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema("definition user {}\ndefinition doc {\n relation viewer: user\n}")
		c.MustWrite(testcluster.Touch("doc:a#viewer@user:ana"))
		setClockAhead(cluster, -time.Hour)
		if !c.MustAllow(nil, "doc:a#viewer@user:ana") {
			t.Error("the viewer was denied")
		}
	})
}

func TestNoBanIsIgnoredWhileALoneVotersClockIsAhead(t *testing.T) {
	withBan(t, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		setClockAhead(cluster, time.Hour)
		wantTimeRefused(t, cluster, c, "`pemba accept-clock`")
		setClockAhead(cluster, 0)
		if c.MustAllow(nil, anasView) {
			t.Error("the ban was ignored")
		}
	})
}

// The clock is right here, as after a virtual machine is resumed, so the ban has expired.
func TestNoCheckIsJudgedAtTheOldTimeAroundAStepThatIsAccepted(t *testing.T) {
	withBan(t, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		key := tuple.MustParse(anasView)
		q := reference.Query{Resource: key.Resource, Permission: key.Relation, Subject: key.Subject}
		wantNoDenial := func(when string, modes ...*v1.Consistency) {
			for range 100 {
				for _, mode := range modes {
					if result, _, err := c.Check(t.Context(), mode, q); err == nil && result.Answer != reference.Yes {
						t.Fatalf("%s, a check with consistency %v found the expired ban", when, mode)
					}
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
		cluster.Voters[0].Skew.Store(int64(time.Hour))
		wantNoDenial("after the step", wire.Latest())
		must(cluster.Admin().AcceptClock(t.Context()))
		wantNoDenial("after the command", nil, wire.Latest())
		if !c.MustAllow(nil, anasView) {
			t.Error("the ban outlasted its time")
		}
	})
}

// The voter stops just before its clock reaches the expiry, so the node's last proof lasts as long after that as it can.
func TestAShortStepBackDelaysNoExpiryPastThePromise(t *testing.T) {
	withBan(t, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const step = 3400 * time.Millisecond
		expiry, key := time.Now().Add(time.Minute).Truncate(time.Second), tuple.MustParse(anasView)
		for setClockAhead(cluster, -step); time.Since(expiry) < step-200*time.Millisecond; time.Sleep(30 * time.Millisecond) {
			c.MustAllow(nil, anasView) // Either answer will do, and a refusal will not.
		}
		cluster.Voters[0].Crash()
		time.Sleep(time.Until(expiry.Add(5 * time.Second)))
		result, _, err := c.Check(t.Context(), nil, reference.Query{Resource: key.Resource, Permission: key.Relation, Subject: key.Subject})
		if err == nil && result.Answer != reference.Yes {
			t.Error("a check found a ban that had expired 5 s before")
		}
	})
}

func TestAShortStepBackShortensNoProofIfNothingCanExpire(t *testing.T) {
	simulate(t, testcluster.Options{}, func(_ *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema("definition user {}\ndefinition doc {\n relation viewer: user\n}")
		setClockAhead(cluster, -3*time.Second)
		time.Sleep(5 * time.Second)
		cluster.Voters[0].Crash()
		time.Sleep(3 * time.Second)
		c.MustAllow(nil, "doc:a#viewer@user:ana")
	})
}
