package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// The calls that an operator's commands make on a voter.
const (
	statusMethod        = "voter.status"
	changeMembersMethod = "voter.reseat"
	overrideMethod      = "voter.overrideAfterLapse"
	foundMethod         = "voter.found"
	rollbackMethod      = "voter.rollback"
	forkMethod          = "voter.fork"
	acceptCopyMethod    = "voter.acceptCopy"
	clockMethod         = "voter.acceptClock"
	acceptPauseMethod   = "voter.acceptPause"
	skipCopyMethod      = "voter.skipCopy"
)

const (
	adminTimeout = 2 * time.Second
	adminPause   = 250 * time.Millisecond
	adminWait    = 15 * time.Second
)

// FetchStatus returns the Status of the voter at a mesh address.
func FetchStatus(ctx context.Context, e *mesh.Endpoint, addr string) (Status, error) {
	return mesh.Call[struct{}, Status](ctx, e, addr, statusMethod, struct{}{})
}

func (v *Voter) handleAdmin(e *mesh.Endpoint) {
	run := func(ctx context.Context, step func(*core) error) (struct{}, error) {
		_, err := v.await(ctx, func(c *core, w waiter) { w.answer(0, step(c)) })
		return struct{}{}, err
	}
	mesh.Handle(e, statusMethod, func(context.Context, struct{}) (Status, error) { return v.Status(), nil })
	mesh.Handle(e, moveMethod, func(ctx context.Context, former []string) (struct{}, error) {
		return run(ctx, func(c *core) error { return c.ask(life.Move{Former: former}) })
	})
	mesh.Handle(e, rollbackMethod, v.noteRollback)
	mesh.Handle(e, forkMethod, func(ctx context.Context, _ struct{}) (struct{}, error) { return struct{}{}, v.fork(ctx) })
	mesh.Handle(e, acceptCopyMethod, func(ctx context.Context, _ struct{}) (struct{}, error) {
		return run(ctx, func(c *core) error { return c.ask(life.AcceptCopy{}) })
	})
	mesh.Handle(e, skipCopyMethod, func(context.Context, struct{}) (string, error) { return v.skipCopy() })
	mesh.Handle(e, clockMethod, func(ctx context.Context, _ struct{}) (Offset, error) { return v.AcceptClock(ctx) })
	mesh.Handle(e, acceptPauseMethod, func(ctx context.Context, _ struct{}) (struct{}, error) {
		return run(ctx, func(c *core) error { c.clock.setStopped(false); return nil })
	})
	mesh.Handle(e, changeMembersMethod, func(ctx context.Context, r MemberChange) (struct{}, error) {
		return run(ctx, func(c *core) error { return c.changeMembers(r) })
	})
	mesh.Handle(e, foundMethod, func(ctx context.Context, _ struct{}) (struct{}, error) {
		return run(ctx, func(c *core) error { return c.ask(life.Override{NewCluster: true}) })
	})
	mesh.Handle(e, overrideMethod, func(ctx context.Context, acceptLoss bool) (struct{}, error) {
		return run(ctx, func(c *core) error { return c.ask(life.Override{AcceptLoss: acceptLoss}) })
	})
	mesh.Handle(e, "voter.override", func(context.Context, bool) (struct{}, error) { // Version 6's command calls this.
		return struct{}{}, fault.New(codes.FailedPrecondition, "", "this voter is of a later version: run the override with that version's program")
	})
}

// Admin operates a log from another process.
type Admin struct {
	Endpoint *mesh.Endpoint
	// Addrs are voters to start from. The rest are learned from any that answers.
	Addrs []string
	// Waiting, if set, is told each new reason for which a change of members or an override waits.
	Waiting func(obstacle string)
}

// Survey returns the status of each voter that answers within a few seconds.
func (a Admin) Survey(ctx context.Context) (found []Status) {
	asked := map[string]bool{}
	for next := a.Addrs; len(next) > 0; {
		answers := make([]Status, len(next))
		var calls sync.WaitGroup
		for i, addr := range next {
			if !asked[addr] {
				calls.Go(func() { answers[i], _ = adminCall[Status](ctx, a, addr, statusMethod, struct{}{}) })
			}
			asked[addr] = true
		}
		calls.Wait()
		next = nil
		for _, s := range answers {
			if s.Name != "" && !slices.ContainsFunc(found, func(known Status) bool { return known.Name == s.Name }) {
				found = append(found, s)
				for _, p := range s.Peers {
					next = append(next, p.Addr)
				}
			}
		}
	}
	return found
}

// ChangeMembers changes the members, and waits until that is complete. The log carries on with a change that it has
// begun even if this call ends.
func (a Admin) ChangeMembers(ctx context.Context, r MemberChange) error {
	if r == (MemberChange{}) {
		return errors.New("name the voter to remove")
	}
	if r.Add != nil {
		if err := a.awaitListening(ctx, *r.Add); err != nil {
			return err
		}
	}
	if err := a.checkOneCluster(ctx); err != nil {
		return err
	}
	var told string
	mayHaveBegun, hasJoined := false, false
	fail := func(err error) error {
		if mayHaveBegun {
			return fmt.Errorf("%w; the change was sent before that and may still take effect, so check `pemba status`", err)
		}
		return err
	}
	for first := true; ; first = false {
		leader, err := a.awaitLeader(ctx)
		if err != nil {
			return fail(err)
		}
		leaving := slices.ContainsFunc(leader.Peers, func(p Peer) bool { return p.Name == r.Remove })
		switch absent := first && !leaving && r.Remove != ""; {
		case absent && r.Add == nil:
			return fmt.Errorf("there is no voter named %s", r.Remove)
		case absent && !leader.MembersChanged:
			return fmt.Errorf("the log that %s leads has never had a voter named %s, so do not retire that one. If %s was started with no voter of "+
				"the old log in its list, it has founded another cluster: list both, and start it again with an empty disk", leader.Name, r.Remove, r.Add.Name)
		case absent && !slices.ContainsFunc(leader.Peers, func(p Peer) bool { return p.Name == r.Add.Name && p.Replaced == r.Remove }):
			return fault.New(codes.FailedPrecondition, "", "there is no voter named %s to replace, and %s is not known to have replaced one: "+
				"`pemba status` lists the voters", r.Remove, r.Add.Name)
		}
		added := r.Add == nil || slices.ContainsFunc(leader.Peers, func(p Peer) bool { return p.Name == r.Add.Name && !p.Learner })
		if added && !leaving {
			return nil
		}
		if leader.MembershipIndex > r.AsOf && r.Add != nil {
			isMember := slices.ContainsFunc(leader.Peers, func(p Peer) bool { return p.Name == r.Add.Name })
			if leftSince := !first && leader.LeftAt[r.Add.Name] > r.AsOf; leftSince || (hasJoined && !isMember) {
				return fault.New(codes.FailedPrecondition, "", "voter %s was removed while it was being added: if you still want it, run this again", r.Add.Name)
			}
			hasJoined, r.AsOf = isMember, leader.MembershipIndex
		}
		obstacle := leader.ChangeObstacle
		switch _, err := adminCall[struct{}](ctx, a, leader.Addr, changeMembersMethod, r); {
		case refused(err):
			return fail(err)
		case err != nil && fault.From(err).Code == codes.Aborted:
			obstacle = fault.From(err).Message
		default:
			mayHaveBegun = true
		}
		if obstacle != "" && obstacle != told && a.Waiting != nil {
			a.Waiting(obstacle)
			told = obstacle
		}
		if r.Add != nil && !hasJoined { // At a removal's pace, each could miss what the other does for ever.
			time.Sleep(tickInterval)
		} else {
			time.Sleep(adminPause)
		}
	}
}

// SkipCopy has a voter go on without the idempotency keys or the audit trail that it cannot copy. It says which.
func (a Admin) SkipCopy(ctx context.Context, name string) (outcome string, _ error) {
	voters := a.Survey(ctx)
	if len(voters) == 0 {
		return "", a.errNoVoter()
	}
	i := slices.IndexFunc(voters, func(s Status) bool { return s.Name == name })
	if i < 0 {
		return "", fmt.Errorf("no voter named %s answers; `pemba status` lists them", name)
	}
	return adminCall[string](ctx, a, voters[i].Addr, skipCopyMethod, struct{}{})
}

// AcceptRepeats has the voters go on without the idempotency keys that none of them has. One is told, and the others copy from it.
func (a Admin) AcceptRepeats(ctx context.Context) (outcome string, _ error) {
	voters := a.Survey(ctx)
	if len(voters) == 0 {
		return "", a.errNoVoter()
	}
	i := slices.IndexFunc(voters, func(s Status) bool { return s.KeysLost })
	if i < 0 {
		return "", fault.New(codes.FailedPrecondition, "", "no voter says that idempotency keys are lost, so nothing has changed; see `pemba status`")
	}
	_, err := adminCall[string](ctx, a, voters[i].Addr, skipCopyMethod, struct{}{})
	return "The log takes writes with a key again, once its voters have shared the keys that are left. The retry of an earlier write may be applied twice.", err
}

// AcceptClock has the log's time follow a step of a lone voter's clock, or has the clocks of
// voters that were paused count again. It says what has happened.
func (a Admin) AcceptClock(ctx context.Context) (outcome string, _ error) {
	leader, err := a.awaitLeader(ctx)
	if err != nil {
		return "", err
	}
	isOther := func(p Peer) bool { return !p.Learner && p.Name != leader.Name }
	if leader.Offset == Stopped && slices.ContainsFunc(leader.Peers, isOther) {
		return "The clocks of the voters that were paused count again.", a.acceptPauses(ctx)
	}
	switch step, err := adminCall[Offset](ctx, a, leader.Addr, clockMethod, struct{}{}); {
	case err != nil:
		return "", err
	case step == 0:
		return "The log's time agrees with the clock already, so nothing has changed.", nil
	case step < 0:
		return fmt.Sprintf("The voter's clock, which was set back by %s, now counts as right.", step), nil
	default:
		return fmt.Sprintf("The log's time has moved %s ahead, to the voter's clock.", step), nil
	}
}

func (a Admin) acceptPauses(ctx context.Context) error {
	for _, s := range a.Survey(ctx) {
		if s.Format < format.Level7 { // It never doubts its clock beside others.
			continue
		}
		if _, err := adminCall[struct{}](ctx, a, s.Addr, acceptPauseMethod, struct{}{}); err != nil {
			return err
		}
	}
	return nil
}

func (a Admin) checkOneCluster(ctx context.Context) error {
	if one, other, found := TwoClusters(a.Survey(ctx)); found {
		return fmt.Errorf("voters %s and %s have the data of different clusters: start the one that is new with an empty disk", one, other)
	}
	return nil
}

// TwoClusters names two of the voters that belong to different clusters, if any do.
func TwoClusters(voters []Status) (one, other string, found bool) {
	voters = slices.DeleteFunc(slices.Clone(voters), func(s Status) bool { return s.Cluster == [8]byte{} })
	for _, s := range voters {
		if s.Cluster != voters[0].Cluster {
			return voters[0].Name, s.Name, true
		}
	}
	return "", "", false
}

// awaitListening gives a voter that has only just been started the time to answer.
func (a Admin) awaitListening(ctx context.Context, m Member) error {
	for began, told := time.Now(), false; ; time.Sleep(adminPause) {
		s, err := adminCall[Status](ctx, a, m.Addr, statusMethod, struct{}{})
		switch {
		case err == nil && s.Name != m.Name:
			return fmt.Errorf("the voter at %s is %s, not %s", m.Addr, s.Name, m.Name)
		case err == nil:
			return nil
		case ctx.Err() != nil || time.Since(began) > adminWait:
			return fmt.Errorf("start voter %s first: %w", m.Name, err)
		case !told && a.Waiting != nil:
			told = true
			a.Waiting(fmt.Sprintf("voter %s does not answer at %s yet", m.Name, m.Addr))
		}
	}
}

func (a Admin) awaitLeader(ctx context.Context) (Status, error) {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(adminPause) {
		voters := a.Survey(ctx)
		if i := slices.IndexFunc(voters, func(s Status) bool { return s.Leader == s.Name }); i >= 0 {
			return voters[i], nil
		}
		if len(voters) == 0 && ctx.Err() == nil {
			return Status{}, a.errNoVoter()
		}
		if len(voters) > 0 && time.Since(began) > adminWait {
			return Status{}, fmt.Errorf("the log has no leader that answers: %s", voters[0].Problem)
		}
	}
	return Status{}, ctx.Err()
}

func (a Admin) errNoVoter() error {
	return fmt.Errorf("no voter answers at %s; check the addresses and the credentials", strings.Join(a.Addrs, ", "))
}

func refused(err error) bool { return err != nil && fault.From(err).Code == codes.FailedPrecondition }

func adminCall[Reply, Request any](ctx context.Context, a Admin, addr, method string, request Request) (Reply, error) {
	return callWithin[Reply](ctx, adminTimeout, a.Endpoint, addr, method, request)
}

func callWithin[Reply, Request any](ctx context.Context, limit time.Duration, e *mesh.Endpoint, addr, method string, request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return mesh.Call[Request, Reply](ctx, e, addr, method, request)
}
