// Logcheck looks in a server's log for every write that a run of `pemba bench run` saw acknowledged.
//
// The benchmark reads tuples back, which cannot show the loss of a write that a later one undid or repeated.
// This reads the run's stretch of the log through Watch, and wants each write whole, at the revision of its token.
//
//	logcheck -endpoint HOST:PORT -key KEY RECORD...
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func main() {
	endpoint := flag.String("endpoint", "127.0.0.1:50051", "a node's plaintext `address`")
	key := flag.String("key", "", "client key")
	flag.Parse()
	if err := run(context.Background(), *endpoint, *key, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "logcheck:", err)
		os.Exit(1)
	}
}

// readRecords joins the writes of one run's generators.
func readRecords(paths []string) (whole *history.Record, _ error) {
	for _, path := range paths {
		result, err := driver.ReadResult(path)
		if err != nil {
			return nil, err
		}
		switch part := result.Record; {
		case part == nil: // It is of a server's CPU time, or of the floor.
		case part.End.Revision == 0:
			return nil, fmt.Errorf("%s is not of a verified run", path)
		case whole == nil:
			whole = part
		default:
			whole.Writes = append(whole.Writes, part.Writes...)
			if part.Start.Revision < whole.Start.Revision {
				whole.Start = part.Start
			}
			if part.End.Revision > whole.End.Revision {
				whole.End = part.End
			}
		}
	}
	if whole == nil {
		return nil, errors.New("name the records that the run's generators wrote")
	}
	return whole, nil
}

func run(ctx context.Context, endpoint, key string, paths []string) error {
	record, err := readRecords(paths)
	if err != nil {
		return err
	}
	world, err := workload.New(record.Spec)
	if err != nil {
		return err
	}
	options := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(wire.Bearer(key))}
	server, err := target.Open([]*target.Node{{Addr: endpoint, Options: options}}, key)
	if err != nil {
		return err
	}
	defer server.Close()
	logged := map[tuple.Revision][]workload.Update{}
	if err := server.Changes(ctx, world, record.Start, record.End, func(c history.Change) { logged[c.Revision] = c.Updates }); err != nil {
		return err
	}
	acknowledged, lost := 0, 0
	for _, w := range record.Writes {
		if w.Revision == 0 {
			continue
		}
		acknowledged++
		if sent := world.Write(w.Edit).Updates; !within(sent, logged[w.Revision]) || !within(logged[w.Revision], sent) {
			lost++
		}
	}
	if lost > 0 {
		return fmt.Errorf("%d of %d acknowledged writes are not in the log at their revisions", lost, acknowledged)
	}
	fmt.Printf("all %d acknowledged writes are in the log at their revisions\n", acknowledged)
	return nil
}

func within(some, all []workload.Update) bool {
	return !slices.ContainsFunc(some, func(u workload.Update) bool { return !slices.Contains(all, u) })
}
