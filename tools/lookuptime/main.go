// Lookuptime times lookups, one at a time, on servers that `pemba bench load` has loaded with the same data.
//
// It asks each server about the users and resources of the benchmark's checks, and compares the first server's times with the second's.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/protocol/wire"
)

type timer struct {
	traffic *workload.Traffic
	nodes   []*target.Node
	only    string
	fresh   bool
	samples int
	// patience bounds the time given to each kind of lookup, and to any one lookup.
	patience time.Duration
}

func main() {
	var spec workload.Spec
	var t timer
	endpoints := flag.String("endpoint", "127.0.0.1:50051", "plaintext `addresses` of one or two servers, with a comma between")
	key := flag.String("key", os.Getenv("PEMBA_KEY"), "client key")
	flag.StringVar(&spec.Workload, "workload", "quillhouse", "the loaded workload")
	flag.Int64Var(&spec.Tuples, "tuples", 20_000_000, "size of the loaded data set")
	flag.Uint64Var(&spec.Seed, "seed", 1, "seed of the loaded data set")
	scenarios := flag.String("scenario", "", "loaded scenarios to ask about too")
	flag.StringVar(&t.only, "only", "", "time only the kinds whose names contain this")
	flag.BoolVar(&t.fresh, "fresh", false, "create a resource before each lookup and send that write's token, so that no cached answer will do")
	flag.IntVar(&t.samples, "samples", 200, "most lookups of each kind")
	flag.DurationVar(&t.patience, "patience", 30*time.Second, "time for each kind of lookup")
	flag.Parse()
	if err := t.run(spec, strings.FieldsFunc(*scenarios, func(r rune) bool { return r == ',' }), strings.Split(*endpoints, ","), *key); err != nil {
		fmt.Fprintln(os.Stderr, "lookuptime:", err)
		os.Exit(1)
	}
}

func (t *timer) run(spec workload.Spec, scenarios, endpoints []string, key string) error {
	world, err := workload.New(spec)
	if err != nil {
		return err
	}
	if t.traffic, err = world.Traffic(scenarios, 1000); err != nil {
		return err
	}
	for _, address := range endpoints {
		t.nodes = append(t.nodes, &target.Node{Addr: address, Options: []grpc.DialOption{
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(wire.Bearer(key)),
		}})
	}
	servers, err := target.Open(t.nodes, key)
	if err != nil {
		return err
	}
	defer servers.Close()
	for _, n := range t.nodes {
		if _, err := servers.Head(context.Background(), n); err != nil {
			return err
		}
	}
	for kind := range history.Lookups {
		if strings.Contains(kind.String(), t.only) {
			t.compare(kind)
		}
	}
	return nil
}

// compare prints a line for one kind. A lookup that fails counts with the time that it took, which flatters it.
func (t *timer) compare(kind history.Lookup) {
	millis, failed, results := make([][]float64, len(t.nodes)), make([]int, len(t.nodes)), make([]int, len(t.nodes))
	var ratios []float64
	for i, began := 0, time.Now(); i < t.samples && (i == 0 || time.Since(began) < t.patience); i++ {
		draw := uint64(kind)<<32 + uint64(i)
		q := t.traffic.Query(draw)
		for s, n := range t.nodes {
			ctx, cancel := context.WithTimeout(context.Background(), t.patience)
			at, err := t.consistency(ctx, n, draw)
			start := time.Now()
			if err != nil || n.Lookup(ctx, t.traffic.World, kind, q, at, func(target.Listed) { results[s]++ }) != nil {
				failed[s]++
			}
			millis[s] = append(millis[s], time.Since(start).Seconds()*1000)
			cancel()
		}
		ratios = append(ratios, millis[len(millis)-1][i]/millis[0][i])
	}
	n := len(ratios)
	fmt.Printf("%-26s %4d asked", kind, n)
	for s, times := range millis {
		slices.Sort(times)
		fmt.Printf(" | p50 %8.2f ms, most %8.2f, %6d results each, %d failed", times[n/2], times[n-1], results[s]/n, failed[s])
	}
	if slices.Sort(ratios); len(t.nodes) > 1 {
		fmt.Printf(" | times as fast: least %.1f, p10 %.1f, p50 %.1f", ratios[0], ratios[n/10], ratios[n/2])
	}
	fmt.Println()
}

func (t *timer) consistency(ctx context.Context, n *target.Node, draw uint64) (*v1.Consistency, error) {
	if !t.fresh {
		return &v1.Consistency{Requirement: &v1.Consistency_MinimizeLatency{MinimizeLatency: true}}, nil
	}
	written, err := n.Write(ctx, t.traffic.World, t.traffic.Write(workload.Edit{Draw: draw}).Updates)
	return wire.AtLeast(&v1.ZedToken{Token: written.Token}), err
}
