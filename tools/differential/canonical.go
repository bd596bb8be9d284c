package main

import (
	"fmt"
	"slices"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/structpb"
)

// canonical renders a call's messages without what the contract leaves open: tokens, cursors,
// the wording of errors, page breaks and the order of sets.
func canonical(messages []proto.Message) string {
	var texts []string
	for _, m := range messages {
		if page, ok := m.(*v1.ExportBulkRelationshipsResponse); ok {
			for _, r := range page.GetRelationships() {
				texts = append(texts, render(r.ProtoReflect()))
			}
		} else {
			texts = append(texts, render(m.ProtoReflect()))
		}
	}
	slices.Sort(texts)
	return strings.Join(texts, "\n")
}

func render(m protoreflect.Message) string {
	switch m := m.Interface().(type) {
	case *v1.ZedToken, *v1.Cursor:
		return ""
	case *structpb.Struct:
		if len(m.GetFields()) == 0 {
			return ""
		}
	case *v1.ReflectionTypeReference: // SpiceDB selects this case of the oneof but leaves its value false.
		if _, terminal := m.GetTyperef().(*v1.ReflectionTypeReference_IsTerminalSubject); terminal {
			return m.GetSubjectDefinitionName() + " with " + m.GetOptionalCaveatName()
		}
	case *v1.CheckBulkPermissionsPair:
		if m.GetError() != nil {
			return failure(status.FromProto(m.GetError())).outcome()
		}
	case *v1.AlgebraicSubjectSet:
		return renderSet(m)
	case *v1.PartialCaveatInfo:
		return fmt.Sprint(slices.Compact(slices.Sorted(slices.Values(m.GetMissingRequiredContext()))))
	}
	var fields []string
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if text := renderField(field, value); text != "" {
			fields = append(fields, fmt.Sprint(field.Name(), ":", text))
		}
		return true
	})
	slices.Sort(fields)
	return "{" + strings.Join(fields, " ") + "}"
}

func renderField(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	var items []string
	switch {
	case field.IsMap():
		value.Map().Range(func(key protoreflect.MapKey, value protoreflect.Value) bool {
			items = append(items, key.String()+"="+renderValue(value))
			return true
		})
	case field.IsList():
		for i := range value.List().Len() {
			items = append(items, renderValue(value.List().Get(i)))
		}
	default:
		return renderValue(value)
	}
	if field.Name() != "pairs" && field.Name() != "values" {
		slices.Sort(items)
	}
	return fmt.Sprint(items)
}

func renderValue(value protoreflect.Value) string {
	if m, ok := value.Interface().(protoreflect.Message); ok {
		return render(m)
	}
	return value.String()
}

func renderSet(set *v1.AlgebraicSubjectSet) string {
	var children []string
	for _, child := range set.GetChildren() {
		children = append(children, render(child.ProtoReflect()))
	}
	if set.GetOperation() != v1.AlgebraicSubjectSet_OPERATION_EXCLUSION {
		slices.Sort(children)
	}
	return fmt.Sprint(set.GetOperation(), children)
}
