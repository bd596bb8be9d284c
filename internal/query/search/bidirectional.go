package search

import (
	"slices"

	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// Each side of a search may follow firstStep links in a step, and a stepGrowth-th of all that it has been allowed so far.
// The descent examines a group for each usualLinks of those. The climb must examine all of its groups, so it takes one for each.
const firstStep, stepGrowth, usualLinks = 3, 48, 3

// maxStep ends that growth, which would overflow along a chain of a few thousand groups.
const maxStep = 1024

// decodedAtOnce is how many guarded links of a record that has no edits are held at a time.
const decodedAtOnce = 1 << 10

// Outcome is how far a bidirectional search has come.
type Outcome uint8

// While Searching, a search goes on. It has Met if the subject is in a group, and is Apart if the subject is in none.
const (
	Searching Outcome = iota
	Met
	Apart
	// doubtful means that a condition is in the way, and mislabelled that labels may have hidden a way by changing.
	doubtful
	mislabelled
)

// Conditions evaluates those of the links between groups, for one check.
type Conditions interface {
	// Holds reports whether a link's condition holds, if that can be decided quickly.
	Holds(*skeleton.Link) (holds, decided bool)
}

// Membership is a group that the subject is in, perhaps on a condition.
type Membership struct {
	skeleton.Userset
	conditional bool
}

// Bidirectional decides whether a subject is in any of some groups. It climbs from the subject's own groups in breadth, and
// descends from those in depth, at the same pace, until the two sides meet or one is exhausted. So its cost follows
// the smaller side. Labels keep each side to the groups that can lie between them.
//
// Most groups that it comes to are only marked. The few that it goes on from pass through two stages, choose and follow,
// for each of which it can name what to prefetch. So many searches can take turns.
type Bidirectional struct {
	Outcome Outcome
	// metAt is a group that both sides have reached, if they have.
	metAt skeleton.Userset
	// begun is set from begin until release.
	begun bool
	// step is how many links each side is allowed in this step.
	step, allowed int
	// steps counts those that it has taken. crossedHub is set if it needed none.
	steps      int
	CrossedHub bool
	// Work is what the last choice has cost: the links that it is to follow, and one for each other group that it examined.
	// Along a chain that is far less than the step.
	Work   int
	credit [2]int
	marks  marks

	// below is a stack of the groups to descend from. Those in beside are as deep as the climb's newest, so the two
	// sides have probably passed each other there, and they come last.
	below, beside []skeleton.Userset
	// middle is the deepest group down to middleLevel that the descent has gone on from, with its own label.
	middle      reached
	middleLevel int
	// climbed holds groups that the subject is in. The climb has left, or ruled out, the first so many.
	climbed []reached
	left    int
	// roots and seeds are the groups at its two ends, and sown those seeds that may lie below a root.
	roots   []skeleton.Userset
	seeds   []Membership
	sown    []reached
	chosen  [2][]chosenGroup
	scratch skeleton.Scratch
	// Conditions is nil unless it is in a batch.
	Conditions Conditions
	// payer is the reader that it searches for, unless it is in a batch.
	payer *Reader

	labelEpoch uint64
	labelled   bool
	// floor may hold whatever any of the first groups may: it has their least level, and the origins that they share.
	// anyOrigin has the parts' origins of all, and is zero if the labels rule out nothing.
	floor, anyOrigin skeleton.Label
	// A way down to the subject passes through a group that the climb had yet to leave when ceiling was the join of
	// their bounds. That is renewed once it has left them all, which are the first ceilingOf.
	ceiling   skeleton.Label
	ceilingOf int
	// passedCondition is set once the descent has left out a link that has one.
	passedCondition bool
}

// reached is a group, and a label that its own may hold: that of the group below it, which spares loading its own.
type reached struct {
	skeleton.Userset
	bound skeleton.Label
}

type chosenGroup struct {
	skeleton.Userset
	label skeleton.Label
	words *skeleton.SlabTable
	at    skeleton.Entry
}

// Begin starts a search between some groups and the seeds, which are the groups that the subject is directly in.
func (bi *Bidirectional) Begin(v *skeleton.View, groups []skeleton.Userset, seeds []Membership, mayUseLabels bool) {
	bi.Outcome, bi.step, bi.allowed, bi.credit, bi.passedCondition = Searching, firstStep, 0, [2]int{}, false
	bi.below, bi.beside, bi.seeds = bi.below[:0], bi.beside[:0], append(bi.seeds[:0], seeds...)
	bi.climbed, bi.left, bi.ceilingOf = bi.climbed[:0], 0, 0
	bi.roots, bi.middle, bi.steps, bi.CrossedHub = append(bi.roots[:0], groups...), reached{}, 0, false
	bi.labelEpoch = v.Graph.LabelEpoch()
	bi.labelled, bi.anyOrigin = mayUseLabels && bi.labelEpoch%2 == 0, 0
	bi.begun = true
}

// AppendNext adds to a burst what choose will read.
func (bi *Bidirectional) AppendNext(b prefetch.Burst, g *skeleton.Graph) prefetch.Burst {
	stack := *bi.nextStack()
	if bi.allowed == 0 {
		stack = bi.roots
		for _, s := range bi.seeds {
			b = g.AppendLabelled(b, s.Vertex, skeleton.Up)
		}
	} else {
		stack = stack[max(len(stack)-bi.nextGroups(), 0):]
	}
	for _, s := range bi.climbed[bi.left:min(bi.left+bi.step, len(bi.climbed))] {
		b = g.AppendLabelled(b, s.Vertex, skeleton.Up)
	}
	for _, s := range stack {
		b = g.AppendLabelled(b, s.Vertex, skeleton.Down)
	}
	return b
}

// AppendChosen adds to a burst what follow will read.
func (bi *Bidirectional) AppendChosen(b prefetch.Burst) prefetch.Burst {
	for d := 0; d < len(bi.chosen) && bi.Outcome == Searching; d++ {
		for _, c := range bi.chosen[d] {
			b = prefetch.AppendSlice(b, c.at.FirstWords(c.words), skeleton.RecordBytes)
		}
	}
	return b
}

// Release lets go of the graph, and of the memory of a long search.
func (bi *Bidirectional) Release() {
	bi.begun = false
	clear(bi.chosen[skeleton.Down][:cap(bi.chosen[skeleton.Down])])
	clear(bi.chosen[skeleton.Up][:cap(bi.chosen[skeleton.Up])])
	if bi.marks.count > keptSearch || max(cap(bi.roots), cap(bi.seeds)) > keptSearch {
		*bi = Bidirectional{Outcome: bi.Outcome, labelled: bi.labelled}
	}
}

const keptSearch = 1 << 11

// mark reports whether a group is new. If the other side has been there, the two have met.
func (bi *Bidirectional) mark(s skeleton.Userset, side skeleton.Direction) bool {
	result := bi.marks.mark(s, side)
	if result == markedOpposite {
		bi.Outcome, bi.metAt = Met, s
	}
	return result == unmarked
}

func (bi *Bidirectional) descendTo(stack *[]skeleton.Userset, s skeleton.Userset) {
	if bi.mark(s, skeleton.Down) {
		*stack = append(*stack, s)
	}
}

func (bi *Bidirectional) climbTo(g *skeleton.Graph, to Membership, bound skeleton.Label) {
	if to.conditional {
		if bi.mayLieBetween(g.Label(to.Vertex)) {
			bi.end(doubtful)
		}
		return
	}
	if bi.mark(to.Userset, skeleton.Up) {
		bi.climbed = append(bi.climbed, reached{to.Userset, bound})
	}
}

// end sets the outcome, unless a way has been found.
func (bi *Bidirectional) end(o Outcome) {
	if bi.Outcome != Met {
		bi.Outcome = o
	}
}

func (bi *Bidirectional) mayLieBetween(l skeleton.Label) bool {
	return bi.anyOrigin == 0 || (bi.floor.MayHold(l) && l&bi.anyOrigin != 0)
}

// sow begins the climb, once the labels of both ends have come.
func (bi *Bidirectional) sow(v *skeleton.View) {
	g := v.Graph
	if bi.labelled {
		bi.setFloor(g)
	}
	bi.sown = bi.sown[:0]
	for _, s := range bi.seeds {
		switch l := g.Label(s.Vertex); {
		case !bi.mayLieBetween(l) || !bi.mayLieBelowARoot(g, l):
		case s.conditional:
			bi.end(doubtful)
		default:
			bi.sown = append(bi.sown, reached{s.Userset, l})
		}
	}
	if bi.CrossedHub = bi.crossesHub(v); bi.CrossedHub {
		bi.end(Met)
	} else if len(bi.sown) > 0 {
		bi.markEnds(g)
	}
}

// mayLieBelowARoot is tighter than mayLieBetween if the roots are of several hierarchies.
func (bi *Bidirectional) mayLieBelowARoot(g *skeleton.Graph, l skeleton.Label) bool {
	const fewRoots = 16
	return bi.anyOrigin == 0 || len(bi.roots) > fewRoots || slices.ContainsFunc(bi.roots, func(root skeleton.Userset) bool { return g.Label(root.Vertex).MayHold(l) })
}

func (bi *Bidirectional) markEnds(g *skeleton.Graph) {
	bi.marks.reset(bi.payer)
	for _, s := range bi.roots {
		bi.descendTo(&bi.below, s)
	}
	for _, s := range bi.sown {
		bi.climbTo(g, Membership{Userset: s.Userset}, s.bound)
	}
}

func (bi *Bidirectional) setFloor(g *skeleton.Graph) {
	level, shared := skeleton.TopLevel, skeleton.Origins
	for _, s := range bi.roots {
		l := g.Label(s.Vertex)
		if l == 0 {
			bi.anyOrigin = 0
			return
		}
		level, shared, bi.anyOrigin = min(level, l&^skeleton.Origins), shared&l, bi.anyOrigin|l&skeleton.PartOrigins
	}
	bi.floor = level | shared
}

func (bi *Bidirectional) setCeiling() {
	bi.ceiling, bi.ceilingOf = 0, len(bi.climbed)
	for _, s := range bi.climbed[bi.left:] {
		bi.ceiling = bi.ceiling.Join(s.bound)
	}
	if !bi.labelled {
		bi.ceiling = ^skeleton.Label(0)
	}
}

// isBeside reports whether the climb has probably reached a label's level already: that is the one above its ceiling.
func (bi *Bidirectional) isBeside(l skeleton.Label) bool {
	return bi.labelled && l.Deeper()&^skeleton.Origins >= bi.ceiling&^skeleton.Origins
}

// nextGroups returns how many groups the descent examines in this step.
func (bi *Bidirectional) nextGroups() int { return (bi.step + usualLinks - 1) / usualLinks }

// Choose reads the labels and entries of the next groups, and picks those whose links are to be followed.
func (bi *Bidirectional) Choose(r *skeleton.Reading) {
	g := r.Graph
	bi.Work = 0
	if bi.allowed == 0 {
		bi.sow(&r.View)
	}
	if bi.Outcome != Searching {
		return
	}
	if bi.left == len(bi.climbed) {
		bi.endApart(g)
		return
	}
	if len(bi.below)+len(bi.beside) == 0 {
		bi.endApart(g)
		if bi.passedCondition {
			bi.Outcome = doubtful
		}
		return
	}
	if bi.left >= bi.ceilingOf {
		bi.setCeiling()
	}
	if bi.allowed == 0 {
		bi.middleLevel = (bi.floor.Level() + bi.ceiling.Level()) / 2
	}
	bi.allowed += bi.step
	bi.steps++
	for d := range bi.chosen {
		bi.chosen[d], bi.credit[d] = bi.chosen[d][:0], bi.credit[d]+bi.step
	}
	for end := min(bi.left+bi.step, len(bi.climbed)); bi.left < end; bi.left++ {
		s := bi.climbed[bi.left].Userset
		bi.Work++
		if l := g.Label(s.Vertex); bi.mayLieBetween(l) && !bi.take(r, s, l, skeleton.Up) {
			break
		}
	}
	stack := bi.nextStack()
	for end := max(len(*stack)-bi.nextGroups(), 0); len(*stack) > end; *stack = (*stack)[:len(*stack)-1] {
		s := (*stack)[len(*stack)-1]
		bi.Work++
		switch l := g.Label(s.Vertex); {
		case !l.MayHold(bi.ceiling):
		case stack == &bi.below && bi.isBeside(l):
			bi.beside = append(bi.beside, s)
		case !bi.take(r, s, l, skeleton.Down):
			return
		}
	}
}

func (bi *Bidirectional) nextStack() *[]skeleton.Userset {
	if len(bi.below) > 0 {
		return &bi.below
	}
	return &bi.beside
}

func (bi *Bidirectional) endApart(g *skeleton.Graph) {
	bi.Outcome = Apart
	if bi.labelled && g.LabelEpoch() != bi.labelEpoch {
		bi.Outcome = mislabelled
	}
}

// take chooses a group, if its side has the credit. A few links more than that cost no wait of their own.
func (bi *Bidirectional) take(r *skeleton.Reading, s skeleton.Userset, l skeleton.Label, d skeleton.Direction) bool {
	words, at := r.Entry(s.Vertex, d)
	weight := at.Weight(words)
	if weight > bi.credit[d]+4*usualLinks {
		return false
	}
	bi.credit[d] -= weight
	if weight > 0 {
		bi.Work += weight - 1
		bi.chosen[d] = append(bi.chosen[d], chosenGroup{s, l, words, at})
	}
	return true
}

// Follow reads the links of the groups that were chosen.
func (bi *Bidirectional) Follow(v *skeleton.View) {
	for i := range bi.chosen[skeleton.Up] {
		bi.climbFrom(v, &bi.chosen[skeleton.Up][i])
	}
	for i := range bi.chosen[skeleton.Down] {
		bi.descendFrom(v, &bi.chosen[skeleton.Down][i])
	}
	bi.step = min(firstStep+bi.allowed/stepGrowth, maxStep)
	if bi.Outcome == Met {
		bi.nominate(v)
	}
}

func (bi *Bidirectional) climbFrom(v *skeleton.View, from *chosenGroup) {
	g := v.Graph
	only := from.onlyMove(v, skeleton.Up)
	if only == nil {
		bi.eachNested(v, from, skeleton.Up, func(parent Membership) { bi.climbTo(g, parent, from.label) })
		return
	}
	for e := range from.at.ShortEdges(from.words, new([8]byte)).All {
		if parent := (skeleton.Userset{Vertex: g.Target(e), Set: only.To[0]}); g.Lane(e) == only.Lane && bi.mark(parent, skeleton.Up) {
			bi.climbed = append(bi.climbed, reached{parent, from.label})
		}
	}
}

func (bi *Bidirectional) descendFrom(v *skeleton.View, from *chosenGroup) {
	if level := from.label.Level(); bi.middle.bound.Level() < level && level <= bi.middleLevel {
		bi.middle = reached{from.Userset, from.label}
	}
	g, stack := v.Graph, &bi.below
	if bi.isBeside(from.label.Deeper()) {
		stack = &bi.beside
	}
	only := from.onlyMove(v, skeleton.Down)
	if only == nil {
		bi.eachNested(v, from, skeleton.Down, func(child Membership) {
			if child.conditional {
				bi.passedCondition = true
			} else {
				bi.descendTo(stack, child.Userset)
			}
		})
		return
	}
	for e := range from.at.ShortEdges(from.words, new([8]byte)).All {
		if child := (skeleton.Userset{Vertex: g.Target(e), Set: only.To[0]}); g.Lane(e) == only.Lane && bi.mark(child, skeleton.Down) {
			*stack = append(*stack, child)
		}
	}
}

// onlyMove returns the one by which a group's links lead to one other set, if it has only that and a short record, as most have.
func (c *chosenGroup) onlyMove(v *skeleton.View, d skeleton.Direction) *skeleton.Move {
	if moves := v.Layout.Sets[c.Set].Moves[d]; c.at.IsShort() && len(moves) == 1 && len(moves[0].To) == 1 {
		return &moves[0]
	}
	return nil
}

func (bi *Bidirectional) eachNested(v *skeleton.View, from *chosenGroup, d skeleton.Direction, each func(Membership)) {
	if !from.at.IsShort() && !from.at.IsEdited() {
		for piece := range bi.scratch.Stored(from.words, from.at).Pieces(decodedAtOnce) {
			eachNested(v, from.Set, d, bi.scratch.Decode(piece), bi.Conditions, each)
			bi.scratch.Reset()
		}
		return
	}
	eachNested(v, from.Set, d, bi.payer.read(&bi.scratch, v, from.words, from.at), bi.Conditions, each)
	bi.scratch.Reset()
}

// eachNested visits the groups directly above or below one, given its links that way.
func eachNested(v *skeleton.View, of skeleton.SetIndex, d skeleton.Direction, links skeleton.Links, by Conditions, each func(Membership)) {
	g, moves := v.Graph, v.Layout.Sets[of].Moves[d]
	for e := range links.Plain.All {
		for _, to := range moves.Along(g.Lane(e)) {
			each(Membership{Userset: skeleton.Userset{Vertex: g.Target(e), Set: to}})
		}
	}
	for i := range links.Guarded {
		link := &links.Guarded[i]
		if link.ExpiredAt(v.Time) {
			continue
		}
		for _, to := range moves.Along(g.Lane(link.Edge)) {
			holds, decided := link.Caveat == "", link.Caveat == ""
			if !decided && by != nil {
				holds, decided = by.Holds(link)
			}
			if holds || !decided {
				each(Membership{skeleton.Userset{Vertex: g.Target(link.Edge), Set: to}, !decided})
			}
		}
	}
}
