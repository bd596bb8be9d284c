package archive

import (
	"flag"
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

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

var backupSeeds = flag.Int("backup-seeds", 1, "how many histories to back up and restore")

// history makes random changes, and keeps a model of what each should leave.
type history struct {
	*followed
	random *rand.Rand
	rows   map[tuple.Key]tuple.Tuple
	schema string
	points []point
}

// point is a moment of a history. Its token is that of a check, and written that of the write before.
type point struct {
	token, written *v1.ZedToken
	time           time.Time
	rows           []tuple.Tuple
	schema         string
}

func (h *history) anyRow() string {
	expiry := time.Now().Add([]time.Duration{2 * time.Second, 48 * time.Hour}[h.random.IntN(2)]).UTC().Format(time.RFC3339)
	subjects := []string{"ana", "ana[near]", "bo", "bo[near][expiration:" + expiry + "]"}
	return fmt.Sprintf("doc:%d#viewer@user:%s", h.random.IntN(25), subjects[h.random.IntN(len(subjects))])
}

func (h *history) note(updates []tuple.Update) []tuple.Update {
	for _, u := range updates {
		if h.rows[u.Key] = u.Tuple; u.Delete {
			delete(h.rows, u.Key)
		}
	}
	return updates
}

func (h *history) addPoint() {
	p := point{schema: h.schema}
	for range 8 {
		h.client.MustWrite(h.note(testcluster.Delete(tuple.MustParse(h.anyRow()).Key.String())))
		p.written = h.client.MustWrite(h.note(testcluster.Touch(h.anyRow())))
	}
	time.Sleep(600 * time.Millisecond)
	p.token = must.Get(h.check(wire.Latest(), viewers(1)[0])).GetCheckedAt()
	p.time, p.rows = time.Now(), slices.Collect(maps.Values(h.rows))
	h.points = append(h.points, p)
	time.Sleep(600 * time.Millisecond)
}

func (h *history) events() []func() {
	return []func(){
		func() {
			h.Overwrite = true
			h.mustLoad(bulky())
			h.note(testcluster.Touch(bulky()...))
		},
		func() {
			filter := &v1.RelationshipFilter{OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: "ana"}}
			must.Get(h.client.DeleteRelationships(h.Context(), &v1.DeleteRelationshipsRequest{RelationshipFilter: filter}))
			maps.DeleteFunc(h.rows, func(k tuple.Key, _ tuple.Tuple) bool { return k.Subject.ID == "ana" })
		},
		func() {
			h.schema += "\ndefinition more {}"
			h.client.MustWriteSchema(h.schema)
		},
		func() { // The follower misses at least two elections.
			h.settle()
			for _, v := range slices.Repeat(h.cluster.Voters, 2) {
				v.Crash()
				time.Sleep(3 * time.Second)
				v.Start()
				time.Sleep(3 * time.Second)
				h.addPoint()
			}
			h.follow()
		},
		func() {
			h.cluster.CrashAll()
			for _, p := range h.cluster.Processes() {
				p.Start()
			}
			h.cluster.AwaitServing()
			time.Sleep(30 * time.Second) // For the clients to connect again.
		},
		func() {
			h.cluster.Nodes[0].Crash()
			time.Sleep(3 * time.Second)
			if age := time.Since(must.Get(local.listContinuous(h.dir)).reached.Time); age > 2*time.Second {
				h.Errorf("without its node, the backup is %v behind", age)
			}
			h.cluster.Nodes[0].Start()
			time.Sleep(10 * time.Second)
		},
	}
}

// verify restores a point. No row expires between the end of the history and the end of the test.
func (h *history) verify(i int, until Until) {
	cluster := testcluster.Start(h.T, testcluster.Options{})
	defer cluster.Stop()
	restored := through(h.T, cluster.Nodes[0], "")
	must.Get(restored.restoreUntil(h.dir, until))
	var live []string
	for _, t := range h.points[i].rows {
		if !t.ExpiredAt(tuple.TimeOf(time.Now())) {
			live = append(live, t.String())
		}
	}
	restored.want(live)
	for j, other := range h.points {
		for _, token := range []*v1.ZedToken{other.token, other.written} {
			if _, err := restored.check(wire.AtLeast(token), viewers(1)[0]); (err == nil) != (j <= i) {
				h.Errorf("restored to point %d, a token of point %d gave %v", i, j, err)
			}
		}
	}
	if text := must.Get(restored.client.ReadSchema(h.Context(), &v1.ReadSchemaRequest{})).GetSchemaText(); text != h.points[i].schema {
		h.Errorf("point %d has the schema %s", i, text)
	}
}

func TestEveryMomentRestoresAsItWasThoughEitherEndIsKilled(t *testing.T) {
	for seed := range uint64(*backupSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { restoreEveryPoint(t, seed) })
	}
}

func restoreEveryPoint(t *testing.T, seed uint64) {
	withFollower(t, testcluster.Options{Regions: 3}, 2*time.Minute, func(f *followed) {
		h := &history{followed: f, random: rand.New(rand.NewPCG(seed, 0)), rows: map[tuple.Key]tuple.Tuple{}, schema: testSchema}
		h.note(testcluster.Touch(viewers(20)...))
		h.addPoint()
		events := h.events()
		for _, i := range h.random.Perm(len(events)) {
			events[i]()
			h.addPoint()
		}
		f.settle()
		for i, p := range h.points {
			h.verify(i, []Until{{Token: p.token.GetToken()}, {Time: p.time}}[h.random.IntN(2)])
		}
		h.verify(len(h.points)-1, Until{})
		foreign := start(f.T, testSchema)
		time.Sleep(5 * time.Second)
		for _, until := range []Until{
			{Time: time.Now().Add(time.Hour)}, {Time: time.Now().Add(-time.Hour)},
			{Token: f.client.MustWrite(nil).GetToken()}, {Token: foreign.client.MustWrite(nil).GetToken()},
		} {
			if _, err := local.Open(f.dir, until); err == nil {
				f.Errorf("the backup claims to hold %+v", until)
			}
		}
	})
}

func TestAMistypedPathIsNotTakenForADamagedBackup(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, manifestFile)
	must.Do(os.WriteFile(file, nil, 0o600))
	for path, want := range map[string]string{filepath.Join(dir, "absent"): "no such file", file: "name the backup's directory"} {
		for _, machine := range []loading.Member{{}, {Index: 1, Of: 2}} {
			if _, err := local.OpenPart(path, Until{}, machine); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("machine %v got %v, want %q", machine, err, want)
			}
		}
	}
}
