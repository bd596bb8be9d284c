package lookup

import (
	"cmp"
	"context"
	"encoding/binary"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// ResourcesQuery asks for the resources of a type on which a subject has a permission.
type ResourcesQuery struct {
	Type, Permission string
	Subject          tuple.Subject
	Context          map[string]any
}

// positionVersion starts every position among resources, and changes whenever their order does.
const positionVersion = 1

// spareChecks is how many candidates beyond a limit are checked, in case some are refused.
const spareChecks = 8

// Resources emits each resource in the page once, nearest to the subject first. Unless it fails,
// it has emitted Limit ids or all that are left. The query must be valid under the snapshot's schema.
//
// The order is that of a walk, and a write would shift it. So every page walks the first page's snapshot,
// and a page at another snapshot checks each candidate at its own.
func (e *Engine) Resources(ctx context.Context, at *replica.Snapshot, q ResourcesQuery, page Page, emit func(Found) error) error {
	position, err := decodePosition(page.After)
	if err != nil {
		return err
	}
	c := &call{Engine: e, snapshot: cmp.Or(page.First, at)}
	key := walkKey{c.snapshot.Revision, q.Type, q.Permission, q.Subject}
	a := e.unpark(key, position)
	if a == nil {
		a = c.newAscent(q)
	}
	if err := c.charge(ctx, a.sizeBytes()); err != nil {
		return err
	}
	var encoded []byte
	for emitted := 0; !page.full(emitted); {
		if err := a.advance(ctx, c); err != nil || len(a.pending) == 0 {
			return err
		}
		if a.position < position {
			a.take(int(min(position-a.position, uint64(len(a.pending)))))
			continue
		}
		candidates := a.pending[:min(len(a.pending), c.sizes.chunk)]
		if page.Limit > 0 {
			candidates = candidates[:min(len(candidates), page.Limit-emitted+spareChecks)]
		}
		err := c.page(ctx, func() error {
			results, err := c.confirm(ctx, at, q, candidates)
			for i := 0; err == nil && i < len(results) && !page.full(emitted); i++ {
				if a.take(1); results[i].Answer != check.No {
					encoded, emitted = binary.AppendUvarint(append(encoded[:0], positionVersion), a.position), emitted+1
					err = emit(Found{ID: candidates[i].id, Result: results[i], Position: encoded})
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	c.park(ctx, key, a)
	return nil
}

func (c *call) confirm(ctx context.Context, at *replica.Snapshot, q ResourcesQuery, candidates []candidate) ([]check.Result, error) {
	results := make([]check.Result, len(candidates))
	requests, doubtful := make([]check.Request, 0, len(candidates)), make([]*check.Result, 0, len(candidates))
	for i, candidate := range candidates {
		if results[i].Answer = check.Yes; candidate.role&sufficient == 0 || at.Revision != c.snapshot.Revision {
			doubtful = append(doubtful, &results[i])
			requests = append(requests, check.Request{
				Resource: tuple.Object{Type: q.Type, ID: candidate.id}, Permission: q.Permission, Subject: q.Subject, Context: q.Context,
			})
		}
	}
	return results, c.checkAll(ctx, at, requests, doubtful)
}

func decodePosition(encoded string) (uint64, error) {
	if encoded == "" {
		return 0, nil
	}
	position, size := binary.Uvarint([]byte(encoded[1:]))
	if encoded[0] != positionVersion || size <= 0 {
		return 0, fault.New(codes.InvalidArgument, "INVALID_CURSOR", "the cursor comes from another version of Pemba; start the lookup again")
	}
	return position, nil
}
