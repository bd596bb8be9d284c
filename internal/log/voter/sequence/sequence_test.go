package sequence

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// pipeline is a leader whose batches are applied some time after it makes them.
type pipeline struct {
	testing.TB
	machine   *Machine
	sequencer *Sequencer
	inFlight  [][]byte
	now       tuple.Time
	// elapsed is the time between batches by the leader's monotonic clock.
	elapsed time.Duration
}

func newPipeline(t testing.TB) *pipeline {
	m := NewMachine(State{})
	return &pipeline{TB: t, machine: m, sequencer: NewSequencer(m)}
}

func (l *pipeline) propose(proposals ...*change.Proposal) *Batch {
	l.sequencer.Begin(l.now, l.elapsed)
	for _, p := range proposals {
		l.lend(p, 0)
	}
	l.inFlight = append(l.inFlight, l.sequencer.Finish())
	return l.decode(l.inFlight[len(l.inFlight)-1])
}

// lend proposes from memory that it then wipes, as a leader reuses its own.
func (l *pipeline) lend(p *change.Proposal, sizeBytes int) {
	lent := *p
	lent.Updates = slices.Clone(p.Updates)
	prepared := Prepare(&lent)
	prepared.SizeBytes = sizeBytes
	l.sequencer.Propose(prepared)
	clear(lent.Updates)
	clear(prepared.touches)
	lent, *prepared = change.Proposal{}, Prepared{}
}

func (l *pipeline) decode(data []byte) *Batch {
	b, err := DecodeBatch(data)
	if err != nil {
		l.Fatal(err)
	}
	return b
}

func (l *pipeline) applyAllBut(n int) {
	for ; len(l.inFlight) > n; l.inFlight = l.inFlight[1:] {
		if _, err := l.machine.Apply(l.decode(l.inFlight[0])); err != nil {
			l.Fatal(err)
		}
	}
}

type generator struct{ *rand.Rand }

func (g generator) pick(options ...string) string { return options[g.IntN(len(options))] }

func (g generator) key() tuple.Key {
	return tuple.MustParse(fmt.Sprintf("%s:%s#%s@%s", g.pick("doc", "folder"), g.pick("a", "ab", "abc", "b", "c"),
		g.pick("viewer", "editor"), g.pick("user:ana", "user:bob", "group:x", "group:x#member"))).Key
}

func (g generator) filter() tuple.Filter {
	f := g.key().Filter()
	if g.IntN(2) == 0 {
		return f
	}
	for _, field := range []*string{&f.ResourceType, &f.ResourceID, &f.Relation, &f.SubjectType, &f.SubjectID} {
		*field = g.pick(*field, *field, "")
	}
	if f.HasSubjectRelation = g.IntN(2) == 0; f.ResourceID == "" {
		f.ResourceIDPrefix = g.pick("", "a", "ab")
	}
	return f
}

func (g generator) proposal(head tuple.Revision) *change.Proposal {
	p := &change.Proposal{ReadAt: head - tuple.Revision(g.IntN(int(min(head, 20))+1)), Body: change.Body{Kind: change.Write}}
	copy(p.ID[:], fmt.Sprint(g.Uint32(), g.Uint32()))
	switch g.IntN(5) {
	case 0:
		p.Reads = []tuple.Filter{g.filter()}
	case 1:
		p.Absent = []change.Absent{{Filter: g.filter()}}
	case 2:
		p.Absent = []change.Absent{{Filter: g.filter(), Variant: &change.Variant{Caveat: g.pick("", "c"), Expiring: g.IntN(2) == 0}}}
	case 3:
		p.Present = []tuple.Key{g.key()}
	}
	switch g.IntN(60) {
	case 0:
		p.Kind, p.Text = change.Schema, string(p.ID[:])
	case 1:
		p.Kind = change.Placement
	case 2, 3:
		p.Kind, p.Creates = change.Import, []uint64{change.Fingerprint(g.key()), change.Fingerprint(g.key())}
		slices.Sort(p.Creates)
	case 4:
		p.Kind = change.Import
	default:
		payload := tuple.Payload{Caveat: g.pick("", "c"), Expires: tuple.Time(g.IntN(2))}
		p.Updates = []tuple.Update{{Tuple: tuple.Tuple{Key: g.key(), Payload: payload}, Delete: g.IntN(3) == 0}}
	}
	return p
}

// falsifies is the rule of change.Proposal, stated plainly.
func falsifies(later, p *change.Proposal) bool {
	switch later.Kind {
	case change.Schema:
		return p.Kind != change.Placement
	case change.Placement:
		return p.Kind == change.Placement || p.Kind == change.Import
	case change.Import:
		filters := slices.Clone(p.Reads)
		for _, a := range p.Absent {
			filters = append(filters, a.Filter)
		}
		for _, k := range p.Present {
			filters = append(filters, k.Filter())
		}
		if len(later.Creates) == 0 || p.Kind == change.Import && len(p.Creates) == 0 {
			return len(filters) > 0 || p.Kind == change.Import
		}
		return slices.ContainsFunc(p.Creates, func(f uint64) bool { return slices.Contains(later.Creates, f) }) ||
			slices.ContainsFunc(filters, func(f tuple.Filter) bool {
				c := claimOf(f, anyEffect)
				return !c.exact || slices.Contains(later.Creates, c.fingerprint)
			})
	}
	u := later.Updates[0]
	return slices.Contains(p.Creates, change.Fingerprint(u.Key)) ||
		slices.ContainsFunc(p.Reads, func(f tuple.Filter) bool { return f.Matches(u.Key) }) ||
		slices.Contains(p.Present, u.Key) && (u.Delete || u.Expires != 0) ||
		slices.ContainsFunc(p.Absent, func(a change.Absent) bool {
			return a.Matches(u.Key) && !u.Delete && (a.Variant == nil || *a.Variant == change.Variant{Caveat: u.Caveat, Expiring: u.Expires != 0})
		})
}

func TestVerdictsMatchThePlainRule(t *testing.T) {
	for seed := range uint64(10) {
		g, l := generator{rand.New(rand.NewPCG(seed, 0))}, newPipeline(t)
		var log, sent []*change.Proposal
		var termStart tuple.Revision
		seen := map[change.Refusal]int{}
		for step := range 3000 {
			l.now += tuple.Time(g.IntN(400_000))
			l.applyAllBut(g.IntN(8))
			if g.IntN(100) == 0 { // A new leader, which never gets the batches in flight.
				l.inFlight, l.sequencer, log = nil, NewSequencer(l.machine), log[:l.machine.Revision]
				termStart = l.machine.Revision
			}
			p := g.proposal(l.machine.Revision)
			if len(sent) > 0 && g.IntN(5) == 0 {
				p = sent[len(sent)-1-g.IntN(min(len(sent), 600))]
			}
			if sent = append(sent, p); int(p.ReadAt) > len(log) {
				t.Fatal("a proposal read an uncommitted revision")
			}
			b := l.propose(p)
			want, earlier := []Verdict(nil), slices.Index(log, p)
			switch {
			case earlier >= 0 && (p.ReadAt >= b.Horizon || b.Verdicts[0].Refusal == 0):
				want = []Verdict{{ID: p.ID, Receipt: change.Receipt{Revision: tuple.Revision(earlier + 1)}}}
			case p.ReadAt < b.Horizon:
				want = []Verdict{{ID: p.ID, Refusal: change.ErrTooOld}}
			case p.ReadAt < termStart && (len(p.Reads)+len(p.Absent)+len(p.Present) > 0 || p.Kind == change.Import),
				slices.ContainsFunc(log[p.ReadAt:], func(later *change.Proposal) bool { return falsifies(later, p) }):
				want = []Verdict{{ID: p.ID, Refusal: change.ErrConflict}}
			default:
				log = append(log, p)
			}
			if !slices.Equal(b.Verdicts, want) || int(b.Last()) != len(log) {
				t.Fatalf("seed %d, step %d: %+v got %+v, want %+v", seed, step, p, b.Verdicts, want)
			}
			for _, v := range want {
				seen[v.Refusal]++
			}
		}
		if len(seen) != 3 || len(l.machine.window) > 8 {
			t.Fatalf("seed %d: outcomes %v, with %d generations kept", seed, seen, len(l.machine.window))
		}
	}
}

func TestResolverForgetsOnlyBehindItsFloor(t *testing.T) {
	var r resolver
	key := tuple.MustParse("doc:a#viewer@user:ana").Key
	claimAt := func(readAt tuple.Revision) *Prepared {
		return Prepare(&change.Proposal{ReadAt: readAt, Reads: []tuple.Filter{key.Filter()}})
	}
	filler := make([]uint64, spanSize*fingerprintsPerTouch)
	r.add(1, Prepare(&change.Proposal{Body: change.Body{Updates: []tuple.Update{{Tuple: tuple.Tuple{Key: key}}}}}))
	for revision := tuple.Revision(2); revision < 3*maxSpans; revision++ {
		r.add(revision, Prepare(&change.Proposal{Creates: filler, Body: change.Body{Kind: change.Import}}))
		if !r.conflicts(claimAt(0)) || r.conflicts(claimAt(revision-1)) || len(r.spans) > maxSpans {
			t.Fatalf("at revision %d, with floor %d and %d spans", revision, r.floor, len(r.spans))
		}
	}
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add((&Batch{IDs: make([]change.RequestID, 1), Verdicts: []Verdict{{Refusal: change.ErrTooOld}}, Records: []byte{1}}).Encode())
	f.Add((&Batch{Uptime: 1, IDs: make([]change.RequestID, 1), Keys: make([]Keyed, 1), Verdicts: make([]Verdict, 1)}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := DecodeBatch(data); err == nil && !slices.Equal(b.Encode()[2:], data[2:]) {
			t.Fatalf("%x is read as %+v", data, b)
		}
	})
}

// BenchmarkResolve is all that a leader does for a write of three tuples, one of them a CREATE, with 200 ms of
// writes since its snapshot at 20,000 a second.
func BenchmarkResolve(b *testing.B) {
	for _, claim := range []string{"key", "filter"} {
		b.Run(claim, func(b *testing.B) {
			l, proposals := newPipeline(b), make([]*change.Proposal, 40)
			for n := 0; n < b.N; {
				for i := range proposals {
					n++
					id := fmt.Sprintf("%036d", n)
					p := &change.Proposal{ID: change.RequestID([]byte(id[20:])), ReadAt: max(l.machine.Revision, 2500) - 2500, Body: change.Body{Kind: change.Write}}
					for _, relation := range []string{"parent", "owner", "viewer"} {
						key := tuple.Key{Resource: tuple.Object{Type: "document", ID: id}, Relation: relation, Subject: tuple.Subject{Object: tuple.Object{Type: "user", ID: "u1234567"}}}
						p.Updates = append(p.Updates, tuple.Update{Tuple: tuple.Tuple{Key: key}})
					}
					if p.Absent = []change.Absent{{Filter: p.Updates[0].Filter()}}; claim == "filter" {
						p.Absent[0].Filter = tuple.Filter{ResourceType: "document", ResourceID: id}
					}
					proposals[i] = p
				}
				l.now += tuple.Time(2 * time.Millisecond / time.Microsecond)
				l.propose(proposals...)
				l.applyAllBut(37)
			}
		})
	}
}

func TestASmallVoterRemembersFewerTouches(t *testing.T) {
	m := NewMachine(State{})
	m.Fit(4 * spanBytes)
	r, filler := &NewSequencer(m).resolver, make([]uint64, spanSize*fingerprintsPerTouch)
	for revision := range tuple.Revision(20) {
		r.add(revision+1, Prepare(&change.Proposal{Creates: filler, Body: change.Body{Kind: change.Import}}))
	}
	if len(r.spans) > 4 || r.floor < 16 {
		t.Errorf("%d spans are kept, above revision %d", len(r.spans), r.floor)
	}
}
