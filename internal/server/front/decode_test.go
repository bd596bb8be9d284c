package front

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
)

func FuzzDecodingInPiecesIsDecodingTheWhole(f *testing.F) {
	list := must.Get(proto.Marshal(must.Get(structpb.NewList([]any{"a", 1, strings.Repeat("b", 300), []any{true}}))))
	for _, copies := range []uint8{0, 1, 200} {
		f.Add(list, copies, []byte(nil))
		f.Add(list, copies, list[:len(list)-1])
	}
	f.Fuzz(func(t *testing.T, repeated []byte, copies uint8, tail []byte) {
		message := slices.Concat(bytes.Repeat(repeated, int(copies)), tail)
		var got, want structpb.ListValue
		err, wantErr := (&stream{ctx: t.Context()}).decode(message, &got), proto.Unmarshal(message, &want)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Errorf("got %d values and %v, want %d and %v", len(got.Values), err, len(want.Values), wantErr)
		}
	})
}
