package voter

import (
	"fmt"
	"slices"
	"strings"
)

// The log's time follows a majority of the voters' clocks, and can never go back. So a change of members waits while it
// could hand that majority to wrong clocks. A clock is right if it agrees with the time that the present voters keep.

// clockObstacle says which clocks keep the voters from becoming those of next, or returns "". At least half of their
// clocks must be seen to be right, and so must that of the newcomer, unless its name is empty.
func (c *core) clockObstacle(next membership, newcomer string) string {
	if _, off, known := c.logTime(); !known {
		return "the voters do not change until the leader has heard most of their clocks"
	} else if off == Disputed {
		return "the voters do not change while their clocks disagree: correct the clock that is wrong"
	} else if off.isFarBehind() {
		return "the voters do not change while " + off.Problem()
	}
	voters := slices.DeleteFunc(slices.Clone(next.List), func(s memberState) bool { return s.Learner })
	var problems []string
	for _, s := range voters {
		switch problem := c.clockProblem(s.Member); {
		case problem != "" && s.Name == newcomer:
			return fmt.Sprintf("voter %s gets no vote while %s", newcomer, problem)
		case problem != "":
			problems = append(problems, problem)
		}
	}
	if 2*len(problems) > len(voters) {
		return "after this change most of the voters' clocks could be wrong, since " + strings.Join(problems, ", and ")
	}
	return ""
}

// clockProblem says why a member's clock is not known to be right, or returns "".
func (c *core) clockProblem(m Member) string {
	own := c.clock.readClock()
	w, heard := witness{clock: estimate{own, own}}, true
	if m.ID() != c.id {
		w, heard = c.witnessOf(c.peers[m.ID()], own)
	}
	kept := c.clock.steadyTime()
	switch off := Offset(w.clock.bound(kept) - kept); {
	case !heard:
		return fmt.Sprintf("the clock of %s has not been heard", m.Name)
	case off > Offset(micros(agreeTime)):
		return fmt.Sprintf("the clock of %s is %s ahead of the log's time", m.Name, off)
	case off < -Offset(micros(agreeTime)):
		return fmt.Sprintf("the clock of %s is %s behind the log's time", m.Name, off)
	}
	return ""
}
