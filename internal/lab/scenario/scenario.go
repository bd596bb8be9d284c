// Package scenario reads and runs the YAML files that pair a schema with sample relationships and
// the answers expected of them. The format is that of `zed validate`.
package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Scenario is one file.
type Scenario struct {
	// Name is the file's name without its folder and extension.
	Name       string
	Schema     string
	Tuples     []tuple.Tuple
	Assertions []Assertion
	Expected   []Expectation

	// imports is the folder of the file that holds the schema.
	imports fs.FS
}

// Assertion is a check and its expected answer.
type Assertion struct {
	reference.Query
	Want reference.Answer
	Line int
}

type document struct {
	Schema        string                 `yaml:"schema"`
	SchemaFile    string                 `yaml:"schemaFile"`
	Relationships string                 `yaml:"relationships"`
	Assertions    assertions             `yaml:"assertions"`
	Validation    map[string][]yaml.Node `yaml:"validation"`
}

type assertions struct {
	True     []yaml.Node `yaml:"assertTrue"`
	False    []yaml.Node `yaml:"assertFalse"`
	Caveated []yaml.Node `yaml:"assertCaveated"`
}

// Load reads a scenario, or a bare schema from a .zed file. A misspelt key is an error, since its
// assertions would otherwise pass unrun.
func Load(path string) (*Scenario, error) { return load(path, true) }

// LoadPart is Load for one of several files, which may leave the schema to another.
func LoadPart(path string) (*Scenario, error) { return load(path, false) }

// Statements returns those of the schema and of the files that it imports. They may refer to types that they lack.
func (s *Scenario) Statements() ([]schema.Statement, error) {
	text, err := schema.Join(s.Schema, s.imports)
	if err != nil {
		return nil, err
	}
	return schema.Statements(text, schema.Free)
}

func load(path string, needsSchema bool) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := &Scenario{Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), imports: os.DirFS(filepath.Dir(path))}
	if strings.EqualFold(filepath.Ext(path), ".zed") {
		s.Schema = string(data)
		return s, nil
	}
	var doc document
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&doc); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if !restIsEmpty(decoder) {
		return nil, errors.New("there is a second YAML document after `---`; put each scenario in its own file")
	}
	if s.Schema, err = doc.schema(filepath.Dir(path), needsSchema); err != nil {
		return nil, err
	}
	s.imports = os.DirFS(filepath.Join(filepath.Dir(path), filepath.Dir(doc.SchemaFile)))
	if s.Tuples, err = parseTuples(doc.Relationships); err != nil {
		return nil, err
	}
	if s.Assertions, err = doc.Assertions.parse(); err != nil {
		return nil, err
	}
	s.Expected, err = parseExpectations(doc.Validation)
	return s, err
}

// restIsEmpty reports whether no further document has anything in it.
func restIsEmpty(decoder *yaml.Decoder) bool {
	for {
		var extra any
		if err := decoder.Decode(&extra); err != nil || extra != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

func (d *document) schema(dir string, needed bool) (string, error) {
	if (d.Schema == "") == (d.SchemaFile == "") && (needed || d.Schema != "") {
		return "", errors.New("give either `schema` or `schemaFile`")
	}
	if d.SchemaFile == "" {
		return d.Schema, nil
	}
	text, err := os.ReadFile(filepath.Join(dir, d.SchemaFile))
	return string(text), err
}

func parseTuples(text string) ([]tuple.Tuple, error) {
	var tuples []tuple.Tuple
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "//") {
			continue
		}
		t, err := tuple.Parse(line)
		if err != nil {
			return nil, fmt.Errorf("relationship %q: %w", line, err)
		}
		tuples = append(tuples, t)
	}
	return tuples, nil
}

func (a assertions) parse() ([]Assertion, error) {
	var parsed []Assertion
	for want, nodes := range [][]yaml.Node{reference.No: a.False, reference.Yes: a.True, reference.Conditional: a.Caveated} {
		for _, node := range nodes {
			if node.Kind != yaml.ScalarNode {
				return nil, fmt.Errorf("line %d: an assertion must be a string; put it in single quotes", node.Line)
			}
			query, err := ParseQuery(node.Value)
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", node.Line, err)
			}
			parsed = append(parsed, Assertion{query, reference.Answer(want), node.Line})
		}
	}
	return parsed, nil
}

// ParseQuery reads a check written as `doc:plan#view@user:ana`, perhaps followed by `with {JSON}`.
func ParseQuery(text string) (reference.Query, error) {
	text, context, hasContext := strings.Cut(text, " with ")
	t, err := tuple.Parse(strings.TrimSpace(text))
	query := reference.Query{Resource: t.Resource, Permission: t.Relation, Subject: t.Subject}
	switch {
	case err != nil:
		return query, err
	case t.Payload != tuple.Payload{}:
		return query, errors.New("a check has no caveat or expiry of its own; give context as `with {...}`")
	case t.Subject.ID == tuple.Wildcard:
		return query, errors.New("the subject of a check cannot be a wildcard")
	case !hasContext:
		return query, nil
	}
	query.Context, err = ParseContext([]byte(context))
	return query, err
}

// ParseContext reads the context of a check, and refuses one that a server would, in gRPC or in JSON.
func ParseContext(text []byte) (map[string]any, error) {
	if string(bytes.TrimSpace(text)) == "null" {
		return nil, nil
	}
	var context structpb.Struct
	if err := (protojson.UnmarshalOptions{RecursionLimit: tuple.MaxJSONLevels - 1}).Unmarshal(text, &context); err != nil {
		return nil, fmt.Errorf("the context is not a JSON object that a server takes: %w", err)
	}
	if size := proto.Size(&context); size > tuple.MaxRequestContextBytes {
		return nil, fmt.Errorf("the context is %d bytes, but the maximum is %d", size, tuple.MaxRequestContextBytes)
	}
	return context.AsMap(), tuple.CheckIntegers(text)
}
