package change

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

func bodies() []Body {
	updates := []tuple.Update{
		{Tuple: tuple.MustParse("doc:plan#viewer@group:eng#member"), Delete: true},
		{Tuple: tuple.MustParse(`doc:plan#viewer@user:ana[office:{"floor":3}][expiration:2030-01-01T00:00:00Z]`)},
	}
	return []Body{
		{Kind: Genesis, Cluster: &ident.Cluster{Name: [8]byte{1}, HashKey: [16]byte{2}, TokenKey: [16]byte{15: 3}}},
		{Kind: Tick},
		{Kind: Write, Updates: updates, Metadata: []byte("why")},
		{Kind: Write, Updates: updates[:1]},
		{Kind: Write, Updates: updates, Author: "cleanup", Filter: &tuple.Filter{ResourceType: "doc"}, RoundLimit: 1000},
		{Kind: Write, Updates: updates, Author: "sharing", Cleared: []tuple.Filter{{ResourceType: "doc", ResourceID: "a"}, {SubjectType: "doc", SubjectID: "a"}}},
		{Kind: Write, Updates: updates, Metadata: []byte("why"), Author: "billing", Filter: &tuple.Filter{ResourceType: "doc"}},
		{Kind: Write, Updates: updates, Metadata: []byte("why"), Author: "sessions", Filter: &tuple.Filter{ResourceType: "doc"}},
		{Kind: Schema, Author: "deploy"},
		{Kind: Schema, Text: "definition user {}"},
		{Kind: Placement, Data: []byte{1}},
		{Kind: Import, Data: []byte{2}},
	}
}

func run() (records []Record, encoded []byte) {
	for i, body := range bodies() {
		records = append(records, Record{Revision: tuple.Revision(i + 300), Time: 1 << 50, Body: body})
		encoded = AppendRecord(encoded, &records[i])
	}
	doubted := Record{Revision: 399, Time: 5, Latest: Forever, Body: Body{Kind: Schema, Text: "x", Author: "ana"}}
	records, encoded = append(records, doubted), AppendRecord(encoded, &doubted)
	first := Record{Revision: 400, Terms: token.Terms{{First: 3, Number: 90, Merged: true}, {First: 400, Epoch: 1 << 31, Number: 91}}, Body: Body{Kind: Tick}}
	genesis := Record{Revision: 1, Terms: first.Terms, Body: Body{Kind: Genesis, Cluster: &ident.Cluster{HashKey: [16]byte{2}, SlotKey: [16]byte{15: 4}}}}
	return append(records, first, genesis), AppendRecord(AppendRecord(encoded, &first), &genesis)
}

func proposal(body Body) *Proposal {
	key := tuple.MustParse("doc:plan#viewer@user:ana").Key
	p := &Proposal{
		ID: RequestID{7}, ReadAt: 9, Until: 11, Reads: []tuple.Filter{{ResourceIDPrefix: "p"}}, Present: []tuple.Key{key}, Creates: []uint64{1, 1 << 63},
		Absent: []Absent{{Filter: key.Filter()}, {Variant: &Variant{}}, {Variant: &Variant{Caveat: "office", Expiring: true}}}, Body: body,
	}
	if body.Metadata != nil {
		p.Idempotency, p.Result = Idempotency{Key: IdempotencyKey{11: 1}, Digest: [8]byte{7: 2}}, 1<<31+5
	}
	if body.Author == "billing" {
		p.Ticket, p.OldKey, p.OnlyDeadline = 1<<63, IdempotencyKey{3}, true
	}
	if body.Author == "sessions" {
		p.Expiries = []tuple.Time{1 << 50, 12}
	}
	return p
}

func leased(p *Proposal) *Proposal {
	p.Lease, p.Renews = Lease{From: 300, Until: 1 << 50}, RequestID{15: 8}
	return p
}

func TestRoundTrips(t *testing.T) {
	records, encoded := run()
	for skip := range records {
		if got, err := DecodeRecords(SkipRecords(encoded, skip)); err != nil || !reflect.DeepEqual(got, records[skip:]) {
			t.Fatalf("after skipping %d: %+v, %v", skip, got, err)
		}
	}
	var few RecordDecoder
	long := bytes.Repeat(encoded, 100)
	for i := 0; len(long) > 0; {
		got, rest, err := few.Next(long)
		for _, r := range got {
			if !reflect.DeepEqual(r, records[i%len(records)]) {
				t.Fatalf("record %d is %+v", i, r)
			}
			i++
		}
		if long = rest; err != nil || len(rest) == 0 && i != 100*len(records) {
			t.Fatalf("after %d records: %v", i, err)
		}
	}
	var decoder ProposalDecoder
	for _, body := range bodies() {
		for _, want := range []*Proposal{proposal(body), leased(proposal(body))} {
			if got, err := decoder.Decode(AppendProposal(nil, want)); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v (%v), want %+v", got, err, want)
			}
		}
	}
}

func TestALeaseIsReplacedInPlace(t *testing.T) {
	want := leased(proposal(Body{Kind: Tick}))
	encoded := AppendProposal(nil, want)
	want.Lease = Lease{From: 1 << 40, Until: 3}
	ReplaceLease(encoded, want.Lease)
	if got, err := new(ProposalDecoder).Decode(encoded); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v (%v), want %+v", got, err, want)
	}
}

func TestNewerVersionIsRefused(t *testing.T) {
	_, encoded := run()
	encoded[lengthBytes] = termsVersion + 1
	if _, err := DecodeRecords(encoded); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Fatalf("got %v", err)
	}
}

func TestRestore(t *testing.T) {
	for refusal := ErrConflict; refusal <= ErrBusy; refusal++ {
		copied := *fault.From(refusal)
		if copied.Message = "reworded"; !errors.Is(Restore(&copied), refusal) {
			t.Errorf("%v was not restored", refusal)
		}
		if errors.Is(Restore(fault.Unavailable("%v", refusal)), refusal) {
			t.Errorf("another error was taken for %q by its text", refusal)
		}
	}
}

func FuzzDecodeRecords(f *testing.F) {
	_, encoded := run()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := DecodeRecords(data)
		if err != nil {
			return
		}
		for _, r := range records {
			if again, err := DecodeRecords(AppendRecord(nil, &r)); err != nil || again[0].Revision != r.Revision || len(again[0].Updates) != len(r.Updates) {
				t.Fatalf("%+v came back as %+v, %v", r, again, err)
			}
		}
	})
}

func FuzzDecodeProposal(f *testing.F) {
	for _, body := range bodies() {
		f.Add(AppendProposal(nil, proposal(body)))
		f.Add(AppendProposal(nil, leased(proposal(body))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := new(ProposalDecoder).Decode(data)
		if err != nil {
			return
		}
		if again, err := new(ProposalDecoder).Decode(AppendProposal(nil, p)); err != nil || !reflect.DeepEqual(again.Absent, p.Absent) || again.ID != p.ID {
			t.Fatalf("%+v came back as %+v, %v", p, again, err)
		}
	})
}

// BenchmarkDecodeRecords decodes 80 writes of three tuples, which is 4 ms of the log at 20,000 writes a second.
func BenchmarkDecodeRecords(b *testing.B) {
	u := tuple.Update{Tuple: tuple.MustParse("document:0b1e7c1e-5a53-4d0e-9f0c-2f6f3a1d9b77#viewer@user:u1234567")}
	var encoded []byte
	for i := range 80 {
		encoded = AppendRecord(encoded, &Record{Revision: tuple.Revision(i), Body: Body{Kind: Write, Updates: []tuple.Update{u, u, u}}})
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := DecodeRecords(encoded); err != nil {
			b.Fatal(err)
		}
	}
}
