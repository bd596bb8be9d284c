package workload

import (
	"math"
	"math/big"
)

// mask is a set of the design's permissions, or of further bits that its links agree on.
type mask uint8

const anyPermission mask = 0xff

// link says how each object of a kind gets its subjects of one kind on one relation.
type link struct {
	relation        string
	to              *kind
	subjectRelation string
	size            size
	// pool narrows the candidates, which are otherwise the object's own division.
	pool func(o Object, own pool) pool
	// wildcard makes the one subject the wildcard.
	wildcard bool
	// crossing sends one subject in twenty to another organization, if there is one.
	crossing bool
	// even turns off the skew that makes some candidates far more popular than others.
	even bool
	// like makes the list start with the same subjects as another link's, as a ban does.
	like *link
	// gated marks a link to containers, each of which bears only on checks of its own members.
	gated bool

	// grants holds the permissions that the link bears on. A walk that looks for an allowed user takes
	// the link in proportion to weight, and goes on looking for then, if that is set.
	grants, then mask
	weight       int

	salt uint64
	form uint8
}

// size is the distribution of a list's length.
type size struct {
	// chance is the probability that the list is not empty.
	chance float64
	// The length is then least, plus ofPool times the pool's size, plus a Pareto tail whose mean is about tail.
	least        int
	ofPool, tail float64
}

func exactly(n int) size             { return size{chance: 1, least: n} }
func some(chance, tail float64) size { return size{chance: chance, least: 1, tail: tail} }
func fraction(ofPool float64) size   { return size{chance: 1, ofPool: ofPool} }

// pool is the objects of a division with indexes from first to first+n-1.
type pool struct{ division, first, n int }

// list is one object's subjects on one link: an arithmetic progression through the pool, whose
// stride is a prime larger than any pool. So its members are distinct, any one of them costs a
// division, and it can be continued past count for subjects that are not in it yet.
type list struct {
	*link
	pool                 pool
	count, start, stride int
	seed                 uint64
}

// crossable is how many of a list's first positions may cross; every division has more candidates.
const crossable = 32

// leavesEmpty makes only the first draw of World.list, which for most links says that the list is empty.
func (l *link) leavesEmpty(o Object) bool { return !new(l.draws(o)).chance(l.size.chance) }

// draws returns the random numbers behind an object's list.
func (l *link) draws(o Object) random { return random(mix(uint64(o)) ^ l.salt) }

func (w *World) list(o Object, l *link) list {
	own := pool{division: o.division(), n: l.to.in(o.division())}
	s := list{link: l, pool: own}
	if l.pool != nil {
		s.pool = l.pool(o, own)
	}
	if s.pool.n == 0 {
		return s
	}
	r := l.draws(o)
	if r.chance(l.size.chance) {
		tail := l.size.tail * (1/math.Sqrt(1-r.unit()) - 1)
		s.count = min(s.pool.n, l.size.least+int(l.size.ofPool*float64(s.pool.n))+int(tail))
	}
	if l.like != nil {
		r = l.like.draws(o)
	}
	r = ^r
	u := r.unit()
	if !l.even {
		u *= u
	}
	s.start = scatter(int(u*float64(s.pool.n)), s.pool.n)
	s.seed = r.next()
	s.stride = w.strides[s.seed%uint64(len(w.strides))]
	return s
}

// at returns the subject at a position below the pool's size.
func (s *list) at(i int) Object {
	if s.wildcard {
		return pack(s.to.id, 0, everyone)
	}
	if s.crossing && i < crossable && mix(s.seed+uint64(i))%20 == 0 {
		partner := s.to.nth(int(s.seed >> 8 % uint64(s.to.total())))
		division := partner.division()
		if division/2 == s.pool.division/2 {
			division = ((s.pool.division ^ 1) + 2) % (len(s.to.starts) - 1)
		}
		return pack(s.to.id, division, (partner.index()+i*s.stride)%s.to.in(division))
	}
	return pack(s.to.id, s.pool.division, s.pool.first+(s.start+i*s.stride)%s.pool.n)
}

// has reports whether the list holds the subject, in a time that does not grow with its length.
func (s *list) has(subject Object) bool {
	for i := range min(s.count, crossable) {
		if s.at(i) == subject {
			return true
		}
	}
	if s.count <= crossable {
		return false
	}
	n := s.pool.n
	step := new(big.Int).ModInverse(big.NewInt(int64(s.stride)), big.NewInt(int64(n)))
	offset := ((subject.index()-s.pool.first-s.start)%n + n) % n
	i := offset * int(step.Int64()) % n
	return i < s.count && s.at(i) == subject
}

// levels divides each division's objects of a kind, by index, into the levels of a hierarchy.
// Links that are walked or written only ever lead to the level before, so no write makes a cycle.
type levels struct {
	// starts[l] is the weight of the levels before l, and of[x] the level that holds weight x.
	starts []int
	of     []uint8
}

func newLevels(weights ...int) *levels {
	v := &levels{starts: []int{0}}
	for level, weight := range weights {
		for range weight {
			v.of = append(v.of, uint8(level))
		}
		v.starts = append(v.starts, len(v.of))
	}
	return v
}

func (v *levels) level(o Object, n int) int { return int(v.of[o.index()*len(v.of)/n]) }

// span returns a level's part of a pool. In a small division a level may be empty, and then the
// object before it stands in.
func (v *levels) span(level int, own pool) pool {
	bound := func(l int) int { return (v.starts[l]*own.n + len(v.of) - 1) / len(v.of) }
	end := bound(level + 1)
	first := min(bound(level), end-1)
	return pool{own.division, first, end - first}
}

// before is the pool of a link within one kind: the level before the object's.
func (v *levels) before(o Object, own pool) pool {
	level := v.level(o, own.n)
	if level == 0 {
		return pool{}
	}
	return v.span(level-1, own)
}

// only is the pool of a link from another kind into one level.
func (v *levels) only(level int) func(Object, pool) pool {
	return func(_ Object, own pool) pool { return v.span(level, own) }
}

// at restricts a link to the objects of one level of their kind.
func (v *levels) at(level int, from *kind, then func(Object, pool) pool) func(Object, pool) pool {
	return func(o Object, own pool) pool {
		if v.level(o, from.in(o.division())) != level {
			return pool{}
		}
		return then(o, own)
	}
}

func whole(_ Object, own pool) pool { return own }

// ownOrg is the pool of a link to a kind that has one object in each organization.
func ownOrg(o Object, _ pool) pool { return pool{division: o.division() &^ 1, n: 1} }

// sibling is the pool of a link into the organization's other division.
func sibling(to *kind) func(Object, pool) pool {
	return func(o Object, _ pool) pool { return pool{division: o.division() ^ 1, n: to.in(o.division() ^ 1)} }
}
