// Lookuptime times lookups on a server that `pemba bench load --scenario huge-group` has loaded.
//
// It reports the time to the first 100 results of both lookups, for the users and documents of the
// benchmark's checks, and then the time to list the huge group and a document that it can view.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/model/wire"
)

func main() {
	spec := workload.Spec{Workload: "quillhouse"}
	endpoint := flag.String("endpoint", "127.0.0.1:50051", "a node's plaintext `address`")
	key := flag.String("key", "", "client key")
	flag.Int64Var(&spec.Tuples, "tuples", 20_000_000, "size of the loaded data set")
	flag.Uint64Var(&spec.Seed, "seed", 1, "seed of the loaded data set")
	samples := flag.Int("samples", 2000, "lookups of each kind to time")
	huge := flag.Int("huge", 1, "times to list the huge group")
	flag.Parse()
	if err := run(context.Background(), *endpoint, *key, spec, *samples, *huge); err != nil {
		fmt.Fprintln(os.Stderr, "lookuptime:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, endpoint, key string, spec workload.Spec, samples, huge int) error {
	world, err := workload.New(spec)
	if err != nil {
		return err
	}
	traffic, err := world.Traffic(nil, 1000)
	if err != nil {
		return err
	}
	conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(wire.Bearer(key)))
	if err != nil {
		return err
	}
	defer conn.Close()
	c := client{v1.NewPermissionsServiceClient(conn)}
	err = errors.Join(
		sample("LookupResources doc#view", samples, traffic, func(q workload.Query) (int, error) {
			return c.resources(ctx, "doc", "view", world.Name(q.Subject), 100)
		}),
		sample("LookupResources doc#edit", samples, traffic, func(q workload.Query) (int, error) {
			return c.resources(ctx, "doc", "edit", world.Name(q.Subject), 100)
		}),
		sample("LookupSubjects doc#view", samples, traffic, func(q workload.Query) (int, error) {
			return c.subjects(ctx, world.Name(q.Resource), "view", 100)
		}))
	if err != nil {
		return err
	}
	for range huge {
		if err := c.listLarge(ctx, world, world.Name(traffic.Query(spec.Seed).Subject)); err != nil {
			return err
		}
	}
	return nil
}

func sample(name string, samples int, traffic *workload.Traffic, lookup func(workload.Query) (int, error)) error {
	if samples == 0 {
		return nil
	}
	times, results := make([]time.Duration, samples), 0
	for i := range times {
		start := time.Now()
		n, err := lookup(traffic.Query(rand.Uint64()))
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		times[i], results = time.Since(start).Round(10*time.Microsecond), results+n
	}
	slices.Sort(times)
	fmt.Printf("%-25s first 100: p50 %v, p99 %v, max %v; %d results on average\n",
		name, times[samples/2], times[samples*99/100], times[samples-1], results/samples)
	return nil
}

type client struct{ v1.PermissionsServiceClient }

func (c client) listLarge(ctx context.Context, world *workload.World, user tuple.Object) error {
	first := map[string]tuple.Object{} // of each type in the scenario
	for t := range world.Part(workload.HugeGroup, 0, 1) {
		if typeName := world.Type(t.Resource); first[typeName].ID == "" {
			first[typeName] = world.Name(t.Resource)
		}
	}
	timed := func(name string, list func() (int, error)) error {
		start := time.Now()
		n, err := list()
		fmt.Printf("%-45s %d results in %v\n", name, n, time.Since(start).Round(time.Millisecond))
		return err
	}
	return errors.Join(
		timed("LookupSubjects of the huge group", func() (int, error) { return c.subjects(ctx, first["group"], "member", 0) }),
		timed("LookupSubjects of a document that it can view", func() (int, error) { return c.subjects(ctx, first["doc"], "view", 0) }),
		timed("LookupResources of all that a user can view", func() (int, error) { return c.resources(ctx, "doc", "view", user, 0) }),
		timed("The same in pages of 100", func() (int, error) { return c.pagedResources(ctx, user, 100) }))
}

func (c client) pagedResources(ctx context.Context, user tuple.Object, limit int) (total int, err error) {
	request := &v1.LookupResourcesRequest{
		ResourceObjectType: "doc", Permission: "view", Subject: wire.Subject(tuple.Subject{Object: user}), OptionalLimit: uint32(limit),
	}
	for n := limit; err == nil && n == limit; total += n {
		var last *v1.LookupResourcesResponse
		n, last, err = drain(c.LookupResources(ctx, request))
		request.OptionalCursor = last.GetAfterResultCursor()
	}
	return total, err
}

func (c client) resources(ctx context.Context, typeName, permission string, user tuple.Object, limit uint32) (int, error) {
	return count(c.LookupResources(ctx, &v1.LookupResourcesRequest{
		ResourceObjectType: typeName, Permission: permission, Subject: wire.Subject(tuple.Subject{Object: user}), OptionalLimit: limit,
	}))
}

func (c client) subjects(ctx context.Context, resource tuple.Object, permission string, limit uint32) (int, error) {
	return count(c.LookupSubjects(ctx, &v1.LookupSubjectsRequest{
		Resource: wire.Object(resource), Permission: permission, SubjectObjectType: "user", OptionalConcreteLimit: limit,
	}))
}

func count[T any](stream grpc.ServerStreamingClient[T], err error) (int, error) {
	n, _, err := drain(stream, err)
	return n, err
}

func drain[T any](stream grpc.ServerStreamingClient[T], err error) (n int, last *T, _ error) {
	for ; err == nil; n++ {
		var message *T
		if message, err = stream.Recv(); errors.Is(err, io.EOF) {
			return n, last, nil
		}
		last = message
	}
	return n, last, err
}
