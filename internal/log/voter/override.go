package voter

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter/lapse"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/log/voter/watermark"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// OverrideDelay is how long any watermark lasts at most, even if its machine's clock runs 6% slow.
	OverrideDelay = watermark.Life + time.Second
	// replacementDelay is likewise the longest pause after which a voter still counts.
	replacementDelay = lapse.Time + 3*time.Second
)

// Override lets the voters that answer start without those that do not, and waits until the log commits.
//
// Those that do not answer may never hear that a voter was replaced, and would go on with its old process if that resumed.
// So the override first waits until any such process that is stopped or paused no longer counts.
func (a Admin) Override(ctx context.Context, acceptLoss bool) (leader Status, err error) {
	voters, err := a.outwaitEarlierProcesses(ctx, acceptLoss)
	if err != nil {
		return leader, err
	}
	for _, s := range voters {
		if _, err := adminCall[struct{}](ctx, a, s.Addr, overrideMethod, acceptLoss); err != nil {
			return leader, err
		}
	}
	if leader, err = a.awaitCommit(ctx); err == nil && acceptLoss {
		a.awaitTerm(ctx, leader)
	}
	return leader, err
}

// outwaitEarlierProcesses returns the voters to tell. A stranger's predecessor may only be paused,
// but is taken not to have run since the stranger started.
func (a Admin) outwaitEarlierProcesses(ctx context.Context, acceptLoss bool) ([]Status, error) {
	for waited := time.Duration(0); ; {
		voters, err := a.surveyForOverride(ctx, acceptLoss)
		left, why := OverrideDelay-waited, "a voter that has just stopped could still resume"
		for _, s := range voters {
			if longer := replacementDelay - max(waited, s.Uptime); s.Stranger && longer > left {
				left, why = longer, fmt.Sprintf("an earlier process of %s could still wake from a pause, and go on", s.Name)
			}
		}
		if err != nil || left <= 0 {
			return voters, err
		}
		if a.Waiting != nil {
			a.Waiting(fmt.Sprintf("for %.0f s, %s", left.Seconds(), why))
		}
		if waited += left; !pause.For(ctx, left) {
			return nil, context.Cause(ctx)
		}
	}
}

func (a Admin) surveyForOverride(ctx context.Context, acceptLoss bool) ([]Status, error) {
	voters := a.Survey(ctx)
	if len(voters) == 0 {
		return nil, a.errNoVoter()
	}
	if i := slices.IndexFunc(voters, func(s Status) bool { return s.Format < format.Oldest }); i >= 0 {
		return nil, fault.New(codes.FailedPrecondition, "", "voter %s runs a version that is too old for this command: upgrade it", voters[i].Name)
	}
	if !slices.ContainsFunc(voters, func(s Status) bool { return !s.Unfounded }) {
		return nil, fault.New(codes.FailedPrecondition, "", "%s", life.NewClusterAdvice)
	}
	return toOverride(voters, acceptLoss)
}

// Found is Override for a cluster's first start.
func (a Admin) Found(ctx context.Context) (leader Status, err error) {
	voters := a.Survey(ctx)
	if len(voters) == 0 {
		return leader, a.errNoVoter()
	}
	if i := slices.IndexFunc(voters, Status.hasData); i >= 0 {
		return leader, fault.New(codes.FailedPrecondition, "", "voter %s has data, so this is no new cluster: leave out --new-cluster", voters[i].Name)
	}
	if voters, err = toOverride(voters, false); err != nil {
		return leader, err
	}
	for _, s := range voters {
		if _, err := adminCall[struct{}](ctx, a, s.Addr, foundMethod, struct{}{}); err != nil {
			return leader, err
		}
	}
	return a.awaitCommit(ctx)
}

func (s Status) hasData() bool { return recovery.Founding.Before(s.Testimony.Last) }

// toOverride returns the voters that must be told, in order. Those that hear no majority are left out, as if they were down.
func toOverride(voters []Status, acceptLoss bool) ([]Status, error) {
	told := slices.DeleteFunc(slices.Clone(voters), func(s Status) bool { return s.Outnumbered })
	if err := checkInTouch(voters, told, acceptLoss); err != nil {
		return nil, err
	}
	if len(told) == 0 {
		return voters, nil // The first says what is missing.
	}
	rank := func(s Status) int {
		if s.Recovering {
			return 1
		}
		return 0
	}
	// Those that vote already hear first, so that whichever comes to lead knows of a loss.
	slices.SortStableFunc(told, func(a, b Status) int { return cmp.Compare(rank(a), rank(b)) })
	return told, nil
}

// checkInTouch fails if an override would pass over a voter with data, which either the command or the others cannot reach.
func checkInTouch(voters, told []Status, acceptLoss bool) error {
	answers := func(p Peer) bool { return slices.ContainsFunc(voters, func(s Status) bool { return s.Name == p.Name }) }
	holder := slices.IndexFunc(voters, Status.hasData)
	for _, s := range told {
		if s.Unfounded && holder >= 0 {
			return fmt.Errorf("voter %s has data, but %s is empty and has not heard from it: let them reach each other, and run this again", voters[holder].Name, s.Name)
		}
		for _, p := range s.Peers {
			if acceptLoss && p.Healthy && !answers(p) {
				return fmt.Errorf("voter %s is up and must hear of the loss, but does not answer at %s: run this where it can be reached", p.Name, p.Addr)
			}
		}
	}
	for _, s := range voters {
		members := slices.DeleteFunc(slices.Clone(s.Peers), func(p Peer) bool { return !p.Votes() })
		silent := slices.DeleteFunc(slices.Clone(members), answers)
		cutOff := s.Outnumbered && s.Impairment != Absent && 2*len(silent) < len(members)
		if needed := len(told) == 0 || (acceptLoss && s.hasData()); cutOff && needed {
			return fmt.Errorf("most voters run, but %s does not hear from them: let them reach each other, and run this again", s.Name)
		}
	}
	return nil
}

// awaitCommit returns a leader that has been seen to commit. One that needs a hung disk leads, and commits nothing.
func (a Admin) awaitCommit(ctx context.Context) (Status, error) {
	first, err := a.awaitLeader(ctx)
	leader := first
	for began := time.Now(); err == nil && leader.Revision <= first.Revision; leader, err = a.awaitLeader(ctx) {
		if time.Since(began) > adminWait {
			return leader, fmt.Errorf("%s leads, but the log commits nothing: `pemba status` says which voter it waits for", leader.Name)
		}
		pause.For(ctx, adminPause)
	}
	return leader, err
}

// awaitTerm waits a while for the members that answer to apply a leader's first batch, which renames the history after a loss.
// Nodes are restarted next, and should hear the new name first.
func (a Admin) awaitTerm(ctx context.Context, leader Status) {
	behind := func(s Status) bool {
		member := slices.ContainsFunc(leader.Peers, func(p Peer) bool { return p.Name == s.Name })
		return member && s.BatchTerm < leader.Testimony.Term
	}
	for began := time.Now(); time.Since(began) < adminWait && slices.ContainsFunc(a.Survey(ctx), behind); {
		time.Sleep(adminPause)
	}
}
