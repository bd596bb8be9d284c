package sim

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// schemaText has cycles, an arrow, a wildcard and expiry, all under a ban that lies on other nodes.
// Its first argument makes each text unique, and its second changes what view means.
const schemaText = `use expiration
// version %d
definition user {}
definition receipt { relation owner: user }
definition group { relation member: user | user with expiration | group#member }
definition folder {
	relation parent: folder
	relation viewer: user | group#member
	permission view = viewer + parent->view
}
definition doc {
	relation parent: folder
	relation viewer: user | user with expiration | user:* | group#member
	relation banned: user | group#member
	permission view = (viewer %s parent->view) - banned
}`

const (
	writers, readers = 4, 9
	callTimeout      = 4 * time.Second
	// objects is how many there are of each type.
	objects = 5
	// importSize is just too large for an import to go through the log.
	importSize = 10_001
)

// call is one request as its client saw it.
type call struct {
	node       string
	sent, done time.Time
	timeout    time.Duration
	token      *v1.ZedToken
	err        error
	// logAtDone is at least the head of the log when the reply was made.
	logAtDone tuple.Revision
}

func (c *call) revision() tuple.Revision { return testcluster.Revision(c.token) }

// write is a call that changes something. Which of its fields are set says what kind.
type write struct {
	call
	// updates starts with a receipt that no other write has.
	updates []tuple.Update
	// absent and present must hold just before the write. A CREATE has its key in absent.
	absent, present *tuple.Filter
	deletes         *tuple.Filter
	schema          string
	imported        bool
	// load names an import of many parts, whose rows are the updates.
	load loading.ID
	// required must allow just before a Change, which also deletes the other matches of clears.
	required *reference.Query
	clears   []tuple.Filter
	// keyed is set if the call sums up the tries of a repeated request.
	keyed bool
}

func (op *write) isImport() bool { return op.imported || op.load != loading.ID{} }

type check struct {
	call
	consistency *v1.Consistency
	query       reference.Query
	result      reference.Result
	// mayBeCut is set if the test itself ends the client's connections, so that only an answer is judged.
	mayBeCut bool
}

// clientRecord is all that the clients sent and got.
type clientRecord struct {
	mu       sync.Mutex // guards every field
	writes   []*write
	checks   []*check
	listings []*listing
	readings []*read
	undos    []*undo
	audits   []*audit
	repeated []*repeated
	tokens   []*v1.ZedToken
}

func (r *clientRecord) token(random *rand.Rand, amongLast int) *v1.ZedToken {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tokens[len(r.tokens)-1-random.IntN(amongLast)%len(r.tokens)]
}

func (w *world) startClients(ctx context.Context, running *sync.WaitGroup) {
	for i := range writers + readers {
		random := rand.New(rand.NewPCG(w.seed, uint64(i+1)))
		running.Go(func() {
			for n := 0; pause.For(ctx, between(random, time.Millisecond, 300*time.Millisecond)); n++ {
				if client := pick(random, w.clients...); i < writers {
					w.writeSomething(random, client, 1+n*writers+i)
				} else if i == writers {
					w.listSomething(random, client)
				} else {
					w.checkSomething(random, client)
				}
			}
		})
	}
	running.Go(func() { w.checkThroughProxy(ctx) })
	w.startRepeaters(ctx, running)
	running.Go(func() { w.loadNowAndThen(ctx) })
	if w.storage != nil {
		running.Go(func() { w.loadInBursts(ctx) })
		running.Go(func() { w.reshape(ctx) })
	}
	if w.clocks != nil {
		w.startOtherClients(ctx, running)
	}
	if w.takesEveryWay {
		w.startClientsOfEveryWay(ctx, running)
	}
	if w.mesh != nil {
		w.startMeshClients(ctx, running)
	}
	if w.alwaysAsks || w.storage != nil {
		random := rand.New(rand.NewPCG(w.seed, writers+readers+1))
		running.Go(func() {
			for pause.For(ctx, between(random, time.Millisecond, 100*time.Millisecond)) {
				w.checkEveryDocument(random, pick(random, w.clients...))
			}
		})
	}
}

// timed makes a call and fills in how it went.
func (w *world) timed(c *call, client *testcluster.Client, timeout time.Duration, send func(context.Context) (*v1.ZedToken, error)) {
	ctx, cancel := context.WithTimeout(w.Context(), timeout)
	defer cancel()
	c.node, c.sent, c.timeout = client.Conn.Target(), time.Now(), timeout
	c.token, c.err = send(ctx)
	c.done = time.Now()
	// What a node has seen, a voter has committed, and the record of the log is at most one retry behind.
	time.Sleep(60 * time.Millisecond)
	c.logAtDone = w.log.last()
}

func (w *world) send(op *write, client *testcluster.Client, timeout time.Duration, send func(context.Context) (*v1.ZedToken, error)) {
	w.timed(&op.call, client, timeout, func(ctx context.Context) (*v1.ZedToken, error) {
		token, err := send(ctx)
		w.record.mu.Lock()
		defer w.record.mu.Unlock()
		if w.record.writes = append(w.record.writes, op); err == nil {
			w.record.tokens = append(w.record.tokens, token)
		}
		return token, err
	})
}

func (w *world) writeSchema(client *testcluster.Client, n int) error {
	text := fmt.Sprintf(schemaText, n, []string{"+", "+", "&"}[n%3])
	if w.storage != nil {
		text = withGuests(w.storage.laidOut(text))
	}
	if w.mesh != nil {
		text += withAides(w.mesh.schema())
	}
	if w.clocks != nil {
		text += vaultSchema
	}
	return w.sendSchema(client, &write{schema: text})
}

func (w *world) sendSchema(client *testcluster.Client, op *write) error {
	w.send(op, client, callTimeout, func(ctx context.Context) (*v1.ZedToken, error) {
		reply, err := client.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: op.schema})
		return reply.GetWrittenAt(), err
	})
	return op.err
}

func (w *world) writeSomething(random *rand.Rand, client *testcluster.Client, n int) {
	switch kind := random.IntN(100); {
	case kind < 2 && (w.mesh == nil || !w.mesh.keepsSchema.Load()):
		_ = w.writeSchema(client, n) // The record has the outcome.
	case kind < 6:
		t := randomTuple(random)
		_ = w.deleteAll(client, &tuple.Filter{ResourceType: t.Resource.Type, ResourceID: t.Resource.ID, Relation: t.Relation})
	default:
		w.writeRelationships(random, client, n)
	}
}

func (w *world) deleteAll(client *testcluster.Client, filter *tuple.Filter) error {
	op := &write{deletes: filter}
	w.send(op, client, callTimeout, func(ctx context.Context) (*v1.ZedToken, error) {
		reply, err := client.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: filterOf(filter)})
		return reply.GetDeletedAt(), err
	})
	return op.err
}

func (w *world) writeRelationships(random *rand.Rand, client *testcluster.Client, n int) {
	op, request := w.randomWrite(random, n)
	w.sendWrite(op, client, request)
}

func (w *world) sendWrite(op *write, client *testcluster.Client, request *v1.WriteRelationshipsRequest) {
	w.send(op, client, callTimeout, func(ctx context.Context) (*v1.ZedToken, error) {
		reply, err := client.WriteRelationships(ctx, request)
		return reply.GetWrittenAt(), err
	})
}

func (w *world) randomWrite(random *rand.Rand, n int) (*write, *v1.WriteRelationshipsRequest) {
	op := &write{updates: testcluster.Touch(fmt.Sprintf("receipt:%d#owner@user:0", n))}
	for range 1 + random.IntN(4) {
		u := tuple.Update{Tuple: randomTuple(random), Delete: random.IntN(5) < 3}
		if u.Delete {
			u.Payload = tuple.Payload{}
		}
		if !slices.ContainsFunc(op.updates, func(other tuple.Update) bool { return other.Key == u.Key }) {
			op.updates = append(op.updates, u)
		}
	}
	updates, err := wire.Updates(op.updates)
	if err != nil {
		w.Error(err)
	}
	request, t := &v1.WriteRelationshipsRequest{Updates: updates}, randomTuple(random)
	filter := &tuple.Filter{ResourceType: t.Resource.Type, ResourceID: t.Resource.ID, Relation: t.Relation}
	switch kind := random.IntN(8); {
	case kind == 0:
		op.absent = filter
		request.OptionalPreconditions = []*v1.Precondition{{Operation: v1.Precondition_OPERATION_MUST_NOT_MATCH, Filter: filterOf(filter)}}
	case kind == 1:
		op.present = filter
		request.OptionalPreconditions = []*v1.Precondition{{Operation: v1.Precondition_OPERATION_MUST_MATCH, Filter: filterOf(filter)}}
	case kind < 5 && !op.updates[1].Delete:
		op.absent, updates[1].Operation = new(op.updates[1].Filter()), v1.RelationshipUpdate_OPERATION_CREATE
	}
	return op, request
}

func importedUpdates() []tuple.Update {
	updates := make([]tuple.Update, importSize)
	for i := range updates {
		updates[i].Tuple = tuple.MustParse(fmt.Sprintf("doc:imported%d#viewer@user:%d", i/2, i%2))
	}
	return updates
}

// importDocuments makes the one bulk import of a simulation.
func (w *world) importDocuments(client *testcluster.Client) {
	w.send(&write{imported: true}, client, 30*time.Second, func(ctx context.Context) (*v1.ZedToken, error) {
		stream, err := client.ImportBulkRelationships(ctx)
		if err != nil {
			return nil, err
		}
		for chunk := range slices.Chunk(importedUpdates(), 1000) {
			request := new(v1.ImportBulkRelationshipsRequest)
			for _, u := range chunk {
				request.Relationships = append(request.Relationships, &v1.Relationship{Resource: wire.Object(u.Resource), Relation: u.Relation, Subject: wire.Subject(u.Subject)})
			}
			if stream.Send(request) != nil {
				break // CloseAndRecv says why.
			}
		}
		if _, err := stream.CloseAndRecv(); err != nil {
			return nil, err
		}
		return &v1.ZedToken{Token: stream.Trailer().Get("pemba-written-at")[0]}, nil
	})
}

func (w *world) checkSomething(random *rand.Rand, client *testcluster.Client) {
	op := &check{query: randomQuery(random), consistency: w.randomConsistency(random)}
	w.check(op, client, pick(random, 200*time.Millisecond, time.Second, 6*time.Second)) // The last outlasts the service's own limits.
}

func (w *world) randomConsistency(random *rand.Rand) *v1.Consistency {
	switch kind := random.IntN(10); {
	case kind < 4:
		return wire.AtLeast(w.record.token(random, 1))
	case kind < 5:
		return wire.AtLeast(w.record.token(random, 1000))
	case kind < 6:
		return wire.Exactly(w.record.token(random, 1000))
	case kind < 7:
		return wire.Latest()
	}
	return nil
}

// checkEveryDocument makes many checks at one snapshot, since few of an owner's answers would be
// different at its own.
func (w *world) checkEveryDocument(random *rand.Rand, client *testcluster.Client) {
	consistency := pick(random, wire.AtLeast(w.record.token(random, 1)), wire.Exactly(w.record.token(random, 40)))
	var checks sync.WaitGroup
	for i := range objects * objects {
		t := tuple.MustParse(fmt.Sprintf("doc:%d#view@user:%d", i/objects, i%objects))
		op := &check{consistency: consistency, query: reference.Query{Resource: t.Resource, Permission: t.Relation, Subject: t.Subject}}
		checks.Go(func() { w.check(op, client, 200*time.Millisecond) })
	}
	checks.Wait()
}

func (w *world) check(op *check, client *testcluster.Client, timeout time.Duration) {
	w.timed(&op.call, client, timeout, func(ctx context.Context) (token *v1.ZedToken, err error) {
		op.result, token, err = client.Check(ctx, op.consistency, op.query)
		return token, err
	})
	w.record.mu.Lock()
	defer w.record.mu.Unlock()
	if !op.mayBeCut || !refusal(op.err) {
		w.record.checks = append(w.record.checks, op)
	}
}

// randomTuple draws from so few objects that cycles, bans and rival writes arise by themselves.
func randomTuple(random *rand.Rand) tuple.Tuple {
	const expiring = 2
	forms := []string{
		"group:%d#member@user:%d", "doc:%d#viewer@user:%d", // These may expire.
		"group:%d#member@group:%d#member", "folder:%d#parent@folder:%d", "folder:%d#viewer@user:%d", "folder:%d#viewer@group:%d#member",
		"doc:%d#parent@folder:%d", "doc:%d#viewer@group:%d#member", "doc:%d#banned@group:%d#member", "doc:%d#banned@user:%d",
	}
	form, resource, subject := random.IntN(len(forms)), random.IntN(objects), random.IntN(objects)
	if form >= expiring && subject > 1 {
		subject = (resource + 1) % objects // Fewer edges, or nearly everyone would be banned.
	}
	t := tuple.MustParse(fmt.Sprintf(forms[form], resource, subject))
	if form < expiring && random.IntN(3) == 0 {
		t.Expires = tuple.TimeOf(time.Now().Add(between(random, time.Second, 8*time.Second)))
	} else if form == 1 && subject == 4 {
		t.Subject.ID = tuple.Wildcard
	}
	return t
}

func randomQuery(random *rand.Rand) reference.Query {
	resource := pick(random, "doc:%d#view", "doc:%d#view", "doc:%d#view", "doc:%d#view", "doc:imported%d#view", "folder:%d#view", "group:%d#member")
	t := tuple.MustParse(fmt.Sprintf(resource+"@user:%d", random.IntN(objects), random.IntN(objects)))
	return reference.Query{Resource: t.Resource, Permission: t.Relation, Subject: t.Subject}
}

func filterOf(f *tuple.Filter) *v1.RelationshipFilter {
	return &v1.RelationshipFilter{ResourceType: f.ResourceType, OptionalResourceId: f.ResourceID, OptionalResourceIdPrefix: f.ResourceIDPrefix, OptionalRelation: f.Relation}
}

func (w *world) checkThroughProxy(ctx context.Context) {
	random := rand.New(rand.NewPCG(w.seed, math.MaxUint64))
	for pause.For(ctx, between(random, time.Millisecond, 300*time.Millisecond)) {
		w.checkSomething(random, w.proxied)
	}
}
