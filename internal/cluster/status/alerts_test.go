package status_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// The alerts look at minutes, and no call is made in the second before the report.
func TestOccasionalCallsThatWouldFireAnAlertNeedALook(t *testing.T) {
	for warning, deadline := range map[string]time.Duration{"over 10 ms at p99": time.Second, "run out of time": 5 * time.Millisecond} {
		t.Run(warning, func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
				n, asked := cluster.Nodes[0], tuple.MustParse("doc:plan#viewer@user:ana")
				c := n.Client()
				c.MustWriteSchema("definition user {} definition doc { relation viewer: user }")
				cluster.Network.Delay(cluster.Voters[0].Name, n.Name, 50*time.Millisecond)
				for range 11 * 6 {
					ctx, cancel := context.WithTimeout(t.Context(), deadline)
					_, _, _ = c.Check(ctx, wire.Latest(), reference.Query{Resource: asked.Resource, Permission: asked.Relation, Subject: asked.Subject})
					cancel()
					time.Sleep(10 * time.Second)
				}
				report(t, n, warning, "!Nothing is wrong", "!What is wrong")
				time.Sleep(5 * time.Minute)
				report(t, n, "Nothing is wrong")
			})
		})
	}
}

func wantPage(t *testing.T, from *testcluster.Process, path string, wanted ...string) {
	t.Helper()
	reply, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
	request.Header.Set("Authorization", "Bearer "+testcluster.Key)
	from.Node.HTTP.ServeHTTP(reply, request)
	for _, want := range wanted {
		if pattern, unwanted := strings.CutPrefix(want, "!"); regexp.MustCompile(pattern).MatchString(reply.Body.String()) == unwanted {
			t.Errorf("%s does not meet %s", path, want)
		}
	}
}

func TestMetricsSayWhichVotersCountAsStatusDoes(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		full, dead := cluster.Voters[1], cluster.Voters[2]
		dead.Crash()
		time.Sleep(time.Minute)
		impairments["full"](cluster, full)
		time.Sleep(8 * time.Second)
		sample := func(name string, v *testcluster.Process, value int) string {
			return fmt.Sprintf(`pemba_voter_%s\{voter=%q\} %d`, name, v.Name, value)
		}
		wantPage(t, cluster.Nodes[0], "/metrics", sample("up", dead, 0), sample("has_vote", dead, 0),
			sample("up", full, 1), sample("has_vote", full, 1), sample("short_of_space", full, 1), sample("short_of_space", cluster.Voters[0], 0))
	})
}

func TestANodeThatHearsNoVoterGivesNoneAVote(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, v := range cluster.Voters {
			cluster.Network.Cut(v.Name, cluster.Nodes[0].Name)
		}
		wantPage(t, cluster.Nodes[0], "/metrics", "pemba_voter_up", "!pemba_voter_has_vote")
	})
}

func TestANodeWhoseClockWouldFireTheAlertForLagNeedsALook(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, v := range cluster.Voters {
			v.Skew.Store(int64(-3 * time.Second))
		}
		time.Sleep(time.Minute)
		report(t, cluster.Nodes[0], "Nothing is wrong")
		time.Sleep(70 * time.Second)
		wantPage(t, cluster.Nodes[0], "/metrics", `pemba_lag_seconds [23]`)
		report(t, cluster.Nodes[0], "over 2 s behind its clock", "!Nothing is wrong", "!What is wrong")
	})
}

func TestACleanReportHasAnEmptyListOfProblems(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		time.Sleep(time.Minute)
		wantPage(t, cluster.Nodes[0], "/status.json", `"problems": ?\[\]`)
	})
}
