// Logdelay times how long a write takes to reach the last of many nodes.
//
// It watches every node, writes a marker through one after another, and notes when each node reports it.
// All times are on this machine's clock and include the trip back from the node, so run it in the
// nodes' region. The schema must be the benchmark's quillhouse.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quillhouse.example/pemba/internal/protocol/wire"
)

const patience = 20 * time.Second

func main() {
	endpoints := flag.String("endpoint", "127.0.0.1:50051", "the nodes' plaintext `addresses`, separated by commas")
	key := flag.String("key", "", "client key")
	writes := flag.Int("writes", 40, "markers to write")
	flag.Parse()
	if err := run(context.Background(), strings.Split(*endpoints, ","), *key, max(1, *writes)); err != nil {
		fmt.Fprintln(os.Stderr, "logdelay:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, endpoints []string, key string, writes int) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	marker := &v1.ObjectReference{ObjectType: "group", ObjectId: fmt.Sprintf("logdelay_%x", rand.Uint64())}
	arrivals := make(chan time.Time, len(endpoints))
	var conns []*grpc.ClientConn
	var opening errgroup.Group
	for _, endpoint := range endpoints {
		conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(wire.Bearer(key)))
		if err != nil {
			return err
		}
		defer conn.Close()
		conns = append(conns, conn)
		opening.Go(func() error { return watch(ctx, conn, marker, arrivals, cancel) })
	}
	if err := opening.Wait(); err != nil {
		return err
	}

	var first, last, spread, acknowledged []time.Duration
	for i := range writes {
		sent := time.Now()
		if err := mark(ctx, conns[i%len(conns)], marker, i); err != nil {
			return err
		}
		acknowledged = append(acknowledged, time.Since(sent))
		var delays []time.Duration
		for timeout := time.After(patience); len(delays) < len(conns); {
			select {
			case at := <-arrivals:
				delays = append(delays, at.Sub(sent))
			case <-timeout:
				return fmt.Errorf("only %d of %d nodes reported a write within %s", len(delays), len(conns), patience)
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		soonest, latest := slices.Min(delays), slices.Max(delays)
		first, last, spread = append(first, soonest), append(last, latest), append(spread, latest-soonest)
	}
	fmt.Printf("%d nodes, median/worst ms: first node %s, last node %s, first to last %s, acknowledged %s\n",
		len(conns), summary(first), summary(last), summary(spread), summary(acknowledged))
	return nil
}

// watch returns once the node is watching the marker, and from then on passes on the time of each change.
func watch(ctx context.Context, conn *grpc.ClientConn, marker *v1.ObjectReference, arrivals chan<- time.Time, fail func(error)) error {
	stream, err := v1.NewWatchServiceClient(conn).Watch(ctx, &v1.WatchRequest{
		OptionalRelationshipFilters: []*v1.RelationshipFilter{{ResourceType: marker.GetObjectType(), OptionalResourceId: marker.GetObjectId()}},
	})
	if err != nil {
		return err
	}
	if _, err := stream.Header(); err != nil {
		return err
	}
	go func() {
		for {
			if _, err := stream.Recv(); err != nil {
				fail(fmt.Errorf("watch %s: %w", conn.Target(), err))
				return
			}
			arrivals <- time.Now()
		}
	}()
	return nil
}

func mark(ctx context.Context, conn *grpc.ClientConn, marker *v1.ObjectReference, n int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	subject := &v1.SubjectReference{Object: &v1.ObjectReference{ObjectType: "user", ObjectId: fmt.Sprint("logdelay_", n)}}
	_, err := v1.NewPermissionsServiceClient(conn).WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: []*v1.RelationshipUpdate{{
		Operation:    v1.RelationshipUpdate_OPERATION_TOUCH,
		Relationship: &v1.Relationship{Resource: marker, Relation: "member", Subject: subject},
	}}})
	return err
}

func summary(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprintf("%d/%d", times[len(times)/2].Milliseconds(), times[len(times)-1].Milliseconds())
}
