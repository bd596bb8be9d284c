// Blame tells whether the checks that fail while a node is down are only those that need it.
//
// Run it beside a benchmark in which the node is killed. It sends quillhouse's checks as a proxy would, and afterwards works
// out how far each was from the node's data. It prints the checks that were lost, by second and by that distance, and the errors.
//
//	blame -endpoint HOST:PORT -node HOST:PORT -tuples N -seed N -seconds N
//
// It takes its keys from PEMBA_KEY and PEMBA_ROUTING_KEY.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

const (
	// A check is lost if it fails or takes longer than the benchmark's deadline.
	deadline    = 3 * time.Second
	connectTime = 3 * time.Second
)

var (
	endpoint  = flag.String("endpoint", "127.0.0.1:50051", "a node's plaintext `address`")
	node      = flag.String("node", "", "the client `address` of the node that goes down, or several with commas between")
	tuples    = flag.Int64("tuples", 1_000_000, "the size of the data set")
	seed      = flag.Uint64("seed", 1, "the data set's seed")
	scenarios = flag.String("scenario", "huge-group,hot-folder,deep", "the scenarios that have been loaded")
	mix       = flag.Float64("mix", 400_000, "the benchmark's rate, which decides the scenarios' shares")
	seconds   = flag.Int("seconds", 30, "how long to send checks")
	rate      = flag.Int("rate", 2000, "checks a second")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "blame:", err)
		os.Exit(1)
	}
}

func run() error {
	if *node == "" || *seconds < 1 || *rate < 1 {
		return errors.New("give -node, and at least 1 for -seconds and -rate")
	}
	world, err := workload.New(workload.Spec{Workload: "quillhouse", Seed: *seed, Tuples: *tuples})
	if err != nil {
		return err
	}
	traffic, err := world.Traffic(strings.FieldsFunc(*scenarios, func(r rune) bool { return r == ',' }), *mix)
	if err != nil {
		return err
	}
	group, err := router.NewGroup(router.Config{Endpoints: []string{*endpoint}, RoutingKey: os.Getenv("PEMBA_ROUTING_KEY"), Plaintext: true})
	if err != nil {
		return err
	}
	r := group.Open("Bearer " + os.Getenv("PEMBA_KEY"))
	defer r.Close()
	if time.Sleep(connectTime); !r.KnowsOwners() {
		return errors.Join(errors.New("no node has accepted the keys"), r.Refusal(), r.RoutingKeyRefusal())
	}
	down := strings.Split(*node, ",")
	isDown := func(addr string) bool { return slices.Contains(down, addr) }
	report(send(r, traffic), owner{world, func(o tuple.Object) bool { return slices.ContainsFunc(r.Owners(o), isDown) }})
	return nil
}

// probe is one check, and how it ended.
type probe struct {
	query workload.Query
	sent  time.Time
	took  time.Duration
	err   error
	done  *sync.WaitGroup
}

func (p *probe) Checked(_ *checkstream.Reply, err error) {
	p.took, p.err = time.Since(p.sent), err
	p.done.Done()
}

func send(r *router.Router, traffic *workload.Traffic) []probe {
	probes, began := make([]probe, *seconds**rate), time.Now()
	var done sync.WaitGroup
	for i := range probes {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(*rate))))
		q := traffic.Query(rand.Uint64())
		probes[i] = probe{query: q, sent: time.Now(), done: &done}
		done.Add(1)
		key := tuple.Key{Resource: traffic.Name(q.Resource), Relation: traffic.Permission(q), Subject: tuple.Subject{Object: traffic.Name(q.Subject)}}
		r.Start(&router.Check{Query: checkstream.Query{Key: key}, Expires: time.Now().Add(router.CheckTimeout), Receiver: &probes[i]}, nil)
	}
	done.Wait()
	return probes
}

// tally counts checks by their distance.
type tally struct{ sent, lost [unrelated + 1]int }

func (t *tally) add(d distance, lost bool) {
	if t.sent[d]++; lost {
		t.lost[d]++
	}
}

func (t *tally) print(label string) {
	fmt.Printf("%-12s", label)
	for d := range t.sent {
		fmt.Printf("%18s", fmt.Sprintf("%d of %d", t.lost[d], t.sent[d]))
	}
	fmt.Println()
}

func report(probes []probe, down owner) {
	fmt.Printf("%-12s%18s%18s%18s%18s\n", "lost", "its own", "named", "reached", "unrelated")
	var all tally
	texts := map[string]int{}
	for second := range slices.Chunk(probes, *rate) {
		var these tally
		for _, p := range second {
			d, lost := down.distance(p.query), p.err != nil || p.took > deadline
			these.add(d, lost)
			all.add(d, lost)
			if p.err != nil {
				texts[p.err.Error()]++
			} else if lost {
				texts["answered late, of those sent at "+second[0].sent.Format(time.TimeOnly)]++
			}
			if lost && d == unrelated {
				texts[fmt.Sprint("lost though unrelated: ", down.world.Name(p.query.Resource))]++
			}
		}
		these.print(second[0].sent.Format("15:04:05.0"))
	}
	all.print("all")
	for text, count := range texts {
		fmt.Println(count, text)
	}
}
