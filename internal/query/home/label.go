package home

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const labelMethod = "homes.labels"

const (
	// The links of one exchange take about a part in exchangeShare of the node's memory, within these bounds.
	exchangeShare, linkBytes    = 16, 80
	leastExchange, mostExchange = 1 << 14, 1 << 17
	exchangeTimeout             = 10 * time.Second
	// sliceLabels is the most that are changed at once under the lock that referrals need.
	sliceLabels = 256

	idBytes, labelBytes, offerBytes = 16, 4, 16 + 4
)

var le = binary.LittleEndian

func appendID(b []byte, id ident.ID) []byte { return le.AppendUint64(le.AppendUint64(b, id.Hi), id.Lo) }
func idOf(b []byte) ident.ID                { return ident.ID{Hi: le.Uint64(b), Lo: le.Uint64(b[8:])} }

// label is the least hash among the objects of a hierarchy, as far as that has spread. In each round, both ends of every link
// take the lesser of their labels. Labels never rise within a generation.
type label uint32

func labelOf(id ident.ID) label { return label(id.Lo >> 32) }

// home spreads labels, which are all small, over the slots.
func (l label) home() ident.Slot { return ident.ID{Hi: uint64(l) * 0x9e3779b97f4a7c15}.Slot() }

// link leads from one of the node's own objects.
type link struct{ from, to ident.ID }

// labelRequest offers labels to their objects' owner. Each offer is: ID | label u32.
type labelRequest struct {
	// Tangled names the types that have homes in the sender's Cell.
	Tangled    []string
	Cell       cell
	Offers     []byte
	Generation generation
	// Relinked is as in labelling, and so it is in the reply.
	Relinked bool
}

type cell struct {
	Region string
	Number int
}

func (h *Homes) ownCell() cell {
	self := h.config.Replica.Routes().Self
	return cell{self.Region, self.Cell}
}

// ExpectsBulk keeps the exchange off the connection that small calls share.
func (labelRequest) ExpectsBulk() {}

// labelReply has the label that each object then has.
type labelReply struct {
	Labels     []byte
	Generation generation
	Relinked   bool
}

// offer returns an own object's label, once it has taken the offered one if that is less. The caller holds the lock.
func (h *Homes) offer(id ident.ID, offered label) label {
	l, known := h.labels[id]
	if !known || offered < l {
		l = min(offered, labelOf(id))
		h.labels[id] = l
		h.changes, h.hasChanged = h.changes+1, true
	}
	return l
}

func (h *Homes) ownLabel(id ident.ID) label { return h.offer(id, labelOf(id)) }

// round exchanges labels along all the links that the node owns. Once labels have settled, it also tells homes of their objects.
func (h *Homes) round(ctx context.Context, tangled []string, settled bool) error {
	r := h.config.Replica
	head, most := r.Head(), min(max(h.config.MemoryBytes/(exchangeShare*linkBytes), leastExchange), mostExchange)
	var links []link
	var digest uint64 // It is a sum, since links come in any order.
	for _, name := range tangled {
		flush := func() {
			if h.exchange(ctx, tangled, links); settled {
				h.introduce(ctx, name, slices.CompactFunc(links, func(a, b link) bool { return a.from == b.from }))
			}
			links = links[:0]
		}
		kinds := slices.DeleteFunc(linksAmong(head.Plan, tangled), func(k *plan.Kind) bool { return k.Relation.Type.Name != name })
		err := r.EachOwnEdge(ctx, replica.EdgeQuery{Revision: head.Revision, Kinds: kinds}, r.Routes().Served(), func(edges []list.Edge) error {
			for i := range edges {
				links = append(links, link{edges[i].Resource, edges[i].Subject})
				digest += edges[i].Resource.Lo * (edges[i].Subject.Hi | 1)
			}
			if len(links) >= most {
				flush()
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		flush()
	}
	h.noteLinks(digest)
	return nil
}

// exchange passes over an owner that does not answer. Its objects' labels follow in a later round.
func (h *Homes) exchange(ctx context.Context, tangled []string, links []link) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	replica.Scatter[link, labelRequest, labelReply]{
		Method: labelMethod, Local: h.serveLabels, Slot: func(l *link) ident.Slot { return l.to.Slot() },
		Request: func(links []*link) labelRequest {
			q := labelRequest{Tangled: tangled, Cell: h.ownCell(), Generation: h.generationNow(), Offers: make([]byte, 0, len(links)*offerBytes)}
			q.Relinked = h.shareRelinked(q.Generation, false)
			h.inSlices(len(links), func(i int) {
				l := links[i]
				q.Offers = le.AppendUint32(appendID(q.Offers, l.to), uint32(h.ownLabel(l.from)))
			})
			return q
		},
		Take: func(links []*link, reply labelReply) {
			h.meet(reply.Generation)
			h.shareRelinked(reply.Generation, reply.Relinked)
			h.inSlices(min(len(links), len(reply.Labels)/labelBytes), func(i int) {
				if h.takes(reply.Generation) {
					h.offer(links[i].from, label(le.Uint32(reply.Labels[i*labelBytes:])))
				}
			})
		},
	}.Run(ctx, h.config.Replica, links)
}

// inSlices runs so many steps under the lock, and lets others in now and then.
func (h *Homes) inSlices(count int, step func(int)) {
	for i := 0; i < count; {
		h.mu.Lock()
		for end := min(i+sliceLabels, count); i < end; i++ {
			step(i)
		}
		h.mu.Unlock()
	}
}

// serveLabels also gives the types homes here, since labels spread only if every owner in the cell takes part.
func (h *Homes) serveLabels(_ context.Context, q labelRequest) (reply labelReply, _ error) {
	if q.Cell != h.ownCell() { // Its halos may be smaller than this cell's.
		q.Tangled, q.Generation = nil, 0
	}
	if h.addTangled(q.Tangled) == nil {
		return reply, errNoHomes
	}
	if h.meet(q.Generation); q.Generation != 0 {
		h.shareRelinked(q.Generation, q.Relinked)
		reply.Generation = h.generationNow()
		reply.Relinked = h.shareRelinked(reply.Generation, false)
	}
	h.inSlices(len(q.Offers)/offerBytes, func(i int) {
		if b := q.Offers[i*offerBytes:]; h.takes(q.Generation) {
			reply.Labels = le.AppendUint32(reply.Labels, uint32(h.offer(idOf(b), label(le.Uint32(b[idBytes:])))))
		}
	})
	return reply, nil
}
