package api_test

import (
	"strings"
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
		misnamed := metadata.AppendToOutgoingContext(t.Context(), loading.PileHeader, "monday")
		wantError(t, c.Conn.Invoke(misnamed, loading.StageRowsMethod, wrapperspb.Bytes(whole), reply), codes.InvalidArgument, "", loading.PileHeader)
	})
}

func TestAPileIsFilledCommittedAndAbandonedOnlyWithItsKeysTypes(t *testing.T) {
	const keys = "docs import:doc docs\nnotes import:note notes"
	withKeyFile(t, testcluster.Options{}, keys, func(r rekeyed) {
		pile := loading.ID{1}
		docs, notes := loading.Client{Conn: r.as("docs").Conn, Pile: pile}, loading.Client{Conn: r.as("notes").Conn, Pile: pile}
		_, err := stageRow(r.T, notes, tuple.MustParse(anaViews))
		r.wantDenied("a row of another type", err)
		_, err = docs.StageRows(r.Context(), func(add func(*tuple.Tuple) error) error {
			time.Sleep(time.Second)
			r.change("docs import:note docs")
			return add(new(tuple.MustParse("note:plan#viewer@user:ana")))
		})
		r.wantDenied("a part whose key has other types than its pile's", err)

		r.change(keys)
		commit := loading.Commit{Load: pile, Pile: pile, Parts: []loading.ID{must.Get(stageRow(r.T, docs, tuple.MustParse(anaViews)))}}
		if outcome, err := notes.Commit(r.Context(), commit); err != nil || len(outcome.Lost) != 1 {
			r.Errorf("another key's commit gave %+v and %v", outcome, err)
		}
		must.Do(notes.Keep(r.Context(), loading.Keep{Abandoned: []loading.ID{pile, commit.Parts[0]}}))
		must.Get(docs.Commit(r.Context(), commit))
		wantSame(r.T, everything(r.T, r.admin), []string{anaViews})
	})
}
