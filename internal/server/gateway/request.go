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

	"quillhouse.example/pemba/internal/model/tuple"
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
	values := json.NewDecoder(body)
	return runtime.DecoderFunc(func(message any) error {
		first := values.InputOffset() == 0
		var text json.RawMessage
		switch err := values.Decode(&text); {
		case errors.Is(err, io.EOF) && first && isChange(message):
			return errNoBody
		case err != nil:
			return err
		}
		if err := cmp.Or(protojson.Unmarshal(text, message.(proto.Message)), tuple.CheckIntegers(text)); err != nil {
			return err
		}
		if err := refuseUnknownEnums(message.(proto.Message).ProtoReflect()); err != nil {
			return err
		}
		switch message.(type) {
		case *v1.ImportBulkRelationshipsRequest, *v1.BulkImportRelationshipsRequest:
			return nil
		}
		switch _, err := values.Token(); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%w: %w", errTrailingText, err)
		default:
			return errTrailingText
		}
	})
}

func isChange(message any) bool {
	switch message.(type) {
	case *v1.WriteRelationshipsRequest, *v1.DeleteRelationshipsRequest, *v1.WriteSchemaRequest,
		*v1.ImportBulkRelationshipsRequest, *v1.BulkImportRelationshipsRequest:
		return true
	}
	return false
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
