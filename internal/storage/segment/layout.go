package segment

import (
	"bytes"
	"math"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// run is a kind of row that a table holds, and how its lists were laid out for it. Together the runs are
// the table's fingerprint of its plan: all that the lists depend on, and nothing else.
type run struct {
	// Names is the run's part of a position.
	Names    []byte `cbor:"1,keyasint"`
	Wildcard bool   `cbor:"2,keyasint"`
	layout
	// Overflows is set if some list may mark the run as overflowed.
	Overflows bool `cbor:"6,keyasint"`
	// Unused is set if no row is left of it. It only keeps the numbers of the others, for rows that are copied.
	Unused bool `cbor:"7,keyasint,omitempty"`

	// peerType is a part of Names, and limit the length past which the run overflows in a list.
	peerType []byte
	limit    int
}

type layout struct {
	// Listed is set if the lists hold such rows, under Tag. Whole is set if they do so however many there are.
	Listed bool     `cbor:"3,keyasint"`
	Tag    plan.Tag `cbor:"4,keyasint"`
	Whole  bool     `cbor:"5,keyasint"`
}

func (r *run) isSound() bool {
	return bytes.Count(r.Names, []byte{0}) == 3 && r.Names[len(r.Names)-1] == 0
}

// prepare sets what follows from a sound run's stored fields.
func (r *run) prepare(side row.Side, limits list.Limits) {
	r.peerType = bytes.Split(r.Names, []byte{0})[1]
	switch {
	case side == row.BySubject:
		r.limit = limits.Subject
	case r.Whole:
		r.limit = math.MaxInt
	default:
		r.limit = limits.Resource
	}
}

// kind returns the run's kind, or nil if the plan lacks it.
func (r *run) kind(p *plan.Plan, d *description) *plan.Kind {
	return list.KindOf(p, new(r.edge(d)), r.Wildcard)
}

// edge returns one without ids, which stands for all the rows of a sound run.
func (r *run) edge(d *description) row.Edge {
	relation, rest, _ := bytes.Cut(r.Names, []byte{0})
	peerType, rest, _ := bytes.Cut(rest, []byte{0})
	return row.Edge{Side: row.Side(d.Prefix[0]), AnchorType: d.anchorType(), Relation: relation, PeerType: peerType, SubjectRelation: rest[:len(rest)-1]}
}

func layoutOf(kind *plan.Kind, side row.Side) layout {
	if !list.SideOf(side).Holds(kind) {
		return layout{}
	}
	return layout{Listed: true, Tag: kind.Tag, Whole: side == row.ByResource && kind.Walked}
}

// Suits reports whether the table's lists mean what they should under a plan.
//
// A kind that the plan lacks has no relationships left, so its entries are expired, or removed by later
// edits. They do no harm unless another kind has taken their tag. A mark of overflow would outlast those
// edits, and mislead a later plan that gave the tag to a kind that is walked.
func (t *Table) Suits(p *plan.Plan) bool {
	for i := range t.Runs {
		r := &t.Runs[i]
		if r.Unused {
			continue
		}
		kind := r.kind(p, &t.description)
		moved := kind != nil && r.layout != layoutOf(kind, t.Side())
		misleading := kind == nil && r.Listed && (r.Overflows || p.Tagged(r.Tag) != nil)
		if moved || misleading {
			return false
		}
	}
	return true
}

// isLaidOutBy reports whether the plan would give the table's rows exactly the lists that it has.
func (t *Table) isLaidOutBy(p *plan.Plan) bool {
	for i := range t.Runs {
		if r := &t.Runs[i]; !r.Unused && r.layout != layoutOf(r.kind(p, &t.description), t.Side()) {
			return false
		}
	}
	return true
}
