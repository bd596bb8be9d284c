package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/timestamppb"

	"quillhouse.example/pemba/client"
)

const (
	maxUpdates = 1000 // in one write
	maxLogged  = 5    // checks that went wrong, in each minute
)

// A driver makes the world's changes in the service, and checks the service against the world.
type driver struct {
	client *client.Client
	world  *world
	token  client.Token // of the last write
	recent []update     // the last write

	mu    sync.Mutex // guards tally during a round
	tally tally
}

// A tally counts what the driver has done and seen.
type tally struct {
	created, updates               int
	checks, allowed, failed, wrong int
	slowest                        time.Duration
}

// load writes the schema and the world as it begins.
func (d *driver) load(ctx context.Context) error {
	if _, err := v1.NewSchemaServiceClient(d.client).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: schema}); err != nil {
		return fmt.Errorf("write the schema: %w", err)
	}
	for updates := range slices.Chunk(d.world.take(), maxUpdates) {
		if err := d.write(ctx, updates); err != nil {
			return err
		}
	}
	return nil
}

// round makes up to so many steps in one write, and sends checks while that is under way. They
// have the token of the write before, so each must answer as one of the two left the data.
// It fails if the write does, since the model can then no longer tell what is stored.
func (d *driver) round(ctx context.Context, steps, checks int) error {
	now, questions := time.Now(), make([]question, checks)
	for i := range questions {
		questions[i] = d.world.ask(d.recent)
		questions[i].admit(now)
	}
	for ; steps > 0 && len(d.world.pending) < maxUpdates*2/3; steps-- {
		d.world.step(now)
		d.tally.created++
	}
	d.recent = d.world.take()
	d.tally.updates += len(d.recent)
	for i := range questions {
		questions[i].admit(now)
	}
	var answers sync.WaitGroup
	defer answers.Wait()
	answers.Add(len(questions))
	for _, q := range questions {
		check := client.Check{Resource: q.resource.name(), Permission: q.permission(), Subject: q.user.name(), Token: d.token}
		sent := time.Now()
		d.client.Start(ctx, check, func(result client.Result, err error) {
			defer answers.Done()
			d.judge(q, result, err, time.Since(sent))
		})
	}
	if len(d.recent) == 0 {
		return nil
	}
	return d.write(ctx, d.recent)
}

func (o *object) name() client.Object { return client.Object{Type: string(o.kind), ID: o.id} }

func (d *driver) judge(q question, result client.Result, err error, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := &d.tally
	t.checks, t.slowest = t.checks+1, max(t.slowest, took)
	switch {
	case err != nil:
		t.failed++
	case result.Allowed && q.mayAllow:
		t.allowed++
		return
	case !result.Allowed && q.mayDeny:
		return
	default:
		t.wrong++
	}
	if t.failed+t.wrong <= maxLogged {
		log.Printf("check of %s:%s for %s: allowed %t at %q after %v, error %v",
			q.resource.kind, q.resource.id, q.user.id, result.Allowed, result.Token, took, err)
	}
}

func (d *driver) write(ctx context.Context, updates []update) (err error) {
	request := new(v1.WriteRelationshipsRequest)
	for _, u := range updates {
		request.Updates = append(request.Updates, u.message())
	}
	if d.token, err = d.client.Write(ctx, request); err != nil {
		return fmt.Errorf("write: %w", err)
	}
	return nil
}

func (u update) message() *v1.RelationshipUpdate {
	reference := func(o *object) *v1.ObjectReference {
		return &v1.ObjectReference{ObjectType: string(o.kind), ObjectId: o.id}
	}
	r := &v1.Relationship{Resource: reference(u.resource), Relation: u.relation, Subject: &v1.SubjectReference{Object: reference(u.subject)}}
	if u.subject.kind == group {
		r.Subject.OptionalRelation = "member"
	}
	if u.remove {
		return &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_DELETE, Relationship: r}
	}
	if !u.expires.IsZero() {
		r.OptionalExpiresAt = timestamppb.New(u.expires)
	}
	return &v1.RelationshipUpdate{Operation: v1.RelationshipUpdate_OPERATION_TOUCH, Relationship: r}
}
