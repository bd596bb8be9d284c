package api_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
)

func stageRow(t *testing.T, c loading.Client, row tuple.Tuple) (loading.ID, error) {
	return c.StageRows(t.Context(), func(add func(*tuple.Tuple) error) error { return add(&row) })
}

func TestPackedRowsAreHeldToTheRulesOfMessages(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster, c *testcluster.Client) {
		c.MustWriteSchema("use expiration\ncaveat near(x any) { x == 1 }\ndefinition user {}\n" +
			"definition doc { relation viewer: user | user with near | user with expiration }")
		context := func(text string) string { return must.Get(tuple.ParseContext([]byte(text))) }
		for name, spoil := range map[string]func(*tuple.Tuple){
			"a zero in an id":         func(t *tuple.Tuple) { t.Subject.ID = "a\x00b" },
			"no id":                   func(t *tuple.Tuple) { t.Resource.ID = "" },
			"an expiry past any year": func(t *tuple.Tuple) { t.Expires = 1 << 62 },
			"a malformed context":     func(t *tuple.Tuple) { t.Caveat, t.Context = "near", "\xff" },
			"a long context": func(t *tuple.Tuple) {
				t.Caveat, t.Context = "near", context(`{"x":"`+strings.Repeat("a", tuple.MaxContextBytes)+`"}`)
			},
			"a deep context": func(t *tuple.Tuple) {
				t.Caveat, t.Context = "near", context(strings.Repeat(`{"x":`, 40)+"1"+strings.Repeat("}", 40))
			},
			"a bad id with a context": func(t *tuple.Tuple) { t.Resource.ID, t.Caveat, t.Context = "a b", "near", context(`{"x":1}`) },
		} {
			row := tuple.MustParse(anaViews)
			spoil(&row)
			if _, err := stageRow(t, loading.Client{Conn: c.Conn}, row); status.Code(err) != codes.InvalidArgument {
				t.Errorf("%s gave %v", name, err)
			}
		}
		whole, reply := tuple.AppendTuple(nil, tuple.MustParse(anaViews)), new(wrapperspb.BytesValue)
		wantError(t, c.Conn.Invoke(t.Context(), loading.StageRowsMethod, wrapperspb.Bytes(whole[:len(whole)-1]), reply), codes.InvalidArgument, "", "corrupt")
		misnamed := metadata.AppendToOutgoingContext(t.Context(), loading.SpillHeader, "monday")
		wantError(t, c.Conn.Invoke(misnamed, loading.StageRowsMethod, wrapperspb.Bytes(whole), reply), codes.InvalidArgument, "", loading.SpillHeader)
	})
}

func TestASpillIsFilledCommittedAndAbandonedOnlyWithItsKeysTypes(t *testing.T) {
	const keys = "docs import:doc docs\nnotes import:note notes"
	withKeyFile(t, testcluster.Options{}, keys, func(r rekeyed) {
		spill := loading.ID{1}
		docs, notes := loading.Client{Conn: r.as("docs").Conn, Spill: spill}, loading.Client{Conn: r.as("notes").Conn, Spill: spill}
		_, err := stageRow(r.T, notes, tuple.MustParse(anaViews))
		r.wantDenied("a row of another type", err)
		_, err = docs.StageRows(r.Context(), func(add func(*tuple.Tuple) error) error {
			time.Sleep(time.Second)
			r.change("docs import:note docs")
			return add(new(tuple.MustParse("note:plan#viewer@user:ana")))
		})
		r.wantDenied("a part whose key has other types than its spill's", err)

		r.change(keys)
		commit := loading.Commit{Load: spill, Spill: spill, Parts: []loading.ID{must.Get(stageRow(r.T, docs, tuple.MustParse(anaViews)))}}
		if outcome, err := notes.Commit(r.Context(), commit); err != nil || len(outcome.Lost) != 1 {
			r.Errorf("another key's commit gave %+v and %v", outcome, err)
		}
		must.Do(notes.Keep(r.Context(), loading.Keep{Abandoned: []loading.ID{spill, commit.Parts[0]}}))
		must.Get(docs.Commit(r.Context(), commit))
		wantSame(r.T, everything(r.T, r.admin), []string{anaViews})
	})
}

func TestOnlyTheKeyThatCommitsASharedLoadCanAddToIt(t *testing.T) {
	for _, access := range []string{"import", "import:doc"} {
		t.Run(access, func(t *testing.T) { shareALoadAmongKeys(t, access, "other", "") })
	}
}

func TestAnOfferGoesWithTheSecretThatMadeIt(t *testing.T) {
	t.Run("revoked", func(t *testing.T) { shareALoadAmongKeys(t, "import", "loader", "") })
	t.Run("narrowed", func(t *testing.T) { shareALoadAmongKeys(t, "import", "loader", "loader check other\n") })
}

func TestAPartIsNotCommittedOnceTheSecretThatOfferedItIsWithdrawn(t *testing.T) {
	const first = "loader import first"
	withKeyFile(t, testcluster.Options{}, first+"\nloader import second", func(r rekeyed) {
		load := loading.ID{1}
		join := func(secret string, index int, row string) error {
			ctx, cancel := context.WithTimeout(r.Context(), 30*time.Second)
			defer cancel()
			client := loading.Client{Conn: r.as(secret).Conn, Spill: load}
			group := loading.Group{Load: load, Call: func(call func(loading.Client) error) error { return call(client) }}
			own := loading.Offer{Member: loading.Member{Index: index, Of: 2}, Parts: []loading.ID{must.Get(stageRow(r.T, client, tuple.MustParse(row)))}}
			_, err := group.Commit(ctx, own, func(offers []loading.Offer) (result loading.Result, err error) {
				r.Voters[0].Stop() // The commit waits for the log.
				var changing sync.WaitGroup
				defer changing.Wait()
				changing.Go(func() {
					time.Sleep(100 * time.Millisecond)
					r.change(first)
					r.Voters[0].Start()
				})
				result.Outcome, err = client.Commit(ctx, loading.Commit{Load: load, Spill: load}.Of(offers))
				return result, err
			})
			return err
		}
		var second sync.WaitGroup
		defer second.Wait()
		second.Go(func() { _ = join("second", 1, "doc:plan#viewer@user:eve") })
		r.wantDenied("the commit", join("first", 0, anaViews))
	})
}

// shareALoadAmongKeys has a secret of the named key make an offer. Its line is then replaced.
func shareALoadAmongKeys(t *testing.T, access, name, replacement string) {
	loader := "loader " + access + " first\nloader " + access + " second"
	withKeyFile(t, testcluster.Options{}, loader+"\n"+name+" "+access+" other", func(r rekeyed) {
		load := loading.ID{1}
		join := func(secret string, index int, row string) error {
			ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
			defer cancel()
			client := loading.Client{Conn: r.as(secret).Conn, Spill: load}
			group := loading.Group{Load: load, Call: func(call func(loading.Client) error) error { return call(client) }}
			own := loading.Offer{Member: loading.Member{Index: index, Of: 2}, Parts: []loading.ID{must.Get(stageRow(r.T, client, tuple.MustParse(row)))}}
			_, err := group.Commit(ctx, own, func(offers []loading.Offer) (result loading.Result, err error) {
				result.Outcome, err = client.Commit(ctx, loading.Commit{Load: load, Spill: load}.Of(offers))
				return result, err
			})
			return err
		}
		_ = join("other", 1, "doc:plan#viewer@user:eve") // It gives up waiting, and its offer stays.
		r.change(replacement + loader)
		if err := join("first", 0, anaViews); err == nil {
			r.Fatalf("a load was committed with the part of a revoked key: %v", everything(r.T, r.admin))
		}
		const boViews = "doc:plan#viewer@user:bo"
		second := make(chan error)
		go func() { second <- join("second", 1, boViews) }()
		must.Do(errors.Join(join("first", 0, anaViews), <-second))
		wantSame(r.T, everything(r.T, r.admin), []string{anaViews, boViews})
	})
}
