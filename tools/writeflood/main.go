// Writeflood offers the benchmark's writes at a fixed rate, whatever becomes of them, and prints each second's outcome.
// A write costs it a tenth of what it costs `pemba bench`, so it can flood a cluster, but it verifies nothing.
//
// Load the data with `pemba bench` first, and run that beside it for the checks and for another key's writes.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/bench/cpu"
	"quillhouse.example/pemba/internal/lab/bench/lean"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	timeout = 10 * time.Second
	// The requests are made beforehand, and repeat after maxRequests. An edit is undone undoAfter requests later.
	maxRequests, undoAfter = 300_000, 40_000
	// warmUp is left out of the last line.
	warmUp = 2
)

var (
	endpoints   = flag.String("endpoint", "127.0.0.1:50051", "the nodes' plaintext `addresses`, separated by commas")
	key         = flag.String("key", "", "client key")
	tuples      = flag.Int64("tuples", 1_000_000, "size of the quillhouse data set that is loaded, of seed 1")
	rate        = flag.Int("rate", 20_000, "writes a second")
	seconds     = flag.Int("seconds", 15, "how long to send")
	start       = flag.Int64("start", 0, "the Unix `time` before which nothing is sent")
	connections = flag.Int("connections", 4, "connections to each node, each of which has at most 4,096 calls open")
	pids        = flag.String("pid", "", "server `processes` whose CPU time to divide by the writes saved, separated by commas")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "writeflood:", err)
		os.Exit(1)
	}
}

// second is what became of the writes that were due in one. The latencies count from then.
type second struct {
	saved, refused []time.Duration
	failed         int
}

// pause follows the gaps between one node's acknowledgements.
type pause struct{ since, longest time.Duration }

func (p *pause) end(now time.Duration) { p.since, p.longest = now, max(p.longest, now-p.since) }

func run() error {
	requests, err := encode(min(*rate**seconds, maxRequests))
	if err != nil {
		return err
	}
	time.Sleep(time.Until(time.Unix(*start, 0)))
	var mu sync.Mutex // guards outcomes and pauses
	pauses := make([]pause, len(strings.Split(*endpoints, ",")))
	outcomes, began := make([]second, *seconds), time.Now()
	due := func(n int) time.Duration { return time.Duration(n) * time.Second / time.Duration(*rate) }
	config := lean.Config[int]{
		Method: v1.PermissionsService_WriteRelationships_FullMethodName, Key: *key, Capacity: 1 << 20,
		Now:    func() time.Duration { return time.Since(began) },
		Encode: func(dst []byte, n *int) []byte { return append(dst, requests[*n%len(requests)]...) },
		Done: func(n *int, _ []byte, code codes.Code) {
			mu.Lock()
			defer mu.Unlock()
			switch s, took := &outcomes[*n / *rate], time.Since(began)-due(*n); code {
			case codes.OK:
				s.saved = append(s.saved, took)
				pauses[*n%len(pauses)].end(time.Since(began))
			case codes.Unavailable:
				s.refused = append(s.refused, took)
			default:
				s.failed++
			}
		},
	}
	var conns []*lean.Conn[int]
	for _, config.Addr = range slices.Repeat(strings.Split(*endpoints, ","), *connections) {
		conn, err := lean.Dial(context.Background(), config)
		if err != nil {
			return err
		}
		defer conn.Close()
		conns = append(conns, conn)
	}
	servers := numbers(*pids)
	used := make(chan []cpu.Process, 2)
	for _, at := range []int{warmUp, *seconds} {
		time.AfterFunc(time.Duration(at)*time.Second, func() { used <- cpu.Trees(servers) })
	}
	for n, busy := 0, true; busy; time.Sleep(500 * time.Microsecond) {
		for now := time.Since(began); n < *rate**seconds && due(n) <= now; n++ {
			conns[n%len(conns)].Start(n, due(n)+timeout)
		}
		busy = n < *rate**seconds
		for _, conn := range conns {
			busy = conn.Flush() || !conn.Idle() || busy
		}
	}
	fmt.Print("each node's longest time with no write saved, in ms:")
	for _, p := range pauses {
		fmt.Print(" ", p.longest.Milliseconds())
	}
	fmt.Println()
	report(outcomes, <-used, <-used)
	return nil
}

func numbers(list string) (all []int) {
	for _, field := range strings.FieldsFunc(list, func(r rune) bool { return r == ',' }) {
		n, _ := strconv.Atoi(field) // A process that does not exist has used nothing.
		all = append(all, n)
	}
	return all
}

// encode returns requests in the workload's proportions.
func encode(count int) ([][]byte, error) {
	world, err := workload.New(workload.Spec{Workload: "quillhouse", Seed: 1, Tuples: *tuples})
	if err != nil {
		return nil, err
	}
	traffic, err := world.Traffic(nil, 1)
	if err != nil {
		return nil, err
	}
	var deck []workload.Stream
	for _, s := range traffic.Streams(1000) {
		deck = append(deck, slices.Repeat([]workload.Stream{s}, int(s.PerSecond))...)
	}
	requests, edits := make([][]byte, count), make([]workload.Edit, count)
	for i := range requests {
		stream := deck[i%len(deck)*7919%len(deck)] // A prime shuffles the deck.
		edits[i] = workload.Edit{Draw: rand.Uint64(), Action: stream.Action}
		if earlier := i - undoAfter/len(deck)*len(deck); earlier >= 0 && stream.Undone && !edits[earlier].Undo {
			edits[i] = edits[earlier]
			edits[i].Undo = true
		}
		var updates []tuple.Update
		for _, u := range traffic.Write(edits[i]).Updates {
			updates = append(updates, tuple.Update{Tuple: world.Spell(u.Tuple), Delete: u.Delete})
		}
		request := new(v1.WriteRelationshipsRequest)
		if request.Updates, err = wire.Updates(updates); err != nil {
			return nil, err
		}
		if requests[i], err = request.MarshalVT(); err != nil {
			return nil, err
		}
	}
	return requests, nil
}

func report(outcomes []second, cpuBefore, cpuAfter []cpu.Process) {
	var all second
	fmt.Println("second    saved  p50 ms  p99 ms  max ms   refused  p99 ms    failed")
	line := func(name string, s second, seconds int) {
		fmt.Printf("%6s %8d %7.0f %7.0f %7.0f %9d %7.0f %9d\n", name, len(s.saved)/seconds, quantile(s.saved, 0.5), quantile(s.saved, 0.99),
			quantile(s.saved, 1), len(s.refused)/seconds, quantile(s.refused, 0.99), s.failed/seconds)
	}
	for i, s := range outcomes {
		line(strconv.Itoa(i), s, 1)
		if i >= warmUp {
			all = second{append(all.saved, s.saved...), append(all.refused, s.refused...), all.failed + s.failed}
		}
	}
	line("mean", all, max(len(outcomes)-warmUp, 1))
	if len(cpuAfter) == 0 {
		return
	}
	fmt.Print("µs of CPU for each write saved:")
	total := 0.0
	for i := range cpuAfter {
		each := float64(cpuAfter[i].Since(cpuBefore[i].Time).Total().Microseconds()) / float64(len(all.saved))
		total += each
		fmt.Printf(" %.1f", each)
	}
	fmt.Printf(", together %.1f\n", total)
}

func quantile(latencies []time.Duration, q float64) (millis float64) {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[int(q*float64(len(latencies)-1))].Seconds() * 1000
}
