package wire

import (
	"strings"
	"sync"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// TokenField is the field in which a method's replies name their snapshot. It is zero if they name none.
type TokenField protowire.Number

// tokenFields holds the TokenField of each known method that has been asked about.
var tokenFields sync.Map

// TokenFieldOf takes a method's full name.
func TokenFieldOf(method string) TokenField {
	if field, known := tokenFields.Load(method); known {
		return field.(TokenField)
	}
	reply := replyOf(method)
	if reply == nil {
		return 0
	}
	var field TokenField
	for i, fields := 0, reply.Fields(); i < fields.Len(); i++ {
		if m := fields.Get(i).Message(); m != nil && m.FullName() == proto.MessageName(new(v1.ZedToken)) {
			field = TokenField(fields.Get(i).Number())
		}
	}
	tokenFields.Store(method, field)
	return field
}

// TokenKeyOf returns the name in JSON of a method's TokenField, or "".
func TokenKeyOf(method string) string {
	if field := TokenFieldOf(method); field != 0 {
		return replyOf(method).Fields().ByNumber(protowire.Number(field)).JSONName()
	}
	return ""
}

// replyOf returns nil for a method that this program lacks.
func replyOf(method string) protoreflect.MessageDescriptor {
	name := protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(method, "/"), "/", "."))
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(name)
	if descriptor, isMethod := found.(protoreflect.MethodDescriptor); isMethod {
		return descriptor.Output()
	}
	return nil
}

// In returns a reply's token, or "". The reply may be of another type that keeps the field as an unknown one.
func (f TokenField) In(reply any) string {
	message, isMessage := reply.(proto.Message)
	if f == 0 || !isMessage {
		return ""
	}
	m := message.ProtoReflect()
	if field := m.Descriptor().Fields().ByNumber(protowire.Number(f)); field != nil && field.Message() != nil && field.Cardinality() != protoreflect.Repeated {
		token, _ := m.Get(field).Message().Interface().(*v1.ZedToken)
		return token.GetToken()
	}
	return string(bytesField(bytesField(m.GetUnknown(), protowire.Number(f)), 1))
}

// bytesField returns the first value of a field in an encoded message, or nil.
func bytesField(message []byte, wanted protowire.Number) []byte {
	for {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil
		}
		if number == wanted && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tagSize:])
			return value
		}
		message = message[size:]
	}
}
