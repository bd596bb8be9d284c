package wire

import (
	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
)

// PackedList names a request's list of items whose contexts may be left encoded, or is empty.
func PackedList(request any) string {
	switch request.(type) {
	case *v1.WriteRelationshipsRequest:
		return "updates"
	case *v1.CheckBulkPermissionsRequest:
		return "items"
	}
	return ""
}

// Pack leaves each context of such a request encoded, as its own unknown fields, and returns the number of items.
func Pack(request proto.Message) (items int, _ error) {
	var contexts []*structpb.Struct
	switch request := request.(type) {
	case *v1.WriteRelationshipsRequest:
		for _, u := range request.Updates {
			contexts = append(contexts, u.GetRelationship().GetOptionalCaveat().GetContext())
		}
	case *v1.CheckBulkPermissionsRequest:
		for _, item := range request.Items {
			contexts = append(contexts, item.GetContext())
		}
	}
	for _, c := range contexts {
		if c != nil {
			encoded, err := proto.Marshal(c)
			if err != nil {
				return 0, err
			}
			c.Reset()
			c.ProtoReflect().SetUnknown(encoded)
		}
	}
	return len(contexts), nil
}

// Unpacked returns a context with its fields, whether or not it was packed.
func Unpacked(c *structpb.Struct) (*structpb.Struct, error) {
	if c == nil || len(c.Fields) > 0 {
		return c, nil
	}
	whole := new(structpb.Struct)
	return whole, proto.Unmarshal(c.ProtoReflect().GetUnknown(), whole)
}
