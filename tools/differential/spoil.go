package main

import (
	"math/rand/v2"
	"regexp"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/must"
)

var oddStrings = []string{
	"", "*", "ab", "unknown", "Upper", "has space", "a.b", "é", "...", "trailing_", "acme/unknown",
	"user", "group", "member", "read", "senior", strings.Repeat("a", 65), strings.Repeat("a", 129), strings.Repeat("a", 1025),
}

// spoil returns a copy of a request with one field, at any depth, cleared or given an odd value.
func spoil(request proto.Message, random *rand.Rand) proto.Message {
	request = proto.Clone(request)
	pick(random, spoilers(request.ProtoReflect(), random))()
	return request
}

func spoilers(m protoreflect.Message, random *rand.Rand) (all []func()) {
	switch m := m.Interface().(type) {
	case *v1.Consistency: // Anything valid but the latest snapshot would differ by timing.
		return []func(){func() {
			m.Requirement = pick(random, []*v1.Consistency{
				{Requirement: &v1.Consistency_FullyConsistent{}},
				{Requirement: &v1.Consistency_AtLeastAsFresh{AtLeastAsFresh: &v1.ZedToken{Token: pick(random, oddStrings[:8])}}},
				{Requirement: &v1.Consistency_AtExactSnapshot{AtExactSnapshot: &v1.ZedToken{Token: pick(random, oddStrings[:8])}}},
			}).Requirement
		}}
	case *structpb.Struct:
		return []func(){func() {
			value := pick(random, []any{nil, 1.5, "text", true, []any{1}, strings.Repeat("a", 30_000)})
			m.Fields = map[string]*structpb.Value{pick(random, []string{"level", "tags", "ip", "other"}): must.Get(structpb.NewValue(value))}
		}}
	}
	for i := range m.Descriptor().Fields().Len() {
		field := m.Descriptor().Fields().Get(i)
		set := func(value protoreflect.Value) { all = append(all, func() { m.Set(field, value) }) }
		switch kind := field.Kind(); {
		case field.IsList() && kind == protoreflect.MessageKind:
			for list, j := m.Get(field).List(), 0; j < list.Len(); j++ {
				all = append(all, spoilers(list.Get(j).Message(), random)...)
			}
		case field.IsList():
		case kind == protoreflect.StringKind:
			set(protoreflect.ValueOfString(pick(random, oddStrings)))
		case kind == protoreflect.EnumKind:
			set(protoreflect.ValueOfEnum(pick(random, []protoreflect.EnumNumber{0, 99})))
		case kind == protoreflect.Uint32Kind:
			set(protoreflect.ValueOfUint32(pick(random, []uint32{1000, 1001, 10_001})))
		case field.Name() == "optional_cursor":
			set(protoreflect.ValueOfMessage((&v1.Cursor{Token: pick(random, oddStrings[:8])}).ProtoReflect()))
		case kind == protoreflect.MessageKind && m.Has(field):
			all = append(all, spoilers(m.Mutable(field).Message(), random)...)
			if field.Name() != "consistency" {
				all = append(all, func() { m.Clear(field) })
			}
		}
	}
	return all
}

var schemaToken = regexp.MustCompile(`\w+|->|\n|\S`)

// mistype returns a schema with one token dropped, or replaced or preceded by another.
func mistype(text string, random *rand.Rand) string {
	tokens := schemaToken.FindAllStringIndex(text, -1)
	at, other := pick(random, tokens), pick(random, tokens)
	odd := pick(random, append(strings.Fields("Upper ab unknown ; // /* ... : * partial use"), "\n"))
	replacement := pick(random, []string{"", odd, text[other[0]:other[1]], text[other[0]:other[1]]})
	if random.IntN(3) == 0 {
		replacement += " " + text[at[0]:at[1]]
	}
	return text[:at[0]] + replacement + text[at[1]:]
}

var schemaPart = regexp.MustCompile(`\| [\w#:* ]+|\tpermission .*|\trelation \w+: \w+\n`)

// narrow returns a schema without one of its subject types, relations or permissions.
func narrow(text string, random *rand.Rand) string {
	at := pick(random, schemaPart.FindAllStringIndex(text, -1))
	return text[:at[0]] + text[at[1]:]
}
