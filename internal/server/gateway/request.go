package gateway

import (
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
)

// No part of a request is ignored. Most fields narrow what a call does, so one that is dropped
// makes a deletion take more, or a check answer from older data.

var errTrailingText = errors.New("the body does not end where its message does")

// NewDecoder reads a request's messages. It refuses unknown fields and enum values, and anything
// after the message of a call that takes only one.
func (m *marshaler) NewDecoder(body io.Reader) runtime.Decoder {
	values := json.NewDecoder(body)
	messages := runtime.DecoderWrapper{Decoder: values}
	return runtime.DecoderFunc(func(message any) error {
		if err := messages.Decode(message); err != nil {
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

// refuseQuery refuses query parameters, which no call reads.
func refuseQuery(address *url.URL) error {
	if address.RawQuery == "" {
		return nil
	}
	name, _, _ := strings.Cut(address.RawQuery, "=")
	return status.Errorf(codes.InvalidArgument, "unknown query parameter %.100q: a request's fields go in its JSON body", name)
}
