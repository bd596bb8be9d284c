package skeleton

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// crew is some goroutines that share a long job.
type crew struct {
	size int
	// pacer returns what one of them calls between its steps.
	pacer func() func()
}

// each has the numbers below a count visited, about in order. Each goroutine makes its own visitor. It stops at the first error.
func (c crew) each(count int, newVisitor func(pace func()) func(i int) error) error {
	var next atomic.Int64
	members, ctx := errgroup.WithContext(context.Background())
	for range min(c.size, count) {
		members.Go(func() error {
			visit := newVisitor(c.pacer())
			for i := int(next.Add(1) - 1); i < count && ctx.Err() == nil; i = int(next.Add(1) - 1) {
				if err := visit(i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return members.Wait()
}

// eachPaced is each, for visits that need no memory of their own and cannot fail. It calls the pacer after each that reports any work.
func (c crew) eachPaced(count int, visit func(i int) (hasWorked bool)) {
	_ = c.each(count, func(pace func()) func(int) error {
		return func(i int) error {
			if visit(i) {
				pace()
			}
			return nil
		}
	})
}
