package write

import (
	"errors"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

func TestWhatGoesByExpiryIsRefusedWhileTheTimeIsInDoubt(t *testing.T) {
	const (
		text    = "use expiration\ndefinition user {}\ndefinition doc {\n relation viewer: user | user with expiration\n relation banned: user with expiration\n}"
		granted = "doc:a#viewer@user:eve[expiration:2100-01-01T00:00:00Z]"
	)
	ctx, doubt := t.Context(), errors.New("in doubt")
	viewers, bans := tuple.Filter{ResourceType: "doc", Relation: "viewer"}, tuple.Filter{ResourceType: "doc", Relation: "banned"}
	write := func(line string, preconditions ...Precondition) func(*Writer) (any, error) {
		req := request(line)
		req.Preconditions = preconditions
		return func(w *Writer) (any, error) { return w.Write(ctx, req) }
	}
	for name, c := range map[string]struct {
		call func(*Writer) (any, error)
		want error
	}{
		"a match":    {write("doc:b#viewer@user:bo", Precondition{Filter: viewers, MustMatch: true}), doubt},
		"no match":   {write("doc:b#viewer@user:bo", Precondition{Filter: bans}), doubt},
		"a new row":  {write("+doc:b#viewer@user:bo"), nil},
		"a deletion": {func(w *Writer) (any, error) { return w.Delete(ctx, Deletion{Filter: viewers}) }, nil},
		"a new type": {func(w *Writer) (any, error) { return w.Schema(ctx, text+"\ndefinition team {}", IdempotencyKey{}) }, nil},
		"less expiry": {func(w *Writer) (any, error) {
			return w.Schema(ctx, strings.Replace(text, "banned: user with expiration", "banned: user", 1), IdempotencyKey{})
		}, doubt},
		"a permission": {func(w *Writer) (any, error) {
			require := func(*replica.Snapshot) ([]tuple.Filter, tuple.Time, error) { return []tuple.Filter{bans}, 0, nil }
			return w.Change(ctx, &Change{Request: request("doc:b#viewer@user:bo"), Require: require})
		}, doubt},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, text, granted)
			w.sequencer.DoubtTime(true)
			n := w.node()
			n.meanwhile = func() { n.timeDoubt = doubt } // The leader knows first.
			if _, err := c.call(n.writer); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
			if _, err := write("+" + granted)(n.writer); name != "a deletion" && !errors.Is(err, doubt) {
				t.Errorf("creating a row that may have expired gave %v", err)
			}
		})
	}
}

// lateCall may commit only before a time.
type lateCall struct {
	node  *node
	until tuple.Time
}

var errLate = errors.New("late")

func (lateCall) KeyName() string                             { return "" }
func (c lateCall) Until(*change.Proposal) tuple.Time         { return c.until }
func (lateCall) Leases(*change.Proposal) func() change.Lease { return nil }

func (c lateCall) Permitted() error {
	if c.node.Head().Time >= c.until {
		return errLate
	}
	return nil
}

func TestALateTryThatReadsIsRefusedWhileTheTimeIsInDoubt(t *testing.T) {
	const second = 1_000_000
	for left, want := range map[tuple.Time]error{-second: errLate, 50 * second: nil} {
		w := newWorld(t, "definition user {}\ndefinition doc {\n relation viewer: user\n}", "doc:a#viewer@user:eve")
		n := w.node()
		w.now += 4 * second // The node trails, and is still fresh.
		w.step(w.sequencer.Tick)
		w.sequencer.DoubtTime(true)
		n.timeDoubt, n.meanwhile = errors.New("in doubt"), func() { n.stale = w.latest() }
		req := request("doc:b#viewer@user:bo")
		req.Preconditions = []Precondition{{Filter: tuple.Filter{ResourceType: "doc", ResourceID: "b"}}}
		if _, err := n.writer.Write(change.WithAuthor(t.Context(), lateCall{n, w.now + left}), req); !errors.Is(err, want) {
			t.Errorf("with %d µs left, a try gave %v, want %v", left, err, want)
		}
	}
}
