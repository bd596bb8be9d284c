package check

import (
	"cmp"
	"context"
	"hash/maphash"

	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/replica"
	"quillhouse.example/pemba/internal/tuple"
)

const cacheShards = 32

// Config is what an Engine is made from.
type Config struct {
	Replica  *replica.Replica
	Endpoint *mesh.Endpoint
	// MemoryBytes bounds the cache of results.
	MemoryBytes int64
}

// Engine answers checks, and the subproblems that other nodes send to this one.
type Engine struct {
	replica  *replica.Replica
	endpoint *mesh.Endpoint
	seed     maphash.Seed
	caches   [cacheShards]*cache
}

// New returns an engine that serves its peers on the endpoint.
func New(config Config) *Engine {
	e := &Engine{replica: config.Replica, endpoint: config.Endpoint, seed: maphash.MakeSeed()}
	for i := range e.caches {
		e.caches[i] = newCache(config.MemoryBytes / cacheShards)
	}
	mesh.Handle(e.endpoint, evaluateMethod, e.serveEvaluate)
	mesh.Handle(e.endpoint, rewriteMethod, e.serveRewrite)
	return e
}

// query is what all the subproblems of one check share.
type query struct {
	Subject  tuple.Subject
	snapshot *replica.Snapshot
	context  map[string]any
	// encodedContext is context as it is sent and as it keys the cache.
	encodedContext string
}

func (q *query) about(goal tuple.Subject) subproblem {
	return subproblem{Goal: goal, Subject: q.Subject, Revision: q.snapshot.Revision, Context: q.encodedContext}
}

// Check answers a request at exactly the given snapshot, or fails.
func (e *Engine) Check(ctx context.Context, snapshot *replica.Snapshot, request Request) (Result, error) {
	goal := tuple.Subject{Object: request.Resource, Relation: request.Permission}
	if goal == request.Subject {
		return Result{Answer: Yes}, nil
	}
	arguments, err := structpb.NewStruct(request.Context)
	if err != nil {
		return Result{}, err
	}
	q := &query{Subject: request.Subject, snapshot: snapshot, context: request.Context}
	if q.encodedContext, err = tuple.EncodeContext(arguments); err != nil {
		return Result{}, err
	}
	o := e.dispatch(ctx, q, goal, nil)
	if o.Cyclic {
		o = e.solve(ctx, q, goal)
	}
	if failed := cmp.Or(o.Failure, o.Value.Broken); failed != nil {
		return Result{}, failed
	}
	return Result{Answer: o.Value.Answer, Missing: o.Value.Missing, Rounds: o.Rounds}, nil
}

// resume rebuilds the query of a subproblem that a peer sent.
func (e *Engine) resume(ctx context.Context, s subproblem) (*query, error) {
	if _, err := e.replica.Await(ctx, s.Revision); err != nil {
		return nil, err
	}
	snapshot, err := e.replica.At(ctx, s.Revision)
	if err != nil {
		return nil, err
	}
	arguments, err := tuple.DecodeContext(s.Context)
	if err != nil {
		return nil, err
	}
	return &query{Subject: s.Subject, snapshot: snapshot, context: arguments.AsMap(), encodedContext: s.Context}, nil
}

func (e *Engine) cacheOf(s subproblem) *cache {
	return e.caches[maphash.Comparable(e.seed, s)%cacheShards]
}
