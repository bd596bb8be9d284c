package checkstream

import (
	"bytes"
	"reflect"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/fault"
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

func visitQueries(message []byte, visit func(*Query)) error {
	queries, err := ReadQueries(nil, string(message))
	for i := range queries {
		visit(&queries[i])
	}
	return err
}

func FuzzMessages(f *testing.F) {
	f.Add(AppendReply(nil, &Reply{Failure: fault.New(codes.NotFound, "GONE", "gone").With("a", "b").With("c", "")}))
	f.Add((&Packer{Terms: Terms{Level2: true}}).Pack(bytes.Repeat([]byte("query"), 1000)))
	f.Add(AppendQuery(nil, &Query{ID: 300, Key: tuple.MustParse("doc:a#view@group:b#member").Key, Token: "t", Context: "\x00"}))
	f.Add(AppendReply(AppendReply(nil, &Reply{Outcome: Conditional, Token: "t", Missing: []string{"day"}}), &Reply{Failure: &fault.Error{Code: codes.Internal}}))
	f.Add((&Directory{Cluster: "c", Node: "n", Placement: []byte{1}}).Message()[1:])
	f.Fuzz(func(t *testing.T, message []byte) {
		reencoded(t, message, visitQueries, AppendQuery)
		var wrapper wrapperspb.BytesValue
		if err := proto.Unmarshal(AppendWrapped(nil, message), &wrapper); err != nil || !bytes.Equal(wrapper.GetValue(), message) {
			t.Fatalf("wrapped as %q: %v", wrapper.GetValue(), err)
		}
		if inner, ok := Unwrap(string(message)); ok && proto.Unmarshal(message, &wrapper) == nil && inner != string(wrapper.GetValue()) {
			t.Fatalf("unwrapped %q, and protobuf %q", inner, wrapper.GetValue())
		}
		for _, terms := range []Terms{{}, {Level2: true}} {
			replies := append(terms.BeginReplies(nil), message...)
			terms.SetRead(replies, 300)
			if read, rest, err := terms.SplitReplies(replies[1:]); err != nil || !bytes.Equal(rest, message) || (read == 300) != terms.Level2 {
				t.Fatalf("split into %d and %q: %v", read, rest, err)
			}
			_, _, _ = terms.SplitReplies(message)
			if queries, _ := terms.Unpack(string(message)); len(queries) > MaxQueryBytes {
				t.Fatalf("unpacked %d bytes", len(queries))
			}
		}
		for _, r := range reencoded(t, message, ReadReplies, AppendReply) {
			if r.Outcome == Failed && r.Failure.Code == codes.OK {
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

func TestQueriesAreUnpackedUpToTheLimit(t *testing.T) {
	for _, terms := range []Terms{{}, {Level2: true}} {
		packer := Packer{Terms: terms}
		for _, size := range []int{0, 1, compressFromBytes - 1, compressFromBytes, MaxQueryBytes, MaxQueryBytes + 1, 100 * MaxQueryBytes} {
			sent := bytes.Repeat([]byte{1}, size)
			queries, err := terms.Unpack(string(packer.Pack(sent)))
			if (err != nil) != (size > MaxQueryBytes) || err == nil && queries != string(sent) {
				t.Errorf("under %+v, %d bytes came back as %d: %v", terms, size, len(queries), err)
			}
		}
	}
}

func TestAnEmptyTokenRepeatsTheLast(t *testing.T) {
	var message []byte
	for _, r := range []Reply{{Outcome: Allowed, Token: "t"}, {Failure: fault.Unavailable("no")}, {Outcome: Denied}} {
		message = AppendReply(message, &r)
	}
	if replies := reencoded(t, message, ReadReplies, AppendReply); len(replies) != 3 || replies[1].Token != "" || replies[2].Token != "t" {
		t.Fatalf("got %+v", replies)
	}
}
