package wire

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/fault"
)

// maxNesting bounds the objects and lists, one inside another, of what is stored. Protobuf's libraries for Python, Java
// and C++ stop at 100 levels of messages. An object takes three of those, and a response has up to five around it.
const maxNesting = 30

// eachTooDeep visits the objects and lists that lie just past maxNesting.
func eachTooDeep(fields *structpb.Struct, visit func(*structpb.Value)) {
	for _, value := range fields.GetFields() {
		eachBelow(value, maxNesting-1, visit)
	}
}

func eachBelow(value *structpb.Value, levels int, visit func(*structpb.Value)) {
	object, list := value.GetStructValue(), value.GetListValue()
	if levels == 0 && (object != nil || list != nil) {
		visit(value)
		return
	}
	for _, inner := range object.GetFields() {
		eachBelow(inner, levels-1, visit)
	}
	for _, inner := range list.GetValues() {
		eachBelow(inner, levels-1, visit)
	}
}

// CheckNesting refuses what some readers could not decode.
func CheckNesting(what string, fields *structpb.Struct) error {
	tooDeep := false
	eachTooDeep(fields, func(*structpb.Value) { tooDeep = true })
	if tooDeep {
		return fault.New(codes.InvalidArgument, "", "%s has objects and lists nested deeper than the maximum of %d", what, maxNesting)
	}
	return nil
}

// PruneNesting puts null in place of what CheckNesting would refuse.
func PruneNesting(fields *structpb.Struct) {
	eachTooDeep(fields, func(value *structpb.Value) { value.Kind = &structpb.Value_NullValue{} })
}
