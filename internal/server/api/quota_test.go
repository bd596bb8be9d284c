package api_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// withQuotas runs a test on one node, directly and through a proxy.
func withQuotas(t *testing.T, test func(_ *testing.T, _ *testcluster.Process, as func(secret string) *testcluster.Client)) {
	path := filepath.Join(t.TempDir(), "keys")
	must.Do(os.WriteFile(path, []byte("job read-write,rate=4 old\njob read-write,rate=4 new\nfeed concurrency=1,read-write:doc feed\nfree read-write free\n"), 0o600))
	options := testcluster.Options{Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, path)) }}
	for _, through := range []string{"node", "proxy"} {
		t.Run(through, func(t *testing.T) {
			simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client) {
				p := cluster.Nodes[0]
				as := func(secret string) *testcluster.Client {
					return testcluster.Connect(t, p.API, secret, grpc.WithContextDialer(p.Dial))
				}
				if through == "proxy" {
					as = cluster.StartProxy("proxy", p, "").Client
				}
				test(t, p, as)
			})
		})
	}
}

func checkOnce(t *testing.T, c *testcluster.Client, at *v1.Consistency) error {
	_, err := c.CheckPermission(t.Context(), checkRequest(at, anaMayView))
	return err
}

func checkMany(t *testing.T, c *testcluster.Client, n int) error {
	r := relationship(anaMayView)
	items := []*v1.CheckBulkPermissionsRequestItem{{Resource: r.GetResource(), Permission: r.GetRelation(), Subject: r.GetSubject()}}
	_, err := c.CheckBulkPermissions(t.Context(), &v1.CheckBulkPermissionsRequest{Items: slices.Repeat(items, n)})
	return err
}

func writeMany(t *testing.T, c *testcluster.Client, n int) error {
	_, err := c.Write(t.Context(), testcluster.Touch(numbered("doc:d%d#viewer@user:ana", n)...))
	return err
}

// changeMany makes a change with one update, replacement and deleted object, and n each of new subjects and required permissions.
func changeMany(t *testing.T, c *testcluster.Client, n int) error {
	r := relationship(anaMayView)
	replaced := &changing.Replacement{Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: "replaced"}, Relation: "viewer"}
	request := &changing.ChangeRequest{
		Updates:       []*v1.RelationshipUpdate{{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: relationship(anaViews)}},
		Replace:       []*changing.Replacement{replaced},
		DeleteObjects: []*v1.ObjectReference{{ObjectType: "doc", ObjectId: "gone"}},
	}
	for i := range n {
		replaced.Subjects = append(replaced.Subjects, &changing.NewSubject{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: strconv.Itoa(i)}})
		request.RequiredPermissions = append(request.RequiredPermissions,
			&v1.CheckBulkPermissionsRequestItem{Resource: r.GetResource(), Permission: r.GetRelation(), Subject: r.GetSubject()})
	}
	_, err := changing.NewChangeServiceClient(c.Conn).Change(t.Context(), request)
	return err
}

func serveWeb(t *testing.T, p *testcluster.Process, secret, method, path string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader("{}")), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+secret)
	p.Node.HTTP.ServeHTTP(response, request)
	return response
}

func TestAKeyOverItsRateIsToldWhenToReturn(t *testing.T) {
	withQuotas(t, func(t *testing.T, p *testcluster.Process, as func(string) *testcluster.Client) {
		old, renewed, free := as("old"), as("new"), as("free")
		free.MustWrite(testcluster.Touch(anaViews))
		for name, call := range map[string]struct {
			requests int
			make     func(*testcluster.Client) error
		}{
			"check":        {1, func(c *testcluster.Client) error { return checkOnce(t, c, nil) }},
			"latest check": {1, func(c *testcluster.Client) error { return checkOnce(t, c, wire.Latest()) }},
			"small bulk":   {10, func(c *testcluster.Client) error { return checkMany(t, c, 10) }},
			"large bulk":   {260, func(c *testcluster.Client) error { return checkMany(t, c, 260) }},
			"write":        {2, func(c *testcluster.Client) error { return writeMany(t, c, 2) }},
			"change":       {9, func(c *testcluster.Client) error { return changeMany(t, c, 3) }},
		} {
			const rate = 4
			began, spent := time.Now(), 0
			for ; spent < rate; spent += call.requests {
				must.Do(call.make(old))
			}
			err := call.make(renewed)
			wantError(t, err, codes.ResourceExhausted, fault.OverQuota, `the key "job" is over its quota of 4 requests a second`)
			wait := time.Duration(must.Get(strconv.Atoi(infoOf(err).GetMetadata()[fault.RetryAfterMillis]))) * time.Millisecond
			if owed := time.Duration(spent+1-rate) * time.Second / rate; wait > owed+time.Millisecond || wait < owed-time.Since(began) {
				t.Errorf("%s: told to wait %v, when it owes %v", name, wait, owed)
			}
			must.Do(call.make(free))
			if time.Sleep(wait); checkOnce(t, renewed, nil) != nil {
				t.Errorf("%s: still refused after %v", name, wait)
			}
			time.Sleep(2 * time.Second)
		}
		must.Do(checkMany(t, old, 13))
		if r := serveWeb(t, p, "old", http.MethodPost, "/v1/schema/read"); r.Code != http.StatusTooManyRequests || r.Header().Get("Retry-After") != "3" {
			t.Errorf("HTTP gave %d with %v", r.Code, r.Header())
		}
	})
}

func TestAKeyHasOnlySoManyCallsAtOnce(t *testing.T) {
	withQuotas(t, func(t *testing.T, _ *testcluster.Process, as func(string) *testcluster.Client) {
		c := as("feed")
		ctx, stop := context.WithCancel(t.Context())
		must.Get(must.Get(c.Watch(ctx, &v1.WatchRequest{OptionalObjectTypes: []string{"doc"}})).Header())
		for _, err := range []error{checkMany(t, c, 2), writeMany(t, c, 1)} {
			wantError(t, err, codes.ResourceExhausted, fault.OverQuota, "1 calls at once")
		}
		must.Do(checkOnce(t, c, wire.Latest()))
		if rows := everything(t, as("free")); len(rows) > 0 {
			t.Errorf("the refused write made %v", rows)
		}
		stop()
		time.Sleep(time.Second)
		for range 3 {
			must.Do(writeMany(t, c, 1))
		}
	})
}

func TestMetricsNameEachKeyAndFitTheDashboard(t *testing.T) {
	withQuotas(t, func(t *testing.T, p *testcluster.Process, as func(string) *testcluster.Client) {
		free, job := as("free"), as("old")
		for _, err := range []error{checkOnce(t, free, nil), checkOnce(t, free, wire.Latest()), checkMany(t, free, 5), checkMany(t, free, 300), writeMany(t, free, 3), writeMany(t, job, 9)} {
			must.Do(err)
		}
		wantError(t, checkOnce(t, job, nil), codes.ResourceExhausted, fault.OverQuota, "job")
		metrics := serveWeb(t, p, "free", http.MethodGet, "/metrics").Body.String()
		for _, line := range []string{
			`requests_total{key="free",kind="checks"} 2`, `requests_total{key="free",kind="bulk_checks"} 305`, `requests_total{key="free",kind="writes"} 3`,
			`requests_total{key="job",kind="writes"} 9`, `requests_total{key="job",kind="checks"} 0`, `refusals_total{key="job"} 1`, `calls_in_progress{key="job"} 0`,
		} {
			if !strings.Contains(metrics, "\npemba_key_"+line+"\n") {
				t.Errorf("the metrics lack %s", line)
			}
		}

		var dashboard struct {
			Panels []struct{ Targets []struct{ Expr string } }
		}
		must.Do(json.Unmarshal(must.Get(os.ReadFile("../../../deploy/grafana.json")), &dashboard))
		selector, labels := regexp.MustCompile(`(\w+)\{`), regexp.MustCompile(`by \((\w+)(?:, (\w+))?\)|(\w+)(?:=|!=|=~)"`)
		for _, panel := range dashboard.Panels {
			query := panel.Targets[0].Expr
			series := regexp.MustCompile(`(?m)^` + selector.FindStringSubmatch(query)[1] + `[{ ].*`).FindString(metrics)
			for _, match := range labels.FindAllStringSubmatch(query, -1) {
				for _, label := range match[1:] {
					addedByPrometheus := slices.Contains([]string{"", "job", "instance"}, label)
					if known := addedByPrometheus || strings.Contains(series, label+`="`); series == "" || !known {
						t.Errorf("%s does not fit the series %q", query, series)
					}
				}
			}
		}
	})
}

func TestACallThatIsRefusedForItsSizeSpendsOneRequest(t *testing.T) {
	withQuotas(t, func(t *testing.T, _ *testcluster.Process, as func(string) *testcluster.Client) {
		c := as("old")
		wantError(t, checkMany(t, c, 10_001), codes.InvalidArgument, "TOO_MANY_CHECKS_IN_REQUEST", "")
		if err := checkOnce(t, c, nil); err != nil {
			t.Error(err)
		}
	})
}
