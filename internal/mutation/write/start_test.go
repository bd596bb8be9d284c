package write

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// call is a Caller that remembers what it is told.
type call struct {
	forbidden error
	receipt   change.Receipt
	err       error
}

func (*call) Until(*change.Proposal) tuple.Time           { return 0 }
func (*call) Leases(*change.Proposal) func() change.Lease { return nil }
func (*call) KeyName() string                             { return "app" }
func (*call) Abandoned() bool                             { return false }
func (c *call) Permitted() error                          { return c.forbidden }

func (c *call) Settle(receipt change.Receipt, err error) { c.receipt, c.err = receipt, err }

// start makes a request as the port does, and reports whether it did without Write.
func (n *node) start(req Request, c *call) (withoutWrite bool) {
	if must.Get(n.writer.Start(&req, time.Time{}, c)) && !req.NeedsWrite(c.err) {
		return true
	}
	c.receipt.Revision, c.err = n.writer.Write(change.WithAuthor(n.t.Context(), c), req)
	return false
}

func TestAStartedWriteHasItsAuthorAndItsKey(t *testing.T) {
	w := newWorld(t, testSchema)
	req, c := request(ana, "-"+bob), new(call)
	req.IdempotencyKey.Key = "once"
	if !w.node().start(req, c) || c.err != nil || w.records[c.receipt.Revision-1].Author != "app" {
		t.Fatalf("the call is %+v", c)
	}
	if again := must.Get(w.node().writer.Write(t.Context(), req)); again != c.receipt.Revision {
		t.Errorf("it was committed at %d, and again at %d", c.receipt.Revision, again)
	}
}

func TestAStartedWriteMeetsEveryGuard(t *testing.T) {
	refusal := errors.New("refused")
	for name, guard := range map[string]func(*node, *Request, *call){
		"a withdrawn key":                    func(_ *node, _ *Request, c *call) { c.forbidden = refusal },
		"a full disk":                        func(n *node, _ *Request, _ *call) { n.noRoom = refusal },
		"a full object, which is drawn once": func(n *node, _ *Request, _ *call) { n.overfull, n.picks = refusal, 1 },
		"the caller's own":                   func(_ *node, r *Request, _ *call) { r.Admit = func(*schema.Schema) error { return refusal } },
	} {
		n, req, c := newWorld(t, testSchema).node(), request(ana), new(call)
		guard(n, &req, c)
		if n.start(req, c); !errors.Is(c.err, refusal) || n.proposals > 0 {
			t.Errorf("%s: the write gave %v after %d proposals", name, c.err, n.proposals)
		}
	}
}

func TestStartLeavesWhatMustWaitOrBeRefused(t *testing.T) {
	guarded := request(ana)
	guarded.Preconditions = []Precondition{{Filter: owners}}
	for name, req := range map[string]Request{
		"a creation": request("+" + ana), "a precondition": guarded, "a look at the disk": request(ana),
		"two updates of one relationship": request(ana, ana), "an unknown relation": request("doc:plan#editor@user:ana"),
	} {
		n := newWorld(t, testSchema).node()
		n.mustLook = name == "a look at the disk"
		if must.Get(n.writer.Start(&req, time.Time{}, new(call))) || n.reads+n.syncs+n.proposals > 0 {
			t.Errorf("%s: there were %d reads, %d syncs and %d proposals", name, n.reads, n.syncs, n.proposals)
		}
	}
}

func TestAStartedWriteThatMeetsANewSchemaIsJudgedByItInOneMoreAttempt(t *testing.T) {
	for line, want := range map[string]struct {
		code      codes.Code
		proposals int
	}{bob: {codes.OK, 2}, atWork: {codes.InvalidArgument, 1}} {
		w := newWorld(t, testSchema)
		n, c := w.node(), new(call)
		must.Get(w.node().writer.Schema(t.Context(), withoutCaveat, IdempotencyKey{}))
		n.start(request(line), c)
		if wantCode(t, c.err, want.code); n.proposals != want.proposals {
			t.Errorf("%s took %d proposals", line, n.proposals)
		}
	}
}

func TestAKeysGraceCountsFromStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, testSchema)
		n, req, c := w.node(), request(bob), new(call)
		must.Get(w.node().writer.Schema(t.Context(), withoutCaveat, IdempotencyKey{}))
		req.IdempotencyKey.Key = "once"
		n.meanwhile = func() { time.Sleep(change.KeyGrace + time.Second) }
		n.start(req, c)
		wantCode(t, c.err, codes.Unavailable)
		time.Sleep(2 * change.KeyGrace) // Any inquiry ends.
	})
}

// sink is a node whose log takes proposals, and does nothing with them.
type sink struct{ *node }

func (sink) Submit(*change.Proposal, time.Time, change.Waiter) error { return nil }

func manyViewers(count int) (lines []string) {
	for i := range count {
		lines = append(lines, fmt.Sprint("doc:plan#viewer@user:u", i))
	}
	return lines
}

func TestStartingAKeyedWriteAllocatesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // Allocations are counted for the whole process, so no other test may run.
		n := newWorld(t, testSchema).node()
		writer, c := New(n, sink{n}), new(call)
		for _, updates := range []int{1, 9, 256} {
			req := request(manyViewers(updates)...)
			req.IdempotencyKey = IdempotencyKey{Client: "app", Key: "8e03978e-40d5-43e8-bc93-6894a57f9324"}
			allocations := testing.AllocsPerRun(100, func() {
				if !must.Get(writer.Start(&req, time.Time{}, c)) {
					t.Fatal("the write did not start")
				}
			})
			if allocations > 0 && !invariants.Enabled { // The race detector has pools drop some of their values.
				t.Errorf("a write of %d updates takes %v allocations", updates, allocations)
			}
		}
	})
}

func TestTheFirstRepeatedUpdateIsFoundAmongAnyNumber(t *testing.T) {
	random := rand.New(rand.NewPCG(71, 5))
	for _, count := range []int{2, 8, 9, 100, 256, 257, 1000} {
		updates := request(manyViewers(count)...).Updates
		if u := repeated(updates); u != nil {
			t.Errorf("%v is said to be repeated among %d distinct updates", u, count)
		}
		second := 1 + random.IntN(count-1)
		updates[second].Key, updates[second].Delete = updates[random.IntN(second)].Key, true
		updates[count-1].Key = updates[second].Key
		if u := repeated(updates); u != &updates[second] {
			t.Errorf("update %d of %d is repeated, and %v was found", second, count, u)
		}
	}
}

// The log stores both hashes, so a retry after an upgrade must have the same.
func TestTheHashesOfAKeyedWriteAreThoseOfItsFields(t *testing.T) {
	for _, updates := range []int{1, 1000, 2} {
		req := request(manyViewers(updates)...)
		fields := binary.AppendUvarint([]byte("\x05write"), uint64(updates))
		for _, u := range req.Updates {
			fields = tuple.AppendUpdate(fields, u)
		}
		key, digest := sha256.Sum256([]byte("\x03app\x04once")), sha256.Sum256(append(fields, 0, 0, 0))
		named := IdempotencyKey{Client: "app", Key: "once"}.of(req.describe)
		if named.Key != change.IdempotencyKey(key[:]) || named.Digest != [8]byte(digest[:]) {
			t.Errorf("a write of %d updates is named %x", updates, named)
		}
	}
}
