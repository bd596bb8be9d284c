// Crowd keeps one local node busy with work other than plain checks, until it is interrupted, and then prints how far that work got.
// Measure another key's checks meanwhile. It is for a node that holds the quillhouse workload and nothing else: it adds
// to the schema, and writes. It prints "ready" once it has written what it needs.
//
//	go run ./tools/crowd -endpoint 127.0.0.1:50051 -key KEY readers 200
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	clientsPerConn = 100
	// A client whose call has failed waits so long before the next.
	backoff = 200 * time.Millisecond
)

// call is what one client does again and again. It adds what it gets done to the progress.
type call func(ctx context.Context, conn *grpc.ClientConn, progress *atomic.Int64) error

func main() {
	endpoint, key := flag.String("endpoint", "127.0.0.1:50051", "the node"), flag.String("key", "", "its key")
	flag.Parse()
	kind, known := kinds[flag.Arg(0)]
	clients, err := strconv.Atoi(flag.Arg(1))
	if err != nil || !known {
		log.Fatalf("give one of %v, and the number of clients", slices.Sorted(maps.Keys(kinds)))
	}
	conns := make([]*grpc.ClientConn, 1+clients/clientsPerConn)
	for i := range conns {
		conns[i], err = grpc.NewClient(*endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(wire.Bearer(*key)))
		if err != nil {
			log.Fatal(err)
		}
	}
	if err := addDefinition(conns[0], "crowd", definition); err != nil {
		log.Fatal(err)
	}
	each, err := kind.prepare(conns[0])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("ready")
	began := time.Now()
	progress, outcomes := repeat(each, clients, conns)
	fmt.Printf("%d %s: %.1f %s a second; calls %v\n", clients, flag.Arg(0), float64(progress)/time.Since(began).Seconds(), kind.unit, outcomes)
}

// repeat runs the clients until the process is interrupted.
func repeat(each call, clients int, conns []*grpc.ClientConn) (_ int64, outcomes map[string]int) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var running sync.WaitGroup
	var progress atomic.Int64
	var mu sync.Mutex
	outcomes = map[string]int{}
	for i := range clients {
		running.Go(func() {
			for {
				err := each(ctx, conns[i%len(conns)], &progress)
				if ctx.Err() != nil {
					return
				}
				mu.Lock()
				outcomes[status.Code(err).String()]++
				mu.Unlock()
				if err != nil {
					pause.For(ctx, backoff)
				}
			}
		})
	}
	running.Wait()
	return progress.Load(), outcomes
}
