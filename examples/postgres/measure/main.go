// Measure times the example's lists on generated documents, with checks beside them, and verifies every answer.
// scripts/measure/covers.sh runs it.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"strings"

	"github.com/jackc/pgx/v5/pgxpool"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/examples/postgres/library"
)

var (
	endpoint  = flag.String("endpoint", "127.0.0.1:50051", "any node")
	database  = flag.String("database", "dbname=library", "PostgreSQL's connection string")
	load      = flag.Bool("load", false, "fill two empty stores, and time nothing")
	seed      = flag.Uint64("seed", 1, "decides the data, and must be the same as at the load")
	documents = flag.Int("documents", 2_000_000, "must be the same as at the load")
	rounds    = flag.Int("rounds", 30, "how often each page and cover is timed")
	checkRate = flag.Int("checks", 2000, "checks a second beside the lists")
	users     = flag.String("users", "", "time only these users, such as manager,director")
	calls     = flag.String("calls", "", "time only these of pause, page, search, cover and filter")
)

func isChosen(list, name string) bool { return list == "" || strings.Contains(list, name) }

func run(ctx context.Context) error {
	pemba, err := client.New(client.Config{Endpoints: []string{*endpoint}, Key: os.Getenv("PEMBA_KEY")})
	if err != nil {
		return err
	}
	db, err := pgxpool.New(ctx, *database)
	if err != nil {
		return err
	}
	l, c := library.Library{DB: db, Pemba: pemba}, generate(*seed, *documents)
	if *load {
		return c.load(ctx, l)
	}
	for _, u := range c.users {
		if isChosen(*users, u.name) && err == nil {
			err = newTrial(l, c, u).run(ctx)
		}
	}
	return err
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}
