package halo

import (
	"maps"
	"slices"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/saved"
)

// layouts says, by the name of each kind of inner object's relationship, how a table's lists hold it. A kind stays when a
// schema drops it, since lists may still have its expired relationships.
type layouts map[string]layout

type layout struct {
	Type            string
	Tag             plan.Tag
	Listed, LeadsOn bool
}

// update takes the kinds of a plan. It returns the types whose lists would be misread under that, or that its log does not edit.
func (ls layouts) update(p *plan.Plan) (changed map[string]bool) {
	changed, next := map[string]bool{}, layouts{}
	for _, kind := range p.Kinds {
		if of := kind.Relation.Type; of.Inner {
			next[kind.String()] = layout{of.Name, kind.Tag, kind.Listed(), leadsOn(kind)}
		}
	}
	for name, was := range ls {
		is, stays := next[name]
		of := p.Type(was.Type)
		isEdited, hasMoved, tagIsTaken := of != nil && of.Inner, stays && is != was, !stays && p.Tagged(was.Tag) != nil
		if !isEdited || hasMoved || tagIsTaken {
			changed[was.Type] = true
			delete(ls, name)
		}
	}
	for name, is := range next {
		ls[name] = is
	}
	return changed
}

// skipTo is update for lists whose changes are to be found by replaying a chain and the log under the plan. That cannot see
// the deletions of a kind which the plan lacks, or the changes that the chain has missed. Such a kind's type counts as changed too.
func (ls layouts) skipTo(p *plan.Plan, chain saved.Chain) (changed map[string]bool) {
	kept, missed := layouts{}, chain.Missed(slices.Collect(maps.Keys(ls)))
	kept.update(p)
	changed = ls.update(p)
	for name, is := range kept {
		if is.Listed && missed[name] {
			changed[is.Type] = true
		}
	}
	for name, was := range ls {
		if _, stays := kept[name]; !stays {
			changed[was.Type] = true
			delete(ls, name)
		}
	}
	return changed
}
