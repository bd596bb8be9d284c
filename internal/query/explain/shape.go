package explain

import (
	"cmp"
	"slices"
)

const (
	// maxDepth keeps a trace within the 100 nested messages that protobuf's libraries for Python, Java and C++ will read.
	// Each step takes two.
	maxDepth = 40
	// Past the first shownSteps, only steps that lead to one that decides are shown. Past maxSteps, only one of those under each.
	shownSteps = 64
	maxSteps   = 128
)

// shape cuts a trace down to what a person and a client can read, and keeps the steps that decide.
func shape(root *Step) {
	root.measure()
	shown := 1
	for depth, level := 1, []*Step{root}; len(level) > 0; depth++ {
		var next []*Step
		for _, step := range level {
			if depth == maxDepth/2 {
				step.skipTo(maxDepth - depth - 1) // The gap counts as a step.
			}
			farthest := step.farthest()
			step.Parts = slices.DeleteFunc(step.Parts, func(part *Step) bool {
				kept := shown < shownSteps && depth < maxDepth-1
				if part.reach > 0 {
					kept = shown < maxSteps || part == farthest
				}
				if kept {
					shown++
				} else if part.Set.Object != step.Set.Object || part.reach > 0 || part.Cut || len(part.Parts) > 0 {
					step.Cut = true // Of any other part, the step's reason says all.
				}
				return !kept
			})
			// A part with none of its own comes first, or a long chain would part it from its step.
			slices.SortStableFunc(step.Parts, func(a, b *Step) int { return min(len(a.Parts), 1) - min(len(b.Parts), 1) })
			next = append(next, step.Parts...)
		}
		level = next
	}
}

func (s *Step) measure() {
	if s.Verdict != No || (s.Relationship != nil && len(s.Parts) == 0) {
		s.reach = 1
	}
	for _, part := range s.Parts {
		if part.measure(); part.reach > 0 {
			s.reach = max(s.reach, part.reach+1)
		}
	}
}

func (s *Step) farthest() *Step {
	if len(s.Parts) == 0 {
		return nil
	}
	return slices.MaxFunc(s.Parts, func(a, b *Step) int { return cmp.Compare(a.reach, b.reach) })
}

// skipTo leaves out all but the end of the step's longest chain, so that no more than so many steps follow it.
func (s *Step) skipTo(room int) {
	next := s.farthest()
	if next == nil || next.reach <= room {
		return
	}
	for ; next.reach > room; next = next.farthest() {
		s.Skipped++
	}
	s.Parts = []*Step{next}
}
