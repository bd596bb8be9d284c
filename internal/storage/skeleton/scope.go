package skeleton

import (
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/pause"
)

// Most arrows point from a child to its parent, so a check follows few links along them. An arrow that points the other
// way can lead to millions of objects, and a check then does better to climb from its subject. That takes links from
// each child to its parent, which would make a skeleton of ordinary folders a third larger. The schema does not say
// which way an arrow points. So a graph keeps those links only for the sets that checks have found costly to descend.
//
// They are member links, like those from a user to a group. They have no labels, and are dropped with the subjects.

// Scope is a set and all the sets that it leads to. Each has one bit, which it may share with others.
type Scope uint64

func scopeOf(s SetIndex) Scope { return 1 << (s % 64) }

// Has reports whether a set may be in the scope.
func (s Scope) Has(set SetIndex) bool { return s&scopeOf(set) != 0 }

// findScopes gives one to each covered set from which all the ways down can be followed up as well.
func (l *Layout) findScopes() {
	lacksMembers := func(way step) bool { return !l.Kinds[way.kind.Index].Whole.Has(Member) }
	for i := range l.Sets {
		if s := &l.Sets[i]; s.Nested || (s.covered && !slices.ContainsFunc(s.steps, lacksMembers)) {
			s.Scope = scopeOf(SetIndex(i))
		}
	}
	l.spread(func(user, from *Set) bool {
		before := user.Scope
		if user.Scope |= from.Scope; before == 0 || from.Scope == 0 {
			user.Scope = 0
		}
		return user.Scope != before
	})
}

// Climbs reports whether the view has the links by which sets that have a Scope are climbed.
func (v *View) Climbs() bool { return v.subjects }

// AskToClimb says that a check has followed many links down to a set that has no Scope.
func (v *View) AskToClimb(s SetIndex) {
	if v.subjects && v.Layout.Sets[s].covered {
		select {
		case v.Graph.costlySets <- site{s, v.Layout.Plan}:
		default: // A later check will ask again.
		}
	}
}

// keepScopes begins the tracks that checks ask for, until the graph is given up.
func (f *follower) keepScopes() error {
	for {
		select {
		case costly := <-f.graph.costlySets:
			granted := false
			if err := f.write(func() { granted = f.keepMembersBelow(costly) }); err != nil {
				return err
			}
			if !granted {
				pause.For(f.ctx, tick)
			}
		case <-f.ctx.Done():
			return f.ctx.Err()
		}
	}
}

// keepMembersBelow has the member links read that a set needs for a Scope. It reports false if it cannot do that now.
func (f *follower) keepMembersBelow(costly site) bool {
	if costly.plan != f.layout.Plan || !f.keepsSubjects || f.applying {
		return false
	}
	kinds := slices.DeleteFunc(f.layout.kindsBelow(costly.set), func(k *plan.Kind) bool { return f.tracks.of(k, Member) != nil })
	if len(kinds) == 0 {
		return true
	}
	// At worst every inner object gains an entry, and every link a twin.
	g := f.graph
	_, maxBytes := f.keeper.config.SubjectRoom()
	neededBytes := (g.Objects/BlockSize+1-g.subjectBlocks)*entriesBytes + (g.records[innerPart].live+g.edits[innerPart].live)*wordBytes + g.Objects*int(g.width)
	if int(f.keeper.sizeBytes.Load())+neededBytes > min(maxBytes, f.keeper.config.MaxBytes) || !f.tracks.haveLanesFor(kinds, Member) {
		return false
	}
	var wanted []wantedLinks
	for _, k := range kinds {
		f.tracks.begin(k, Member)
		wanted = append(wanted, wantedLinks{k, subjectPart.directions()})
	}
	g.raiseOldest(subjectPart, f.through.Revision) // The tracks will be exact only from there on.
	f.schedule(subjectPart, wanted, f.through.Revision, false)
	f.reads[subjectPart][len(f.reads[subjectPart])-1].forScopes = true
	f.weighReads(subjectPart)
	f.reveal()
	return true
}

// kindsBelow returns those that a set follows, directly or not, on its way down to groups.
func (l *Layout) kindsBelow(top SetIndex) (kinds []*plan.Kind) {
	metSets, metKinds := map[SetIndex]bool{}, map[*plan.Kind]bool{}
	for pending := []SetIndex{top}; len(pending) > 0; pending = pending[1:] {
		s := &l.Sets[pending[0]]
		if metSets[pending[0]] || s.Nested || !s.covered {
			continue
		}
		metSets[pending[0]] = true
		for _, way := range s.steps {
			if pending = append(pending, way.to); !metKinds[way.kind] {
				metKinds[way.kind], kinds = true, append(kinds, way.kind)
			}
		}
	}
	return kinds
}
