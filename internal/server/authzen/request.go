package authzen

import (
	"cmp"
	"maps"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"
)

// object is part of a request. Fields that nobody asks for are ignored, as the standard requires, and null is absent.
// It is not decoded into a struct because encoding/json would take an unknown "ID" for "id".
type object struct {
	fields map[string]*structpb.Value
	// prefix leads to it from the request, as in "subject.".
	prefix string
	// err is the first fault that was found in the request.
	err *error
}

func newObject(s *structpb.Struct) object { return object{fields: s.GetFields(), err: new(error)} }

func (o object) refuse(name, want string) {
	*o.err = cmp.Or(*o.err, status.Errorf(codes.InvalidArgument, "%s%s must be %s", o.prefix, name, want))
}

// field returns a field that is absent or of the kind K.
func field[K any](o object, name, want string) *structpb.Value {
	switch value := o.fields[name]; any(value.GetKind()).(type) {
	case K:
		return value
	case nil, *structpb.Value_NullValue:
	default:
		o.refuse(name, want)
	}
	return nil
}

func (o object) object(name string) object {
	return object{field[*structpb.Value_StructValue](o, name, "an object").GetStructValue().GetFields(), o.prefix + name + ".", o.err}
}

func (o object) optionalText(name string) string {
	return field[*structpb.Value_StringValue](o, name, "a string").GetStringValue()
}

func (o object) text(name string) string {
	text := o.optionalText(name)
	if text == "" {
		o.refuse(name, "given")
	}
	return text
}

func (o object) reference(name string) *v1.ObjectReference {
	entity := o.object(name)
	return &v1.ObjectReference{ObjectType: entity.text("type"), ObjectId: entity.text("id")}
}

func (o object) subject() *v1.SubjectReference {
	return &v1.SubjectReference{Object: o.reference("subject")}
}

func (o object) action() string { return o.object("action").text("name") }

// arguments returns what caveats are given: the context, and the properties under names such as subject_role.
func (o object) arguments() *structpb.Struct {
	arguments := map[string]*structpb.Value{}
	maps.Copy(arguments, o.object("context").fields)
	delete(arguments, tokenKey)
	delete(arguments, camelTokenKey)
	for _, entity := range []string{"subject", "action", "resource"} {
		for name, value := range o.object(entity).object("properties").fields {
			arguments[entity+"_"+name] = value
		}
	}
	return &structpb.Struct{Fields: arguments}
}

// question is one evaluation.
type question struct {
	item  *v1.CheckBulkPermissionsRequestItem
	token string
}

func (o object) question() (question, error) {
	item := &v1.CheckBulkPermissionsRequestItem{Subject: o.subject(), Permission: o.action(), Resource: o.reference("resource"), Context: o.arguments()}
	q := question{item, o.token()}
	return q, *o.err
}

// evaluation returns an item of a batch, whose parts replace those of the batch whole. Its token is only its own.
func (o object) evaluation(item *structpb.Value) (question, error) {
	if item.GetStructValue() == nil {
		return question{}, status.Error(codes.InvalidArgument, "an evaluation must be an object")
	}
	own := newObject(item.GetStructValue())
	merged := object{fields: map[string]*structpb.Value{}, err: own.err}
	for _, name := range []string{"subject", "action", "resource", "context"} {
		merged.fields[name] = cmp.Or(field[*structpb.Value_StructValue](own, name, "an object"), o.fields[name])
	}
	q, err := merged.question()
	q.token = own.token()
	return q, err
}
