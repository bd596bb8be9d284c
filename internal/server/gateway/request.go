package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/server/methods"
)

// No part of a request is ignored. Most fields narrow what a call does, so one that is dropped
// makes a deletion take more, or a check answer from older data.

var (
	errTrailingText = errors.New("the body does not end where its message does")
	errNoBody       = errors.New("the request has no body")
)

// NewDecoder reads a request's messages. It refuses unknown fields and enum values, and anything after the message of
// a call that takes only one, and a change with no body, which would otherwise be acknowledged as an empty one.
func (m *marshaler) NewDecoder(body io.Reader) runtime.Decoder {
	return &decoder{values: json.NewDecoder(body), exchange: body.(requestBody).exchange}
}

type decoder struct {
	values   *json.Decoder
	exchange *exchange
	// pieces are what is left of a large message of an import, which whole pays for.
	pieces []piece
	whole  budget.Part
}

func (d *decoder) Decode(message any) error {
	if len(d.pieces) > 0 {
		return d.decodePiece(message)
	}
	d.pieces = nil
	d.whole.Release()
	first := d.values.InputOffset() == 0
	var text json.RawMessage
	switch err := d.values.Decode(&text); {
	case errors.Is(err, io.EOF) && first && methods.Of(d.exchange.method).Effect != methods.OnlyReads:
		return errNoBody
	case err != nil:
		return err
	}
	if err := d.exchange.checkSize(int64(len(text))); err != nil { // Its last read may have passed the limit.
		return err
	}
	switch message.(type) {
	case *v1.ImportBulkRelationshipsRequest, *v1.BulkImportRelationshipsRequest:
		if d.pieces = piecesOf(text); d.pieces == nil {
			return d.unmarshal(text, message, 0)
		}
		d.whole = d.exchange.nextMessage()
		return d.decodePiece(message)
	}
	if err := d.unmarshal(text, message, 0); err != nil {
		return err
	}
	switch _, err := d.values.Token(); {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return fmt.Errorf("%w: %w", errTrailingText, err)
	default:
		return errTrailingText
	}
}

func (d *decoder) decodePiece(message any) error {
	p := d.pieces[0]
	d.pieces = d.pieces[1:]
	if err := d.unmarshal(p.message(), message, budget.Copies*len(p.rows)); err != nil {
		return fmt.Errorf("in the text from relationships[%d] on: %w", p.first, err)
	}
	return nil
}

// unmarshal first pays for the text's values, and for some more.
func (d *decoder) unmarshal(text []byte, message any, moreBytes int) error {
	if _, isAuthZEN := message.(*structpb.Struct); isAuthZEN { // Its unknown fields must be ignored, whatever they hold.
		text = tuple.WrapIntegers(text)
	}
	d.exchange.decodedBytes = budget.JSONValueBytes(text) + moreBytes
	if err := d.exchange.charge(); err != nil {
		return err
	}
	if err := cmp.Or(unmarshalJSON(text, message.(proto.Message)), tuple.CheckIntegers(text)); err != nil {
		return err
	}
	return refuseUnknownEnums(message.(proto.Message).ProtoReflect())
}

// shallow stops well past the deepest legal context. Each level takes kilobytes of stack, which no grant pays for.
var shallow = protojson.UnmarshalOptions{RecursionLimit: tuple.MaxJSONLevels}

// unmarshalJSON gives a lookup its batch size as gRPC would: as a field that the linked version of authzed-go does not know.
func unmarshalJSON(text []byte, message proto.Message) error {
	if _, isLookup := message.(*v1.LookupResourcesRequest); !isLookup {
		return shallow.Unmarshal(text, message)
	}
	newer := new(listing.BatchedLookupRequest)
	if err := shallow.Unmarshal(text, newer); err != nil {
		return err
	}
	return transfer(message, newer)
}

// refuseUnknownEnums looks at a request's own fields, where protojson takes any number. Deeper ones are operations, which handlers check.
func refuseUnknownEnums(request protoreflect.Message) error {
	for field, value := range request.Range {
		if field.Enum() == nil {
			continue
		}
		for _, number := range enumNumbers(field, value) {
			if field.Enum().Values().ByNumber(number) == nil {
				return fmt.Errorf("invalid value for enum field %s: %d", field.JSONName(), number)
			}
		}
	}
	return nil
}

func enumNumbers(field protoreflect.FieldDescriptor, value protoreflect.Value) (numbers []protoreflect.EnumNumber) {
	if !field.IsList() {
		return append(numbers, value.Enum())
	}
	for i := range value.List().Len() {
		numbers = append(numbers, value.List().Get(i).Enum())
	}
	return numbers
}

// refuseQuery refuses query parameters, which no call reads.
func refuseQuery(address *url.URL) error {
	if address.RawQuery == "" {
		return nil
	}
	name, _, _ := strings.Cut(address.RawQuery, "=")
	return status.Errorf(codes.InvalidArgument, "unknown query parameter %.100q: a request's fields go in its JSON body", name)
}
