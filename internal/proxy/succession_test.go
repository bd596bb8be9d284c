package proxy_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// Each seed puts a series of clusters behind one endpoint: cold starts, old copies, restores and moved copies, some of them
// promoted. After each, a proxy or a Go client makes one call, and a model says whether that must be answered or refused.
func TestClientsFollowOnlyWhatContinuesOrIsPromoted(t *testing.T) {
	const seeds, steps = 240, 7
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, first *testcluster.Cluster) {
				r := newRehearsal(t, first, seed)
				for range steps {
					r.step()
				}
			})
		})
	}
}

// event is something that has happened to a cluster's data. Its number orders all the events of a rehearsal.
type event struct {
	number int
	kind   eventKind
}

type eventKind string

// A cluster gets a new ID when it is founded, restored, moved or promoted.
const founded, restored, moved, promoted, started, seen eventKind = "founded", "restored", "moved", "promoted", "started", "seen"

// past is the model of a cluster, or of what a client has seen of one.
type past []event

// naming returns the event that gave the cluster its ID.
func (p past) naming() event {
	for _, e := range slices.Backward(p) {
		if e.kind != started && e.kind != seen {
			return e
		}
	}
	return event{}
}

// continues reports whether nothing but cold starts and promotions lie between an earlier past and this one.
func (p past) continues(earlier past) bool {
	return len(p) >= len(earlier) && slices.Equal(p[:len(earlier)], earlier) &&
		!slices.ContainsFunc(p[len(earlier):], func(e event) bool { return e.kind == restored || e.kind == moved })
}

// image is a copy of a cluster's disks.
type image struct {
	of          *testcluster.Cluster
	node, voter *vfs.MemFS
	past        past
}

type rehearsal struct {
	*world
	random *rand.Rand
	behind atomic.Pointer[testcluster.Process]
	// calls are the ways in which the client can write, or can read at a given token.
	calls map[string]func(context.Context, *v1.ZedToken) error

	events int
	images []image
	// running is the past of world.Cluster, and used is that of the cluster that last answered the client, as it was then.
	running, used past
	// refusal is the client's last, unless it has been answered since.
	refusal error
	story   []string
}

func newRehearsal(t *testing.T, first *testcluster.Cluster, seed uint64) *rehearsal {
	r := &rehearsal{world: &world{T: t, Cluster: first}, random: rand.New(rand.NewPCG(seed, 0))}
	first.Nodes[0].Client().MustWriteSchema(schema)
	r.behind.Store(first.Nodes[0])
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != "balancer:1" {
			return nil, errors.New("no route to host")
		}
		return r.behind.Load().Dial(ctx, addr)
	}
	if seed%3 == 0 {
		r.useGoClient(dial)
	} else {
		r.useProxy(dial)
	}
	r.happen(founded)
	r.call(true)
	return r
}

func (r *rehearsal) useGoClient(dial dialer) {
	c := must.Get(client.New(client.Config{
		Endpoints: []string{"balancer:1"}, Key: testcluster.Key, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)},
	}))
	r.Cleanup(c.Close)
	r.useGRPC(v1.NewPermissionsServiceClient(c))
	r.calls["a check on the stream"] = func(ctx context.Context, at *v1.ZedToken) error {
		_, err := c.Check(ctx, client.Check{Resource: client.Object{Type: "doc", ID: "1"}, Permission: "view",
			Subject: client.Object{Type: "user", ID: "bo"}, Token: client.Token(at.GetToken())})
		return err
	}
}

func (r *rehearsal) useProxy(dial dialer) {
	p := r.StartProxyOf("sidecar", router.Config{Endpoints: []string{"balancer:1"}, Plaintext: true, Dial: dial})
	r.useGRPC(p.Client(testcluster.Key)) // The proxy gathers the single check onto its stream.
	const resource, subject = `"resource": {"objectType": "doc", "objectId": "1"}`, `"subject": {"object": {"objectType": "user", "objectId": "bo"}}`
	const fresh = `"consistency": {"atLeastAsFresh": {"token": "TOKEN"}}`
	for path, body := range map[string]string{
		"/v1/permissions/check":   resource + `, "permission": "view", ` + subject + ", " + fresh,
		"/v1/relationships/read":  `"relationshipFilter": {"resourceType": "doc"}, ` + fresh,
		"/v1/relationships/write": `"updates": [{"operation": "OPERATION_TOUCH", "relationship": {` + resource + `, "relation": "viewer", ` + subject + `}}]`,
	} {
		r.calls[path] = func(_ context.Context, at *v1.ZedToken) error {
			if code, text := r.fetch(p.Dial, path, testcluster.Key, "{"+strings.Replace(body, "TOKEN", at.GetToken(), 1)+"}"); code != http.StatusOK {
				return errors.New(text)
			}
			return nil
		}
	}
}

func (r *rehearsal) useGRPC(c v1.PermissionsServiceClient) {
	unique := func() *v1.Relationship {
		return &v1.Relationship{Resource: &v1.ObjectReference{ObjectType: "doc", ObjectId: fmt.Sprint("n", r.events)}, Relation: "viewer", Subject: view(0).GetSubject()}
	}
	r.calls = map[string]func(context.Context, *v1.ZedToken) error{
		"a check": func(ctx context.Context, at *v1.ZedToken) error {
			check := view(0)
			check.Consistency = wire.AtLeast(at)
			_, err := c.CheckPermission(ctx, check)
			return err
		},
		"a write": func(ctx context.Context, _ *v1.ZedToken) error {
			_, err := c.WriteRelationships(ctx, &v1.WriteRelationshipsRequest{
				Updates: []*v1.RelationshipUpdate{{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: unique()}},
			})
			return err
		},
		"a streamed read": func(ctx context.Context, at *v1.ZedToken) error {
			rows, err := c.ReadRelationships(ctx, &v1.ReadRelationshipsRequest{Consistency: wire.AtLeast(at), RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}})
			if err == nil {
				_, err = rows.Recv()
			}
			return err
		},
		"an import": func(ctx context.Context, _ *v1.ZedToken) error {
			rows, err := c.ImportBulkRelationships(ctx)
			if err == nil {
				_ = rows.Send(&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{unique()}}) // The reply has the cause of a failure.
				_, err = rows.CloseAndRecv()
			}
			return err
		},
	}
}

func (r *rehearsal) happen(kind eventKind) {
	r.events++
	r.running = append(slices.Clip(r.running), event{r.events, kind})
	r.story = append(r.story, fmt.Sprint(r.running))
}

func (r *rehearsal) saveImage() image {
	r.images = append(r.images, image{r.Cluster, r.Nodes[0].CopyDisk(), r.Voters[0].CopyDisk(), r.running})
	return r.images[len(r.images)-1]
}

func (r *rehearsal) crash() image {
	r.CrashAll()
	return r.saveImage()
}

// serve puts a cluster behind the endpoint.
func (r *rehearsal) serve(cluster *testcluster.Cluster, kind eventKind) {
	r.Cluster = cluster
	r.behind.Store(cluster.Nodes[0])
	r.happen(kind)
}

func (r *rehearsal) startFrom(i image) {
	i.of.Nodes[0].Disk, i.of.Voters[0].Disk = i.node.CrashClone(vfs.CrashCloneCfg{}), i.voter.CrashClone(vfs.CrashCloneCfg{})
	for _, p := range i.of.Processes() {
		p.Start()
	}
	i.of.AwaitServing()
	r.running = i.past
	r.serve(i.of, started)
}

var replacesFlag = regexp.MustCompile("pemba promote --endpoint balancer:1 --replaces ([0-9a-f-]+)")

func (r *rehearsal) step() {
	before, declared := r.running, false
	switch r.random.IntN(7) {
	case 0:
		r.startFrom(r.crash())
	case 1: // The copy lacks only what one call has shown the client.
		old := r.saveImage()
		r.call(false)
		r.crash()
		r.startFrom(old)
	case 2:
		r.crash()
		before = nil
		r.startFrom(r.images[r.random.IntN(len(r.images))])
	case 3:
		restore := testcluster.Start(r.T, testcluster.Options{})
		restore.RestoreFrom(r.Cluster)
		r.crash()
		r.serve(restore, restored)
	case 4:
		r.crash()
		r.serve(r.StartMovedCopy(fmt.Sprint("-", r.events)), moved)
	default:
		if r.refusal == nil {
			break
		}
		r.Promote(succession.ID(replacesFlag.FindStringSubmatch(r.refusal.Error())[1]))
		r.happen(promoted)
		r.call(true)
		return
	}
	if r.random.IntN(3) == 0 {
		r.Promote()
		r.happen(promoted)
		declared = before.naming() == r.used.naming()
	}
	r.call(declared)
}

// call writes at the running cluster, and then has the client make a call that shows it that write or a later one.
func (r *rehearsal) call(declared bool) {
	time.Sleep(2 * time.Second) // The client tries its endpoint at least every second.
	at := r.Nodes[0].Client().MustWrite(testcluster.Touch("doc:1#viewer@user:ana"))
	r.happen(seen)
	names := slices.Sorted(maps.Keys(r.calls))
	name := names[r.random.IntN(len(names))]
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	r.refusal = r.calls[name](ctx, at)
	r.story = append(r.story, fmt.Sprintf("%s gives %v", name, r.refusal))

	continues, naming := r.running.continues(r.used), r.running.naming()
	promotedSince := naming.kind == promoted && naming.number > r.used.naming().number
	switch story := strings.Join(r.story, "\n"); {
	case r.refusal == nil && !continues && !promotedSince:
		r.Fatalf("the client has left %v for a cluster that is not its successor:\n%s", r.used, story)
	case r.refusal == nil:
		r.used = r.running
	case continues || declared:
		r.Fatalf("the client refuses the successor of %v:\n%s", r.used, story)
	case !replacesFlag.MatchString(r.refusal.Error()):
		r.Fatalf("the refusal does not name the command:\n%s", story)
	}
}
