package api

import (
	"cmp"
	"context"
	"math"
	"slices"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/query/check"
)

const (
	maxWatchedChecks = 100_000
	// watchedBytes is a check's memory without its strings and context, with the room that growing slices leave.
	watchedBytes = 640
)

// checkSpeed is how a check's last hurried try ended.
type checkSpeed uint8

const (
	quickCheck checkSpeed = iota
	costlyCheck
	waitingCheck
	checkSpeeds
)

type watchedCheck struct {
	check.Request
	index     uint32
	sizeBytes int32
	removed   bool
	speed     checkSpeed
	// round is the number of the last round that made it.
	round int
	// told stands for the last answer that was sent, and is empty before the first.
	told string
	// encodedContext is for the decision log.
	encodedContext string
}

// watchSet is the checks of one stream.
type watchSet struct {
	grant *budget.Grant
	// checks is in the order of their indexes.
	checks []watchedCheck
	// added counts all the checks that the stream has had, and live those that it has not removed.
	added, live int
}

func (s *watchSet) apply(ctx context.Context, edit *watchEdit) error {
	defer s.grant.Return(edit.sizeBytes)
	step := pace.Pacer(ctx)
	for _, index := range edit.remove {
		if step(); int(index) >= s.added {
			return invalidf("remove has the index %d, but earlier requests have added only %d checks", index, s.added)
		}
		i, found := slices.BinarySearchFunc(s.checks, index, func(c watchedCheck, index uint32) int { return cmp.Compare(c.index, index) })
		if found && !s.checks[i].removed {
			s.checks[i].removed = true
			s.live--
		}
	}
	if s.live += len(edit.checks); s.live > maxWatchedChecks {
		return tooManyWatched(s.live)
	}
	if s.added+len(edit.checks) > math.MaxInt32 {
		return fault.Unavailable("the stream has used all its indexes; open another")
	}
	for i := range edit.checks {
		edit.checks[i].index = uint32(s.added + i)
	}
	s.checks, s.added = append(s.checks, edit.checks...), s.added+len(edit.checks)
	return nil
}

// positions returns those of the live checks that pass a test, from one position on.
func (s *watchSet) positions(from int, passes func(*watchedCheck) bool) (positions []int32) {
	for i := from; i < len(s.checks); i++ {
		if c := &s.checks[i]; !c.removed && passes(c) {
			positions = append(positions, int32(i))
		}
	}
	return positions
}

// dropRemoved changes the positions of checks, so it is left until no round is under way.
func (s *watchSet) dropRemoved(ctx context.Context) {
	if s.live == len(s.checks) {
		return
	}
	step, kept, freedBytes := pace.Pacer(ctx), 0, 0
	for i := range s.checks {
		if i%checksPerStep == 0 {
			step()
		}
		if s.checks[i].removed {
			freedBytes += int(s.checks[i].sizeBytes)
			continue
		}
		s.checks[kept] = s.checks[i]
		kept++
	}
	s.checks = slices.Delete(s.checks, kept, len(s.checks))
	if kept < cap(s.checks)/2 {
		s.checks = slices.Clone(s.checks)
	}
	s.grant.Return(freedBytes)
}
