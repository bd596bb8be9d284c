// Command calltime times each API call on Pemba and on SpiceDB, through gRPC and HTTP, and prints a
// Markdown table. It needs two empty servers; run.sh starts them.
//
// One client makes one call at a time, on each server in turn, so both see the same requests and the same
// noise. The answers must be of the same size and kind, or the run fails. The client then sends Pemba's request
// to a bare server, which does no work and replies with as many messages and bytes as Pemba did.
package main

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"log"
	"regexp"
	"slices"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
)

const (
	warmups    = 2
	minSamples = 5
	maxSamples = 300
)

// The servers take their turns in this order.
const (
	pembaServer = iota
	spicedbServer
	bareServer
	serverCount
)

func main() {
	pemba := flag.String("pemba", "", "Pemba's address")
	spicedb := flag.String("spicedb", "", "SpiceDB's gRPC address")
	spicedbHTTP := flag.String("spicedb-http", "", "SpiceDB's HTTP address")
	bare := flag.String("bare", "", "the bare server's gRPC address")
	bareHTTP := flag.String("bare-http", "", "the bare server's HTTP address")
	servesBare := flag.Bool("serve-bare", false, "be the bare server")
	key := flag.String("key", "", "the key of both servers")
	only := flag.String("only", "", "time only the calls that match this regular expression")
	budget := flag.Duration("time", 2*time.Second, "how long to repeat each call for")
	office := flag.Bool("office", false, "use 2 million documents, and repeat one request of each kind")
	runs := flag.Uint("runs", 1, "how often to go through the calls")
	flag.Parse()
	if *servesBare {
		log.Fatal(serveBare(addresses{*bare, *bareHTTP}))
	}
	chosen := suite{data: slices.Values(dataSet()), calls: calls()}
	if *office {
		chosen = suite{officeData(), 30 * time.Second, officeCalls()}
	}
	chosen.calls = slices.Repeat(chosen.calls, int(*runs))
	addrs := [...]addresses{{*pemba, *pemba}, {*spicedb, *spicedbHTTP}, {*bare, *bareHTTP}}
	if err := chosen.run(context.Background(), addrs, *key, *only, *budget); err != nil {
		log.Fatal(err)
	}
}

// suite is a data set, the time that the servers get to digest it, and the calls to time.
type suite struct {
	data   iter.Seq[*v1.Relationship]
	settle time.Duration
	calls  []call
}

func (s suite) run(ctx context.Context, addrs [serverCount]addresses, key, only string, budget time.Duration) error {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	var servers [serverCount]*server
	for i, a := range addrs {
		if servers[i], err = connect(a, key); err != nil {
			return err
		}
		defer servers[i].conn.Close()
	}
	var loading errgroup.Group
	for _, server := range servers[:bareServer] {
		loading.Go(func() error { return load(ctx, server, s.data) })
	}
	if err := loading.Wait(); err != nil {
		return fmt.Errorf("load the data: %w", err)
	}
	time.Sleep(s.settle)
	fmt.Println("| Call | Input | gRPC: Pemba | SpiceDB | Bare | HTTP: Pemba | SpiceDB | Bare |")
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
			for _, median := range medians {
				cells = append(cells, milliseconds(median))
			}
		}
		fmt.Println("|", strings.Join(cells, " | "), "|")
	}
	return nil
}

// measure returns the median time of a call on each server.
func measure(ctx context.Context, servers [serverCount]*server, c call, via transport, budget time.Duration) (medians [serverCount]time.Duration, err error) {
	var samples [serverCount][]time.Duration
	end := time.Now().Add(budget)
	first, least := -warmups, minSamples
	if c.once {
		first, least = 0, 1
	}
	for n := first; n < least || (n < maxSamples && time.Now().Before(end)); n++ {
		var requests [serverCount]proto.Message
		var got [serverCount]outcome
		for i, s := range servers {
			if s.turn++; i == bareServer {
				requests[i], s.replies = requests[pembaServer], repliesLike(got[pembaServer])
			} else if requests[i], err = c.request(ctx, s); err != nil {
				return medians, err
			}
			if got[i], err = via(s, ctx, describe(c.method), requests[i], c.stopAfter); err != nil {
				return medians, fmt.Errorf("%s: %w", s.grpc, err)
			}
			if n >= 0 {
				samples[i] = append(samples[i], got[i].elapsed)
			}
		}
		if ours, theirs := got[pembaServer].shape, got[spicedbServer].shape; ours != theirs {
			return medians, fmt.Errorf("the answers differ: their shapes are %d and %d", ours, theirs)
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
