package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	repeaters = 2
	// repeatedReceipts is above the number of any other write's receipt.
	repeatedReceipts = 1 << 20
)

// repeated is a write or a deletion with an idempotency key, and every try of it.
type repeated struct {
	*write
	key   string
	send  func(context.Context, *testcluster.Client, *try) (*v1.ZedToken, error)
	tries []*try
}

type try struct {
	call
	deleted uint64
	// other is set if it sent another request under the key, after the first was acknowledged.
	other bool
}

// startRepeaters adds clients that send each request through several nodes: at once, after a timeout, and much later.
func (w *world) startRepeaters(ctx context.Context, running *sync.WaitGroup) {
	for i := range repeaters {
		random := rand.New(rand.NewPCG(w.seed, uint64(repeatedReceipts+i)))
		running.Go(func() {
			var own []*repeated
			for pause.For(ctx, between(random, time.Millisecond, 300*time.Millisecond)) {
				if len(own) == 0 || random.IntN(3) == 0 {
					own = append(own, w.newRepeated(random, repeatedReceipts+len(own)*repeaters+i))
				}
				if r := pick(random, own[len(own)-1], pick(random, own...)); len(r.tries) == 0 || time.Since(r.tries[0].sent) < change.KeyWindow {
					w.repeat(random, r)
				}
			}
			w.record.mu.Lock()
			defer w.record.mu.Unlock()
			for _, r := range own {
				if len(r.tries) > 0 {
					r.summarize()
					w.record.repeated, w.record.writes = append(w.record.repeated, r), append(w.record.writes, r.write)
				}
			}
		})
	}
}

func (w *world) newRepeated(random *rand.Rand, n int) *repeated {
	r := &repeated{key: fmt.Sprint(n)}
	if random.IntN(5) == 0 {
		t := randomTuple(random)
		r.write = &write{deletes: &tuple.Filter{ResourceType: t.Resource.Type, ResourceID: t.Resource.ID, Relation: t.Relation}}
		r.send = func(ctx context.Context, client *testcluster.Client, this *try) (*v1.ZedToken, error) {
			reply, err := client.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: filterOf(r.deletes)})
			this.deleted = reply.GetRelationshipsDeletedCount()
			return reply.GetDeletedAt(), err
		}
		return r
	}
	var request *v1.WriteRelationshipsRequest
	r.write, request = w.randomWrite(random, n)
	r.send = func(ctx context.Context, client *testcluster.Client, _ *try) (*v1.ZedToken, error) {
		reply, err := client.WriteRelationships(ctx, request)
		return reply.GetWrittenAt(), err
	}
	return r
}

// repeat makes one or two tries at once. Many give up before the log can have answered.
func (w *world) repeat(random *rand.Rand, r *repeated) {
	acknowledged := slices.ContainsFunc(r.tries, func(t *try) bool { return t.err == nil })
	var tries sync.WaitGroup
	for range 1 + random.IntN(2) {
		this, client := &try{other: acknowledged && random.IntN(5) == 0}, pick(random, w.clients...)
		timeout := pick(random, 100*time.Millisecond, callTimeout, callTimeout)
		r.tries = append(r.tries, this)
		tries.Go(func() {
			w.timed(&this.call, client, timeout, func(ctx context.Context) (*v1.ZedToken, error) {
				if ctx = metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, r.key); this.other {
					return client.Write(ctx, testcluster.Touch("receipt:never#owner@user:0"))
				}
				return r.send(ctx, client, this)
			})
		})
	}
	tries.Wait()
}

// summarize makes one call of the tries, to be judged as any write is: it began with the first, and ended with
// the first acknowledgement, or else unknown if any try did.
func (r *repeated) summarize() {
	r.call = r.tries[0].call
	for _, this := range r.tries {
		if r.err != nil && (this.err == nil || refusal(this.err)) {
			r.call = this.call
		}
	}
	r.sent, r.keyed = r.tries[0].sent, true
}

func (t *truth) verifyRepeats() {
	repeats := 0
	for _, r := range t.record.repeated {
		for _, this := range r.tries {
			if broken := t.judgeTry(r, this); broken != "" {
				t.Fatalf("P1: %s: the try of key %s through %s from %s to %s gave %v (%v), and its first %v (%v)",
					broken, r.key, this.node, t.clock(this.sent), t.clock(this.done), this.token, this.err, r.token, r.err)
			}
			if this.err == nil && this.token != r.token {
				repeats++
			}
		}
	}
	if t.note("%d repeats of %d keyed requests were acknowledged", repeats, len(t.record.repeated)); repeats == 0 {
		t.Error("the repeats showed nothing")
	}
}

// removedBy counts the relationships that a deletion's record names, less those that expired before it.
func (t *truth) removedBy(r change.Record) uint64 {
	count := uint64(len(r.Updates))
	for _, before := range t.history.Tuples(r.Revision-1, 0) {
		if before.ExpiredAt(r.Time) && slices.ContainsFunc(r.Updates, func(u tuple.Update) bool { return u.Key == before.Key }) {
			count--
		}
	}
	return count
}

func (t *truth) judgeTry(r *repeated, this *try) string {
	switch code := status.Code(this.err); {
	case refusal(this.err):
	case this.other:
		if code != codes.InvalidArgument {
			return "another request under the key was not refused"
		}
	case code == codes.OK:
		if this.token.GetToken() != r.token.GetToken() {
			return "a repeat got another token"
		}
		if r.deletes != nil && this.deleted != t.removedBy(t.records[this.revision()]) {
			return "a deletion's count is not that of its record"
		}
	case code == codes.AlreadyExists || code == codes.FailedPrecondition:
		if at := slices.IndexFunc(t.records, r.made); at >= 0 && tuple.Revision(at) <= t.acknowledgedBefore(this.sent) {
			return "a repeat of a committed write was refused"
		}
	default:
		return "an unexpected error"
	}
	return ""
}
