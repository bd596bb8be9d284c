package schema

import "io/fs"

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
func Compile(text string) (*Schema, error) { return CompileWithImports(text, nil) }

// CompileWithImports is Compile for a schema that may import the given files. The result's Text leaves them out.
func CompileWithImports(text string, files fs.FS) (_ *Schema, err error) {
	source := &file{partials: map[string]*block{}, imported: map[string]bool{}}
	if err := (&parser{files: files, flags: map[string]bool{}, names: map[string]bool{}}).parse("", text, source); err != nil {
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
