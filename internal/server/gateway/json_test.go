package gateway

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// fill sets about two thirds of a message's fields.
func fill(random *rand.Rand, m protoreflect.Message, depth int) {
	if arguments, ok := m.Interface().(*structpb.Struct); ok {
		arguments.Fields = map[string]*structpb.Value{"a\"": structpb.NewNumberValue(1.5)}
	}
	if m.Descriptor().ParentFile().Package() == "google.protobuf" || depth == 0 {
		return
	}
	value := func(d protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
		switch d.Kind() {
		case protoreflect.MessageKind:
			fill(random, empty.Message(), depth-1)
		case protoreflect.StringKind:
			texts := []string{"", "plain", "],", "a\"b\\c\n<é>\x00\u2028"}
			return protoreflect.ValueOf(texts[random.IntN(len(texts))])
		case protoreflect.BoolKind:
			return protoreflect.ValueOf(random.IntN(2) == 0)
		case protoreflect.Uint64Kind:
			return protoreflect.ValueOf(random.Uint64())
		case protoreflect.EnumKind:
			return protoreflect.ValueOf(protoreflect.EnumNumber(random.IntN(8) - 1))
		}
		return empty
	}
	for i := range m.Descriptor().Fields().Len() {
		switch d := m.Descriptor().Fields().Get(i); {
		case random.IntN(3) == 0:
		case d.IsList():
			for list, n := m.Mutable(d).List(), random.IntN(4); list.Len() < n; {
				list.Append(value(d, list.NewElement()))
			}
		default:
			m.Set(d, value(d, m.NewField(d)))
		}
	}
}

func TestRepliesAreTheSameJSONAsTheLibrarys(t *testing.T) {
	m, random := newMarshaler(apiFiles()...), rand.New(rand.NewPCG(1, 2))
	decode := func(text []byte, err error) (value any) {
		if err != nil || json.Unmarshal(text, &value) != nil {
			t.Fatalf("%v in %s", err, text)
		}
		return value
	}
	for _, file := range apiFiles() {
		methods := file.Services().Get(0).Methods()
		for i := range 100 * methods.Len() {
			kind, err := protoregistry.GlobalTypes.FindMessageByName(methods.Get(i % methods.Len()).Output().FullName())
			if err != nil {
				t.Fatal(err)
			}
			message := kind.New()
			fill(random, message, 5)
			for _, v := range []any{message.Interface(), map[string]any{"result": message.Interface()}} {
				if got, want := decode(m.Marshal(v)), decode(m.JSONPb.Marshal(v)); !reflect.DeepEqual(got, want) {
					t.Fatalf("%s:\n got %v\nwant %v", kind.Descriptor().Name(), got, want)
				}
			}
		}
	}
}

func BenchmarkStreamedRow(b *testing.B) {
	m := newMarshaler(apiFiles()...)
	relationship, err := wire.Relationship(tuple.MustParse("doc:plan#viewer@group:eng#member"))
	if err != nil {
		b.Fatal(err)
	}
	var row proto.Message = &v1.ReadRelationshipsResponse{
		ReadAt: &v1.ZedToken{Token: "AQAAAAAAAAAzHUlMJNgU6XkUlNm6dwcjfA"}, Relationship: relationship,
		AfterResultCursor: &v1.Cursor{Token: "gQAAAAAAAAAzHUlMJNgU6XkUlNm6dwcjfAAQAAAAAAAAAzHUlMJNgU6XkUlNm6dwcjfA"},
	}
	for name, marshal := range map[string]func(any) ([]byte, error){"library": m.JSONPb.Marshal, "tables": m.Marshal} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := marshal(map[string]any{"result": row}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
