package checkstream

import (
	"reflect"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/tuple"
)

// reencoded checks that whatever a message yields, even before a flaw, comes through the codec unchanged.
func reencoded[T any](t *testing.T, message []byte, read func([]byte, func(*T)) error, write func([]byte, *T) []byte) (items []T) {
	var encoded []byte
	_ = read(message, func(item *T) { items, encoded = append(items, *item), write(encoded, item) })
	var again []T
	if err := read(encoded, func(item *T) { again = append(again, *item) }); err != nil || !reflect.DeepEqual(items, again) {
		t.Fatalf("%+v came back as %+v: %v", items, again, err)
	}
	return items
}

func FuzzMessages(f *testing.F) {
	f.Add(AppendQuery(nil, &Query{ID: 300, Key: tuple.MustParse("doc:a#view@group:b#member").Key, Token: "t", Context: "\x00"}))
	f.Add(AppendReply(AppendReply(nil, &Reply{Outcome: Conditional, Token: "t", Missing: []string{"day"}}), &Reply{Code: codes.Internal}))
	f.Add((&Directory{Cluster: "c", Node: "n", Placement: []byte{1}}).Message()[1:])
	f.Fuzz(func(t *testing.T, message []byte) {
		reencoded(t, message, func(b []byte, visit func(*Query)) error {
			queries, err := ReadQueries(nil, string(b))
			for i := range queries {
				visit(&queries[i])
			}
			return err
		}, AppendQuery)
		var wrapper wrapperspb.BytesValue
		if inner, ok := Unwrap(string(message)); ok && (proto.Unmarshal(message, &wrapper) != nil || string(wrapper.GetValue()) != inner) {
			t.Fatalf("it unwraps to %q, and for protobuf to %q", inner, wrapper.GetValue())
		}
		if inner, ok := Unwrap(string(AppendWrapped(nil, message))); !ok || inner != string(message) {
			t.Fatalf("wrapped, it came back as %q", inner)
		}
		for _, r := range reencoded(t, message, ReadReplies, AppendReply) {
			if r.Outcome == Failed && r.Code == codes.OK {
				t.Fatal("a failure without an error")
			}
		}
		if dir, err := ReadDirectory(message); err == nil {
			if again, _ := ReadDirectory(dir.Message()[1:]); !reflect.DeepEqual(dir, again) {
				t.Fatalf("%+v came back as %+v", dir, again)
			}
		}
	})
}

func TestAnEmptyTokenRepeatsTheLast(t *testing.T) {
	var message []byte
	for _, r := range []Reply{{Outcome: Allowed, Token: "t"}, {Code: codes.Unavailable}, {Outcome: Denied}} {
		message = AppendReply(message, &r)
	}
	if replies := reencoded(t, message, ReadReplies, AppendReply); len(replies) != 3 || replies[1].Token != "" || replies[2].Token != "t" {
		t.Fatalf("got %+v", replies)
	}
}
