package lookup

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// SubjectsQuery asks for the subjects of a type, or the usersets of a relation, that have a permission on a resource.
type SubjectsQuery struct {
	Resource                     tuple.Object
	Permission                   string
	SubjectType, SubjectRelation string
	Context                      map[string]any
	// OmitWildcard leaves the wildcard out of the answer.
	OmitWildcard bool
}

func (q SubjectsQuery) request(id string) check.Request {
	subject := tuple.Subject{Object: tuple.Object{Type: q.SubjectType, ID: id}, Relation: q.SubjectRelation}
	return check.Request{Resource: q.Resource, Permission: q.Permission, Subject: subject, Context: q.Context}
}

const (
	// MaxExcluded bounds the exceptions to a wildcard, which the API sends in one message.
	MaxExcluded = 500_000
	// maxClassBytes bounds the answers that one lookup remembers.
	maxClassBytes = 4 << 20
	// unnamedID is an id that no relationship can name, so that only wildcards give it anything.
	unnamedID = "?"
	// noWildcardYet follows the id in a position until a wildcard has been emitted. It sorts before every character of an id.
	noWildcardYet = "!"
)

var errPageFull = errors.New("the page is full")

// Subjects emits each subject in the page once, in order of id. The wildcard, with its exceptions,
// comes first in the first page that has it; after it come only ids that some granting relationship names. Unless it fails, it
// has emitted Limit ids or all that are left. The query must be valid under the snapshot's schema.
func (e *Engine) Subjects(ctx context.Context, at *replica.Snapshot, q SubjectsQuery, page Page, emit func(Found) error) error {
	c := &call{Engine: e, snapshot: at}
	c.decide = func(p *tuple.Payload) Truth { return truthOfQuickCondition(at.Schema, p, q.Context) }
	leaves, circuit, err := c.descend(ctx, q)
	if err != nil {
		return err
	}
	s := &sifter{call: c, query: q, leaves: leaves, bounds: newBounds(circuit)}
	after, suffix := strings.TrimSuffix(page.After, noWildcardYet), ""
	if after != page.After || after == "" {
		suffix = noWildcardYet
	}
	after = max(after, tuple.Wildcard)
	drives := covering
	if circuit.gates[0].facts&public != 0 {
		// The wildcard may stand in for an id in the covering leaves, so any leaf that helps may decide.
		drives = helps
		if suffix != "" && !q.OmitWildcard {
			err := s.wildcard(ctx, func(found Found) error {
				found.Position, suffix = []byte(after), ""
				return emit(found)
			})
			if err != nil {
				return err
			}
		}
	}
	var position []byte
	emitted := 0
	err = s.sift(ctx, drives, after, page.Limit, func(id string, result check.Result) error {
		if result.Answer == check.No {
			return nil
		}
		position = append(append(position[:0], id...), suffix...)
		if err := emit(Found{ID: id, Result: result, Position: position}); err != nil {
			return err
		}
		if emitted++; page.full(emitted) {
			return errPageFull
		}
		return nil
	})
	if errors.Is(err, errPageFull) {
		return nil
	}
	return err
}

// sifter finds the answers of the ids in a descent's leaves, once for each class of ids.
// So a group of millions under an exclusion is decided once, and once for each way of being excluded.
type sifter struct {
	*call
	query  SubjectsQuery
	leaves []*list
	bounds *bounds

	answers    map[string]*check.Result // by class
	classBytes int
}

type sifted struct {
	id     string
	result *check.Result
}

// wildcard emits the wildcard if an unnamed subject has the permission. Only an id in a leaf that hinders
// can have less than that subject does.
func (s *sifter) wildcard(ctx context.Context, emit func(Found) error) error {
	var everyone check.Result
	err := s.checkAll(ctx, []check.Request{s.query.request(unnamedID)}, []*check.Result{&everyone})
	if err != nil || everyone.Answer == check.No {
		return err
	}
	found := Found{ID: tuple.Wildcard, Result: everyone}
	sizeBytes := s.chargedBytes
	err = s.sift(ctx, hinders, tuple.Wildcard, 0, func(id string, result check.Result) error {
		switch {
		case result.Answer == check.Yes:
			return nil
		case len(found.Excluded) == MaxExcluded:
			return fault.New(codes.ResourceExhausted, "",
				"the wildcard has more than %d exceptions; ask without wildcards, and look up the excluded relation apart", MaxExcluded)
		case result.Answer == check.No:
			result.Answer = check.Yes
		}
		found.Excluded = append(found.Excluded, Found{ID: id, Result: result})
		if sizeBytes += treeItemBytes + budget.Copies*len(id); sizeBytes > s.chargedBytes+treeStepBytes {
			return s.charge(ctx, sizeBytes)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return emit(found)
}

// sift visits, in order and with its answer, each id after the given one in the leaves that have the
// role. It works ahead by no more than about limit ids, unless that is zero.
func (s *sifter) sift(ctx context.Context, drives role, after string, limit int, visit func(string, check.Result) error) error {
	var m *merge
	err := s.page(ctx, func() (err error) {
		m, err = s.newMerge(ctx, s.leaves, drives, after)
		return err
	})
	if err != nil {
		return err
	}
	s.answers = nil // Classes are comparable only within a merge.
	var batch []sifted
	// Batches start small, for the sake of the first results.
	for size := s.sizes.firstRows; len(m.drivers) > 0; size = min(2*size, s.sizes.laterRows) {
		if limit > 0 {
			size = min(size, limit+spareChecks)
		}
		err := s.page(ctx, func() (err error) {
			batch, err = s.nextBatch(ctx, m, batch[:0], size)
			for i := 0; err == nil && i < len(batch); i++ {
				err = visit(batch[i].id, *batch[i].result)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sifter) nextBatch(ctx context.Context, m *merge, batch []sifted, size int) ([]sifted, error) {
	if s.answers == nil || s.classBytes > maxClassBytes {
		s.answers, s.classBytes = map[string]*check.Result{}, 0
	}
	yes := &check.Result{Answer: check.Yes}
	var requests []check.Request
	var unchecked []*check.Result
	var seen sighting
	for len(m.drivers) > 0 && len(batch) < size && len(unchecked) < s.sizes.chunk {
		if err := m.next(ctx, &seen); err != nil {
			return nil, err
		}
		item := sifted{seen.id, yes}
		if seen.role&sufficient == 0 {
			item.result = s.answers[string(seen.class)]
		}
		if item.result == nil {
			item.result = new(check.Result)
			s.answers[string(seen.class)] = item.result
			s.classBytes += seenBytes + len(seen.class)
			found := Unknown
			if !m.singly {
				found = s.bounds.decide(seen.leaves)
			}
			switch found {
			case True:
				item.result.Answer = check.Yes
			case False:
				item.result.Answer = check.No
			case Unknown:
				requests, unchecked = append(requests, s.query.request(item.id)), append(unchecked, item.result)
			}
		}
		batch = append(batch, item)
	}
	return batch, s.checkAll(ctx, requests, unchecked)
}
