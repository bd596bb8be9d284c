package sequence

import (
	"encoding/binary"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// effect is what an update does to a relationship. A claim holds the set of effects that falsify it.
type effect uint8

const (
	deletes effect = 1 << iota
	setsLasting
	setsExpiring
	// crowds is no update's. It stands for a proposal's claim of change.Crowds.
	crowds
	sets      = setsLasting | setsExpiring
	anyEffect = deletes | sets
)

// The fields of a shape.
const (
	resourceType = iota
	resourceID
	relation
	subjectType
	subjectID
	subjectRelation
	caveat
	fieldCount
)

// shape holds a hash of each field of an update. No hash is zero, which in a claim matches anything.
type shape [fieldCount]uint32

// head holds the first bytes of a resource id, for claims about a prefix.
type head [2]uint64

const headBytes = 16

// touch is one update as the resolver remembers it. It has no pointers, and it is lossy in one direction only:
// a claim that matches the update always matches the touch.
type touch struct {
	revision    tuple.Revision
	fingerprint uint64
	head        head
	shape       shape
	effect      effect
}

// Prepared is a proposal with its hashing done. That needs no state, so it can be kept out of the leader's loop.
type Prepared struct {
	*change.Proposal
	// SizeBytes, if known, is about what the record will take. It saves growing a large one step by step.
	SizeBytes int
	claims    []claim
	// touches have no revision yet.
	touches []touch
}

// Prepare returns a proposal ready for a Sequencer.
func Prepare(p *change.Proposal) *Prepared {
	prepared := new(Prepared)
	prepared.Reset(p)
	return prepared
}

// Reset is Prepare, in the memory of an earlier proposal.
func (p *Prepared) Reset(to *change.Proposal) {
	*p = Prepared{Proposal: to, claims: claimsOf(to), touches: slices.Grow(p.touches[:0], len(to.Updates))}
	for i := range to.Updates {
		p.touches = append(p.touches, touchOf(&to.Updates[i]))
	}
	for i := range p.claims {
		if c := &p.claims[i]; c.effects == crowds {
			p.touches = append(p.touches, touch{shape: c.shape, effect: crowds})
		}
	}
}

func touchOf(u *tuple.Update) touch {
	t := touch{
		fingerprint: change.Fingerprint(u.Key), head: headOf(u.Resource.ID), effect: setsLasting,
		shape: shape{
			hash(u.Resource.Type), hash(u.Resource.ID), hash(u.Relation),
			hash(u.Subject.Type), hash(u.Subject.ID), hash(u.Subject.Relation), hash(u.Caveat),
		},
	}
	if u.Delete {
		t.effect = deletes
	} else if u.Expires != 0 {
		t.effect = setsExpiring
	}
	return t
}

// claim is something that a proposal read, in the form that is compared with touches.
type claim struct {
	// exact is set if the claim is about the one key with this fingerprint.
	exact          bool
	fingerprint    uint64
	head, headMask head
	shape          shape
	effects        effect
}

func claimsOf(p *change.Proposal) []claim {
	claims := make([]claim, 0, len(p.Reads)+len(p.Absent)+len(p.Present))
	for _, f := range p.Reads {
		claims = append(claims, claimOf(f, anyEffect))
	}
	for _, a := range p.Absent {
		c := claimOf(a.Filter, sets)
		if a.IsCrowding() {
			c.effects = crowds
		} else if a.Variant != nil {
			c.shape[caveat], c.effects = hash(a.Variant.Caveat), setsLasting
			if a.Variant.Expiring {
				c.effects = setsExpiring
			}
		}
		claims = append(claims, c)
	}
	for _, k := range p.Present {
		claims = append(claims, claimOf(k.Filter(), deletes|setsExpiring))
	}
	return claims
}

func claimOf(f tuple.Filter, effects effect) claim {
	const allOnes = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"
	c := claim{
		exact: f.HasSubjectRelation, effects: effects,
		head: headOf(f.ResourceIDPrefix), headMask: headOf(allOnes[:min(len(f.ResourceIDPrefix), headBytes)]),
	}
	for field, want := range [...]string{f.ResourceType, f.ResourceID, f.Relation, f.SubjectType, f.SubjectID} {
		if want == "" {
			c.exact = false
		} else {
			c.shape[field] = hash(want)
		}
	}
	if f.HasSubjectRelation {
		c.shape[subjectRelation] = hash(f.SubjectRelation)
	}
	if c.exact {
		c.head, c.headMask = headOf(f.ResourceID), headOf(allOnes)
		c.fingerprint = change.Fingerprint(tuple.Key{
			Resource: tuple.Object{Type: f.ResourceType, ID: f.ResourceID}, Relation: f.Relation,
			Subject: tuple.Subject{Object: tuple.Object{Type: f.SubjectType, ID: f.SubjectID}, Relation: f.SubjectRelation},
		})
	}
	return c
}

func (c *claim) falsifiedBy(t *touch) bool {
	for field, want := range &c.shape {
		if want != 0 && want != t.shape[field] {
			return false
		}
	}
	return c.effects&t.effect != 0 && c.head == head{t.head[0] & c.headMask[0], t.head[1] & c.headMask[1]}
}

func headOf(id string) head {
	var b [headBytes]byte
	copy(b[:], id)
	return head{binary.BigEndian.Uint64(b[:8]), binary.BigEndian.Uint64(b[8:])}
}

// hash is FNV-1a, and never zero. It takes no random seed, so that a simulation's seed decides its conflicts.
func hash(s string) uint32 {
	h := uint32(2166136261)
	for i := range len(s) {
		h = (h ^ uint32(s[i])) * 16777619
	}
	return max(h, 1)
}
