package sim

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// audit is a listing of the trail between two writes.
type audit struct {
	call
	first, last tuple.Revision
	entries     []trail.Entry
}

func callTrail(ctx context.Context, client *testcluster.Client, method string, request trail.Request) (entries []trail.Entry, _ error) {
	stream, err := client.Conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
	if err != nil {
		return nil, err
	}
	_ = stream.SendMsg(must.Get(loading.Encode(request))) // A failure shows in the reply.
	for {
		entry, err := loading.Receive[trail.Entry](stream.RecvMsg)
		if errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
}

func (w *world) auditSomething(random *rand.Rand, client *testcluster.Client) {
	first, last := w.record.token(random, pick(random, 5, 50, 1000)), w.record.token(random, pick(random, 1, 1000))
	if testcluster.Revision(first) > testcluster.Revision(last) {
		first, last = last, first
	}
	op := &audit{first: testcluster.Revision(first), last: testcluster.Revision(last)}
	w.timed(&op.call, client, callTimeout, func(ctx context.Context) (_ *v1.ZedToken, err error) {
		op.entries, err = callTrail(ctx, client, trail.ListMethod, trail.Request{First: first.GetToken(), Last: last.GetToken()})
		return nil, err
	})
	w.record.mu.Lock()
	defer w.record.mu.Unlock()
	w.record.audits = append(w.record.audits, op)
}

// verifyAudits requires a listing to have just the updates that the log has in its range, unless it shows a gap.
func (t *truth) verifyAudits() {
	whole := 0
	for _, op := range t.record.audits {
		if refusal(op.err) {
			continue
		}
		got, want, hasGap := map[tuple.Revision][]string{}, map[tuple.Revision][]string{}, false
		for _, r := range t.records[op.first : op.last+1] {
			for _, u := range r.Updates {
				if u.Delete {
					want[r.Revision] = append(want[r.Revision], "-"+u.Key.String())
				} else if r.Kind == change.Write {
					want[r.Revision] = append(want[r.Revision], u.Tuple.String())
				}
			}
		}
		for _, e := range op.entries {
			if e.Kind == trail.Gap {
				hasGap = true
				continue
			}
			at := testcluster.Revision(&v1.ZedToken{Token: e.Token})
			for _, row := range e.Deleted {
				got[at] = append(got[at], "-"+tuple.MustParse(row).Key.String())
			}
			for _, row := range e.Touched {
				got[at] = append(got[at], tuple.MustParse(row).String())
			}
		}
		if hasGap {
			maps.DeleteFunc(want, func(at tuple.Revision, _ []string) bool { return got[at] == nil })
		} else {
			whole++
		}
		same := func(a, b []string) bool {
			return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
		}
		if op.err != nil || !maps.EqualFunc(got, want, same) {
			t.Fatalf("the trail of revisions %d to %d at %s from %s to %s is %v (%v), and the log has %v",
				op.first, op.last, op.node, t.clock(op.sent), t.clock(op.done), got, op.err, want)
		}
	}
	if t.takesEveryWay {
		t.note("%d of %d listings of the trail were whole", whole, len(t.record.audits))
		if whole == 0 {
			t.Error("the listings of the trail showed nothing")
		}
	}
}
