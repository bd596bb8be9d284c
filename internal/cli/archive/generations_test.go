package archive

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// request is a write that has been saved, with a model of what it has left.
type request struct {
	// send makes it, or its retry. An import has none.
	send   func(fixture) *v1.ZedToken
	token  *v1.ZedToken
	rows   map[string]bool
	schema string
}

func (r request) revision() tuple.Revision { return testcluster.Revision(r.token) }

// generations is a line of clusters, each of which is restored from a damaged backup of the one before.
type generations struct {
	*followed
	random      *rand.Rand
	saved, lost []request
}

func (g *generations) write() {
	r, key := g.saved[len(g.saved)-1], fmt.Sprint("k", len(g.saved)+len(g.lost))
	r.rows = maps.Clone(r.rows)
	doc, user := fmt.Sprint(g.random.IntN(3)), []string{"bo", "cy"}[g.random.IntN(2)]
	row := "doc:" + doc + "#viewer@user:" + user
	remove := func(part string) {
		maps.DeleteFunc(r.rows, func(row string, _ bool) bool { return strings.Contains(row, part) })
	}
	keyed := func(call func(context.Context, *testcluster.Client) *v1.ZedToken) {
		r.send = func(f fixture) *v1.ZedToken { return call(f.keyed(key), f.client) }
		r.token = r.send(g.fixture)
	}
	update := func(updates []tuple.Update) {
		keyed(func(ctx context.Context, c *testcluster.Client) *v1.ZedToken { return must.Get(c.Write(ctx, updates)) })
	}
	switch g.random.IntN(8) {
	case 0:
		remove(row)
		update(testcluster.Delete(row))
	case 1:
		remove("doc:" + doc + "#")
		deletion := &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc", OptionalResourceId: doc}}
		keyed(func(ctx context.Context, c *testcluster.Client) *v1.ZedToken {
			return must.Get(c.DeleteRelationships(ctx, deletion)).GetDeletedAt()
		})
	case 2:
		remove("user:" + user)
		offboard := &changing.ChangeRequest{DeleteObjects: []*v1.ObjectReference{{ObjectType: "user", ObjectId: user}}}
		keyed(func(ctx context.Context, c *testcluster.Client) *v1.ZedToken {
			return must.Get(changing.NewChangeServiceClient(c.Conn).Change(ctx, offboard)).GetWrittenAt()
		})
	case 3:
		r.schema += "\ndefinition type_" + key + " {}"
		keyed(func(ctx context.Context, c *testcluster.Client) *v1.ZedToken {
			return must.Get(c.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: r.schema})).GetWrittenAt()
		})
	case 4:
		g.ID, g.Overwrite = key, true
		g.mustLoad([]string{row})
		r.rows[row], r.send, r.token = true, nil, g.client.MustWrite(testcluster.Delete(eve))
	default:
		r.rows[row] = true
		update(testcluster.Touch(row))
	}
	g.saved = append(g.saved, r)
}

// killFollower leaves what a kill may: an earlier note, and a file that ends anywhere after what that names.
func (g *generations) killFollower() {
	must.Do(g.stop())
	before := g.list()
	g.write()
	g.follow()
	time.Sleep(pollInterval / 2)
	must.Do(g.stop())
	files := g.list().changes
	if noted, last := before.changes[len(before.changes)-1], files[len(files)-1]; noted.path == last.path && last.sizeBytes > noted.sizeBytes {
		must.Do(before.reached.save(local, g.dir))
		must.Do(os.Truncate(last.path, noted.sizeBytes+g.random.Int64N(last.sizeBytes-noted.sizeBytes)))
	}
	g.follow()
}

// damage spoils a byte of any file, and follows the restore's advice. It returns the moment that is then left.
func (g *generations) damage() *Moment {
	c, sound := g.list(), must.Get(local.Open(g.dir, Until{}))
	paths := slices.Concat(g.changesFiles(), must.Get(filepath.Glob(filepath.Join(g.dir, "base-*", "*"))))
	path := paths[g.random.IntN(len(paths))]
	content := must.Get(os.ReadFile(path))
	content[g.random.IntN(len(content))] ^= 1
	g.put(path, content)
	needed := c.changesFrom(sound.base.revision)

	m, err := local.Open(g.dir, Until{})
	if strings.Contains(fmt.Sprint(err), "Move the earlier bases") {
		for _, b := range c.bases[:len(c.bases)-1] {
			must.Do(os.RemoveAll(b.dir))
		}
		for _, file := range c.changes[:len(c.changes)-len(needed)] {
			must.Do(os.Remove(file.path))
		}
		m, err = local.Open(g.dir, Until{})
	}
	if _, advised, cut := strings.Cut(fmt.Sprint(err), "--until "); cut {
		i := slices.IndexFunc(needed, func(f changesFile) bool { return f.path == path })
		if m = must.Get(local.Open(g.dir, Until{Token: advised})); i < 0 || m.end < needed[i].after {
			g.Fatalf("damage to %s has cost the moments after revision %d: %v", path, m.end, err)
		}
	} else if err != nil || m.end != sound.end {
		g.Fatalf("damage to %s gave %+v and %v", path, m, err)
	}
	return m
}

func (g *generations) restoreAndCompare(m *Moment) {
	cluster := testcluster.Start(g.T, testcluster.Options{})
	next := &followed{fixture: through(g.T, cluster.Nodes[0], ""), cluster: cluster, dir: g.TempDir(), keep: g.keep}
	must.Get(next.Restore(g.Context(), m))
	g.cluster.Stop()
	g.followed = next
	if i := slices.IndexFunc(g.saved, func(r request) bool { return r.revision() > m.end }); i >= 0 {
		g.saved, g.lost = g.saved[:i], append(g.lost, g.saved[i:]...)
	}
	listed := fmt.Sprint(must.Get(g.trail(trail.ListMethod, trail.Request{})))
	for _, r := range slices.Backward(g.saved) { // In this order, retries that were applied would not put each other right.
		if r.send != nil {
			r.send(g.fixture)
		}
		if _, err := g.check(wire.AtLeast(r.token), eve); err != nil {
			g.Errorf("the token of the saved revision %d gave %v", r.revision(), err)
		}
		if r.revision() > m.files.bases[0].revision && !strings.Contains(listed, r.token.GetToken()) {
			g.Errorf("the trail lacks revision %d", r.revision())
		}
	}
	for _, r := range g.lost {
		if _, err := g.check(wire.AtLeast(r.token), eve); status.Code(err) != codes.InvalidArgument || strings.Contains(listed, r.token.GetToken()) {
			g.Errorf("the lost revision %d is in the trail, or its token gave %v", r.revision(), err)
		}
	}
	last := g.saved[len(g.saved)-1]
	g.want(slices.Collect(maps.Keys(last.rows)))
	if text := must.Get(g.client.ReadSchema(g.Context(), &v1.ReadSchemaRequest{})).GetSchemaText(); text != last.schema {
		g.Errorf("the schema is %s", text)
	}
}

func TestRowsTokensKeysAndTrailOutliveKillsPruningDamageAndRestores(t *testing.T) {
	for seed := range uint64(3 * *backupSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withFollower(t, testcluster.Options{}, 6*time.Second, func(f *followed) {
				first := request{token: f.client.MustWrite(testcluster.Delete(viewers(20)...)), rows: map[string]bool{}, schema: testSchema}
				g := &generations{followed: f, random: rand.New(rand.NewPCG(seed, 1)), saved: []request{first}}
				for range 3 {
					for began := g.list().bases[0].revision; g.list().bases[0].revision == began || len(g.list().bases) < 2 || g.random.IntN(4) > 0; {
						if g.write(); g.random.IntN(8) == 0 {
							g.killFollower()
						}
						time.Sleep(pollInterval + time.Duration(g.random.Int64N(int64(time.Second))))
					}
					must.Do(g.stop())
					g.restoreAndCompare(g.damage())
					g.follow()
					time.Sleep(time.Second)
				}
			})
		})
	}
}
