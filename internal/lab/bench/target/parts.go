package target

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
)

// maxPasses bounds how often parts that the cluster has lost are staged.
const maxPasses = 4

// LoadAtOnce loads data as `pemba import` does: the parts of all the machines are committed together. A server
// without that protocol is sent import streams.
func (t *Target) LoadAtOnce(ctx context.Context, l Load) error {
	p := partedLoad{Target: t, Load: l, all: l.streams()}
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

// partedLoad is one machine's share of a load. Each of the data's streams is a part.
type partedLoad struct {
	*Target
	Load
	name loading.ID
	// all counts the parts of all the machines.
	all int
	// parts are this machine's, and sizes their tuples. One that is zero is yet to be staged.
	parts []loading.ID
	sizes []int
}

func (p *partedLoad) call(ctx context.Context, call func(loading.Client) error) error {
	return p.retry(ctx, p.Nodes, importTimeout, func(_ context.Context, conn *grpc.ClientConn) error { return call(loading.Client{Conn: conn}) })
}

func (p *partedLoad) abandon(ctx context.Context, ids []loading.ID) error {
	return p.call(ctx, func(c loading.Client) error { return c.Keep(ctx, loading.Keep{Abandoned: ids}) })
}

func (p *partedLoad) run(ctx context.Context) error {
	own := (p.all - p.Part.Index + p.Part.Of - 1) / p.Part.Of
	p.parts, p.sizes = make([]loading.ID, own), make([]int, own)
	for pass := range maxPasses {
		if err := p.stage(ctx); err != nil {
			return err
		}
		lost, err := p.commit(ctx, pass == 0)
		if err != nil || len(lost) == 0 {
			return err
		}
		for _, part := range lost {
			i := slices.Index(p.parts, part)
			p.parts[i] = loading.ID{}
			p.Progress(-p.sizes[i])
		}
		if err := p.abandon(ctx, lost); err != nil {
			return err
		}
	}
	return errors.New("too many of the nodes that staged the data have failed")
}

func (p *partedLoad) stage(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(p.Streams)
	for i, part := range p.parts {
		if part == (loading.ID{}) {
			group.Go(func() error {
				return p.retry(ctx, p.Nodes, importTimeout, func(ctx context.Context, conn *grpc.ClientConn) error { return p.stagePart(ctx, conn, i) })
			})
		}
	}
	return group.Wait()
}

func (p *partedLoad) stagePart(ctx context.Context, conn *grpc.ClientConn, i int) (err error) {
	size := 0
	p.parts[i], err = loading.Client{Conn: conn, Pile: p.name}.StageRows(ctx, func(add func(*tuple.Tuple) error) error {
		var spelt tuple.Tuple
		for t := range p.World.Part(p.Scenario, p.Part.Index+i*p.Part.Of, p.all) {
			spelt, size = p.World.Spell(t), size+1
			if err := add(&spelt); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		p.sizes[i] = size
		p.Progress(size)
	}
	return err
}

// commit returns those of this machine's parts that must be staged again.
func (p *partedLoad) commit(ctx context.Context, resending bool) (lost []loading.ID, _ error) {
	group := loading.Group{Load: p.name, Call: func(call func(loading.Client) error) error { return p.call(ctx, call) }}
	calls := 0
	outcome, err := group.Commit(ctx, loading.Offer{Member: p.Part, Parts: p.parts, Resending: resending}, func(offers []loading.Offer) (outcome loading.Result, _ error) {
		err := p.call(ctx, func(c loading.Client) (err error) {
			calls++
			outcome.Outcome, err = c.Commit(ctx, loading.Commit{Load: p.name, Pile: p.name}.Of(offers))
			return err
		})
		outcome.Repeated = outcome.Repeated && calls == 1
		return outcome, err
	})
	if outcome.Repeated {
		err = p.abandon(ctx, p.parts)
	}
	if outcome.Repeated && !p.Resume {
		return nil, ErrLoadedBefore
	}
	return outcome.Lost, err
}
