package node

import (
	"context"
	"errors"
	"slices"
	"sync"
)

var errClosed = errors.New("the process was closed")

// process is the lifetime that a node and a voter have in common: parts that run until one of
// them fails or the process is closed, and resources that are released afterwards, last first.
type process struct {
	ctx      context.Context
	end      context.CancelCauseFunc
	parts    sync.WaitGroup
	releases []func() error
	closing  sync.Once
	closeErr error
}

func newProcess() *process {
	ctx, end := context.WithCancelCause(context.Background())
	return &process{ctx: ctx, end: end}
}

// run starts a part. If it returns an error before the process ends, the process fails with it.
func (p *process) run(part func(context.Context) error) {
	p.parts.Go(func() {
		if err := part(p.ctx); err != nil {
			p.end(err)
		}
	})
}

// closeAtEnd calls stop as soon as the process ends, for a part that runs by itself.
func (p *process) closeAtEnd(stop func()) {
	p.parts.Go(func() {
		<-p.ctx.Done()
		stop()
	})
}

// failWith makes the process fail when something that it depends on does.
func (p *process) failWith(done <-chan struct{}, cause func() error) {
	p.run(func(ctx context.Context) error {
		select {
		case <-done:
			return cause()
		case <-ctx.Done():
			return nil
		}
	})
}

// own has Close release a resource.
func (p *process) own(release func() error) { p.releases = append(p.releases, release) }

// Done is closed when the process has failed or is being closed. A failed process must still be closed.
func (p *process) Done() <-chan struct{} { return p.ctx.Done() }

// Err returns why the process failed, or nil.
func (p *process) Err() error {
	if err := context.Cause(p.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

// Close stops the process at once, and waits for all of its goroutines.
func (p *process) Close() error {
	p.closing.Do(func() {
		p.end(errClosed)
		p.parts.Wait()
		for _, release := range slices.Backward(p.releases) {
			p.closeErr = errors.Join(p.closeErr, release())
		}
	})
	return p.closeErr
}
