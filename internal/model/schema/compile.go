package schema

import (
	"strings"
	"unicode/utf8"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

// Limits on a schema.
const (
	// MaxSizeBytes bounds the text, and also its relations and permissions once partials are expanded.
	MaxSizeBytes = 4 << 20
	// MaxNesting bounds the depth of an expression, of a parameter's type and of partials in partials.
	MaxNesting = 200
	// MaxCaveats bounds the number of caveats, each of which takes CEL a while to compile.
	MaxCaveats = 5000
)

// Compile parses and checks a schema. Its errors are *fault.Error, and give the line, column and cause.
func Compile(text string) (*Schema, error) {
	if len(text) > MaxSizeBytes {
		return nil, fault.New(codes.InvalidArgument, "", "the schema has %d bytes, over the limit of %d", len(text), MaxSizeBytes)
	}
	if !utf8.ValidString(text) {
		return nil, parseError(position{1, 1}, "", "the schema is not UTF-8 text")
	}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(text, "\ufeff"))
	source, err := parse(text)
	if err != nil {
		return nil, err
	}
	s := &Schema{Text: source.text, Caveats: source.caveats, definitions: map[string]*Definition{}, caveats: map[string]*Caveat{}}
	if s.Definitions, err = expandPartials(source); err != nil {
		return nil, err
	}
	for _, d := range s.Definitions {
		s.definitions[d.Name] = d
	}
	for _, c := range s.Caveats {
		s.caveats[c.Name] = c
	}
	if err := s.typecheck(); err != nil {
		return nil, err
	}
	return s, nil
}
