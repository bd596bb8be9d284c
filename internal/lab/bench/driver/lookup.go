package driver

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	lookupTimeout = 30 * time.Second
	// lookupSample is how many of a lookup's results are verified, and how many ids that it may or may not list.
	lookupSample = 16
)

// lookups sends each kind of lookup in turn, for the users and resources of checks.
func (r *run) lookups(ctx context.Context) {
	random, perSecond := r.random(lookupStream), r.LookupRate/float64(r.Generators)
	var running sync.WaitGroup
	defer running.Wait()
	for n, due := 0, gap(random, perSecond); due < r.length && r.sleepUntil(ctx, due); n, due = n+1, due+gap(random, perSecond) {
		node, kind, draw := r.checked[random.IntN(len(r.checked))], history.Lookup(n%int(history.Lookups)), random.Uint64()
		running.Go(func() {
			place := report.Call{Due: due, Region: r.regions[node], Series: report.FirstLookup + report.Series(kind)}
			if err := r.lookup(ctx, node, kind, due, draw); err != nil {
				r.meter.Failed(place, node.Name, status.Code(err), 1)
			} else {
				r.meter.Answered(place, r.now(), 1, 0)
			}
		})
	}
}

// lookup records as checks a sample of what a lookup lists and, if it is whole and at one snapshot, what it says or
// implies of some likely ids. An empty answer names no snapshot, so every fourth lookup asks for an exact one.
func (r *run) lookup(ctx context.Context, node *target.Node, kind history.Lookup, due time.Duration, draw uint64) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	latest := r.acks.last.Load()
	q, last := r.traffic.Query(draw), r.acks.get(latest)
	token := &v1.ZedToken{Token: last.Token}
	at, answeredAt := wire.AtLeast(token), (*v1.ZedToken)(nil)
	if draw%4 == 0 && last.Revision == r.acks.stored(latest).newest {
		at, answeredAt = wire.Exactly(token), token
	}
	varied := &q.Subject
	if kind.OfResources() {
		varied = &q.Resource
	}
	varyingType := r.traffic.Type(*varied)
	likely := map[string]history.Answer{tuple.Wildcard: history.Denied, r.traffic.Name(*varied).ID: 0}
	for i := range uint64(lookupSample) {
		likely[r.traffic.Name(r.traffic.Near(q, kind.OfResources(), draw+i)).ID] = 0
	}
	var sample []target.Listed
	results := 0
	err := node.Lookup(ctx, r.traffic.World, kind, q, at, func(l target.Listed) {
		if _, watched := likely[l.ID]; watched {
			likely[l.ID] = l.Answer
		}
		if answeredAt, results = l.At, results+1; len(sample) < lookupSample {
			sample = append(sample, l)
		} else if i := rand.IntN(results); i < lookupSample {
			sample[i] = l
		}
	})
	if err != nil || r.Sample == 0 {
		return err
	}
	if answeredAt != nil && (kind == history.AllResources || kind == history.AllSubjects) {
		for id, answer := range likely {
			if answer == 0 {
				answer = likely[tuple.Wildcard]
			}
			sample = append(sample, target.Listed{ID: id, Answer: answer, At: answeredAt})
		}
	}
	for _, l := range sample {
		var ours bool
		// An object that an earlier run made has left the state.
		if *varied, ours = r.traffic.Parse(tuple.Object{Type: varyingType, ID: l.ID}); ours && !r.traffic.Fleeting(*varied) {
			r.journal.addCheck(history.Check{
				Query: q, Class: history.OldToken, Listed: true, Node: node.Name, Sent: due, Done: r.now(),
				AtLeast: last.Revision, Revision: target.SnapshotOf(l.At).Revision, Answer: l.Answer,
			})
		}
	}
	return nil
}
