package write

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// call is a Caller that remembers what it is told.
type call struct {
	forbidden error
	receipt   change.Receipt
	err       error
}

func (*call) Until() tuple.Time  { return 0 }
func (*call) KeyName() string    { return "app" }
func (*call) Abandoned() bool    { return false }
func (c *call) Permitted() error { return c.forbidden }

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
	w.head.Format = format.Newest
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
