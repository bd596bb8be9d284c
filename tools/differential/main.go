// Differential sends the same requests to Pemba and to SpiceDB, and reports where their answers or
// error codes differ in a way that docs/compatibility.md does not list. Start it with run.sh.
//
// The requests are random acyclic cases, valid requests with one field spoilt, and schemas with one
// token changed. It refuses to run on a server that has a schema, because it deletes all data.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
)

func main() {
	pemba := flag.String("pemba", "", "Pemba's gRPC `address`")
	spicedb := flag.String("spicedb", "", "SpiceDB's gRPC `address`")
	key := flag.String("key", "", "the key of both servers")
	first := flag.Uint64("seed", 0, "the first seed")
	seeds := flag.Uint64("seeds", 100, "how many random cases to run")
	verbose := flag.Bool("v", false, "show listed differences too, and the case behind each unlisted one")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, *pemba, *spicedb, *key, *first, *seeds, *verbose)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "differential:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, pemba, spicedb, key string, first, seeds uint64, verbose bool) (err error) {
	p := &pair{verbose: verbose, listed: map[string]int{}, outcomes: map[codes.Code]int{}}
	if p.pemba, err = connect(pemba, key); err != nil {
		return err
	}
	if p.spicedb, err = connect(spicedb, key); err != nil {
		return err
	}
	for _, s := range []server{p.pemba, p.spicedb} {
		if got := s.awaitCall(ctx, &v1.ReadSchemaRequest{}); got.code != codes.NotFound {
			return fmt.Errorf("%s is not an empty server: ReadSchema gave %.200v", s.conn.Target(), got)
		}
	}
	for seed := first; seed < first+seeds && ctx.Err() == nil; seed++ {
		if err := p.runCase(ctx, seed); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	for _, code := range slices.Sorted(maps.Keys(p.outcomes)) {
		fmt.Printf("%8d requests agreed on %v\n", p.outcomes[code], code)
	}
	for _, name := range slices.Sorted(maps.Keys(p.listed)) {
		fmt.Printf("%8d differed as listed: %s\n", p.listed[name], name)
	}
	fmt.Printf("%8d differed otherwise\n", p.unlisted)
	if p.unlisted > 0 {
		return errors.New("there are differences that docs/compatibility.md does not list")
	}
	return ctx.Err()
}
