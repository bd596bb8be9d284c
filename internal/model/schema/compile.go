package schema

import (
	"context"
	"io/fs"
	"slices"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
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

// Compile parses and checks a new schema. Its errors are *fault.Error, and give the line, column and cause.
func Compile(text string) (*Schema, error) { return CompileWithImports(text, nil) }

// CompileWithImports is Compile for a schema that may import the given files. The result's Text has them all.
func CompileWithImports(text string, files fs.FS) (*Schema, error) {
	return compiler{files: files, caveats: condition.Compile, pay: Free}.compile(text)
}

// CompileInTurns is Compile for a server. Each caveat, which may take a second, waits for a place in turns, and the
// context's end stops the work. It also pays for one use of the result at a time: its
// description, or CheckArrows.
func CompileInTurns(ctx context.Context, text string, turns chan struct{}, pay Payer) (*Schema, error) {
	s, err := inTurns(ctx, turns, pay).compile(text)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return s, err
}

func inTurns(ctx context.Context, turns chan struct{}, pay Payer) compiler {
	return compiler{pay: pay, caveats: func(name string, parameters []condition.Parameter, body string) (*condition.Compiled, error) {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return condition.CompileUntil(ctx, name, parameters, body)
	}}
}

// Load reads a schema that some release's Compile has accepted, in time that is linear in its size. It leaves out the
// limits that earlier releases lacked, and the checks of caveats and annotations.
func Load(text string) (*Schema, error) { return LoadPaying(text, Free) }

// LoadPaying is Load for a text that a client has sent.
func LoadPaying(text string, pay Payer) (*Schema, error) { return loader(pay).compile(text) }

func loader(pay Payer) compiler {
	return compiler{stored: true, pay: pay, caveats: func(name string, parameters []condition.Parameter, body string) (*condition.Compiled, error) {
		return condition.Load(name, parameters, body), nil
	}}
}

// compiler says how a text is to be read.
type compiler struct {
	caveats func(name string, parameters []condition.Parameter, body string) (*condition.Compiled, error)
	pay     Payer
	// files is nil if nothing may be imported.
	files fs.FS
	// stored leaves out the limits that earlier releases lacked.
	stored bool
	// origins are set if the text was spliced, so that errors point into its sources.
	origins []origin
}

func (c compiler) parse(text string) (*file, error) {
	source := &file{partials: map[string]*block{}, imported: map[string]bool{}, flags: map[string]bool{}}
	return source, (&parser{compiler: c, lexer: lexer{origins: c.origins}, flags: map[string]bool{}, names: map[string]bool{}}).parse("", text, source)
}

func (c compiler) compile(text string) (*Schema, error) {
	source, err := c.parse(text)
	if err != nil {
		return nil, err
	}
	s := &Schema{Text: source.text, Caveats: source.caveats, definitions: map[string]*Definition{}, caveats: map[string]*Caveat{}}
	s.ExtendedIDs, s.includesPath = source.flags["extended_ids"], source.includesPath
	if err := c.payForExpansion(source); err != nil {
		return nil, err
	}
	if s.Definitions, err = c.expand(source); err != nil {
		return nil, err
	}
	for _, d := range s.Definitions {
		s.definitions[d.Name] = d
		for _, r := range d.Relations {
			s.Expires = s.Expires || slices.ContainsFunc(r.Allowed, func(a Allowed) bool { return a.Expiration })
		}
	}
	for _, c := range s.Caveats {
		s.caveats[c.Name] = c
	}
	if err = s.typecheck(); err == nil && !c.stored {
		err = c.checkNew(s)
	}
	if err == nil && len(source.imported) > 0 {
		s.Text, err = c.compileJoined(source)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// CheckFormat refuses a schema that some member of a cluster with the given format could not read.
func (s *Schema) CheckFormat(inForce format.Level) error {
	if s.includesPath && inForce < format.Level7 {
		return fault.New(codes.FailedPrecondition, "", "nodes of version 7 cannot include a partial whose name has a prefix; "+
			"finish the upgrade, as `pemba status` says")
	}
	return nil
}

func (c compiler) checkNew(s *Schema) error {
	if err := s.CheckParts(MaxParts); err != nil {
		return err
	}
	if err := c.pay(max(s.GraphBytes(), s.DescriptionBytes())); err != nil {
		return err
	}
	return s.checkAnnotations()
}
