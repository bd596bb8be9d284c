package gateway

import (
	"encoding/json"
	"slices"
	"strconv"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/protocol/listing"
)

// marshaler is grpc-gateway's default, with a strict way to read requests and a faster way to write the API's replies.
//
// protojson reflects on every field of every message, which was most of the cost of a long reply. This
// takes a message's generated wire form and rewrites it as JSON by a table made once for each type. The
// result is the same JSON value. Types with a JSON form of their own, such as Struct, go to protojson.
type marshaler struct {
	runtime.JSONPb
	layouts map[protoreflect.FullName]*layout
}

// newMarshaler prepares for the replies of the services in some files.
func newMarshaler(files ...protoreflect.FileDescriptor) *marshaler {
	m := &marshaler{layouts: map[protoreflect.FullName]*layout{}}
	m.EmitUnpopulated = true
	for _, file := range files {
		methods := file.Services().Get(0).Methods()
		for i := range methods.Len() {
			m.layoutOf(methods.Get(i).Output())
		}
	}
	m.addLookupBatches()
	return m
}

// addLookupBatches has a lookup's reply show its batch, a field that the linked version of authzed-go lacks.
func (m *marshaler) addLookupBatches() {
	newer := new(listing.BatchedLookupResponse).ProtoReflect().Descriptor()
	batched := m.layoutOf(newer).fields[newer.Fields().ByName("batched").Index()]
	batched.absent = ""
	linked := m.layoutOf(new(v1.LookupResourcesResponse).ProtoReflect().Descriptor())
	linked.fields = append(linked.fields, batched)
}

// layout says how to write one type of message.
type layout struct {
	fields []field
	// general is set, in place of fields, for a type that is left to protojson.
	general protoreflect.MessageType
}

type field struct {
	number protowire.Number
	kind   protoreflect.Kind
	list   bool
	// key is the quoted name and its colon. absent is the value when the field is not set, or empty to leave it out.
	key, absent string
	message     *layout
	enum        protoreflect.EnumValueDescriptors
}

func (m *marshaler) layoutOf(message protoreflect.MessageDescriptor) *layout {
	if known := m.layouts[message.FullName()]; known != nil {
		return known
	}
	l := &layout{}
	m.layouts[message.FullName()] = l
	ofAPI := slices.Contains([]protoreflect.FullName{"authzed.api.v1", "pemba.v1"}, message.ParentFile().Package())
	plain := ofAPI && message.Fields().Len() <= 64
	for i := 0; plain && i < message.Fields().Len(); i++ {
		d := message.Fields().Get(i)
		f := field{number: d.Number(), kind: d.Kind(), list: d.IsList(), key: strconv.Quote(d.JSONName()) + ":"}
		switch {
		case f.kind == protoreflect.MessageKind && !d.IsMap():
			f.message, f.absent = m.layoutOf(d.Message()), "null"
		case f.kind == protoreflect.StringKind:
			f.absent = `""`
		case !f.list && (f.kind == protoreflect.BoolKind || f.kind == protoreflect.Uint64Kind || f.kind == protoreflect.EnumKind):
			if f.kind == protoreflect.EnumKind {
				f.enum = d.Enum().Values()
			}
			f.absent = string(f.appendNumber(nil, 0))
		default:
			plain = false
		}
		if f.list {
			f.absent = "[]"
		} else if d.ContainingOneof() != nil {
			f.absent = ""
		}
		l.fields = append(l.fields, f)
	}
	if !plain {
		l.fields = nil
		l.general, _ = protoregistry.GlobalTypes.FindMessageByName(message.FullName()) // A linked type is registered.
	}
	return l
}

// reply is a message of the API, all of which have generated marshalling.
type reply interface {
	proto.Message
	MarshalVT() ([]byte, error)
	SizeVT() int
}

// Marshal writes a reply, or the {"result": reply} that is one line of a stream.
func (m *marshaler) Marshal(v any) ([]byte, error) {
	message, prefix, suffix := v, "", ""
	if line, streamed := v.(map[string]any); streamed {
		message, prefix, suffix = line["result"], `{"result":`, "}"
	}
	r, ok := message.(reply)
	if !ok {
		return m.JSONPb.Marshal(v)
	}
	wire, err := r.MarshalVT()
	if err != nil {
		return nil, err
	}
	text := append(make([]byte, 0, 3*len(wire)+256), prefix...)
	text, err = m.layouts[r.ProtoReflect().Descriptor().FullName()].append(text, wire)
	return append(text, suffix...), err
}

// append trusts the wire form, which this process has just made. In it a list's items are adjacent.
func (l *layout) append(text, wire []byte) (_ []byte, err error) {
	if l.general != nil {
		message := l.general.New().Interface()
		if err := proto.Unmarshal(wire, message); err != nil {
			return nil, err
		}
		return appendGeneral(text, message)
	}
	text = append(text, '{')
	var seen uint64
	for len(wire) > 0 && err == nil {
		number, kind, tagSize := protowire.ConsumeTag(wire)
		size := tagSize + protowire.ConsumeFieldValue(number, kind, wire[tagSize:])
		value := wire[tagSize:size]
		wire = wire[size:]
		i := l.find(number)
		if i < 0 {
			continue
		}
		switch f := &l.fields[i]; {
		case !f.list:
			text, err = f.appendValue(append(text, f.key...), value)
		case seen&(1<<i) == 0:
			text, err = f.appendValue(append(append(text, f.key...), '['), value)
			text = append(text, ']')
		default:
			text, err = f.appendValue(append(text[:len(text)-len("],")], ','), value)
			text = append(text, ']')
		}
		text, seen = append(text, ','), seen|1<<i
	}
	if err != nil {
		return nil, err
	}
	for i := range l.fields {
		if f := &l.fields[i]; seen&(1<<i) == 0 && f.absent != "" {
			text = append(append(append(text, f.key...), f.absent...), ',')
		}
	}
	if text[len(text)-1] == ',' {
		text = text[:len(text)-1]
	}
	return append(text, '}'), nil
}

func (l *layout) find(number protowire.Number) int {
	for i := range l.fields {
		if l.fields[i].number == number {
			return i
		}
	}
	return -1
}

func (f *field) appendValue(text, wire []byte) ([]byte, error) {
	n, size := protowire.ConsumeVarint(wire)
	switch body := wire[size:]; {
	case f.message != nil:
		return f.message.append(text, body)
	case f.kind != protoreflect.StringKind:
		return f.appendNumber(text, n), nil
	case slices.ContainsFunc(body, mayBeEscaped):
		quoted, err := json.Marshal(string(body))
		return append(text, quoted...), err
	default:
		return append(append(append(text, '"'), body...), '"'), nil
	}
}

func mayBeEscaped(c byte) bool {
	return c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&'
}

func (f *field) appendNumber(text []byte, n uint64) []byte {
	switch f.kind {
	case protoreflect.BoolKind:
		return strconv.AppendBool(text, n != 0)
	case protoreflect.EnumKind:
		if value := f.enum.ByNumber(protoreflect.EnumNumber(n)); value != nil {
			return append(append(append(text, '"'), value.Name()...), '"')
		}
		return strconv.AppendInt(text, int64(n), 10)
	default:
		return append(strconv.AppendUint(append(text, '"'), n, 10), '"')
	}
}

// appendGeneral writes a value that JSON lacks as structpb's AsMap has it: "NaN", "Infinity", "-Infinity", or null if it is unset.
func appendGeneral(text []byte, message proto.Message) ([]byte, error) {
	options := protojson.MarshalOptions{EmitUnpopulated: true}
	if whole, err := options.MarshalAppend(text, message); err == nil {
		return whole, nil
	}
	_ = protorange.Range(message.ProtoReflect(), func(path protopath.Values) error { // Only this function could fail it.
		if m, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			makePrintable(m.Interface())
		}
		return nil
	})
	return options.MarshalAppend(text, message)
}

func makePrintable(message proto.Message) {
	value, ok := message.(*structpb.Value)
	if !ok {
		return
	}
	switch value.GetKind().(type) {
	case nil:
		value.Kind = &structpb.Value_NullValue{}
	case *structpb.Value_NumberValue:
		if name, ok := value.AsInterface().(string); ok {
			value.Kind = &structpb.Value_StringValue{StringValue: name}
		}
	}
}
