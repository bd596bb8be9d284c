package change

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Need ranks proposals for a disk that is nearly full, which refuses the lowest first. Its values cross the mesh.
type Need uint8

// The needs.
const (
	// Adding is that of a proposal that adds relationships.
	Adding Need = iota
	// Ordinary is that of all the rest, such as a schema, or the deletion of a relationship that may never have existed.
	Ordinary
	// Revoking is that of a proposal that only deletes, and shows that some of what it deletes exists.
	Revoking
	// Essential is that of a placement, which is how nodes with more room are brought in.
	Essential
)

// Need returns the proposal's.
func (p *Proposal) Need() Need {
	switch {
	case p.Kind == Placement:
		return Essential
	case p.IsRenewal(): // It may be a revocation's, and the proposal that it is for is judged by itself.
		return Revoking
	case p.Kind == Import, slices.ContainsFunc(p.Updates, func(u tuple.Update) bool { return !u.Delete }):
		return Adding
	case len(p.Updates) > 0 && p.Filter != nil: // Its updates are the filter's matches.
		return Revoking
	case len(p.Updates) > 0 && slices.ContainsFunc(p.Cleared, func(f tuple.Filter) bool { return f.Matches(p.Updates[len(p.Updates)-1].Key) }):
		return Revoking
	case len(p.Present) > 0 && slices.ContainsFunc(p.Updates, func(u tuple.Update) bool { return u.Key == p.Present[len(p.Present)-1] }):
		return Revoking
	}
	return Ordinary
}
