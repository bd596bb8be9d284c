package api

import (
	"encoding/binary"
	"math"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/recurring"
)

// The items of a bulk call often have one context, and so have the checks of one page.
var requestContexts recurring.Cache[map[string]any]

// argumentsOf decodes a check's context, which may be empty. Other checks may share the result.
func argumentsOf(context string) (_ map[string]any, valid bool) {
	if context == "" || len(context) > maxRequestContextBytes {
		return nil, context == ""
	}
	arguments, err := requestContexts.Get(0, context, decodeArguments)
	return arguments, err == nil
}

func decodeArguments(context string) (map[string]any, error) {
	if arguments, ok := plainArgumentsOf(strings.Clone(context)); ok {
		return arguments, nil
	}
	var arguments structpb.Struct
	if err := proto.Unmarshal([]byte(context), &arguments); err != nil {
		return nil, err
	}
	return arguments.AsMap(), nil
}

// These are the first bytes of the fields of a structpb.Struct, of its entries, of a Value and of a ListValue.
const (
	structEntryTag = 1<<3 | byte(protowire.BytesType)
	entryKeyTag    = 1<<3 | byte(protowire.BytesType)
	entryValueTag  = 2<<3 | byte(protowire.BytesType)
	numberValueTag = 2<<3 | byte(protowire.Fixed64Type)
	stringValueTag = 3<<3 | byte(protowire.BytesType)
	boolValueTag   = 4<<3 | byte(protowire.VarintType)
	listValueTag   = 6<<3 | byte(protowire.BytesType)
	listItemTag    = 1<<3 | byte(protowire.BytesType)
)

// plainArgumentsOf is argumentsOf for short strings, numbers, booleans and lists of those, encoded as clients do. It reports
// false for anything else. The library decodes by reflection, which takes longer than the rest of the check.
func plainArgumentsOf(encoded string) (map[string]any, bool) {
	arguments := map[string]any{}
	for encoded != "" {
		entry, rest, _ := cutShortField(encoded, structEntryTag)
		key, entry, _ := cutShortField(entry, entryKeyTag)
		value, extra, _ := cutShortField(entry, entryValueTag)
		decoded := plainValueOf(value)
		if decoded == nil || extra != "" || !utf8.ValidString(key) {
			return nil, false
		}
		arguments[key], encoded = decoded, rest
	}
	return arguments, true
}

// plainValueOf returns nil for a value that is not plain.
func plainValueOf(encoded string) any {
	const numberBytes = 8
	if len(encoded) == 1+numberBytes && encoded[0] == numberValueTag {
		return structpb.NewNumberValue(math.Float64frombits(binary.LittleEndian.Uint64([]byte(encoded[1:])))).AsInterface()
	}
	if len(encoded) == 2 && encoded[0] == boolValueTag && encoded[1] <= 1 {
		return encoded[1] == 1
	}
	if text, extra, ok := cutShortField(encoded, stringValueTag); ok && extra == "" && utf8.ValidString(text) {
		return text
	}
	if items, extra, ok := cutShortField(encoded, listValueTag); ok && extra == "" {
		return plainListOf(items)
	}
	return nil
}

func plainListOf(encoded string) any {
	items := []any{}
	for encoded != "" {
		item, rest, _ := cutShortField(encoded, listItemTag)
		decoded := plainValueOf(item)
		if decoded == nil {
			return nil
		}
		items, encoded = append(items, decoded), rest
	}
	return items
}

// cutShortField cuts off a field whose tag and length take one byte each. If that is not next, both parts are empty.
func cutShortField(encoded string, tag byte) (field, rest string, ok bool) {
	if len(encoded) < 2 || encoded[0] != tag || int(encoded[1]) > min(math.MaxInt8, len(encoded)-2) {
		return "", "", false
	}
	end := 2 + int(encoded[1])
	return encoded[2:end], encoded[end:], true
}
