package heap

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/api"
)

// emptyItems is how many a list of bad input has. Each takes two or three bytes on the wire, and far more once it is decoded.
const emptyItems = 200_000

func methods() (names []string) {
	for _, service := range api.Services() {
		for _, m := range service.Methods {
			names = append(names, "/"+service.ServiceName+"/"+m.MethodName)
		}
		for _, m := range service.Streams {
			names = append(names, "/"+service.ServiceName+"/"+m.StreamName)
		}
	}
	return names
}

func requestOf(method string) protoreflect.MessageDescriptor {
	name := protoreflect.FullName(path.Dir(method)[1:] + "." + path.Base(method))
	return must.Get(protoregistry.GlobalFiles.FindDescriptorByName(name)).(protoreflect.MethodDescriptor).Input()
}

func within(field protoreflect.FieldDescriptor, inner []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), inner)
}

// bloated returns a message for each list that one of a kind may hold, at any depth, with nothing but empty items in that list.
func bloated(kind protoreflect.MessageDescriptor) map[string][]byte {
	switch kind.FullName() {
	case proto.MessageName(new(structpb.Struct)):
		items := &structpb.ListValue{Values: slices.Repeat([]*structpb.Value{{}}, emptyItems)}
		return map[string][]byte{"": must.Get(proto.Marshal(&structpb.Struct{Fields: map[string]*structpb.Value{"xs": structpb.NewListValue(items)}}))}
	case proto.MessageName(new(wrapperspb.BytesValue)):
		found := map[string][]byte{"zeros": must.Get(proto.Marshal(wrapperspb.Bytes(make([]byte, 4*emptyItems))))}
		for field, item := range map[string]string{"parts": "null", "backup": "{}"} {
			found[field] = must.Get(proto.Marshal(wrapperspb.Bytes([]byte(`{"` + field + `":[` + strings.Repeat(item+",", emptyItems) + item + `]}`))))
		}
		return found
	}
	found := map[string][]byte{}
	for i := range kind.Fields().Len() {
		field := kind.Fields().Get(i)
		if field.IsList() && (field.Message() != nil || field.Kind() == protoreflect.StringKind) {
			found[field.TextName()] = bytes.Repeat(within(field, nil), emptyItems)
		}
		if field.Message() != nil {
			for where, inner := range bloated(field.Message()) {
				found[field.TextName()+" "+where] = within(field, inner)
			}
		}
	}
	return found
}

func TestBadInputIsChargedBeforeItIsDecoded(t *testing.T) {
	skipWithRace(t)
	g := newGauge(t)
	synctest.Test(t, func(t *testing.T) {
		node := testcluster.Start(t, testcluster.Options{}).Nodes[0]
		c := node.Client()
		c.MustWriteSchema(schema)
		for _, method := range methods() {
			for where, raw := range bloated(requestOf(method)) {
				message := new(emptypb.Empty)
				message.ProtoReflect().SetUnknown(raw)
				load{method: method, shape: where, message: message, endless: true}.expectCharged(t, g, node, c)
			}
		}
	})
}
