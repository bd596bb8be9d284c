package driver

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestAnAckKeepsItsTokenOfAnyLengthAfterTheRingHasPassedIt(t *testing.T) {
	tokenOf := func(n int) string { return fmt.Sprint(n, strings.Repeat("x", n%200)) }
	a := newAcks(history.Snapshot{Token: tokenOf(0)}, 0, 100)
	kept := []ack{a.get(0)}
	for n := 1; n < 3*len(a.pages)*acksInPage; n++ {
		a.add([]byte(tokenOf(n)), tuple.Revision(n), 0, workload.Query{})
		if uint64(n) >= a.oldTokens {
			kept = append(kept, a.get(uint64(n)-a.oldTokens))
		}
	}
	for i, got := range kept[1:] {
		if got.Token != tokenOf(i) || got.Revision != tuple.Revision(i) {
			t.Fatalf("ack %d is %+v", i, got)
		}
	}
}

// A page of acks and the growth of the journal's first page are shared by too many writes to count.
func TestNeitherACheckNorAWriteAllocates(t *testing.T) {
	world, err := workload.New(workload.Spec{Workload: "quillhouse", Seed: 1, Tuples: 10_000})
	if err != nil {
		t.Fatal(err)
	}
	node := &target.Node{Region: "here"}
	r, err := newRun(world, &target.Target{Nodes: []*target.Node{node}}, Config{
		Settings: report.Settings{Client: Stream, Connections: 1, Rate: 1, WriteRate: 100, Seconds: 1, Generators: 1}, Timeout: time.Second, Sample: 1000,
	})
	if err != nil {
		t.Fatal(err)
	}
	r.acks, r.origin = newAcks(history.Snapshot{}, 0, 1), time.Now()
	lines, random := &writeLines{writer: newWriter(r)}, rand.New(rand.NewPCG(1, 1))
	checks := &streamChannel{endpoint: r.endpoint(node), contexts: []map[string]any{nil}}
	checks.flights.ended = checks.count
	reply, request := appendText(nil, 1, appendText(nil, 1, "AQAAAAAAAAAB")), make([]byte, 4096)
	for _, kind := range r.traffic.Streams(r.WriteRate) {
		s, a := &stream{Stream: kind, standing: make(chan standingEdit, 8)}, new(attempt)
		allocations := testing.AllocsPerRun(1000, func() {
			s.due += time.Second
			*a = lines.next(s, random)
			a.stream, a.node = s, node
			lines.begin(a)
			lines.encode(request[:0], a)
			lines.done(a, reply, codes.OK)

			k := checks.flights.begin(&call{draw: random.Uint64()})
			k.done(client.Result{Token: checks.check(k).Token}, nil)
		})
		if allocations > 0 {
			t.Errorf("action %d and a check make %v allocations", kind.Action, allocations)
		}
	}
}
