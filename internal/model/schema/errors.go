package schema

import (
	"cmp"
	"fmt"
	"strconv"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// parseError reports text that is not in the language. source is the offending text.
func parseError(at position, source, format string, args ...any) *fault.Error {
	return at.locate(codes.InvalidArgument, "SCHEMA_PARSE_ERROR", source, fmt.Sprintf(format, args...))
}

// typeError reports a schema that parses but makes no sense.
func typeError(at position, source, format string, args ...any) *fault.Error {
	return at.locate(codes.FailedPrecondition, "SCHEMA_TYPE_ERROR", source, fmt.Sprintf(format, args...))
}

// locate gives the position twice: from 1 in the message, for people, and from 0 in the metadata, for tools.
func (at position) locate(code codes.Code, reason, source, cause string) *fault.Error {
	line, column := strconv.Itoa(at.line-1), strconv.Itoa(at.column-1)
	return fault.New(code, reason, "%s line %d, column %d: %s", cmp.Or(at.file, "schema"), at.line, at.column, cause).
		With("start_line_number", line).With("start_column_position", column).
		With("end_line_number", line).With("end_column_position", column).
		With("source_code", abbreviate(source))
}

// abbreviate keeps users' text short enough for an error, which travels in a header.
func abbreviate(text string) string { return fmt.Sprintf("%.130s", text) }
