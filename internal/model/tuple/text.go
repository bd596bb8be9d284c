package tuple

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
)

// The text form is zed's:
//
//	doc:plan#viewer@group:eng#member[office:{"floor":3}][expiration:2030-01-01T00:00:00Z]
//
// A context that JSON cannot hold, such as one with an infinite number, is its protobuf in base64, as a JSON string.
const (
	expirationOpen = "[expiration:"
	// noRelation may stand for a plain subject's relation.
	noRelation = "..."
)

func (o Object) String() string { return o.Type + ":" + o.ID }

func (s Subject) String() string {
	if s.Relation == "" {
		return s.Object.String()
	}
	return s.Object.String() + "#" + s.Relation
}

func (k Key) String() string {
	return k.Resource.String() + "#" + k.Relation + "@" + k.Subject.String()
}

func (t Tuple) String() string {
	text := t.Key.String()
	if t.Caveat != "" {
		text += "[" + t.Caveat + contextSuffix(t.Context) + "]"
	}
	if t.Expires != 0 {
		text += expirationOpen + t.Expires.UTC().Format(time.RFC3339Nano) + "]"
	}
	return text
}

func (u Update) String() string {
	if u.Delete {
		return "delete " + u.Key.String()
	}
	return "touch " + u.Tuple.String()
}

// String writes the filter like a relationship, with ? for each part that may be anything.
func (f Filter) String() string {
	text := cmp.Or(f.ResourceType, "?") + ":" + cmp.Or(f.ResourceID, f.ResourceIDPrefix+"?") + "#" + cmp.Or(f.Relation, "?") +
		"@" + cmp.Or(f.SubjectType, "?") + ":" + cmp.Or(f.SubjectID, "?")
	if f.HasSubjectRelation {
		text += "#" + cmp.Or(f.SubjectRelation, noRelation)
	}
	return text
}

func contextSuffix(encoded string) string {
	if encoded == "" {
		return ""
	}
	arguments, err := DecodeContext(encoded)
	if err != nil {
		return ":" + err.Error()
	}
	text, err := json.Marshal(arguments.AsMap())
	if reread, _ := ParseContext(text); err != nil || reread != encoded {
		return `:"` + base64.StdEncoding.EncodeToString([]byte(encoded)) + `"`
	}
	return ":" + string(text)
}

// ParseContext returns the value of Payload.Context for a context in its text form.
func ParseContext(text []byte) (string, error) {
	var arguments structpb.Struct
	var encoded []byte
	isProtobuf := bytes.HasPrefix(text, []byte(`"`)) && json.Unmarshal(text, &encoded) == nil && proto.Unmarshal(encoded, &arguments) == nil
	if !isProtobuf || len(arguments.Fields) == 0 {
		if err := arguments.UnmarshalJSON(text); err != nil {
			return "", fmt.Errorf("the caveat's context is not a JSON object: %w", err)
		}
		if err := CheckIntegers(text); err != nil {
			return "", err
		}
	}
	return EncodeContext(&arguments)
}

// ParseSubject reads type:id, type:* or type:id#relation.
func ParseSubject(text string) (Subject, error) {
	object, relation, hasRelation := strings.Cut(strings.TrimSpace(text), "#")
	if relation == noRelation {
		relation, hasRelation = "", false
	}
	s := Subject{Object: splitObject(object), Relation: relation}
	return s, first(s.Validate(), require(!hasRelation || relation != "", "subject relation", relation, relationRule))
}

func splitObject(text string) Object {
	objectType, id, _ := strings.Cut(text, ":")
	return Object{Type: objectType, ID: id}
}

// Parse reads one relationship in its text form, ignoring space around it.
func Parse(text string) (Tuple, error) {
	t, err := parse(strings.TrimSpace(text))
	if err != nil {
		return Tuple{}, fmt.Errorf("relationship %.200q: %w", text, err)
	}
	return t, nil
}

// MustParse is Parse for text that is part of the program. It panics on an error.
func MustParse(text string) Tuple {
	t, err := Parse(text)
	if err != nil {
		panic(err)
	}
	return t
}

func parse(text string) (t Tuple, err error) {
	if at := strings.IndexByte(text, '['); at >= 0 {
		if t.Payload, err = parsePayload(text[at:]); err != nil {
			return t, err
		}
		text = text[:at]
	}
	resource, rest, hasRelation := strings.Cut(text, "#")
	relation, subject, hasSubject := strings.Cut(rest, "@") // Either id may have an @ too.
	if !hasSubject || !hasRelation {
		return t, errors.New("expected the form type:id#relation@type:id")
	}
	t.Resource, t.Relation = splitObject(resource), relation
	if t.Subject, err = ParseSubject(subject); err != nil {
		return t, err
	}
	return t, t.Validate()
}

func parsePayload(text string) (p Payload, err error) {
	if !strings.HasSuffix(text, "]") {
		return p, errors.New("expected ] at the end")
	}
	// A context ends with } or ", so neither it nor its strings can be mistaken for an expiration.
	if at := strings.LastIndex(text, expirationOpen); at >= 0 && !strings.HasSuffix(text, "}]") && !strings.HasSuffix(text, `"]`) {
		expires, err := time.Parse(time.RFC3339Nano, text[at+len(expirationOpen):len(text)-1])
		if err != nil {
			return p, fmt.Errorf("invalid expiration: %w", err)
		}
		p.Expires = Expiry(expires)
		if text = text[:at]; text == "" {
			return p, nil
		}
	}
	caveat, closed := strings.CutSuffix(text[1:], "]")
	name, context, hasContext := strings.Cut(caveat, ":")
	if err := require(closed && ValidCaveat(name), "caveat name", name, caveatRule); err != nil {
		return p, err
	}
	p.Caveat = name
	if hasContext {
		p.Context, err = ParseContext([]byte(context))
	}
	return p, err
}
