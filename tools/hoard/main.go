// Hoard asks one local node to hold as much as it will, and prints how the calls ended and what the node's process took.
// It is for a node that holds a benchmark's data and nothing else: it adds to the schema, and writes.
//
//	go run ./tools/hoard -endpoint 127.0.0.1:50051 -key KEY -pid PID exports 1000
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	holdFor      = 15 * time.Second
	callsPerConn = 4000
	definitions  = "\ncaveat hoarded(text string) { text != \"\" }\ndefinition hoard { relation holder: user with hoarded }"
)

type call func(ctx context.Context, conn *grpc.ClientConn) error

func main() {
	endpoint, key := flag.String("endpoint", "127.0.0.1:50051", "the node"), flag.String("key", "", "its key")
	pid := flag.Int("pid", 0, "its process")
	flag.Parse()
	count, err := strconv.Atoi(flag.Arg(1))
	if err != nil {
		log.Fatal("give exports, writes or watches, and their number")
	}
	options := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1 << 16)}
	if flag.Arg(0) != "watches" {
		options = append(options, grpc.WithPerRPCCredentials(wire.Bearer(*key)))
	}
	conns := make([]*grpc.ClientConn, 1+count/callsPerConn)
	for i := range conns {
		if conns[i], err = grpc.NewClient(*endpoint, options...); err != nil {
			log.Fatal(err)
		}
	}
	each, err := prepare(flag.Arg(0), conns[0])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("before:", usage(*pid))
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var calls sync.WaitGroup
	var mu sync.Mutex
	outcomes := map[string]int{}
	for i := range count {
		calls.Go(func() {
			code := status.Code(each(ctx, conns[i%len(conns)]))
			mu.Lock()
			defer mu.Unlock()
			outcomes[code.String()]++
		})
	}
	time.Sleep(holdFor)
	fmt.Printf("after %v: %s\n", holdFor, usage(*pid))
	calls.Wait()
	fmt.Println("calls:", outcomes)
}

// prepare returns a call of the named kind. A stream's ends with its first message, and is left open.
func prepare(kind string, conn *grpc.ClientConn) (call, error) {
	switch kind {
	case "exports":
		return func(ctx context.Context, conn *grpc.ClientConn) error {
			stream, err := v1.NewPermissionsServiceClient(conn).ExportBulkRelationships(ctx, &v1.ExportBulkRelationshipsRequest{})
			if err != nil {
				return err
			}
			if header, _ := stream.Header(); header == nil {
				_, err = stream.Recv()
			}
			return err
		}, nil
	case "watches":
		return func(ctx context.Context, conn *grpc.ClientConn) error {
			stream, err := health.NewHealthClient(conn).Watch(ctx, &health.HealthCheckRequest{})
			if err == nil {
				_, err = stream.Recv()
			}
			return err
		}, nil
	case "writes":
		return prepareWrites(conn)
	}
	return nil, errors.New("give exports, writes or watches")
}

func prepareWrites(conn *grpc.ClientConn) (call, error) {
	schemas := v1.NewSchemaServiceClient(conn)
	schema, err := schemas.ReadSchema(context.Background(), &v1.ReadSchemaRequest{})
	if err == nil && !strings.Contains(schema.GetSchemaText(), "hoarded") {
		_, err = schemas.WriteSchema(context.Background(), &v1.WriteSchemaRequest{Schema: schema.GetSchemaText() + definitions})
	}
	if err != nil {
		return nil, err
	}
	updates := make([]tuple.Update, 1000)
	for i := range updates {
		updates[i].Tuple = tuple.MustParse(fmt.Sprintf(`hoard:h%d#holder@user:u[hoarded:{"text":%q}]`, i, strings.Repeat("x", 16_380)))
	}
	converted, err := wire.Updates(updates)
	return func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := v1.NewPermissionsServiceClient(conn).WriteRelationships(ctx, &v1.WriteRelationshipsRequest{Updates: converted})
		return err
	}, err
}

// usage returns a process's peak memory and its CPU time so far, from Linux's /proc.
func usage(pid int) string {
	state, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // Without them, nothing is shown.
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	peak, fields := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(state), strings.Fields(string(stat))
	if peak == nil || len(fields) < 15 {
		return "unknown"
	}
	number := func(text string) float64 {
		n, _ := strconv.ParseFloat(text, 64)
		return n
	}
	return fmt.Sprintf("peak %.0f MiB, CPU %.1f s", number(string(peak[1]))/1024, (number(fields[13])+number(fields[14]))/100)
}
