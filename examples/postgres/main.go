// Postgres shows a sorted, paged list and a search by permission, with the documents in PostgreSQL. docs/guide.md follows it.
// It needs an empty database and an empty Pemba.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/jackc/pgx/v5/pgxpool"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/examples/postgres/library"
)

func run(ctx context.Context, out io.Writer, l library.Library) error {
	if err := l.SetUp(ctx); err != nil {
		return err
	}
	err := cmp.Or(
		l.Create(ctx, "budget", "private", "The budget for the launch"), l.Create(ctx, "menu", "private", "Lunch menus"),
		l.Create(ctx, "plan", "team", "Planning the launch"), l.Create(ctx, "salaries", "team", "Salaries"), l.Create(ctx, "notes", "drafts", "Notes"),
	)
	if err != nil {
		return err
	}
	token, err := l.Write(ctx, library.Add("folder:team", "viewer", "user:ana"), library.Add("folder:drafts", "parent", "folder:team"),
		library.Add("document:menu", "viewer", "user:*"), library.Add("document:salaries", "banned", "user:ana"))

	// After an error, nothing more is shown.
	keep := func(newer client.Token, failure error) { token, err = client.Newer(token, newer), cmp.Or(err, failure) }
	show := func(label string, q library.Query) (last library.Document) {
		q.User, q.Token, q.Size = "ana", token, cmp.Or(q.Size, 50)
		page, failure := l.List(ctx, q)
		var ids []string
		for _, last = range page {
			ids = append(ids, last.ID)
		}
		if err = cmp.Or(err, failure); err == nil {
			fmt.Fprintf(out, "%s: %v\n", label, ids)
		}
		return last
	}
	keep(l.Deliver(ctx))
	last := show("ana's two newest documents", library.Query{Size: 2})
	show("her next page", library.Query{Size: 2, After: last})
	show(`she searches for "launch"`, library.Query{Words: "launch"})
	keep("", l.Move(ctx, "budget", "team"))
	show("the budget is moved, but that is still in the outbox", library.Query{Words: "launch"})
	keep(l.Deliver(ctx))
	show("it is delivered", library.Query{Words: "launch"})
	keep(l.Write(ctx, library.Remove("folder:team", "viewer", "user:ana")))
	show("she loses the folder", library.Query{})
	return err
}

func main() {
	endpoint := flag.String("endpoint", "127.0.0.1:50051", "any node")
	key := flag.String("key", os.Getenv("PEMBA_KEY"), "the client key")
	database := flag.String("database", "dbname=library", "PostgreSQL's connection string")
	flag.Parse()
	ctx := context.Background()
	pemba, err := client.New(client.Config{Endpoints: []string{*endpoint}, Key: *key})
	if err != nil {
		log.Fatal(err)
	}
	db, err := pgxpool.New(ctx, *database)
	if err == nil {
		err = run(ctx, os.Stdout, library.Library{DB: db, Pemba: pemba})
	}
	if err != nil {
		log.Fatal(err)
	}
}
