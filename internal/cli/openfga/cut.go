package openfga

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	openfgav1 "github.com/openfga/api/proto/openfga/v1"
	"github.com/openfga/language/pkg/go/transformer"
	"go.yaml.in/yaml/v3"

	"quillhouse.example/pemba/internal/cli/archive"
)

const endAdvice = "write it again or, if it is whole, add a last line of three dots (...)"

var (
	errCutExport = errors.New("the file is laid out as OpenFGA exports a store, but lacks the tests with which an export ends, so it may have been cut short; " + endAdvice)
	errCutTuple  = errors.New("the file ends in this tuple, so it may have been cut short, and lost the tuple's condition or some of its context; " + endAdvice)

	// documentEnd is YAML's own mark of the end.
	documentEnd = regexp.MustCompile(`^\.\.\.(\s+#.*)?$`)
	exportStart = regexp.MustCompile(`(?s)(^|[\r\n])name: .*?[\r\n]tuples:[\r\n]+    - user: `)
)

// CheckEnds refuses a store that is to be imported, if any of its files may have been cut inside its last line or its last tuple.
func CheckEnds(path string) error {
	store, err := readStore(path)
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	model, _ := store.model(dir) // A cut may be why it fails. If not, Convert reports it.
	names := slices.Concat([]string{filepath.Base(path), store.ModelFile, store.TupleFile}, store.TupleFiles)
	for ; len(names) > 0; names = names[1:] {
		if names[0] == "" {
			continue
		}
		text, err := readText(filepath.Join(dir, names[0]))
		if err != nil {
			return err
		}
		if err := checkEnd(text, model); err != nil {
			return fmt.Errorf("%s: %w", names[0], err)
		}
		if names[0] == store.ModelFile && strings.HasSuffix(names[0], modulesFile) {
			list, err := transformer.TransformModFile(string(text))
			if err != nil {
				return err
			}
			for _, module := range list.Contents.Value {
				names = append(names, filepath.Join(filepath.Dir(names[0]), module.Value))
			}
		}
	}
	return nil
}

func checkEnd(text []byte, model *openfgav1.AuthorizationModel) error {
	trimmed := bytes.TrimSpace(text)
	if err := archive.CheckEnd(text); err != nil || documentEnd.Match(trimmed[bytes.LastIndexAny(trimmed, "\r\n")+1:]) {
		return err
	}
	if isCutExport(text) {
		return errCutExport
	}
	if len(model.GetConditions()) == 0 {
		return nil
	}
	var t fgaTuple
	if last := tupleAtEnd(text); last != nil && last.Decode(&t) == nil && mayTakeCondition(model, t) && conditionMayGoOn(last, t) {
		return fmt.Errorf("line %d: %w", last.Line, errCutTuple)
	}
	return nil
}

// isCutExport knows `fga store export` by its order and its indentation. It writes tests even for a store that has none.
func isCutExport(text []byte) bool {
	has := func(part string) bool { return bytes.Contains(text, []byte(part)) }
	return has("tuples:") && !has("\ntests:") && !has("\rtests:") && exportStart.Match(text)
}

// tupleAtEnd returns the tuple in which a store or a list of tuples ends, unless brackets close it. A file of another kind has none.
func tupleAtEnd(text []byte) *yaml.Node {
	documents, err := decodeAll[yaml.Node](text)
	if err != nil || len(documents) == 0 {
		return nil
	}
	_, list := lastIn(&documents[len(documents)-1], yaml.DocumentNode)
	if key, value := lastIn(list, yaml.MappingNode); key == "tuples" {
		list = value
	}
	_, last := lastIn(list, yaml.SequenceNode)
	return last
}

// lastIn returns the last value of a node, and its key if it has one. It returns none unless the node is of a kind, and has no brackets.
func lastIn(n *yaml.Node, kind yaml.Kind) (key string, value *yaml.Node) {
	if n == nil || n.Kind != kind || n.Style&yaml.FlowStyle != 0 || len(n.Content) == 0 {
		return "", nil
	}
	if kind == yaml.MappingNode {
		key = n.Content[len(n.Content)-2].Value
	}
	return key, n.Content[len(n.Content)-1]
}

// conditionMayGoOn reports whether further lines could have given a tuple a condition, or added to its context.
func conditionMayGoOn(node *yaml.Node, t fgaTuple) bool {
	key, value := lastIn(node, yaml.MappingNode)
	if key != "condition" {
		return value != nil && t.Condition.Name == ""
	}
	if inner, context := lastIn(value, yaml.MappingNode); inner == "context" {
		return context.Style&yaml.FlowStyle == 0
	}
	return value.Style&yaml.FlowStyle == 0 && t.Condition.Context == nil
}

func mayTakeCondition(model *openfgav1.AuthorizationModel, t fgaTuple) bool {
	objectType, _, _ := strings.Cut(t.Object, ":")
	user, userRelation, _ := strings.Cut(t.User, "#")
	userType, userID, _ := strings.Cut(user, ":")
	fits := func(a *openfgav1.RelationReference) bool {
		return a.GetCondition() != "" && a.GetType() == userType && a.GetRelation() == userRelation && isWildcard(a) == (userID == "*")
	}
	return slices.ContainsFunc(model.GetTypeDefinitions(), func(d *openfgav1.TypeDefinition) bool {
		return d.GetType() == objectType && slices.ContainsFunc(allowedBy(d, t.Relation), fits)
	})
}
