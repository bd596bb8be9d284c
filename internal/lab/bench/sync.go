package bench

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	// Each write of a directory sync makes a group of groupMembers, and each user is in userGroups of those.
	groupMembers, userGroups = 100, 10
	// syncTimeout is long, since the latencies show a write that was slow.
	syncTimeout = time.Minute
	// About verifiedGroups are checked as soon as they are saved, and as many are read back after the run.
	verifiedGroups = 1500
)

// directorySync sends large writes at a fixed rate, beside a run's own traffic and in its measured seconds.
// Its objects are all new, so the run's verifier need only know which revisions it took.
type directorySync struct {
	target *target.Target
	log    *follower
	// name keeps its objects apart from those of other runs.
	name uint32
	// writes has one for each group. Each is set by the goroutine that sends it.
	writes []syncWrite

	mu     sync.Mutex // guards result
	result verify.Result
}

type syncWrite struct {
	// saved is zero if the write failed.
	saved history.Snapshot
	took  time.Duration
}

func newDirectorySync(t *target.Target, log *follower, s report.Settings) *directorySync {
	return &directorySync{target: t, log: log, name: rand.Uint32(), writes: make([]syncWrite, int(s.SyncRate)*s.Seconds/groupMembers)}
}

// object returns one whose id is as long as a UUID, and looks as random.
func (d *directorySync) object(typeName string, number int) tuple.Object {
	const spread, other = 0x9e3779b97f4a7c15, 0xc2b2ae3d27d4eb4f
	n := uint64(d.name)<<32 | uint64(number)
	return tuple.Object{Type: typeName, ID: fmt.Sprintf("dir-%016x%016x", n*spread, n*other)}
}

// membership returns a group's relationship to the user in one of its places, or to an outsider past the last.
func (d *directorySync) membership(group, place int) tuple.Key {
	users := max(len(d.writes)*groupMembers/userGroups, 2*groupMembers)
	user := d.object("user", (group*groupMembers+place)%users)
	return tuple.Key{Resource: d.object("group", group), Relation: "member", Subject: tuple.Subject{Object: user}}
}

func (d *directorySync) isSampled(group int) bool { return group%(len(d.writes)/verifiedGroups+1) == 0 }

// run returns once every write has ended.
func (d *directorySync) run(ctx context.Context, from time.Time, length time.Duration) {
	var writing sync.WaitGroup
	defer writing.Wait()
	for group := range d.writes {
		due := from.Add(length / time.Duration(len(d.writes)) * time.Duration(group))
		if !pause.For(ctx, time.Until(due)) {
			return
		}
		writing.Go(func() { d.write(ctx, group, due) })
	}
}

func (d *directorySync) anyNode() v1.PermissionsServiceClient {
	return v1.NewPermissionsServiceClient(d.target.Nodes[rand.IntN(len(d.target.Nodes))].Conn())
}

func (d *directorySync) write(ctx context.Context, group int, due time.Time) {
	ctx, cancel := context.WithDeadline(ctx, due.Add(syncTimeout))
	defer cancel()
	updates := make([]tuple.Update, groupMembers)
	for place := range updates {
		updates[place].Key = d.membership(group, place)
	}
	converted, _ := wire.Updates(updates) // It fails only for a condition's context.
	keyed := metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, cryptorand.Text())
	reply, err := d.anyNode().WriteRelationships(keyed, &v1.WriteRelationshipsRequest{Updates: converted})
	if err != nil {
		return
	}
	saved := target.SnapshotOf(reply.GetWrittenAt())
	d.writes[group] = syncWrite{saved, time.Since(due)}
	d.log.note([]history.Write{{Revision: saved.Revision}}, history.Snapshot{})
	if d.isSampled(group) {
		d.check(ctx, d.membership(group, rand.IntN(groupMembers)), reply.GetWrittenAt(), true)
		d.check(ctx, d.membership(group, groupMembers), reply.GetWrittenAt(), false)
	}
}

// check asks any node about a membership, with the token of its group's write.
func (d *directorySync) check(ctx context.Context, k tuple.Key, token *v1.ZedToken, want bool) {
	reply, err := d.anyNode().CheckPermission(ctx, &v1.CheckPermissionRequest{
		Consistency: wire.AtLeast(token), Resource: wire.Object(k.Resource), Permission: k.Relation, Subject: wire.Subject(k.Subject),
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		d.result.Undecided++
		return
	}
	d.result.Add(&verify.Result{Checks: map[string]int{"directory sync": 1}})
	if got := reply.GetPermissionship() == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION; got != want {
		d.result.Fail(verify.WrongAnswer, "a check of %v, with the token of its group's write, gave %v", k, got)
	}
}

// readBack compares some groups with their writes. One that failed may have been saved, but only whole.
func (d *directorySync) readBack(ctx context.Context) error {
	if len(d.writes) == 0 {
		return nil
	}
	head, err := d.target.Head(ctx, d.target.Nodes...)
	if err != nil {
		return err
	}
	for _, w := range d.writes {
		head = slices.MaxFunc([]history.Snapshot{head, w.saved}, bySnapshot)
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(2 * len(d.target.Nodes))
	for group := range d.writes {
		if d.isSampled(group) {
			reading.Go(func() error { return d.readGroup(ctx, group, head) })
		}
	}
	return reading.Wait()
}

func (d *directorySync) readGroup(ctx context.Context, group int, at history.Snapshot) error {
	found, err := d.target.Subjects(ctx, d.object("group", group), at)
	if err != nil {
		return err
	}
	missing := 0
	for place := range groupMembers {
		if !slices.Contains(found, d.membership(group, place).Subject) {
			missing++
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.result.Reads += groupMembers
	switch {
	case len(found) == 0 && d.writes[group].saved.Token != "":
		d.result.Fail(verify.LostWrite, "%v has no members", d.object("group", group))
	case len(found) > 0 && (missing > 0 || len(found) != groupMembers):
		d.result.Fail(verify.BadWrite, "%v has %d members, and lacks %d", d.object("group", group), len(found), missing)
	}
	return nil
}

// summary returns nil if there were no writes.
func (d *directorySync) summary(seconds int) *report.Synced {
	if len(d.writes) == 0 {
		return nil
	}
	var took []time.Duration
	for _, w := range d.writes {
		if w.saved.Token != "" {
			took = append(took, w.took)
		}
	}
	slices.Sort(took)
	s := &report.Synced{UpdatesPerSecond: len(took) * groupMembers / seconds, Failed: len(d.writes) - len(took)}
	if len(took) > 0 {
		s.P50Millis, s.P99Millis = took[len(took)/2].Milliseconds(), took[len(took)*99/100].Milliseconds()
	}
	return s
}
