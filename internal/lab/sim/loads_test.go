package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	loadsPerSeed = 2
	partsPerLoad = 3
	docsPerLoad  = 20
	loadTimeout  = 30 * time.Second
)

// TestSpillSeeds runs other kinds of seed in turn, with loads whose parts are sorted together.
func TestSpillSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		w := &world{seed: seed, spills: true}
		if seed%3 == 0 {
			run(t, fmt.Sprint(seed), w)
		} else {
			runSeed(t, fmt.Sprint(seed, "-moves"), seed, (&moving{world: w}).simulate)
		}
	}
}

func loadedDoc(load, n int) tuple.Object {
	return tuple.Object{Type: "doc", ID: fmt.Sprintf("loaded%d-%d", load, n)}
}

// loadNowAndThen imports many parts as one commit, beside whatever faults there are.
func (w *world) loadNowAndThen(ctx context.Context) {
	random := rand.New(rand.NewPCG(w.seed, 1<<32))
	for n := 1; n <= loadsPerSeed && pause.For(ctx, between(random, time.Second, 15*time.Second)); n++ {
		op, overwrite := &write{load: loading.ID{byte(n)}}, (n+int(w.seed))%2 == 0
		parts := make([][]tuple.Tuple, partsPerLoad)
		for i := range parts {
			for j := range docsPerLoad {
				parts[i] = append(parts[i], tuple.MustParse(fmt.Sprintf("%v#viewer@user:%d", loadedDoc(n, j), i)))
			}
			// The other clients check and write these. A load that may not overwrite has one, to race for.
			for range 4 {
				if t := randomTuple(random); overwrite || op.absent == nil {
					parts[i] = append(slices.DeleteFunc(parts[i], func(other tuple.Tuple) bool { return other.Key == t.Key }), t)
					if !overwrite {
						op.absent = new(t.Filter())
					}
				}
			}
			for _, t := range parts[i] {
				op.updates = append(op.updates, tuple.Update{Tuple: t})
			}
		}
		w.send(op, w.clients[0], loadTimeout, func(ctx context.Context) (*v1.ZedToken, error) {
			return w.load(ctx, random, loading.Commit{Load: op.load, Overwrite: overwrite}, parts)
		})
		w.note("a load that overwrites (%v) gave %v", overwrite, op.err)
	}
}

// load makes each call through any node, gives up on some too soon, and repeats even a commit that has succeeded.
func (w *world) load(ctx context.Context, random *rand.Rand, commit loading.Commit, parts [][]tuple.Tuple) (token *v1.ZedToken, err error) {
	if w.spills {
		commit.Spill = commit.Load
	}
	commit.Parts = make([]loading.ID, len(parts))
	step := func() error {
		ctx, cancel := context.WithTimeout(ctx, pick(random, between(random, 100*time.Millisecond, 2*time.Second), 15*time.Second))
		defer cancel()
		client := loading.Client{Conn: pick(random, w.clients...).Conn, Spill: commit.Spill}
		if i := slices.Index(commit.Parts, loading.ID{}); i >= 0 {
			commit.Parts[i], err = client.Stage(ctx, func(send func([]*v1.Relationship) error) error {
				relationships := make([]*v1.Relationship, len(parts[i]))
				for j, t := range parts[i] {
					relationships[j], _ = wire.Relationship(t) // It has no context to be malformed.
				}
				return send(relationships)
			})
			return err
		}
		outcome, err := client.Commit(ctx, commit)
		for _, lost := range outcome.Lost {
			commit.Parts[slices.Index(commit.Parts, lost)] = loading.ID{}
		}
		switch {
		case token != nil && !refusal(err) && outcome.WrittenAt != token.GetToken():
			w.Errorf("P1: a load was committed at %v, and then gave %+v, %v", token, outcome, err)
		case outcome.WrittenAt != "":
			token = &v1.ZedToken{Token: outcome.WrittenAt}
		}
		return err
	}
	for repeats := 0; repeats < 3 && pause.For(ctx, 100*time.Millisecond); {
		if err := step(); err != nil && !refusal(err) {
			return nil, err
		}
		if token != nil {
			repeats++
		}
	}
	if token == nil {
		return nil, status.Error(codes.DeadlineExceeded, "the load did not finish")
	}
	return token, nil
}

// loadOf returns the name of the load that a record commits, or zero.
func loadOf(r change.Record) (load loading.ID) {
	if r.Kind == change.Import && len(r.Data) > 1+len(load) {
		copy(load[:], r.Data[1:])
	}
	return load
}

// importedBy returns the rows of an Import record.
func (w *world) importedBy(r change.Record) []tuple.Update {
	for _, op := range w.record.writes {
		if op.load != (loading.ID{}) && op.made(r) {
			return op.updates
		}
	}
	return importedUpdates()
}
