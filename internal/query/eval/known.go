package eval

import (
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
)

// Known holds what checks of some sets give, for one subject and context at one snapshot. A pass that comes to such a set
// takes that in place of all that lies behind it. Its own outcome is the same either way, so a fact may be forgotten or passed by.
//
// The zero value is empty. It must not be added to while a pass may read it.
type Known struct {
	facts     map[knownSet]Fact
	sizeBytes int
}

type knownSet struct {
	id       ident.ID
	relation string
}

// Fact is the outcome of a check. An Open one must have Missing, or the Err of a condition: one that
// is open only for a cycle cannot be a fact, since the next check has to name that cycle.
type Fact struct {
	Verdict Verdict
	Missing []string
	Err     error
}

const (
	// Past maxKnownBytes, all earlier facts are forgotten.
	maxKnownBytes = 8 << 20
	factBytes     = 160
	nameBytes     = 16
)

// Add records the outcome for a relation or permission of an object.
func (k *Known) Add(id ident.ID, relation string, f Fact) {
	if k.facts == nil || k.sizeBytes > maxKnownBytes {
		*k = Known{facts: map[knownSet]Fact{}}
	}
	k.facts[knownSet{id, relation}] = f
	k.sizeBytes += factBytes + cap(f.Missing)*nameBytes
	if f.Err != nil {
		k.sizeBytes += len(f.Err.Error())
	}
}

// SizeBytes estimates the memory that the facts take.
func (k *Known) SizeBytes() int { return k.sizeBytes }

func (p *Pass) knows(o *object, r *plan.Relation) bool {
	if p.query.Known == nil {
		return false
	}
	_, found := p.query.Known.facts[knownSet{o.id, r.Name}]
	return found
}

// recall returns the value of a set that the pass knows. An open one stands for all the conditions that left it so.
func (p *Pass) recall(o *object, r *plan.Relation) value {
	f := p.query.Known.facts[knownSet{o.id, r.Name}]
	if f.Verdict == Open {
		return p.doubt(f.Missing, f.Err)
	}
	return value(f.Verdict)
}
