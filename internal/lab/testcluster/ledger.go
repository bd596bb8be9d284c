package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/storage/replica"
)

// LedgerSchema is the schema that a Ledger writes under.
const LedgerSchema = "definition user {}\ndefinition doc { relation viewer: user }"

// Ledger makes seeded writes to a cluster, and checks that the nodes store exactly those.
type Ledger struct {
	t      testing.TB
	client *Client
	random *rand.Rand

	mu        sync.Mutex // guards history and revisions
	history   *reference.History
	revisions []tuple.Revision
}

// NewLedger writes LedgerSchema, and returns a ledger that writes through the node.
func NewLedger(p *Process) *Ledger {
	l := &Ledger{t: p.cluster.t, client: p.Client(), random: rand.New(rand.NewPCG(1, 1)), history: reference.New()}
	l.client.MustWriteSchema(LedgerSchema)
	return l
}

// Write makes n writes, each of which sets and removes a few dozen relationships, and returns the last revision.
func (l *Ledger) Write(n int) (revision tuple.Revision) {
	l.t.Helper()
	for range n {
		var updates []tuple.Update
		for _, doc := range l.random.Perm(300)[:30] {
			t := tuple.MustParse(fmt.Sprintf("doc:%d#viewer@user:%d", doc, l.random.IntN(3)))
			updates = append(updates, tuple.Update{Tuple: t, Delete: l.random.IntN(3) == 0})
		}
		token, err := l.client.Write(l.t.Context(), updates)
		if err != nil {
			l.t.Errorf("write: %v", err)
			return revision
		}
		revision = l.record(token, updates)
	}
	return revision
}

// Import adds n relationships in one bulk import, and returns its revision.
func (l *Ledger) Import(n int) tuple.Revision {
	l.t.Helper()
	updates, request := make([]tuple.Update, n), &v1.ImportBulkRelationshipsRequest{}
	for i := range updates {
		updates[i].Tuple = tuple.MustParse(fmt.Sprintf("doc:%x#viewer@user:%d", l.random.Uint64(), i))
	}
	converted, err := wire.Updates(updates)
	for _, u := range converted {
		request.Relationships = append(request.Relationships, u.Relationship)
	}
	stream, openErr := l.client.ImportBulkRelationships(l.t.Context())
	if err = cmp.Or(err, openErr); err == nil {
		_ = stream.Send(request) // CloseAndRecv gives the cause of a failure.
		_, err = stream.CloseAndRecv()
	}
	if err != nil {
		l.t.Fatalf("import: %v", err)
	}
	return l.record(&v1.ZedToken{Token: stream.Trailer().Get("pemba-written-at")[0]}, updates)
}

func (l *Ledger) record(token *v1.ZedToken, updates []tuple.Update) tuple.Revision {
	l.mu.Lock()
	defer l.mu.Unlock()
	revision := Revision(token)
	l.history.Apply(revision, updates)
	l.revisions = append(l.revisions, revision)
	return revision
}

// Busy keeps writing, and verifying each write's snapshot on the given nodes, until stop is called.
func (l *Ledger) Busy(nodes ...*Process) (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var working sync.WaitGroup
	working.Go(func() {
		for i := 0; ctx.Err() == nil && !l.t.Failed(); i++ {
			l.VerifyAt(nodes[i%len(nodes)], l.Write(1))
			time.Sleep(200 * time.Millisecond)
		}
	})
	return func() {
		cancel()
		working.Wait()
	}
}

// Verify checks the first, a middle and the last write's snapshots on each node.
func (l *Ledger) Verify(nodes ...*Process) {
	l.t.Helper()
	l.mu.Lock()
	revisions := l.revisions
	l.mu.Unlock()
	for _, p := range nodes {
		for _, i := range []int{0, len(revisions) / 2, len(revisions) - 1} {
			l.VerifyAt(p, revisions[i])
		}
	}
}

// VerifyAt reads one snapshot through a node, by resource and by subject, and compares it with the writes.
func (l *Ledger) VerifyAt(p *Process, revision tuple.Revision) {
	l.t.Helper()
	snapshot, err := p.Node.Replica.At(l.t.Context(), revision)
	if err == nil {
		err = l.Compare(p, snapshot)
	}
	if err != nil {
		l.t.Errorf("%s at revision %d: %v", p.Name, revision, err)
	}
}

// Compare returns an error if the snapshot cannot be read through the node. A wrong result fails the test.
func (l *Ledger) Compare(p *Process, snapshot *replica.Snapshot) error {
	l.t.Helper()
	l.mu.Lock()
	all := l.history.Tuples(snapshot.Revision, snapshot.Time)
	l.mu.Unlock()
	for _, filter := range []tuple.Filter{{ResourceType: "doc"}, {SubjectType: "user", SubjectID: "1"}} {
		var got, want []string
		for _, t := range all {
			if filter.Matches(t.Key) {
				want = append(want, t.String())
			}
		}
		for more, cursor := true, replica.Cursor(""); more; more = cursor != "" {
			page, next, err := p.Node.Replica.Scan(l.t.Context(), snapshot, filter, cursor, 250)
			if err != nil {
				return err
			}
			for _, t := range page {
				got = append(got, t.String())
			}
			cursor = next
		}
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			l.t.Errorf("%s at revision %d: the %d relationships that match %+v are not the %d written",
				p.Name, snapshot.Revision, len(got), filter, len(want))
		}
	}
	return nil
}
