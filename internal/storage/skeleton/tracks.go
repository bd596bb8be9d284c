package skeleton

import (
	"maps"
	"math/bits"
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
)

const (
	// mostMemberBits is the most that is taken from numbers for the sake of subjects.
	mostMemberBits = 5
	// objectBytes is the least that an object takes: its ID, its entry and its cell of the dictionary.
	objectBytes = 28
)

// track is one direction of one kind of relationship, in one graph. It outlasts changes of schema. From its beginning it
// gets every change of the log, and it is whole once the owners have supplied the rest.
type track struct {
	lane Lane
	// reads counts those that it waits for, and imports those of them that are only of an import.
	reads, imports int
	// lost is set once a read has been given up. The track then gets no changes, and is never whole.
	lost bool
}

func (t *track) isWhole() bool { return t != nil && t.reads == 0 && !t.lost }

// lacksOnlyImports reports whether it is whole, or will be within seconds.
func (t *track) lacksOnlyImports() bool { return t != nil && t.reads == t.imports && !t.lost }

type trackName struct {
	kind      string
	direction Direction
}

// tracks holds those of one graph. A lane is never given to a second track, since the first one's links stay.
type tracks struct {
	laneBits int
	named    map[trackName]*track
	taken    map[laneGroup]Lane
}

// laneGroup stands for the links that lie in the same records.
type laneGroup struct {
	typeName  string
	direction Direction
}

func groupOf(k *plan.Kind, d Direction) laneGroup {
	if d == Down {
		return laneGroup{k.Relation.Type.Name, d}
	}
	return laneGroup{k.Subject.Name, d}
}

func newTracks(laneBits int) tracks {
	return tracks{laneBits: laneBits, named: map[trackName]*track{}, taken: map[laneGroup]Lane{}}
}

// laneBitsFor makes room for the lanes that a layout wants, and one more.
func laneBitsFor(wanted *Layout, subjects bool) int {
	laneBits, counts := leastLaneBits, map[laneGroup]uint{}
	for _, k := range wanted.Plan.Kinds {
		for d := range directions {
			if wanted.wants(k, d) && (d != Member || subjects) {
				counts[groupOf(k, d)]++
			}
		}
	}
	for group, count := range counts {
		needed := bits.Len(count)
		if group.direction == Member {
			needed = min(needed, mostMemberBits)
		}
		laneBits = max(laneBits, needed)
	}
	return laneBits
}

func (t *tracks) of(k *plan.Kind, d Direction) *track { return t.named[trackName{k.String(), d}] }

// hasAll reports whether some tracks still get the log's changes.
func (t *tracks) hasAll(some []*track) bool {
	live := map[*track]bool{}
	for _, each := range t.named {
		live[each] = !each.lost
	}
	return !slices.ContainsFunc(some, func(each *track) bool { return !live[each] })
}

// lacking returns the links of some kinds, but for those of the given tracks in the given directions.
func (t *tracks) lacking(kinds []*plan.Kind, given []*track, in DirectionSet) (wanted []wantedLinks) {
	isGiven := map[*track]bool{}
	for _, each := range given {
		isGiven[each] = true
	}
	for _, k := range kinds {
		links := wantedLinks{kind: k}
		for d := range directions {
			if !in.Has(d) || !isGiven[t.of(k, d)] {
				links.in = links.in.with(d)
			}
		}
		wanted = append(wanted, links)
	}
	return wanted
}

func (t *tracks) hasLaneFor(k *plan.Kind, d Direction) bool {
	return t.haveLanesFor([]*plan.Kind{k}, d)
}

func (t *tracks) haveLanesFor(kinds []*plan.Kind, d Direction) bool {
	added := map[laneGroup]Lane{}
	for _, k := range kinds {
		group := groupOf(k, d)
		if bits.Len32(uint32(t.taken[group]+added[group])) > t.laneBits {
			return false
		}
		added[group]++
	}
	return true
}

// begin gives a kind a track. That is lost from the start if no lane is left.
func (t *tracks) begin(k *plan.Kind, d Direction) *track {
	group := groupOf(k, d)
	begun := &track{lane: t.taken[group], lost: !t.hasLaneFor(k, d)}
	t.taken[group]++
	t.named[trackName{k.String(), d}] = begun
	return begun
}

// prune ends the tracks that would miss changes under a plan. That of a kind which the plan lacks stays if it is whole,
// since such a kind has no relationships when it comes back.
func (t *tracks) prune(p *plan.Plan) {
	kinds := kindsByName(p)
	maps.DeleteFunc(t.named, func(name trackName, each *track) bool {
		if k := kinds[name.kind]; k != nil {
			return !mayKeep(k, name.direction)
		}
		return !each.isWhole()
	})
}

// endAll ends the tracks of a direction whose links are all being dropped.
func (t *tracks) endAll(d Direction) {
	maps.DeleteFunc(t.named, func(name trackName, _ *track) bool { return name.direction == d })
	maps.DeleteFunc(t.taken, func(group laneGroup, _ Lane) bool { return group.direction == d })
}

// mayKeep reports false for what no graph keeps under the kind's plan.
func mayKeep(k *plan.Kind, d Direction) bool {
	return (k.Walked && k.Relation.Type.Inner) || (d == Member && k.Held)
}

func mayKeepAny(k *plan.Kind) bool { return mayKeep(k, Member) }

func kindsByName(p *plan.Plan) map[string]*plan.Kind {
	kinds := make(map[string]*plan.Kind, len(p.Kinds))
	for _, k := range p.Kinds {
		kinds[k.String()] = k
	}
	return kinds
}

// byResourceType divides kinds into those that can be read together.
func byResourceType(kinds []*plan.Kind) (tables [][]*plan.Kind) {
	slices.SortFunc(kinds, func(a, b *plan.Kind) int { return int(a.Index) - int(b.Index) }) // A type's kinds are consecutive.
	for i, k := range kinds {
		if i == 0 || k.Relation.Type != kinds[i-1].Relation.Type {
			tables = append(tables, nil)
		}
		tables[len(tables)-1] = append(tables[len(tables)-1], k)
	}
	return tables
}

// savedTracks is tracks, in a file.
type savedTracks struct {
	// Lanes has each track's by the name of its kind, unless the track is lost. Taken counts them by the name of a type.
	Lanes, Taken [directions]map[string]Lane
}

// saved is for tracks that wait for no read.
func (t *tracks) saved() savedTracks {
	var s savedTracks
	for d := range directions {
		s.Lanes[d], s.Taken[d] = map[string]Lane{}, map[string]Lane{}
	}
	for name, each := range t.named {
		if each.isWhole() {
			s.Lanes[name.direction][name.kind] = each.lane
		}
	}
	for group, taken := range t.taken {
		s.Taken[group.direction][group.typeName] = taken
	}
	return s
}

func (s *savedTracks) restored(laneBits int) tracks {
	t := newTracks(laneBits)
	for d := range directions {
		for kind, l := range s.Lanes[d] {
			t.named[trackName{kind, d}] = &track{lane: l}
		}
		for typeName, taken := range s.Taken[d] {
			t.taken[laneGroup{typeName, d}] = taken
		}
	}
	return t
}
