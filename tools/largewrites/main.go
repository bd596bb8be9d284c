// Largewrites sends many of the largest legal writes at once, and times the checks and small writes beside them.
//
// It replaces the cluster's schema, so give it an empty cluster.
package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	schema = `definition user {}
caveat noted(note string) { note != "" }
definition doc { relation viewer: user | user with noted }`
	largeUpdates = 1000
	patience     = time.Minute
)

type load struct{ writers, rounds, noteBytes, through int }

func main() {
	endpoints := flag.String("endpoint", "127.0.0.1:50051", "the nodes' plaintext `addresses`, separated by commas")
	key := flag.String("key", "", "client key")
	var l load
	flag.IntVar(&l.writers, "writers", 16, "large writes at once")
	flag.IntVar(&l.rounds, "rounds", 1, "large writes that each writer makes")
	flag.IntVar(&l.noteBytes, "note", 16_380, "`bytes` of context in each of a write's 1,000 updates; the default makes 15.7 MiB")
	flag.IntVar(&l.through, "through", 1, "how many of the nodes take the large writes")
	flag.Parse()
	if err := run(context.Background(), strings.Split(*endpoints, ","), *key, l); err != nil {
		fmt.Fprintln(os.Stderr, "largewrites:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, endpoints []string, key string, l load) error {
	// The large writes have connections of their own, as another client's would.
	var conns []*grpc.ClientConn
	for _, endpoint := range slices.Concat(endpoints, endpoints) {
		conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(wire.Bearer(key)))
		if err != nil {
			return err
		}
		defer conn.Close()
		conns = append(conns, conn)
	}
	if _, err := v1.NewSchemaServiceClient(conns[0]).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: schema}); err != nil {
		return err
	}
	large, small := write(largeUpdates, l.noteBytes), write(1, 1)
	calls := []*tally{{name: "large writes"}, {name: "small writes"}, {name: "checks"}, {name: "consistent checks"}}
	beside, stop := context.WithCancel(ctx)
	var others, largeOnes sync.WaitGroup
	for _, conn := range conns[:len(endpoints)] {
		for i, call := range []call{small, check(nil), check(wire.Latest())} {
			others.Go(func() {
				for pause.For(beside, 100*time.Millisecond) {
					others.Go(func() { calls[i+1].time(ctx, conn, call) })
				}
			})
		}
	}
	began := time.Now()
	for i := range l.writers {
		largeOnes.Go(func() {
			for range l.rounds {
				calls[0].time(ctx, conns[len(endpoints)+i%min(max(l.through, 1), len(endpoints))], large)
			}
		})
	}
	largeOnes.Wait()
	fmt.Printf("the large writes took %.1f s\n", time.Since(began).Seconds())
	pause.For(ctx, 5*time.Second) // Nodes may still be applying them.
	stop()
	others.Wait()
	for _, t := range calls {
		t.print()
	}
	return nil
}

type call func(context.Context, v1.PermissionsServiceClient) error

// write returns a write whose notes are random, so that they do not compress.
func write(count, noteBytes int) call {
	updates, note := make([]tuple.Update, count), make([]byte, noteBytes)
	for i := range updates {
		rand.Read(note)
		updates[i].Tuple = tuple.MustParse(fmt.Sprintf(`doc:%d#viewer@user:%d[noted:{"note":%q}]`, i, count, base64.StdEncoding.EncodeToString(note)[:noteBytes]))
	}
	converted, err := wire.Updates(updates)
	return func(ctx context.Context, c v1.PermissionsServiceClient) error {
		if err != nil {
			return err
		}
		_, err := c.WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: converted})
		return err
	}
}

func check(at *v1.Consistency) call {
	t := tuple.MustParse("doc:plan#viewer@user:ana")
	return func(ctx context.Context, c v1.PermissionsServiceClient) error {
		_, err := c.CheckPermission(ctx, &v1.CheckPermissionRequest{
			Consistency: at, Resource: wire.Object(t.Resource), Permission: t.Relation, Subject: wire.Subject(t.Subject),
		})
		return err
	}
}

// tally is how one kind of call has gone.
type tally struct {
	name string

	mu       sync.Mutex // guards the fields below
	took     []time.Duration
	failures int
	last     error
}

func (t *tally) time(ctx context.Context, conn *grpc.ClientConn, do call) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	err := do(ctx, v1.NewPermissionsServiceClient(conn))
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.took = append(t.took, time.Since(began).Round(time.Millisecond)); err != nil {
		t.failures, t.last = t.failures+1, err
	}
}

func (t *tally) print() {
	if slices.Sort(t.took); len(t.took) > 0 {
		n := len(t.took)
		fmt.Printf("%-17s %4d of %5d failed; p50 %v, p99 %v, most %v %.110s\n", t.name, t.failures, n, t.took[n/2], t.took[n*99/100], t.took[n-1], status.Convert(t.last).Message())
	}
}
