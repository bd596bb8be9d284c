package target

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
)

const (
	// maxPasses bounds how often parts that the cluster has lost are staged.
	maxPasses = 4
	// A stream is cut into parts of at most partTuples, since one object of a large data set has more than a part may.
	partTuples = 3_500_000
	// Every part costs every node a connection and a sync. So a stream has tuplesPerMachine for each, up to mostStreamTuples.
	tuplesPerMachine, mostStreamTuples = 25_000, 3_000_000
)

// LoadAtOnce loads data as `pemba import` does: the parts of all the machines are committed together. A server
// without that protocol is sent import streams.
func (t *Target) LoadAtOnce(ctx context.Context, l Load) error {
	p := partedLoad{Target: t, Load: l, all: l.streams(min(max(streamTuples, tuplesPerMachine*int64(l.Part.Of)), mostStreamTuples))}
	p.name, _ = loading.NamedLoad(fmt.Sprintf("%+v %s", l.World.Spec(), l.Scenario), "")
	var stale []loading.ID
	if l.Resume && l.Part.Index == 0 { // The other machines are told if that loses any of theirs.
		stale = append(stale, p.name)
	}
	err := p.abandon(ctx, stale)
	if err == nil {
		err = p.run(ctx)
	}
	switch status.Code(err) {
	case codes.Unimplemented:
		return t.Import(ctx, l)
	case codes.AlreadyExists:
		return ErrLoadedBefore
	default:
		return err
	}
}

// partedLoad is one machine's share of a load. Each of the data's streams is a part, or a few.
type partedLoad struct {
	*Target
	Load
	name loading.ID
	// all counts the streams of all the machines.
	all int
	// own has this machine's. One with no parts is yet to be staged.
	own []stagedStream
}

type stagedStream struct {
	parts  []loading.ID
	tuples int
}

func (p *partedLoad) parts() (parts []loading.ID) {
	for _, s := range p.own {
		parts = append(parts, s.parts...)
	}
	return parts
}

func (p *partedLoad) call(ctx context.Context, call func(loading.Client) error) error {
	return p.retry(ctx, p.Nodes, importTimeout, func(_ context.Context, conn *grpc.ClientConn) error { return call(loading.Client{Conn: conn}) })
}

func (p *partedLoad) abandon(ctx context.Context, ids []loading.ID) error {
	return p.call(ctx, func(c loading.Client) error { return c.Keep(ctx, loading.Keep{Abandoned: ids}) })
}

func (p *partedLoad) run(ctx context.Context) error {
	p.own = make([]stagedStream, (p.all-p.Part.Index+p.Part.Of-1)/p.Part.Of)
	for pass := range maxPasses {
		if err := p.stage(ctx); err != nil {
			return err
		}
		lost, err := p.commit(ctx, pass == 0)
		if err != nil || len(lost) == 0 {
			return err
		}
		var abandoned []loading.ID
		for i, s := range p.own {
			if slices.ContainsFunc(s.parts, func(part loading.ID) bool { return slices.Contains(lost, part) }) {
				abandoned, p.own[i] = append(abandoned, s.parts...), stagedStream{}
				p.Progress(-s.tuples)
			}
		}
		if err := p.abandon(ctx, abandoned); err != nil {
			return err
		}
	}
	return errors.New("too many of the nodes that staged the data have failed")
}

func (p *partedLoad) stage(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(p.Streams)
	for i := range p.own {
		if p.own[i].parts == nil {
			group.Go(func() error {
				return p.retry(ctx, p.Nodes, importTimeout, func(ctx context.Context, conn *grpc.ClientConn) error { return p.stageStream(ctx, conn, i) })
			})
		}
	}
	return group.Wait()
}

func (p *partedLoad) stageStream(ctx context.Context, conn *grpc.ClientConn, i int) error {
	var staged stagedStream
	for tuples := range cut(p.World.Part(p.Scenario, p.Part.Index+i*p.Part.Of, p.all), partTuples) {
		part, err := loading.Client{Conn: conn, Spill: p.name}.StageRows(ctx, func(add func(*tuple.Tuple) error) error {
			var spelt tuple.Tuple
			for t := range tuples {
				spelt = p.World.Spell(t)
				staged.tuples++
				if err := add(&spelt); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err // The parts before it go with the spill.
		}
		staged.parts = append(staged.parts, part)
	}
	p.own[i] = staged
	p.Progress(staged.tuples)
	return nil
}

// cut divides a sequence into one or more of at most so many items. Each must be read before the next is asked for.
func cut[T any](items iter.Seq[T], most int) iter.Seq[iter.Seq[T]] {
	return func(yield func(iter.Seq[T]) bool) {
		next, stop := iter.Pull(items)
		defer stop()
		item, more := next()
		piece := func(yield func(T) bool) {
			for n := 0; n < most && more && yield(item); n++ {
				item, more = next()
			}
		}
		for yield(piece) {
			if !more {
				return
			}
		}
	}
}

// commit returns those of this machine's parts that must be staged again.
func (p *partedLoad) commit(ctx context.Context, resending bool) (lost []loading.ID, _ error) {
	group := loading.Group{Load: p.name, Call: func(call func(loading.Client) error) error { return p.call(ctx, call) }}
	calls := 0
	outcome, err := group.Commit(ctx, loading.Offer{Member: p.Part, Parts: p.parts(), Resending: resending}, func(offers []loading.Offer) (outcome loading.Result, _ error) {
		err := p.call(ctx, func(c loading.Client) (err error) {
			calls++
			outcome.Outcome, err = c.Commit(ctx, loading.Commit{Load: p.name, Spill: p.name}.Of(offers))
			return err
		})
		outcome.Repeated = outcome.Repeated && calls == 1
		return outcome, err
	})
	if outcome.Repeated {
		err = p.abandon(ctx, p.parts())
	}
	if outcome.Repeated && !p.Resume {
		return nil, ErrLoadedBefore
	}
	return outcome.Lost, err
}
