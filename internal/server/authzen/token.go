package authzen

import (
	"cmp"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// These name the token in the context of a request. The rest of the HTTP API takes both spellings of a field too.
const tokenKey, camelTokenKey = "pemba_token", "pembaToken"

func (o object) token() string {
	context := o.object("context")
	return joined(context.optionalText(tokenKey), context.optionalText(camelTokenKey))
}

func joined(a, b string) string {
	if a == "" || b == "" || a == b {
		return cmp.Or(a, b)
	}
	return a + token.Separator + b
}

func atLeastAsFresh(text string) *v1.Consistency {
	if text == "" {
		return nil
	}
	return wire.AtLeast(&v1.ZedToken{Token: text})
}

// refuseUnheeded fails a request that asks for freshness in a place where unknown fields are ignored.
// It knows a token by its value, since no list of misspellings is complete.
func refuseUnheeded(request *structpb.Struct, readsItems bool) error {
	heeded := map[string]bool{}
	whole := structpb.NewStructValue(request)
	parts := []*structpb.Value{whole}
	if readsItems {
		parts = append(parts, request.GetFields()["evaluations"].GetListValue().GetValues()...)
	}
	for _, part := range parts {
		for text := range strings.SplitSeq(newObject(part.GetStructValue()).token(), token.Separator) {
			heeded[text] = true
		}
	}
	if name, found := findUnheeded("", "", whole, heeded); found {
		return status.Errorf(codes.InvalidArgument, "the field %.64q would not make the answer fresh; send a token as context.%s", name, tokenKey)
	}
	return nil
}

// findUnheeded returns the name of a field that holds a token other than the heeded ones, or asks for full consistency.
func findUnheeded(parent, name string, value *structpb.Value, heeded map[string]bool) (string, bool) {
	if value.GetBoolValue() && (name == "fullyConsistent" || name == "fully_consistent") {
		return name, true
	}
	isID := name == "id" && (parent == "subject" || parent == "resource")
	for text := range strings.SplitSeq(value.GetStringValue(), token.Separator) {
		if !isID && !heeded[text] && (token.IsPlausible(text) || (namesToken(name) && token.IsSpiceDB(text))) {
			return name, true
		}
	}
	for _, item := range value.GetListValue().GetValues() {
		if in, found := findUnheeded(parent, name, item, heeded); found {
			return in, true
		}
	}
	for inner, field := range value.GetStructValue().GetFields() {
		if in, found := findUnheeded(name, inner, field, heeded); found {
			return in, true
		}
	}
	return "", false
}

// namesToken is needed for SpiceDB's tokens, whose form is that of many small protobuf messages.
func namesToken(name string) bool {
	name = strings.ToLower(name)
	return strings.Contains(name, "token") || strings.Contains(name, "zookie")
}
