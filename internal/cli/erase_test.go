package cli

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/console"
	"quillhouse.example/pemba/internal/server/node"
)

const erasableSchema = `use expiration
definition user {}
definition team { relation member: user | team#member }
definition folder {
	relation viewer: user | team#member
	relation banned: user | team#member
	permission view = viewer - banned
}
definition doc {
	relation parent: folder
	relation draft_of: folder
	relation viewer: user | user with expiration | team#member
	permission view = (viewer + draft_of->view) - parent->banned
}`

func TestAnErasureIsRefusedIfItMayLiftABanOnOthers(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c := cluster.Nodes[0].Client()
		c.MustWriteSchema(erasableSchema)
		c.MustWrite(testcluster.Touch(
			"doc:plan#viewer@user:bo", "doc:plan#parent@folder:hr", "folder:hr#banned@team:temps#member", "team:temps#member@team:interns#member",
			"team:interns#member@user:bo", "team:interns#member@user:ana", "folder:hr#banned@user:ana", "doc:plan#viewer@team:staff#member",
			"doc:plan#draft_of@folder:drafts", "folder:drafts#banned@user:bo"))
		for object, refused := range map[string]bool{
			"folder:hr": true, "team:temps": true, "team:interns": true, "user:ana": false, "user:anna": false, "team:staff": false, "folder:drafts": false,
		} {
			var warnings strings.Builder
			_, err := erase(t.Context(), c.Conn, []string{object}, &warnings)
			if strings.Contains(warnings.String(), "spelling") != (object == "user:anna") {
				t.Errorf("erasing %s warns %q", object, &warnings)
			}
			if (err != nil) != refused || (refused && !strings.Contains(err.Error(), "may lift a ban")) {
				t.Errorf("erasing %s: %v", object, err)
			}
			if c.MustAllow(wire.Latest(), "doc:plan#view@user:bo") {
				t.Fatalf("erasing %s has lifted Bo's ban", object)
			}
		}
	})
}

func TestAHundredTeamsAreErasedHoweverManyTypesCanBanThem(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, schema := cluster.Nodes[0].Client(), "definition user {} definition team { relation member: user }\n"
		for i := range 40 {
			schema += fmt.Sprintf("definition type%d { relation viewer: team#member \n relation banned: team#member \n permission view = viewer - banned }\n", i)
		}
		c.MustWriteSchema(schema)
		var teams, rows []string
		for i := range 100 {
			teams, rows = append(teams, fmt.Sprint("team:t", i)), append(rows, fmt.Sprintf("team:t%d#member@user:ana", i), fmt.Sprintf("type7:a#viewer@team:t%d#member", i))
		}
		const ban = "type39:b#banned@team:t99#member"
		c.MustWrite(testcluster.Touch(append(rows, ban)...))
		if _, err := erase(t.Context(), c.Conn, teams, t.Output()); !strings.Contains(fmt.Sprint(err), "may lift a ban") || !c.MustAllow(wire.Latest(), "type7:a#view@user:ana") {
			t.Fatalf("beside a ban: %v", err)
		}
		c.MustWrite(testcluster.Delete(ban))
		if _, err := erase(t.Context(), c.Conn, teams, t.Output()); err != nil || c.MustAllow(wire.Latest(), "type7:a#view@user:ana") {
			t.Errorf("the teams are not erased: %v", err)
		}
	})
}

func askAboutErasure(t *testing.T, p *testcluster.Process, token string) *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, console.ErasurePath+"?token="+token, nil)
	request.Header.Set("Authorization", "Bearer "+testcluster.Key)
	answer := httptest.NewRecorder()
	p.Node.HTTP.ServeHTTP(answer, request)
	return answer
}

func TestANodeThatHasNotReachedTheLogSaysSoOfAnErasure(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		n := cluster.Nodes[0]
		n.Client().MustWriteSchema(erasableSchema)
		token := must.Get(erase(t.Context(), n.Client().Conn, []string{"user:ana"}, t.Output()))
		cluster.CrashAll()
		n.Disk = vfs.NewCrashableMem()
		n.Start()
		if answer := askAboutErasure(t, n, token); answer.Code != http.StatusServiceUnavailable {
			t.Errorf("it answers %d: %s", answer.Code, answer.Body)
		}
	})
}

// erasureOfFiles says of each kind of file in a data folder why an erased id is not in it at the
// confirmation. A new kind must either have no ids, or hold the confirmation back as these do.
var erasureOfFiles = map[string]string{
	`store`:                           "store.Purged accounts for each file",
	`store\.corrupt|corrupt`:          "it holds the confirmation back",
	`\d+\.(log|sst)|trail`:            "the voter's purge waits for them",
	`(skeleton|halo)(-changes)?|keys`: "they have only hashes of ids",
	`covers|issuers|backup-reached|listed-voters|introduction\.json|birth|clock`: "they have no relationships",
	`LOCK|(MANIFEST|OPTIONS)-\d+|marker\..*|seal`:                                "a voter's keys in Pebble are numbers",
}

func isKnownToErasure(name string) bool {
	for pattern := range erasureOfFiles {
		if regexp.MustCompile(`^(` + pattern + `)(\.new)?$`).MatchString(name) {
			return true
		}
	}
	return false
}

// filesWith returns the paths of the files below a folder that have some text.
func filesWith(fs vfs.FS, dir, text string) (paths []string) {
	for _, name := range must.Get(fs.List(dir)) {
		if file := fs.PathJoin(dir, name); must.Get(fs.Stat(file)).IsDir() {
			paths = append(paths, filesWith(fs, file, text)...)
		} else if bytes.Contains(must.Get(disk.ReadFile(fs, file)), []byte(text)) {
			paths = append(paths, file)
		}
	}
	return paths
}

func TestAnErasedIDHasLeftEveryDiskOnceThatIsConfirmed(t *testing.T) {
	// A segment has the id as it is, since it is short and in no alphabet that segments pack.
	const id, history = "q7Zx0|vK3p=W", 8 * time.Minute
	for name, mergeRows := range map[string]int{"idle": 0, "busy": 16} {
		t.Run(name, func(t *testing.T) {
			options := testcluster.Options{Nodes: 2, History: history, Configure: func(c *node.Config) { c.MergeRows = mergeRows }}
			testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
				c, writes := cluster.Nodes[0].Client(), 0
				write := func(relationship string) {
					writes++
					must.Get(c.Write(metadata.AppendToOutgoingContext(t.Context(), wire.IdempotencyKey, fmt.Sprint(writes)), testcluster.Touch(relationship)))
				}
				holders := func() (kinds []string) {
					synctest.Wait()
					for _, p := range cluster.Processes() {
						for _, file := range filesWith(p.Disk, "/", id) {
							kinds = append(kinds, p.Name+" "+path.Ext(file))
						}
					}
					return slices.Compact(kinds)
				}
				c.MustWriteSchema(erasableSchema)
				var imported v1.ImportBulkRelationshipsRequest
				for i := range 20_000 {
					subject := map[bool]string{true: id, false: fmt.Sprint(i)}[i%1000 == 0]
					imported.Relationships = append(imported.Relationships, must.Get(wire.Updates(testcluster.Touch(fmt.Sprintf("doc:%d#viewer@user:%s", i, subject))))[0].Relationship)
				}
				stream := must.Get(c.ImportBulkRelationships(t.Context()))
				must.Do(stream.Send(&imported))
				must.Get(stream.CloseAndRecv())
				write("team:a#member@user:" + id)
				write("doc:brief#viewer@user:" + id + "[expiration:" + time.Now().Add(time.Minute).UTC().Format(time.RFC3339) + "]")
				write("doc:kept#viewer@user:bo")
				time.Sleep(2 * time.Minute)
				t.Log("at first the id is in", holders())

				token, erased := must.Get(erase(t.Context(), c.Conn, []string{"user:" + id}, t.Output())), time.Now()
				for {
					answer := askAboutErasure(t, cluster.Nodes[1], token)
					if strings.Contains(answer.Body.String(), `"complete":true`) {
						break
					}
					if time.Since(erased) > 5*history/2+15*time.Minute {
						t.Fatalf("it is not confirmed in the stated time: %s; the id is in %q", answer.Body, holders())
					}
					for i := range mergeRows {
						write(fmt.Sprintf("doc:new%d-%d#viewer@user:cy", writes, i))
					}
					time.Sleep(10 * time.Second)
				}
				t.Log("confirmed after", time.Since(erased))
				if left := holders(); len(left) > 0 || time.Since(erased) < history {
					t.Errorf("it is confirmed after %v, and the id is in %q", time.Since(erased), left)
				}
				for _, p := range cluster.Processes() {
					if unknown := slices.DeleteFunc(must.Get(p.Disk.List("/data")), isKnownToErasure); len(unknown) > 0 {
						t.Errorf("%s has %q, and erasureOfFiles does not say what becomes of an erased id there", p.Name, unknown)
					}
				}
				cluster.CrashAll()
				for _, p := range cluster.Processes() {
					p.Start()
				}
				cluster.AwaitServing()
				c = cluster.Nodes[0].Client()
				if !c.MustAllow(wire.Latest(), "doc:kept#view@user:bo") || !c.MustAllow(wire.Latest(), "doc:1#view@user:1") || c.MustAllow(wire.Latest(), "doc:0#view@user:"+id) {
					t.Error("the answers are wrong after a restart")
				}
			})
		})
	}
}
