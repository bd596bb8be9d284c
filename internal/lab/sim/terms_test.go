package sim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// TestTermSeeds copies all disks at a random moment around a change of leader, under writes, and later puts them back.
// Every token that was ever given out must then either name its own write, or be refused as lost.
func TestTermSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSeed(t, fmt.Sprint(seed), seed, func(t *testing.T) {
			r := &rollbacks{world: &world{T: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), began: time.Now()}}
			r.run()
		})
	}
}

// rollbacks is a simulation in which the whole cluster goes back in time.
type rollbacks struct {
	*world

	mu    sync.Mutex // guards the fields below while there are writers
	rows  int
	saved []*savedRow
}

// savedRow is an acknowledged write of a row that no other write touches.
type savedRow struct {
	row   string
	token *v1.ZedToken
	fate  rowFate
}

type rowFate int

const (
	// rowInDoubt was acknowledged after the copy, which may hold it all the same.
	rowInDoubt rowFate = iota
	rowKept
	rowLost
)

func (r *rollbacks) start() {
	r.Cluster = testcluster.Start(r.T, testcluster.Options{Regions: pick(r.random, 3, 3, 5), Delays: true, MemoryBytes: 4 << 20, LogLevel: slog.Level(*logLevel)})
	for _, p := range r.Nodes {
		r.clients = append(r.clients, p.Client())
	}
	r.clients[0].MustWriteSchema(testcluster.LedgerSchema)
}

func (r *rollbacks) putBack() {
	var copies []*vfs.MemFS
	r.whileWriting(func() { copies = r.copyAroundElection() })
	r.CrashAll()
	r.note("every disk is put back")
	for i, p := range r.Processes() {
		p.Disk = copies[i]
		p.Start()
	}
	r.AwaitServing()
	r.judgeTokens()
}

func (r *rollbacks) run() {
	r.start()
	for range 3 {
		r.putBack()
	}
	r.whileWriting(func() { time.Sleep(5 * time.Second) }) // The last revisions that were lost are used again.
	r.keepSaved()
	r.judgeTokens()
}

// whileWriting sends writes to all nodes, each without waiting for the last, so that a leader always has some in flight.
func (r *rollbacks) whileWriting(do func()) {
	ctx, stop := context.WithCancel(r.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for _, c := range r.clients {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		writers.Go(func() {
			for ctx.Err() == nil {
				writers.Go(func() { r.writeRow(ctx, c) })
				time.Sleep(between(random, 0, 150*time.Millisecond))
			}
		})
	}
	do()
}

func (r *rollbacks) writeRow(ctx context.Context, c *testcluster.Client) {
	r.mu.Lock()
	r.rows++
	row := fmt.Sprintf("doc:%d#viewer@user:ana", r.rows)
	r.mu.Unlock()
	if token, err := c.Write(ctx, testcluster.Touch(row)); err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.saved = append(r.saved, &savedRow{row: row, token: token})
	}
}

// copyAroundElection deposes the leader, and returns the disks as they were at some moment before, during or after that.
func (r *rollbacks) copyAroundElection() (copies []*vfs.MemFS) {
	const faultAt, healAt, endAt = time.Second, 4 * time.Second, 6 * time.Second
	type step struct {
		at time.Duration
		do func()
	}
	var heal func()
	copyAt := pick(r.random, between(r.random, 0, endAt), between(r.random, faultAt, faultAt+time.Second))
	steps := []step{
		{faultAt, func() { heal = r.deposeLeader() }},
		{healAt, func() { heal() }},
		{copyAt, func() { copies = r.copyAllDisks() }},
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	began := time.Now()
	for _, s := range steps {
		time.Sleep(s.at - time.Since(began))
		s.do()
	}
	time.Sleep(endAt - time.Since(began))
	return copies
}

func (r *rollbacks) deposeLeader() (heal func()) {
	var index int
	r.Await("a leader", func() bool {
		index = slices.IndexFunc(r.Voters, func(p *testcluster.Process) bool { return p.Voter.Log.Status().Leader == p.Name })
		return index >= 0
	})
	leader, how := r.Voters[index], pick(r.random, "is cut off", "is cut off", "crashes", "stops")
	r.note("the leader %s %s", leader.Name, how)
	switch how {
	case "crashes":
		leader.Crash()
	case "stops":
		leader.Stop()
	default:
		return r.isolate(r.regionsOf(leader))
	}
	return leader.Start
}

func (r *rollbacks) copyAllDisks() (copies []*vfs.MemFS) {
	synctest.Wait() // Nothing else runs until this goroutine sleeps, so the copies are of one instant.
	r.note("every disk is copied")
	r.keepSaved()
	for _, p := range r.Processes() {
		copies = append(copies, p.CopyDisk())
	}
	return copies
}

// keepSaved notes that no write which has been acknowledged in this history may be lost.
func (r *rollbacks) keepSaved() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.saved {
		s.fate = cmp.Or(s.fate, rowKept)
	}
}

// judgeTokens tries every token. Of those in doubt, the log may have kept only the first few.
func (r *rollbacks) judgeTokens() {
	slices.SortFunc(r.saved, func(a, b *savedRow) int {
		return cmp.Compare(testcluster.Revision(a.token), testcluster.Revision(b.token))
	})
	pastCopy, count := false, map[rowFate]int{}
	for i, found := range r.findFates() {
		s := r.saved[i]
		revision := testcluster.Revision(s.token)
		switch {
		case s.fate == rowKept && found == rowLost:
			r.Fatalf("the token of %s, which was kept at revision %d, is refused", s.row, revision)
		case s.fate == rowLost && found == rowKept:
			r.Fatalf("the token of %s, which was lost at revision %d, passes again", s.row, revision)
		case s.fate == rowInDoubt && found == rowKept && pastCopy:
			r.Fatalf("the token of %s at revision %d passes, though an earlier write was lost", s.row, revision)
		case s.fate == rowInDoubt:
			s.fate, pastCopy = found, found == rowLost
		}
		count[found]++
	}
	r.note("%d tokens pass, and %d are refused", count[rowKept], count[rowLost])
	if len(r.saved) == 0 {
		r.Fatal("no write was acknowledged")
	}
}

// findFates sends all the tokens at once, each to any node, since a refusal takes a trip to a quorum.
func (r *rollbacks) findFates() []rowFate {
	fates := make([]rowFate, len(r.saved))
	var checkers sync.WaitGroup
	for i, s := range r.saved {
		c := pick(r.random, r.clients...)
		checkers.Go(func() { fates[i] = r.fateOf(s, c) })
	}
	if checkers.Wait(); r.Failed() {
		r.FailNow()
	}
	return fates
}

// fateOf fails if a token passes for a snapshot that lacks its write.
func (r *rollbacks) fateOf(s *savedRow, c *testcluster.Client) rowFate {
	row := tuple.MustParse(s.row)
	q := reference.Query{Resource: row.Resource, Permission: row.Relation, Subject: row.Subject}
	result, _, err := c.Check(r.Context(), wire.Exactly(s.token), q, grpc.WaitForReady(true))
	if status.Code(err) == codes.InvalidArgument && strings.Contains(err.Error(), "writes that were lost") {
		return rowLost
	}
	if err != nil || result.Answer != reference.Yes {
		r.Errorf("%s was written at revision %d, but a check with its token gave %v, %v", s.row, testcluster.Revision(s.token), result.Answer, err)
	}
	return rowKept
}
