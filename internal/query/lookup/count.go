package lookup

import (
	"context"
	"errors"

	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Count is how many resources a lookup would list.
type Count struct {
	Allowed, Conditional int
	// More is set if the count stopped at its limit, before another resource.
	More bool
}

var errCounted = errors.New("the count has reached its limit")

// Count counts up to limit resources. It costs as much as looking them up.
func (e *Engine) Count(ctx context.Context, at *replica.Snapshot, q ResourcesQuery, limit int) (count Count, _ error) {
	err := e.Resources(ctx, at, q, Page{Limit: limit + 1}, func(found Found) error {
		switch {
		case count.Allowed+count.Conditional == limit:
			return errCounted // A page that ended by itself would be parked for the next.
		case found.Answer == check.Yes:
			count.Allowed++
		default:
			count.Conditional++
		}
		return nil
	})
	if count.More = errors.Is(err, errCounted); count.More {
		return count, nil
	}
	return count, err
}
