package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/platform/prefetch"
)

// Each side of a meeting may follow firstStep links in a step, and a stepGrowth-th of all that it has been allowed so far.
// It examines a group for each usualLinks of those.
const firstStep, stepGrowth, usualLinks = 3, 48, 3

// maxStep ends that growth, which would overflow along a chain of a few thousand groups.
const maxStep = 1024

type outcome uint8

const (
	searching outcome = iota
	met
	apart
	// doubtful means that a condition is in the way, and mislabelled that labels may have hidden a way by changing.
	doubtful
	mislabelled
)

// membership is a group that the subject is in, perhaps on a condition.
type membership struct {
	state
	conditional bool
}

// meeting decides whether a subject is in any of some groups. It climbs from the subject's own groups in breadth, and
// descends from those in depth, at the same pace, until the two sides meet or one is exhausted. So its cost follows
// the smaller side. Labels keep each side to the groups that can lie between them.
//
// Most groups that it comes to are only marked. The few that it goes on from pass through two stages, choose and follow,
// for each of which it can name what to prefetch. So many meetings can take turns.
type meeting struct {
	outcome outcome
	// metAt is a group that both sides have reached, if they have.
	metAt state
	// begun is set from begin until release.
	begun bool
	// step is how many links each side is allowed in this step.
	step, allowed int
	// steps counts those that it has taken. crossedHub is set if it needed none.
	steps      int
	crossedHub bool
	// work is what the last choice has cost: the links that it is to follow, and one for each other group that it examined.
	// Along a chain that is far less than the step.
	work   int
	credit [2]int
	marks  marks

	// below is a stack of the groups to descend from. Those in beside are as deep as the climb's newest, so the two
	// sides have probably passed each other there, and they come last.
	below, beside []state
	// middle is the deepest group down to middleLevel that the descent has gone on from, with its own label.
	middle      reached
	middleLevel int
	// climbed holds groups that the subject is in. The climb has left, or ruled out, the first so many.
	climbed []reached
	left    int
	// roots and seeds are the groups at its two ends, and sown those seeds that may lie below a root.
	roots   []state
	seeds   []membership
	sown    []reached
	chosen  [2][]chosenGroup
	scratch scratch
	// conditions is nil unless it is in a batch.
	conditions *conditions

	labelEpoch uint64
	labelled   bool
	// floor may hold whatever any of the first groups may: it has their least level, and the origins that they share.
	// anyOrigin has the parts' origins of all, and is zero if the labels rule out nothing.
	floor, anyOrigin label
	// A way down to the subject passes through a group that the climb had yet to leave when ceiling was the join of
	// their bounds. That is renewed once it has left them all, which are the first ceilingOf.
	ceiling   label
	ceilingOf int
	// passedCondition is set once the descent has left out a link that has one.
	passedCondition bool
}

// reached is a group, and a label that its own may hold: that of the group below it, which spares loading its own.
type reached struct {
	state
	bound label
}

type chosenGroup struct {
	state
	label label
	words *slabTable
	at    entry
}

func (m *meeting) begin(v *View, groups []state, seeds []membership, mayUseLabels bool) {
	m.outcome, m.step, m.allowed, m.credit, m.passedCondition = searching, firstStep, 0, [2]int{}, false
	m.below, m.beside, m.seeds = m.below[:0], m.beside[:0], append(m.seeds[:0], seeds...)
	m.climbed, m.left, m.ceilingOf = m.climbed[:0], 0, 0
	m.roots, m.middle, m.steps, m.crossedHub = append(m.roots[:0], groups...), reached{}, 0, false
	m.labelEpoch = v.graph.labelEpoch.Load()
	m.labelled, m.anyOrigin = mayUseLabels && m.labelEpoch%2 == 0, 0
	m.begun = true
}

// appendNext adds to a burst what choose will read.
func (m *meeting) appendNext(b prefetch.Burst, g *graph) prefetch.Burst {
	stack := *m.nextStack()
	if m.allowed == 0 {
		stack = m.roots
		for _, s := range m.seeds {
			b = g.appendLabelled(b, s.vertex, up)
		}
	} else {
		stack = stack[max(len(stack)-m.nextGroups(), 0):]
	}
	for _, s := range m.climbed[m.left:min(m.left+m.nextGroups(), len(m.climbed))] {
		b = g.appendLabelled(b, s.vertex, up)
	}
	for _, s := range stack {
		b = g.appendLabelled(b, s.vertex, down)
	}
	return b
}

// appendChosen adds to a burst what follow will read.
func (m *meeting) appendChosen(b prefetch.Burst) prefetch.Burst {
	for d := 0; d < len(m.chosen) && m.outcome == searching; d++ {
		for _, c := range m.chosen[d] {
			b = prefetch.AppendSlice(b, c.at.firstWords(c.words), recordBytes)
		}
	}
	return b
}

// release lets go of the graph, and of the memory of a long search.
func (m *meeting) release() {
	m.begun = false
	clear(m.chosen[down][:cap(m.chosen[down])])
	clear(m.chosen[up][:cap(m.chosen[up])])
	if m.marks.count > keptMeeting || max(cap(m.roots), cap(m.seeds)) > keptMeeting {
		*m = meeting{outcome: m.outcome, labelled: m.labelled}
	}
}

const keptMeeting = 1 << 11

// mark reports whether a group is new. If the other side has been there, the two have met.
func (m *meeting) mark(s state, side direction) bool {
	result := m.marks.mark(s, side)
	if result == markedOpposite {
		m.outcome, m.metAt = met, s
	}
	return result == unmarked
}

func (m *meeting) descendTo(stack *[]state, s state) {
	if m.mark(s, down) {
		*stack = append(*stack, s)
	}
}

func (m *meeting) climbTo(g *graph, to membership, bound label) {
	if to.conditional {
		if m.mayLieBetween(g.label(to.vertex)) {
			m.end(doubtful)
		}
		return
	}
	if m.mark(to.state, up) {
		m.climbed = append(m.climbed, reached{to.state, bound})
	}
}

// end sets the outcome, unless a way has been found.
func (m *meeting) end(o outcome) {
	if m.outcome != met {
		m.outcome = o
	}
}

func (m *meeting) mayLieBetween(l label) bool {
	return m.anyOrigin == 0 || (m.floor.mayHold(l) && l&m.anyOrigin != 0)
}

// sow begins the climb, once the labels of both ends have come.
func (m *meeting) sow(v *View) {
	g := v.graph
	if m.labelled {
		m.setFloor(g)
	}
	m.sown = m.sown[:0]
	for _, s := range m.seeds {
		switch l := g.label(s.vertex); {
		case !m.mayLieBetween(l) || !m.mayLieBelowARoot(g, l):
		case s.conditional:
			m.end(doubtful)
		default:
			m.sown = append(m.sown, reached{s.state, l})
		}
	}
	if m.crossedHub = m.crossesHub(v); m.crossedHub {
		m.end(met)
	} else if len(m.sown) > 0 {
		m.markEnds(g)
	}
}

// mayLieBelowARoot is sharper than mayLieBetween if the roots are of several hierarchies.
func (m *meeting) mayLieBelowARoot(g *graph, l label) bool {
	const fewRoots = 16
	return m.anyOrigin == 0 || len(m.roots) > fewRoots || slices.ContainsFunc(m.roots, func(root state) bool { return g.label(root.vertex).mayHold(l) })
}

func (m *meeting) markEnds(g *graph) {
	m.marks.reset()
	for _, s := range m.roots {
		m.descendTo(&m.below, s)
	}
	for _, s := range m.sown {
		m.climbTo(g, membership{state: s.state}, s.bound)
	}
}

func (m *meeting) setFloor(g *graph) {
	level, shared := topLevel, origins
	for _, s := range m.roots {
		l := g.label(s.vertex)
		if l == 0 {
			m.anyOrigin = 0
			return
		}
		level, shared, m.anyOrigin = min(level, l&^origins), shared&l, m.anyOrigin|l&partOrigins
	}
	m.floor = level | shared
}

func (m *meeting) setCeiling() {
	m.ceiling, m.ceilingOf = 0, len(m.climbed)
	for _, s := range m.climbed[m.left:] {
		m.ceiling = m.ceiling.join(s.bound)
	}
	if !m.labelled {
		m.ceiling = ^label(0)
	}
}

// isBeside reports whether the climb has probably reached a label's level already: that is the one above its ceiling.
func (m *meeting) isBeside(l label) bool {
	return m.labelled && l.deeper()&^origins >= m.ceiling&^origins
}

// nextGroups returns how many groups each side examines in this step.
func (m *meeting) nextGroups() int { return (m.step + usualLinks - 1) / usualLinks }

// choose reads the labels and entries of the next groups, and picks those whose links are to be followed.
func (m *meeting) choose(v *View) {
	g := v.graph
	m.work = 0
	if m.allowed == 0 {
		m.sow(v)
	}
	if m.outcome != searching {
		return
	}
	if m.left == len(m.climbed) {
		m.endApart(g)
		return
	}
	if len(m.below)+len(m.beside) == 0 {
		m.endApart(g)
		if m.passedCondition {
			m.outcome = doubtful
		}
		return
	}
	if m.left >= m.ceilingOf {
		m.setCeiling()
	}
	if m.allowed == 0 {
		m.middleLevel = (m.floor.level() + m.ceiling.level()) / 2
	}
	m.allowed += m.step
	m.steps++
	for d := range m.chosen {
		m.chosen[d], m.credit[d] = m.chosen[d][:0], m.credit[d]+m.step
	}
	for end := min(m.left+m.nextGroups(), len(m.climbed)); m.left < end; m.left++ {
		s := m.climbed[m.left].state
		m.work++
		if l := g.label(s.vertex); m.mayLieBetween(l) && !m.take(g, s, l, up) {
			break
		}
	}
	stack := m.nextStack()
	for end := max(len(*stack)-m.nextGroups(), 0); len(*stack) > end; *stack = (*stack)[:len(*stack)-1] {
		s := (*stack)[len(*stack)-1]
		m.work++
		switch l := g.label(s.vertex); {
		case !l.mayHold(m.ceiling):
		case stack == &m.below && m.isBeside(l):
			m.beside = append(m.beside, s)
		case !m.take(g, s, l, down):
			return
		}
	}
}

func (m *meeting) nextStack() *[]state {
	if len(m.below) > 0 {
		return &m.below
	}
	return &m.beside
}

func (m *meeting) endApart(g *graph) {
	m.outcome = apart
	if m.labelled && g.labelEpoch.Load() != m.labelEpoch {
		m.outcome = mislabelled
	}
}

// take chooses a group, if its side has the credit. A few links more than that cost no wait of their own.
func (m *meeting) take(g *graph, s state, l label, d direction) bool {
	words, at := g.entry(s.vertex, d)
	weight := at.weight(words)
	if weight > m.credit[d]+4*usualLinks {
		return false
	}
	m.credit[d] -= weight
	if weight > 0 {
		m.work += weight - 1
		m.chosen[d] = append(m.chosen[d], chosenGroup{s, l, words, at})
	}
	return true
}

// follow reads the links of the groups that were chosen.
func (m *meeting) follow(v *View) {
	for i := range m.chosen[up] {
		m.climbFrom(v, &m.chosen[up][i])
	}
	for i := range m.chosen[down] {
		m.descendFrom(v, &m.chosen[down][i])
	}
	m.step = min(firstStep+m.allowed/stepGrowth, maxStep)
	if m.outcome == met {
		m.nominate(v)
	}
}

func (m *meeting) climbFrom(v *View, from *chosenGroup) {
	g := v.graph
	only := from.onlyMove(v, up)
	if only == nil {
		m.eachNested(v, from, up, func(parent membership) { m.climbTo(g, parent, from.label) })
		return
	}
	for e := range from.at.shortEdges(from.words, new([2]uint32)).all {
		if parent := (state{g.target(e), only.to[0]}); g.lane(e) == only.lane && m.mark(parent, up) {
			m.climbed = append(m.climbed, reached{parent, from.label})
		}
	}
}

func (m *meeting) descendFrom(v *View, from *chosenGroup) {
	if level := from.label.level(); m.middle.bound.level() < level && level <= m.middleLevel {
		m.middle = reached{from.state, from.label}
	}
	g, stack := v.graph, &m.below
	if m.isBeside(from.label.deeper()) {
		stack = &m.beside
	}
	only := from.onlyMove(v, down)
	if only == nil {
		m.eachNested(v, from, down, func(child membership) {
			if child.conditional {
				m.passedCondition = true
			} else {
				m.descendTo(stack, child.state)
			}
		})
		return
	}
	for e := range from.at.shortEdges(from.words, new([2]uint32)).all {
		if child := (state{g.target(e), only.to[0]}); g.lane(e) == only.lane && m.mark(child, down) {
			*stack = append(*stack, child)
		}
	}
}

// onlyMove returns the one by which a group's links lead to one other set, if it has only that and a short record, as most have.
func (c *chosenGroup) onlyMove(v *View, d direction) *move {
	if moves := v.layout.sets[c.set].moves[d]; c.at.isShort() && len(moves) == 1 && len(moves[0].to) == 1 {
		return &moves[0]
	}
	return nil
}

func (m *meeting) eachNested(v *View, from *chosenGroup, d direction, each func(membership)) {
	v.eachNested(from.set, d, m.scratch.read(from.words, from.at, v.revision), m.conditions, each)
	m.scratch.reset()
}

// eachNested visits the groups directly above or below one, given its links that way.
func (v *View) eachNested(of setIndex, d direction, links Links, by *conditions, each func(membership)) {
	g, moves := v.graph, v.layout.sets[of].moves[d]
	for e := range links.Plain.all {
		for _, to := range moves.along(g.lane(e)) {
			each(membership{state: state{g.target(e), to}})
		}
	}
	for i := range links.Guarded {
		link := &links.Guarded[i]
		if link.ExpiredAt(v.time) {
			continue
		}
		for _, to := range moves.along(g.lane(link.Edge)) {
			if verdict := by.ofNesting(link); verdict != Denied {
				each(membership{state{g.target(link.Edge), to}, verdict == Undecided})
			}
		}
	}
}
