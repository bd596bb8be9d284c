package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/examples/postgres/library"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// stores are a PostgreSQL and a Pemba, both empty at first.
type stores struct {
	*postgres
	node *testcluster.Process
}

func startStores(t *testing.T) stores {
	return stores{startPostgres(t), testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]}
}

// connect returns one of the application's servers.
func (s stores) connect(options ...grpc.DialOption) library.Library {
	pemba := must.Get(client.New(client.Config{Endpoints: []string{s.node.API}, Key: testcluster.Key, DialOptions: options}))
	s.t.Cleanup(pemba.Close)
	return library.Library{DB: s.pool, Pemba: pemba}
}

func TestTheGuideShowsThisProgramsOutput(t *testing.T) {
	var out strings.Builder
	must.Do(run(t.Context(), &out, startStores(t).connect()))
	if !strings.Contains(string(must.Get(os.ReadFile("../../docs/guide.md"))), "dbname=library\n"+out.String()+"```") {
		t.Errorf("the guide lacks this output:\n%s", out.String())
	}
}

// listAll joins the pages of a list.
func listAll(t *testing.T, l library.Library, q library.Query) (ids []string) {
	for {
		page := must.Get(l.List(t.Context(), q))
		for _, q.After = range page {
			ids = append(ids, q.After.ID)
		}
		if len(page) < q.Size {
			return ids
		}
	}
}

func TestPagesHoldWhatTheUserMayViewNewestFirst(t *testing.T) {
	const documents = 60
	l, ctx := startStores(t).connect(), t.Context()
	must.Do(l.SetUp(ctx))
	// Each five have the same time. The folders are 0, 1 and 2, and the titles take turns.
	must.Get(l.DB.Exec(ctx, `INSERT INTO documents (id, folder, title, edited)
		SELECT lpad(n::text, 2, '0'), n % 3, (ARRAY['Budgets', 'Plans'])[n % 2 + 1], to_timestamp(n / 5) FROM generate_series(0, $1::int - 1) n`, documents))
	must.Get(l.Deliver(ctx))
	token := must.Get(l.Write(ctx, library.Add("group:eng", "member", "user:ana"), library.Add("folder:0", "viewer", "group:eng#member"),
		library.Add("folder:1", "parent", "folder:0"), library.Add("folder:2", "parent", "folder:0"), library.Add("folder:2", "banned", "user:ana"),
		library.Add("document:02", "viewer", "user:*"), library.Add("document:03", "viewer", "user:ana"), library.Add("document:04", "banned", "user:ana")))
	// Pemba has not heard of these moves, so the cover takes them and the filter must not.
	must.Get(l.DB.Exec(ctx, "UPDATE documents SET folder = '0' WHERE folder = '2' AND id > '20'"))
	for _, q := range []library.Query{{Size: 1}, {Size: 7}, {Size: 100}, {Size: 3, Words: "budget"}} {
		var want []string
		for n := documents - 1; n >= 0; n-- {
			inherits, matches := n%3 != 2 && n != 4, q.Words == "" || n%2 == 0
			if visible := inherits || n == 2; visible && matches {
				want = append(want, fmt.Sprintf("%02d", n))
			}
		}
		q.User, q.Token = "ana", token
		if got := listAll(t, l, q); !slices.Equal(got, want) {
			t.Errorf("%+v gives %v; want %v", q, got, want)
		}
	}
	if got := listAll(t, l, library.Query{User: "newcomer", Token: token, Size: 5}); !slices.Equal(got, []string{"02"}) {
		t.Errorf("a newcomer sees %v", got)
	}
	if l.Create(ctx, "not an id", "0", "Notes") == nil {
		t.Error("an id that Pemba refuses has reached the outbox")
	}
}
