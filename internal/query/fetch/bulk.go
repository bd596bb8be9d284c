package fetch

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// bulkMethod keeps a halo's millions of lists off the links that checks use.
const bulkMethod = "lists.bulk"

const (
	// A reply ends once it has fullReplyBytes, or as much as one list may.
	fullReplyBytes = 256 << 10
	// An owner has bulkTimeout to reply, since it takes turns with checks after each pacedLists.
	bulkTimeout = 10 * time.Second
	pacedLists  = 128
)

// bulkRequest asks for the lists of resources at one snapshot. Each of its objects is: index of type | ID.
type bulkRequest struct {
	Revision     tuple.Revision
	Fingerprint  uint64
	Objects      []byte
	MaxListBytes int
}

// ExpectsBulk keeps the replies off the connection that small calls share.
func (bulkRequest) ExpectsBulk() {}

// bulkReply answers the first so many objects. Each is: halo.Outcome u8 | if it is given: from | list.
type bulkReply struct{ Lists []byte }

// ReadMany implements halo.Source.Read, with one call to each owner.
func (f *Fetcher) ReadMany(ctx context.Context, at *replica.Snapshot, readings []halo.Reading, maxListBytes int) {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	replica.Scatter[halo.Reading, bulkRequest, bulkReply]{
		Method: bulkMethod, Local: f.serveBulk, Slot: func(r *halo.Reading) ident.Slot { return r.ID.Slot() }, Take: fill,
		Request: func(readings []*halo.Reading) bulkRequest {
			q := bulkRequest{Revision: at.Revision, Fingerprint: at.Plan.Fingerprint, MaxListBytes: maxListBytes}
			for _, r := range readings {
				q.Objects = appendID(binary.AppendUvarint(q.Objects, uint64(r.Type.Index)), r.ID)
			}
			return q
		},
	}.Run(ctx, f.Replica, readings)
}

// fill leaves as failed the readings from the first that is malformed.
func fill(readings []*halo.Reading, reply bulkReply) {
	in := reader{rest: reply.Lists}
	for _, r := range readings {
		got := halo.Reading{Type: r.Type, ID: r.ID, Outcome: halo.Postponed}
		if len(in.rest) > 0 {
			got.Outcome = halo.Outcome(in.byte())
		}
		if got.Outcome == halo.Given {
			got.From, got.List = in.revision(), in.sized()
		}
		if in.failed || got.Outcome > halo.Given || !got.List.WellFormed() {
			return
		}
		*r = got
	}
}

// object reads one of a bulkRequest's.
func (r *reader) object(p *plan.Plan) (list.Name, bool) {
	index, id := r.varint(), r.id()
	if r.failed || index >= uint64(len(p.Types)) {
		return list.Name{}, false
	}
	return list.Name{Side: list.Resource, Type: p.Types[index], ID: id}, true
}

// prefetchObjects has the next few lists' waits for memory overlap.
func prefetchObjects(view *resident.View, ahead reader) {
	refs := make([]list.Ref, 0, store.PrefetchLists)
	for name, ok := ahead.object(view.Plan); ok && len(refs) < cap(refs); name, ok = ahead.object(view.Plan) {
		refs = append(refs, name.Ref())
	}
	view.Prefetch(refs)
}

func (f *Fetcher) serveBulk(ctx context.Context, request bulkRequest) (reply bulkReply, err error) {
	defer fault.Contain(&err)
	at, err := f.Replica.Kept(ctx, request.Revision)
	if err != nil {
		return reply, err
	}
	if at.Plan.Fingerprint != request.Fingerprint {
		return reply, fault.Unavailable("%v", errRefused)
	}
	view, step := f.Cache.View(at), f.Replica.Store().Healer()
	disk := &diskReader{fetcher: f, mostBytes: max(f.longListBytes(), request.MaxListBytes)}
	var scratch store.Scratch
	in := reader{rest: request.Objects}
	for count := 1; len(in.rest) > 0 && len(reply.Lists) < min(fullReplyBytes, request.MaxListBytes); count++ {
		if count%store.PrefetchLists == 1 {
			prefetchObjects(&view, in)
		}
		name, ok := in.object(at.Plan)
		if !ok {
			return bulkReply{}, errMalformed
		}
		scratch.Reset()
		r, inMemory := view.Find(&name, &scratch)
		if err = nil; !inMemory {
			r, err = disk.read(&view, &name)
		}
		switch {
		case errors.Is(err, errLong) || errors.Is(err, list.ErrTooLong) || len(r.List) > request.MaxListBytes:
			reply.Lists = append(reply.Lists, byte(halo.TooLong))
		case err != nil:
			return bulkReply{}, err
		default:
			reply.Lists = appendSized(binary.AppendUvarint(append(reply.Lists, byte(halo.Given)), uint64(r.From)), r.List)
		}
		if count%pacedLists == 0 || (!inMemory && count > pacedLists) {
			if step(); ctx.Err() != nil {
				return bulkReply{}, ctx.Err()
			}
		}
	}
	return reply, nil
}
