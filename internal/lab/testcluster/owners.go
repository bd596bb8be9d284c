package testcluster

import "quillhouse.example/pemba/internal/model/tuple"

// Owns reports whether a running node serves an object's slot.
func (p *Process) Owns(object tuple.Object) bool {
	served := p.Node.Replica.Routes().Served()
	return served.Has(p.Node.Replica.Cluster().Of(object).Slot())
}

// AnsweredByOwnersOf returns how many checks an object's running owners have answered.
func (c *Cluster) AnsweredByOwnersOf(object tuple.Object) (checks uint64) {
	for _, p := range c.Nodes {
		if p.Running() && p.Owns(object) {
			checks += p.Answered()
		}
	}
	return checks
}

// Answered returns how many checks a running node has answered.
func (p *Process) Answered() (checks uint64) {
	for _, n := range p.Node.Meter.Totals().ByRounds {
		checks += n
	}
	return checks
}
