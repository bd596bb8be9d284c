package write

import (
	"cmp"
	"context"
	"hash/maphash"
	"math/bits"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Request is one atomic set of updates.
type Request struct {
	Updates []tuple.Update
	// Creates lists the updated relationships that must not exist yet.
	Creates       []tuple.Key
	Preconditions []Precondition
	// Metadata is shown to watchers.
	Metadata       []byte
	IdempotencyKey IdempotencyKey
	// Exact refuses integers in contexts that may have been rounded. Rows that were stored before, here or elsewhere, go without it.
	Exact bool
	Admit Admit

	started started
}

// Admit lets the caller refuse a request by the schema of each attempt, before anything else is asked of that schema. It may be nil.
type Admit func(*schema.Schema) error

func (admit Admit) check(s *schema.Schema) error {
	if admit == nil {
		return nil
	}
	return admit(s)
}

// Write applies all of the request or none of it, and returns its revision.
func (w *Writer) Write(ctx context.Context, req Request) (tuple.Revision, error) {
	if err := distinct(req.Updates); err != nil {
		return 0, err
	}
	receipt, err := w.resume(ctx, req.started, req.IdempotencyKey, req.describe, func(a *attempt) error { return w.prepare(ctx, a, &req) })
	return receipt.Revision, err
}

// prepare fills in an attempt. It reads, and so waits, only for preconditions and creations.
func (w *Writer) prepare(ctx context.Context, a *attempt, req *Request) error {
	if err := req.Admit.check(a.snap.Schema); err != nil {
		return err
	}
	check := a.snap.Schema.CheckUpdate
	if req.Exact {
		check = a.snap.Schema.CheckNewUpdate
	}
	for _, u := range req.Updates {
		if err := check(u); err != nil {
			return err
		}
	}
	if err := w.require(ctx, a, req.Preconditions); err != nil {
		return err
	}
	a.proposal.Body = change.Body{Kind: change.Write, Updates: req.Updates, Metadata: req.Metadata}
	return w.requireNew(ctx, a, req.Creates)
}

// Replace writes the updates that plan returns for a snapshot, provided that no later record has named a relationship
// that its grounds match, or been a deletion that matches one of those that are exact. Otherwise it calls plan again,
// with a newer snapshot.
func (w *Writer) Replace(
	ctx context.Context, metadata []byte, plan func(*replica.Snapshot) (updates []tuple.Update, grounds []tuple.Filter, _ error),
) (tuple.Revision, error) {
	receipt, err := w.commit(ctx, IdempotencyKey{}, nil, func(a *attempt) error {
		if err := w.judgeByTime(a); err != nil {
			return err
		}
		updates, grounds, err := plan(a.snap)
		a.proposal.Reads = grounds
		a.proposal.Body = change.Body{Kind: change.Write, Updates: updates, Metadata: metadata}
		return err
	})
	return receipt.Revision, err
}

func distinct(updates []tuple.Update) error {
	u := repeated(updates)
	if u == nil {
		return nil
	}
	return fault.New(codes.InvalidArgument, "UPDATES_ON_SAME_RELATIONSHIP",
		"the request has more than one update of the relationship %s; send only one", u.Key).
		With("definition_name", u.Resource.Type).With("relationship", u.Tuple.String())
}

// repeated returns the first update whose relationship an earlier one has, or nil.
func repeated(updates []tuple.Update) *tuple.Update {
	const few = 8 // Comparing every pair of these is quicker than hashing each.
	if len(updates) <= few {
		for i := range updates {
			for j := range i {
				if updates[i].Key == updates[j].Key {
					return &updates[i]
				}
			}
		}
		return nil
	}
	// A map would copy each key to the heap. This table is probed linearly, and a cell has one more than an index.
	seen := append(make([]uint32, 0, 512), make([]uint32, 1<<bits.Len(uint(2*len(updates)-1)))...)
	mask := uint64(len(seen) - 1)
	for i := range updates {
		cell := maphash.Comparable(keySeed, updates[i].Key) & mask
		for ; seen[cell] != 0; cell = (cell + 1) & mask {
			if updates[seen[cell]-1].Key == updates[i].Key {
				return &updates[i]
			}
		}
		seen[cell] = uint32(i + 1)
	}
	return nil
}

var keySeed = maphash.MakeSeed()

func (w *Writer) requireNew(ctx context.Context, a *attempt, keys []tuple.Key) error {
	if len(keys) == 0 {
		return nil
	}
	found, err := w.graph.Probe(ctx, a.snap, keys)
	if err != nil {
		return err
	}
	for i, key := range keys {
		if found[i].Exists && found[i].Payload.Expires != 0 {
			return cmp.Or(w.judgeByTime(a), AlreadyExists(key))
		}
		if found[i].Exists {
			return AlreadyExists(key)
		}
		a.proposal.Absent = append(a.proposal.Absent, change.Absent{Filter: key.Filter()})
	}
	return nil
}

// AlreadyExists returns the refusal to create a relationship that exists.
func AlreadyExists(k tuple.Key) error {
	return fault.New(codes.AlreadyExists, "ATTEMPT_TO_RECREATE_RELATIONSHIP",
		"could not CREATE relationship `%s`, as it already existed; use TOUCH to write it either way", k).
		With("relationship", k.String()).
		With("resource_type", k.Resource.Type).With("resource_object_id", k.Resource.ID).With("resource_relation", k.Relation).
		With("subject_type", k.Subject.Type).With("subject_object_id", k.Subject.ID).With("subject_relation", k.Subject.Relation)
}
