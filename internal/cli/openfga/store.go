// Package openfga translates an OpenFGA store, which is a model with its tuples and tests, into a schema and relationships.
//
// OpenFGA's own parser reads the model. Whatever would get another answer here is refused by name.
package openfga

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	openfgav1 "github.com/openfga/api/proto/openfga/v1"
	"github.com/openfga/language/pkg/go/transformer"
	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"quillhouse.example/pemba/internal/cli/archive"
)

const (
	modulesFile = "fga.mod"
	// A file of under typedBytes may lack its last newline, unless it is imported: some editors save none.
	typedBytes = 4 << 10
)

// Claims reports whether a file's name is that of a model or a store.
func Claims(path string) bool {
	return slices.ContainsFunc([]string{".fga", ".fga.yaml", ".fga.yml", modulesFile}, func(end string) bool { return strings.HasSuffix(path, end) })
}

// storeFile is what `fga store export` writes and `fga model test` reads.
type storeFile struct {
	Name, Model  string
	ModelFile    string `yaml:"model_file"`
	tupleSources `yaml:",inline"`
	Tests        []test
}

type tupleSources struct {
	Tuples     []fgaTuple
	TupleFile  string   `yaml:"tuple_file"`
	TupleFiles []string `yaml:"tuple_files"`
}

type fgaTuple struct {
	User, Relation, Object string
	Condition              struct {
		Name    string
		Context map[string]any
	}
}

func (t fgaTuple) String() string { return t.Object + "#" + t.Relation + "@" + t.User }

func readText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err == nil && len(data) >= typedBytes {
		err = archive.CheckEnd(text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return text, nil
}

// decodeAll refuses an unknown key, since a misspelt condition would leave a tuple without one.
func decodeAll[T any](text []byte) (documents []T, _ error) {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	for {
		var document T
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return documents, nil
		} else if err != nil {
			return nil, err
		}
		documents = append(documents, document)
	}
}

func readStore(path string) (storeFile, error) {
	if extension := filepath.Ext(path); extension != ".yaml" && extension != ".yml" {
		return storeFile{ModelFile: filepath.Base(path)}, nil
	}
	text, err := readText(path)
	if err != nil {
		return storeFile{}, err
	}
	stores, err := decodeAll[storeFile](text)
	if err == nil && len(stores) != 1 {
		err = fmt.Errorf("a store is one YAML document, but there are %d", len(stores))
	}
	if err != nil {
		return storeFile{}, err
	}
	return stores[0], nil
}

func (s *storeFile) model(dir string) (*openfgav1.AuthorizationModel, error) {
	if (s.Model == "") == (s.ModelFile == "") {
		return nil, errors.New("give either `model` or `model_file`")
	}
	if s.Model != "" {
		return transformer.TransformDSLToProto(s.Model)
	}
	path := filepath.Join(dir, s.ModelFile)
	switch text, err := readText(path); {
	case err != nil:
		return nil, err
	case strings.HasSuffix(path, modulesFile):
		return joinModules(filepath.Dir(path), string(text))
	case strings.HasSuffix(path, ".json"):
		return transformer.LoadJSONStringToProto(string(text))
	default:
		return transformer.TransformDSLToProto(string(text))
	}
}

func joinModules(dir, list string) (*openfgav1.AuthorizationModel, error) {
	parsed, err := transformer.TransformModFile(list)
	if err != nil {
		return nil, err
	}
	var modules []transformer.ModuleFile
	for _, name := range parsed.Contents.Value {
		text, err := readText(filepath.Join(dir, name.Value))
		if err != nil {
			return nil, err
		}
		modules = append(modules, transformer.ModuleFile{Name: name.Value, Contents: string(text)})
	}
	return transformer.TransformModuleFilesToModel(modules, parsed.Schema.Value)
}

func (s tupleSources) read(dir string) ([]fgaTuple, error) {
	tuples, names := s.Tuples, s.TupleFiles
	if s.TupleFile != "" {
		names = append(names, s.TupleFile)
	}
	for _, name := range names {
		more, err := readTuples(filepath.Join(dir, name))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		tuples = append(tuples, more...)
	}
	return tuples, nil
}

func readTuples(path string) (tuples []fgaTuple, _ error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	switch filepath.Ext(path) {
	case ".csv":
		return readTable(text)
	case ".jsonl":
		for i, line := range bytes.Split(text, []byte("\n")) {
			more, err := decodeAll[fgaTuple](line)
			if err != nil {
				return nil, fmt.Errorf("row %d: %w", i+1, err)
			}
			tuples = append(tuples, more...)
		}
		return tuples, nil
	}
	lists, err := decodeAll[[]fgaTuple](text) // JSON is YAML too.
	return slices.Concat(lists...), err
}

func readTable(text []byte) (tuples []fgaTuple, _ error) {
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	for i := 1; i < len(rows); i++ {
		var t fgaTuple
		var userType, userID, userRelation, objectType, objectID, context string
		columns := map[string]*string{
			"user_type": &userType, "user_id": &userID, "user_relation": &userRelation, "relation": &t.Relation,
			"object_type": &objectType, "object_id": &objectID, "condition_name": &t.Condition.Name, "condition_context": &context,
		}
		for j, name := range rows[0] {
			if columns[name] == nil {
				return nil, fmt.Errorf("the column %q is unknown or repeated", name)
			}
			*columns[name] = rows[i][j]
			delete(columns, name)
		}
		if err := archive.CheckTableIDs(objectID, userID); err != nil {
			return nil, fmt.Errorf("row %d: %w", i+1, err)
		}
		t.User, t.Object = strings.TrimSuffix(userType+":"+userID+"#"+userRelation, "#"), objectType+":"+objectID
		decoder := json.NewDecoder(strings.NewReader(context))
		decoder.UseNumber()
		if err := decoder.Decode(&t.Condition.Context); err != nil && context != "" {
			return nil, fmt.Errorf("row %d: condition_context: %w", i+1, err)
		}
		tuples = append(tuples, t)
	}
	return tuples, err
}
