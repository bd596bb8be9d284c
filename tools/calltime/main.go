// Command calltime times each API call on Pemba and on SpiceDB, through gRPC and HTTP, and prints a
// Markdown table. It needs two empty servers; run.sh starts them.
//
// One client makes one call at a time, on each server in turn, so both see the same requests and the same
// noise. The answers must be of the same size and kind, or the run fails.
package main

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
)

const (
	warmups    = 2
	minSamples = 5
	maxSamples = 300
)

func main() {
	pemba := flag.String("pemba", "", "Pemba's address")
	spicedb := flag.String("spicedb", "", "SpiceDB's gRPC address")
	spicedbHTTP := flag.String("spicedb-http", "", "SpiceDB's HTTP address")
	key := flag.String("key", "", "the key of both servers")
	only := flag.String("only", "", "time only the calls that match this regular expression")
	budget := flag.Duration("time", 2*time.Second, "how long to repeat each call for")
	office := flag.Bool("office", false, "use 2 million documents, and repeat one request of each kind")
	runs := flag.Uint("runs", 1, "how often to go through the calls")
	flag.Parse()
	chosen := suite{data: slices.Values(dataSet()), calls: calls()}
	if *office {
		chosen = suite{officeData(), 30 * time.Second, officeCalls()}
	}
	chosen.calls = slices.Repeat(chosen.calls, int(*runs))
	if err := chosen.run(context.Background(), [2]addresses{{*pemba, *pemba}, {*spicedb, *spicedbHTTP}}, *key, *only, *budget); err != nil {
		fmt.Fprintln(os.Stderr, "calltime:", err)
		os.Exit(1)
	}
}

// suite is a data set, the time that the servers get to digest it, and the calls to time.
type suite struct {
	data   iter.Seq[*v1.Relationship]
	settle time.Duration
	calls  []call
}

func (s suite) run(ctx context.Context, addrs [2]addresses, key, only string, budget time.Duration) error {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	var servers [2]*server
	for i, a := range addrs {
		if servers[i], err = connect(a, key); err != nil {
			return err
		}
		defer servers[i].conn.Close()
		if err := load(ctx, servers[i], s.data); err != nil {
			return fmt.Errorf("load %s: %w", a.grpc, err)
		}
	}
	time.Sleep(s.settle)
	fmt.Println("| Call | Input | gRPC: Pemba | SpiceDB | Ratio | HTTP: Pemba | SpiceDB | Ratio |")
	fmt.Println("|---|---|--:|--:|--:|--:|--:|--:|")
	for _, c := range s.calls {
		if !wanted.MatchString(c.method + " " + c.input) {
			continue
		}
		cells := []string{c.method, c.input}
		for _, via := range []transport{(*server).overGRPC, (*server).overHTTP} {
			medians, err := measure(ctx, servers, c, via, budget)
			if err != nil {
				return fmt.Errorf("%s, %s: %w", c.method, c.input, err)
			}
			cells = append(cells, milliseconds(medians[0]), milliseconds(medians[1]), fmt.Sprintf("%.1f", float64(medians[1])/float64(medians[0])))
		}
		fmt.Println("|", strings.Join(cells, " | "), "|")
	}
	return nil
}

// measure returns the median time of a call on each server.
func measure(ctx context.Context, servers [2]*server, c call, via transport, budget time.Duration) (medians [2]time.Duration, err error) {
	var samples [2][]time.Duration
	end := time.Now().Add(budget)
	first, least := -warmups, minSamples
	if c.once {
		first, least = 0, 1
	}
	for n := first; n < least || (n < maxSamples && time.Now().Before(end)); n++ {
		var shapes [2]uint64
		for i, s := range servers {
			s.turn++
			req, err := c.request(ctx, s)
			if err != nil {
				return medians, err
			}
			got, err := via(s, ctx, describe(c.method), req, c.stopAfter)
			if err != nil {
				return medians, fmt.Errorf("%s: %w", s.grpc, err)
			}
			if shapes[i] = got.shape; n >= 0 {
				samples[i] = append(samples[i], got.elapsed)
			}
		}
		if shapes[0] != shapes[1] {
			return medians, fmt.Errorf("the answers differ: their shapes are %d and %d", shapes[0], shapes[1])
		}
	}
	for i, s := range samples {
		slices.Sort(s)
		medians[i] = s[len(s)/2]
	}
	return medians, nil
}

func milliseconds(d time.Duration) string {
	ms := d.Seconds() * 1000
	if ms >= 10 {
		return fmt.Sprintf("%.0f", ms)
	}
	return fmt.Sprintf("%.2f", ms)
}
