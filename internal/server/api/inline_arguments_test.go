package api

import (
	"math"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
)

func FuzzPlainArgumentsAreThoseOfTheLibrary(f *testing.F) {
	for _, arguments := range []map[string]any{
		{"ip": "192.0.2.1", "level": 3, "trusted": true},
		{"": "", "tags": []any{"red", false, []any{}, -0.5}, "far": math.Inf(1)},
	} {
		encoded := must.Get(proto.Marshal(must.Get(structpb.NewStruct(arguments))))
		if _, ok := plainArgumentsOf(string(encoded)); !ok {
			f.Errorf("%v is not taken for plain", arguments)
		}
		f.Add(encoded)
		f.Add(append(encoded, encoded...))
		f.Add(encoded[:len(encoded)-1])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		got, ok := plainArgumentsOf(string(encoded))
		if !ok {
			return
		}
		var want structpb.Struct
		if err := proto.Unmarshal(encoded, &want); err != nil || !reflect.DeepEqual(got, want.AsMap()) {
			t.Errorf("%x gives %v, and the library %v, %v", encoded, got, want.AsMap(), err)
		}
	})
}
