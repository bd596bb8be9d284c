package fetch

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/halo"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/store"
)

// bulkMethod belongs to format.Level4. It keeps a halo's millions of lists off the links that checks use.
const bulkMethod = "lists.bulk"

const (
	// A reply ends once it has fullReplyBytes, or as much as one list may.
	fullReplyBytes = 256 << 10
	// An owner has bulkTimeout to reply, since it gives way to checks after each pacedLists.
	bulkTimeout = 10 * time.Second
	pacedLists  = 128
)

// bulkRequest asks for the lists of resources at one snapshot. Each of its objects is: index of type | ID.
type bulkRequest struct {
	Revision     tuple.Revision
	Fingerprint  uint64
	Objects      []byte
	MaxListBytes int
	// readings is the asker's, and has one for each object.
	readings []*halo.Reading
}

// ExpectsBulk keeps the replies off the connection that small calls share.
func (bulkRequest) ExpectsBulk() {}

// bulkReply answers the first so many objects. Each is: halo.Outcome u8 | if it is given: the revision less its from | list.
type bulkReply struct{ Lists []byte }

// share is the readings that one node owns.
type share struct {
	slots    ident.SlotSet
	readings []*halo.Reading
}

// ReadMany implements halo.Source.Read, with one call to each owner.
func (f *Fetcher) ReadMany(ctx context.Context, at *replica.Snapshot, readings []halo.Reading, maxListBytes int) {
	routes, shares := f.Replica.Routes(), map[*placement.Member]*share{}
	for i := range readings {
		slot := readings[i].ID.Slot()
		if owners := routes.Owners(slot); len(owners) > 0 {
			s := shares[owners[0]]
			if s == nil {
				s = new(share)
				shares[owners[0]] = s
			}
			s.slots.Add(slot)
			s.readings = append(s.readings, &readings[i])
		}
	}
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, s := range shares {
		calls.Go(func() {
			request := func(slots *ident.SlotSet) bulkRequest {
				q := bulkRequest{Revision: at.Revision, Fingerprint: at.Plan.Fingerprint, MaxListBytes: maxListBytes}
				for _, r := range s.readings {
					if slots.Has(r.ID.Slot()) {
						q.Objects, q.readings = appendID(binary.AppendUvarint(q.Objects, uint64(r.Type.Index)), r.ID), append(q.readings, r)
					}
				}
				return q
			}
			// If that fails, the readings stay as they are, which says so.
			_ = replica.AskHolders(ctx, f.Replica, s.slots, bulkMethod, f.serveBulk, request, bulkRequest.fill)
		})
	}
	calls.Wait()
}

// fill takes from a reply the readings that lie in some slots.
func (q bulkRequest) fill(reply bulkReply, slots *ident.SlotSet) {
	in := reader{rest: reply.Lists}
	for _, r := range q.readings {
		got := halo.Reading{Type: r.Type, ID: r.ID, Outcome: halo.Postponed}
		if len(in.rest) > 0 {
			got.Outcome = halo.Outcome(in.byte())
		}
		if got.Outcome == halo.Given {
			got.From, got.List = q.Revision-min(in.revision(), q.Revision), in.sized()
		}
		if in.failed || got.Outcome > halo.Given || !got.List.WellFormed() {
			return
		}
		if slots.Has(r.ID.Slot()) {
			*r = got
		}
	}
}

func (f *Fetcher) serveBulk(ctx context.Context, request bulkRequest) (reply bulkReply, _ error) {
	at, err := f.Replica.Kept(ctx, request.Revision)
	if err != nil {
		return reply, err
	}
	if at.Plan.Fingerprint != request.Fingerprint {
		return reply, fault.Unavailable("%v", errRefused)
	}
	view, disk, step := f.Cache.View(at), &diskReader{fetcher: f}, f.Replica.Store().Pacer()
	var scratch store.Scratch
	in := reader{rest: request.Objects}
	for count := 1; len(in.rest) > 0 && len(reply.Lists) < min(fullReplyBytes, request.MaxListBytes); count++ {
		index, id := in.varint(), in.id()
		if in.failed || index >= uint64(len(at.Plan.Types)) {
			return bulkReply{}, errMalformed
		}
		scratch.Reset()
		name := list.Name{Side: list.Resource, Type: at.Plan.Types[index], ID: id}
		r, inMemory := view.Find(&name, &scratch)
		if err = nil; !inMemory {
			r, err = disk.read(&view, &name)
		}
		switch {
		case errors.Is(err, list.ErrTooLong) || len(r.List) > request.MaxListBytes:
			reply.Lists = append(reply.Lists, byte(halo.TooLong))
		case err != nil:
			return bulkReply{}, err
		default:
			reply.Lists = appendSized(binary.AppendUvarint(append(reply.Lists, byte(halo.Given)), uint64(at.Revision-r.From)), r.List)
		}
		if count%pacedLists == 0 || (!inMemory && count > pacedLists) {
			if step(); ctx.Err() != nil {
				return bulkReply{}, ctx.Err()
			}
		}
	}
	return reply, nil
}
