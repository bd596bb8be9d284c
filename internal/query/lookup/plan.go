package lookup

import (
	"maps"
	"slices"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// plan is the schema turned around: for each member that covers the goal, what being in it leads to.
type plan struct {
	schema *schema.Schema
	goal   schema.Member
	// implies holds the permissions of the same object that name a member.
	implies map[schema.Member][]rule
	// probes holds the relationships to look for, from an object whose member the subject is in.
	// Under a member without a name are those from the object as a plain subject.
	probes map[schema.Member][]rule
	// wildcards holds the relationships to look for from a type's wildcard.
	wildcards map[string][]rule
	// closures is a cache, with room for closureRules rules. All of a chain's would take the square of its length.
	closures     map[schema.Member][]rule
	closureRules int
	remainders   map[remainderKey]*remainder
	meets        map[schema.Member]bool
}

const (
	maxClosureRules = 1 << 15
	ruleBytes       = 224
)

// rule leads to a member, by way of the relationships that match filter if it is a probe.
type rule struct {
	filter tuple.Filter
	leads  string
	role   role
	// from is set for an arrow whose relationship a check can show to exist: the member that it starts from.
	from string
	// arrow is set for any arrow.
	arrow operand
}

func newPlan(s *schema.Schema, goal schema.Member, hasMany func(tuple.Filter) bool) *plan {
	p := &plan{
		schema: s, goal: goal, implies: map[schema.Member][]rule{}, probes: map[schema.Member][]rule{},
		wildcards: map[string][]rule{}, closures: map[schema.Member][]rule{}, remainders: map[remainderKey]*remainder{},
		meets: map[schema.Member]bool{},
	}
	publicity := &Publicity{Schema: s, HasMany: hasMany}
	members, seen := []schema.Member{goal}, map[schema.Member]bool{goal: true}
	for i := 0; i < len(members); i++ {
		for _, input := range p.add(members[i], publicity) {
			if input.Name != "" && !seen[input] {
				seen[input] = true
				members = append(members, input)
			}
		}
	}
	return p
}

// add records the rules that lead to m, and returns the members that they start from.
func (p *plan) add(m schema.Member, publicity *Publicity) (inputs []schema.Member) {
	record := func(rules map[schema.Member][]rule, from schema.Member, r rule) {
		rules[from] = appendNew(rules[from], r)
		inputs = append(inputs, from)
	}
	relation := p.schema.Member(m)
	for _, a := range relation.Allowed {
		r := rule{leads: m.Name, role: wholeAnswer, filter: tuple.Filter{
			ResourceType: m.Type, Relation: m.Name, SubjectType: a.Type, SubjectRelation: a.Relation, HasSubjectRelation: true,
		}}
		if a.Wildcard {
			p.wildcards[a.Type] = appendNew(p.wildcards[a.Type], r)
		} else {
			record(p.probes, schema.Member{Type: a.Type, Name: a.Relation}, r)
		}
	}
	if relation.Expr == nil {
		return inputs
	}
	narrowest := func(e *schema.Expr) int {
		return max(0, slices.IndexFunc(e.Args, func(arg *schema.Expr) bool { return !publicity.IsPublic(m.Type, arg) }))
	}
	operands(relation.Expr, wholeAnswer, narrowest, func(e *schema.Expr, r role) {
		switch e.Op {
		case schema.OpRef, schema.OpSelf:
			record(p.implies, schema.Member{Type: m.Type, Name: e.Name}, rule{leads: m.Name, role: r})
		default:
			for _, target := range p.schema.Targets(m.Type, e) {
				filter := tuple.Filter{ResourceType: m.Type, Relation: e.Name, SubjectType: target.Type}
				probe := rule{filter: filter, leads: m.Name, role: r, arrow: operand{e.Name, e.Target}}
				left := p.schema.Member(schema.Member{Type: m.Type, Name: e.Name})
				if !slices.ContainsFunc(left.Allowed, func(a schema.Allowed) bool { return a.Relation != "" || a.Wildcard }) {
					probe.from = target.Name
				}
				record(p.probes, target, probe)
			}
		}
	})
	return inputs
}

// appendNew drops the repeats that forms differing only in caveat or expiry would give.
func appendNew(rules []rule, r rule) []rule {
	if slices.Contains(rules[max(0, len(rules)-8):], r) {
		return rules
	}
	return append(rules, r)
}

// meetsWalk reports whether a check of m can come to a userset that the walk goes on from.
func (p *plan) meetsWalk(m schema.Member) bool {
	if _, known := p.meets[m]; !known {
		isWalked := func(source schema.Member) bool { return p.probes[source] != nil }
		p.meets[m] = isWalked(m) || slices.ContainsFunc(p.schema.Sources(m), isWalked)
	}
	return p.meets[m]
}

// mayTurnBack reports whether a check may go down a hierarchy as well as up, as through parent and child. That takes two
// relations from a type to itself, or a cycle of types.
func (p *plan) mayTurnBack() bool {
	loops := map[string]string{}
	// leadsTo holds the types that each other type's usersets lead to, and inputs counts the ways into each.
	leadsTo, inputs := map[string][]string{}, map[string]int{}
	for from, probes := range p.probes {
		for _, probe := range probes {
			switch to := probe.filter.ResourceType; {
			case from.Name == "":
			case from.Type != to:
				leadsTo[from.Type] = append(leadsTo[from.Type], to)
				inputs[to]++
			case loops[to] != "" && loops[to] != probe.filter.Relation:
				return true
			default:
				loops[to] = probe.filter.Relation
			}
		}
	}
	sources := slices.DeleteFunc(slices.Collect(maps.Keys(leadsTo)), func(name string) bool { return inputs[name] > 0 })
	for ; len(sources) > 0; sources = sources[1:] {
		for _, to := range leadsTo[sources[0]] {
			if inputs[to]--; inputs[to] == 0 {
				delete(inputs, to)
				sources = append(sources, to)
			}
		}
	}
	return len(inputs) > 0
}

// closure returns m and the permissions of the same object that it leads to, each with its best role.
func (p *plan) closure(m schema.Member) []rule {
	found, known := p.closures[m]
	if known {
		return found
	}
	found = []rule{{leads: m.Name, role: wholeAnswer}}
	roles := map[string]role{m.Name: wholeAnswer}
	for i := 0; i < len(found); i++ {
		for _, r := range p.implies[schema.Member{Type: m.Type, Name: found[i].leads}] {
			if r.role &= found[i].role; r.role&^roles[r.leads] != 0 {
				roles[r.leads] |= r.role
				found = append(found, r)
			}
		}
	}
	found = slices.DeleteFunc(found, func(r rule) bool {
		member := schema.Member{Type: m.Type, Name: r.leads}
		return r.role != roles[r.leads] || (member != p.goal && p.probes[member] == nil)
	})
	if p.closureRules > maxClosureRules {
		clear(p.closures)
		p.closureRules = 0
	}
	p.closures[m] = found
	p.closureRules += cap(found)
	return found
}
