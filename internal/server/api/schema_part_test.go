package api_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

const teams = 20

// withTeams gives each of team0 to team19 a key for its own prefix, whose secret is its name.
func withTeams(t *testing.T, o testcluster.Options, test func(_ *testing.T, _ *testcluster.Cluster, admin *testcluster.Client, keyFile string)) {
	path, keys := filepath.Join(t.TempDir(), "keys"), numbered("team%[1]d read-write,write-schema:team%[1]d/* team%[1]d\n", teams)
	must.Do(os.WriteFile(path, []byte(strings.Join(keys, "")+"app read-write:team0/* app\n"), 0o600))
	o.Configure = func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, path)) }
	simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client) {
		test(t, cluster, admin, path)
	})
}

func writeSchema(ctx context.Context, c *testcluster.Client, text string, headers ...string) (*v1.ZedToken, error) {
	written, err := c.WriteSchema(metadata.AppendToOutgoingContext(ctx, headers...), &v1.WriteSchemaRequest{Schema: text})
	return written.GetWrittenAt(), err
}

func readSchema(t *testing.T, c *testcluster.Client) (text, readAt string) {
	read := must.Get(c.ReadSchema(t.Context(), &v1.ReadSchemaRequest{}))
	return read.GetSchemaText(), read.GetReadAt().GetToken()
}

func partOf(team int, relation string) string {
	return fmt.Sprintf("// Team %d's.\ndefinition team%[1]d/doc {\n  relation %s: user\n}\n", team, relation)
}

func TestConcurrentDeploysOfPartsAllSurvive(t *testing.T) {
	withTeams(t, testcluster.Options{Regions: 3, Nodes: 2, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client, _ string) {
		for _, relation := range []string{"first", "second"} {
			var deploys sync.WaitGroup
			for team := range teams {
				client := connectAs(t, cluster.Nodes[team%len(cluster.Nodes)], fmt.Sprint("team", team))
				deploys.Go(func() {
					if _, err := writeSchema(t.Context(), client, partOf(team, relation)); err != nil {
						t.Error(err)
					}
				})
			}
			deploys.Wait()
			text, _ := readSchema(t, admin)
			for team := range teams {
				text = strings.Replace(text, "\n"+partOf(team, relation), "", 1)
			}
			if text != documents+"\n" {
				t.Fatalf("without each team's part, the schema is:\n%s", text)
			}
		}
	})
}

func TestOfTwoPartsThatClashOnlyOneCommits(t *testing.T) {
	withTeams(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster, _ *testcluster.Client, _ string) {
		owner, dependent := connectAs(t, cluster.Nodes[1], "team0"), connectAs(t, cluster.Nodes[2], "team1")
		must.Get(writeSchema(t.Context(), owner, partOf(0, "member")))
		time.Sleep(time.Second)
		var renamed error
		var both sync.WaitGroup
		both.Go(func() { _, renamed = writeSchema(t.Context(), owner, partOf(0, "other")) })
		_, used := writeSchema(t.Context(), dependent, "definition team1/doc { relation viewer: team0/doc#member }")
		if both.Wait(); (renamed == nil) == (used == nil) {
			t.Errorf("the rename gives %v, and the use %v", renamed, used)
		}
	})
}

func TestAPartIsHeldToItsKeyAndItsData(t *testing.T) {
	withTeams(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client, _ string) {
		team := connectAs(t, cluster.Nodes[0], "team0")
		first := must.Get(writeSchema(t.Context(), team, partOf(0, "member"), wire.IdempotencyKey, "deploy"))
		must.Get(writeSchema(t.Context(), connectAs(t, cluster.Nodes[0], "team1"), "definition team1/doc { relation viewer: team0/doc#member }"))
		before, _ := readSchema(t, admin)
		if again := must.Get(writeSchema(t.Context(), team, partOf(0, "member"), wire.IdempotencyKey, "deploy")); again.GetToken() != first.GetToken() {
			t.Error("a repeat was merged again")
		}
		_, err := writeSchema(t.Context(), team, before)
		wantError(t, err, codes.PermissionDenied, "", "declares `office`")
		_, err = writeSchema(t.Context(), connectAs(t, cluster.Nodes[0], "app"), partOf(0, "member"))
		wantError(t, err, codes.PermissionDenied, "", "lacks the write-schema access")
		_, err = writeSchema(t.Context(), team, "definition team0/doc { relation member: user | doc#view }")
		wantError(t, err, codes.FailedPrecondition, schema.AffectsOthers, "`team1/doc#viewer`")
		if after, _ := readSchema(t, admin); after != before {
			t.Errorf("the schema is now:\n%s", after)
		}

		other := connectAs(t, cluster.Nodes[0], "team2")
		must.Get(writeSchema(t.Context(), other, partOf(2, "member")))
		other.MustWrite(testcluster.Touch("team2/doc:a#member@user:ana"))
		_, err = writeSchema(t.Context(), other, "")
		wantError(t, err, codes.InvalidArgument, "SCHEMA_TYPE_ERROR", "delete them first")
	})
}

func TestASchemaWriteEndsIfItsKeysTypesChange(t *testing.T) {
	withTeams(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client, keyFile string) {
		lagging := cluster.Nodes[1]
		team := connectAs(t, lagging, "team0")
		readSchema(t, lagging.Client()) // A node that lacked the cluster's format would have the write wait before it is admitted.
		mend := cluster.SlowLinks(testcluster.Names(cluster.Voters...), testcluster.Names(lagging), netem.Slowness{Delay: 3 * time.Second})
		defer mend()
		readAt := admin.MustWriteSchema(documents + "\ndefinition more {}").GetToken()
		ended := make(chan error)
		go func() {
			_, err := writeSchema(t.Context(), team, partOf(0, "member"), wire.SchemaReadAtHeader, readAt)
			ended <- err
		}()
		synctest.Wait() // The write now waits for that token.
		must.Do(os.WriteFile(keyFile, []byte("team0 write-schema:team1/* team0\n"), 0o600))
		wantError(t, <-ended, codes.PermissionDenied, "", "have changed during the call")
	})
}

func TestOneOfManyConditionalWritesCommits(t *testing.T) {
	withTeams(t, testcluster.Options{Regions: 3, Delays: true}, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client, _ string) {
		_, readAt := readSchema(t, admin)
		admin.MustWrite(testcluster.Touch(anaViews)) // That is no change of the schema.
		var writes sync.WaitGroup
		var winners atomic.Int32
		for team := range teams {
			p := cluster.Nodes[team%len(cluster.Nodes)]
			client, text := connectAs(t, p, fmt.Sprint("team", team)), partOf(team, "member")
			if team%2 == 0 {
				client, text = p.Client(), documents+"\n"+text
			}
			headers := []string{wire.SchemaReadAtHeader, readAt, wire.IdempotencyKey, fmt.Sprint(team)}
			writes.Go(func() {
				written, err := writeSchema(t.Context(), client, text, headers...)
				if err != nil {
					wantError(t, err, codes.FailedPrecondition, wire.SchemaChanged, "has changed since it was read")
					return
				}
				winners.Add(1)
				if again, err := writeSchema(t.Context(), client, text, headers...); again.GetToken() != written.GetToken() {
					t.Errorf("a repeat gives %v, %v", again, err)
				}
				if _, err := writeSchema(t.Context(), client, text, wire.SchemaReadAtHeader, written.GetToken()); err != nil {
					t.Errorf("with the write's own token: %v", err)
				}
			})
		}
		if writes.Wait(); winners.Load() != 1 {
			t.Errorf("%d writes committed", winners.Load())
		}
	})
}

func TestTheSchemaConditionIsNeverIgnored(t *testing.T) {
	withTeams(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, admin *testcluster.Client, _ string) {
		_, readAt := readSchema(t, admin)
		const header = wire.SchemaReadAtHeader
		var err error
		for _, bad := range [][]string{{""}, {"nonsense"}, {readAt, readAt}} {
			var headers []string
			for _, value := range bad {
				headers = slices.Concat(headers, []string{header, value})
			}
			_, err = writeSchema(t.Context(), admin, documents, headers...)
			wantError(t, err, codes.InvalidArgument, "", "Pemba-Schema-Read-At")
		}
		ctx := metadata.AppendToOutgoingContext(t.Context(), header, readAt)
		_, err = admin.Write(ctx, testcluster.Touch(anaViews))
		wantError(t, err, codes.InvalidArgument, "", "only with WriteSchema")
		must.Get(admin.ReadSchema(ctx, &v1.ReadSchemaRequest{}))
		must.Get(writeSchema(ctx, admin, documents))
	})
}

func TestATeamIncludesItsPartialOnceTheUpgradeHasEnded(t *testing.T) {
	withTeams(t, testcluster.Options{Format: format.Level6}, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client, _ string) {
		admin.MustWriteSchema("definition user {}")
		const owned = "use partial\npartial team0/owned { relation owner: user }\n"
		const part = owned + "definition team0/doc { ...team0/owned }"
		team := connectAs(t, cluster.Nodes[0], "team0")
		wantError(t, errorOf(writeSchema(t.Context(), team, part)), codes.FailedPrecondition, "", "finish the upgrade")
		wantError(t, errorOf(writeSchema(t.Context(), admin, part+"\ndefinition user {}")), codes.FailedPrecondition, "", "finish the upgrade")
		cluster.RaiseFormat()
		must.Get(writeSchema(t.Context(), team, part))
		team.MustWrite(testcluster.Touch("team0/doc:plan#owner@user:ana"))

		// Once another team includes the partial, its owner may not change what that team's type means.
		must.Get(writeSchema(t.Context(), connectAs(t, cluster.Nodes[0], "team1"), "use partial\ndefinition team1/doc { ...team0/owned }"))
		_, err := writeSchema(t.Context(), team, strings.Replace(part, "owner: user", "owner: user | user:*", 1))
		wantError(t, err, codes.FailedPrecondition, "SCHEMA_AFFECTS_OTHERS", "team1/doc")
	})
}

func TestARestoreThatIncludesAPartialWithAPrefixWaitsForTheUpgrade(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Format: format.Level6}, func(t *testing.T, cluster *testcluster.Cluster) {
		source := testcluster.Start(t, testcluster.Options{})
		from := source.Nodes[0].Client()
		from.MustWriteSchema("use partial\ndefinition user {}\npartial team0/owned { relation owner: user }\ndefinition doc { ...team0/owned }")
		from.MustWrite(testcluster.Touch("doc:plan#owner@user:ana"))
		backup := must.Get(loading.Client{Conn: from.Conn}.Backup(t.Context(), loading.Backup{}))
		request := loading.BeginRestore{Backup: must.Get(backup.Lineage.Then(backup.Token)), Schema: []byte(backup.Schema)}
		to := cluster.Nodes[0].Client()
		wantError(t, errorOf(loading.Client{Conn: to.Conn}.BeginRestore(t.Context(), request)), codes.FailedPrecondition, "", "finish the upgrade")
		cluster.RaiseFormat()
		if cluster.RestoreFrom(source); !to.MustAllow(wire.Latest(), "doc:plan#owner@user:ana") {
			t.Error("the restore lacks a relationship")
		}
	})
}
