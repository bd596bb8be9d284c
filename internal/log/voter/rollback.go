package voter

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/platform/pause"
)

// staleTime is for how long after a commit a node may answer without having heard of it.
const staleTime = 5 * time.Second

// fork has the leader begin an epoch that clients do not follow until it is promoted, and waits for its commit.
func (v *Voter) fork(ctx context.Context) error {
	before, err := v.await(ctx, func(c *core, w waiter) {
		refusal := c.ask(life.AskedToFork{})
		if refusal == nil && !c.leads() {
			refusal = fault.Unavailable("voter %s has just lost the lead", c.self.Name)
		}
		c.owesFork = c.owesFork || refusal == nil
		w.answer(c.machine.Revision, refusal)
	})
	for err == nil && len(new(v.Checkpoint()).Epochs().ForksAfter(before.Revision)) == 0 {
		if !pause.For(ctx, tickInterval) {
			err = ctx.Err()
		}
	}
	return err
}

// checkForked refuses a declaration that clients would not notice.
func (c *core) checkForked() error {
	epochs := c.machine.Epochs()
	if epochs == "" || len(epochs.ForksAfter(epochs.Last().First-1)) > 0 {
		return nil // Package life refuses the first case.
	}
	return fault.New(codes.FailedPrecondition, "", "the rollback is not declared, because the voters "+
		"restarted while this command ran, or it is of an earlier version: run it again, with the voters' program")
}

// noteRollback takes one round of the operator's declaration, and returns what the other voters must come to note.
func (v *Voter) noteRollback(ctx context.Context, round life.Rollback) (life.Declaration, error) {
	_, err := v.await(ctx, func(c *core, w waiter) {
		refusal := c.checkForked()
		if refusal == nil {
			refusal = c.ask(round)
		}
		c.publishAwareness()
		w.answer(0, refusal)
	})
	return v.awareness.Load().Declaration, err
}

// Rollback declares that the running log was put back from a copy on purpose. It succeeds only once every member has
// that on disk, and also that all the others have. Package life says why.
//
// The log has forked by then, and no node answers under the cluster's earlier ID. An earlier fork
// does not count, since clients may have followed it, or a promotion of it, before the copy was made.
func (a Admin) Rollback(ctx context.Context) error {
	forked, err := a.acceptCopies(ctx)
	if err == nil && !forked {
		err = a.fork(ctx)
	}
	if err != nil {
		return err
	}
	noted, err := a.declare(ctx, life.Rollback{})
	if err == nil {
		_, err = a.declare(ctx, life.Rollback{NotedByAll: noted.Rollback})
	}
	return err
}

// acceptCopies lets the voters go on that wait because most disks are copies. Beside a log that runs, they would begin a second.
// It reports whether there were any. They then go on with a fork.
func (a Admin) acceptCopies(ctx context.Context) (forked bool, _ error) {
	voters := a.Survey(ctx)
	copies := slices.DeleteFunc(slices.Clone(voters), func(s Status) bool { return !s.AmongCopies })
	if len(copies) == 0 {
		return false, nil
	}
	if i := slices.IndexFunc(voters, func(s Status) bool { return s.Leader != "" }); i >= 0 {
		return false, fmt.Errorf("voter %s belongs to a log that is running, and %s waits among copied disks and does not hear from it: "+
			"let them reach each other, or stop any voter whose disk is from after the copy", voters[i].Name, copies[0].Name)
	}
	listed := slices.Compact(slices.Sorted(slices.Values(a.Addrs)))
	silent := func(p Peer) bool {
		return !slices.ContainsFunc(voters, func(s Status) bool { return s.Name == p.Name })
	}
	if len(voters) < len(listed) || slices.ContainsFunc(copies, func(s Status) bool { return slices.ContainsFunc(s.Peers, silent) }) {
		return false, fmt.Errorf("voter %s waits among copied disks, and not every voter answers, so another may have gone on: start the rest, and run this again. "+
			"Take out of the config file any that was added since the copy and is stopped for good", copies[0].Name)
	}
	for _, s := range copies {
		if _, err := adminCall[struct{}](ctx, a, s.Addr, acceptCopyMethod, struct{}{}); err != nil {
			return false, err
		}
	}
	_, err := a.awaitCommit(ctx)
	return true, err
}

// fork is for a log that has resumed by itself, as it does from snapshots of whole volumes.
func (a Admin) fork(ctx context.Context) error {
	leader, err := a.awaitOnlyLeader(ctx)
	if err != nil {
		return err
	}
	switch _, err := callWithin[struct{}](ctx, adminWait, a.Endpoint, leader.Addr, forkMethod, struct{}{}); {
	case refused(err):
		return err
	case err != nil:
		return fmt.Errorf("the rollback is not declared, so proxies may still follow this cluster: "+
			"make sure that %s runs this version, and run this again: %w", leader.Name, err)
	case !pause.For(ctx, staleTime):
		return context.Cause(ctx)
	}
	return nil
}

func (a Admin) awaitOnlyLeader(ctx context.Context) (Status, error) {
	leader, err := a.awaitLeader(ctx)
	if err != nil {
		return leader, err
	}
	for _, s := range a.Survey(ctx) {
		if s.Leader == s.Name && s.Name != leader.Name {
			return leader, fmt.Errorf("both %s and %s lead: stop any voter whose disk is from after the copy, and run this again", leader.Name, s.Name)
		}
	}
	return leader, nil
}

// declare gives one round to the leader, which passes it on, and waits for every member to note it.
func (a Admin) declare(ctx context.Context, round life.Rollback) (noted life.Declaration, _ error) {
	leader, err := a.awaitOnlyLeader(ctx)
	if err != nil {
		return noted, err
	}
	if noted, err = adminCall[life.Declaration](ctx, a, leader.Addr, rollbackMethod, round); err != nil {
		return noted, err
	}
	for began := time.Now(); ; {
		missing := yetToNote(noted, leader.Peers, a.Survey(ctx))
		if len(missing) == 0 {
			return noted, nil
		}
		if time.Since(began) > adminWait || !pause.For(ctx, adminPause) {
			return noted, fmt.Errorf("the rollback is not in force until it is noted by %s: keep any disk from after the copy stopped, "+
				"start or remove the voters that are missing, and run this again", strings.Join(missing, ", "))
		}
	}
}

// yetToNote names the members that are not known to have a declaration on disk.
func yetToNote(declared life.Declaration, members []Peer, answers []Status) (names []string) {
	for _, p := range members {
		if !slices.ContainsFunc(answers, func(s Status) bool { return s.Name == p.Name && s.Declared == declared }) {
			names = append(names, p.Name)
		}
	}
	return names
}
