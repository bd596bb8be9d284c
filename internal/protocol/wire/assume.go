package wire

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// AssumeHeader lists relationships that one call is to take as stored. Commas part them, and those that differ only
	// in their resources' ids may be written as one. Each id is a ^ and its base64, so no id can pass for syntax or for
	// a wildcard, and no valid id passes unencoded: group:^ZW5n,^b3Bz#member@user:^YW5h.
	AssumeHeader = "pemba-assume-base64"
	// PlainAssumeHeader is the same list with its ids as they are, which callers may still send. It counts for
	// nothing by itself, since a node cannot tell the ids x and admins from the one id "x,admins".
	PlainAssumeHeader = "pemba-assume"
	// AssumedHeader is in the response of a node that has read a call's relationships.
	AssumedHeader = "pemba-assumed"
	// MaxAssumed is the most relationships that one call may assume.
	MaxAssumed = 1000

	encodedMark = "^"
)

// ParseAssumed reads the values of AssumeHeader, of which an empty one lists nothing. If the call has
// PlainAssumeHeader too, that must list the same relationships, or a ban in it would be ignored.
func ParseAssumed(encoded, plain []string) ([]tuple.Key, error) {
	if len(encoded) == 0 {
		return nil, errors.New("it is missing, and Pemba-Assume is no longer read by itself, because an id there can add " +
			"relationships; send each id as ^ and its base64, or build the program with the new Go client")
	}
	keys, err := parseAssumed(encoded, decodeID)
	if err != nil || len(plain) == 0 {
		return keys, err
	}
	same, err := parseAssumed(plain, func(id string) (string, error) { return id, nil })
	if err != nil || !maps.Equal(setOf(keys), setOf(same)) {
		return nil, errors.New("the header Pemba-Assume does not list the same relationships")
	}
	return keys, nil
}

func setOf(keys []tuple.Key) map[tuple.Key]bool {
	set := make(map[tuple.Key]bool, len(keys))
	for _, k := range keys {
		set[k] = true
	}
	return set
}

func decodeID(text string) (string, error) {
	if text == tuple.Wildcard {
		return text, nil
	}
	digits, marked := strings.CutPrefix(text, encodedMark)
	id, err := base64.StdEncoding.Strict().DecodeString(digits)
	if !marked || err != nil {
		return "", fmt.Errorf("the id %.80q is not encoded: send ^ and then its base64, with padding", text)
	}
	return string(id), tuple.ValidateID("id", string(id))
}

func parseAssumed(values []string, decode func(string) (string, error)) (keys []tuple.Key, _ error) {
	for _, rest := range values {
		for more := strings.TrimSpace(rest) != ""; more; {
			var resources, common string
			resources, rest, _ = strings.Cut(strings.TrimLeft(rest, " \t"), "#")
			common, rest, more = strings.Cut(rest, ",")
			if len(keys)+strings.Count(resources, ",") >= MaxAssumed {
				return nil, fmt.Errorf("it has more than the maximum of %d relationships", MaxAssumed)
			}
			alike, err := parseAlike(resources, common, decode)
			if err != nil {
				return nil, err
			}
			keys = append(keys, alike...)
		}
	}
	return keys, nil
}

// parseAlike is given a type with its ids, and the text that follows their #.
func parseAlike(resources, common string, decode func(string) (string, error)) (keys []tuple.Key, err error) {
	if strings.Contains(common, "[") {
		return nil, errors.New("a relationship in a request can have no caveat and no expiry")
	}
	resourceType, ids, hasID := strings.Cut(resources, ":")
	relation, subject, hasSubject := strings.Cut(common, "@")
	if !hasID || !hasSubject {
		return nil, fmt.Errorf("relationship %.200q: expected the form type:^ID#relation@type:^ID", strings.TrimSuffix(resources+"#"+common, "#"))
	}
	k := tuple.Key{Resource: tuple.Object{Type: resourceType}, Relation: relation}
	if k.Subject, err = parseAssumedSubject(subject, decode); err != nil {
		return nil, err
	}
	for id := range strings.SplitSeq(ids, ",") {
		if k.Resource.ID, err = decode(id); err != nil {
			return nil, err
		}
		if err := k.Validate(); err != nil {
			return nil, err
		}
		keys = append(keys, k)
	}
	return keys, nil
}

func parseAssumedSubject(text string, decode func(string) (string, error)) (tuple.Subject, error) {
	object, _, _ := strings.Cut(text, "#")
	subjectType, given, _ := strings.Cut(object, ":")
	id, err := decode(given)
	if err != nil {
		return tuple.Subject{}, err
	}
	return tuple.ParseSubject(subjectType + ":" + id + text[len(object):])
}

// FormatAssumed returns the value of AssumeHeader for some valid relationships.
func FormatAssumed(keys []tuple.Key) string {
	encoded := make([]tuple.Key, len(keys))
	for i, k := range keys {
		k.Resource.ID, k.Subject.ID = encodeID(k.Resource.ID), encodeID(k.Subject.ID)
		encoded[i] = k
	}
	return FormatPlainAssumed(encoded)
}

func encodeID(id string) string {
	if id == tuple.Wildcard {
		return id
	}
	return encodedMark + base64.StdEncoding.EncodeToString([]byte(id))
}

// FormatPlainAssumed returns the value of PlainAssumeHeader for some valid relationships.
func FormatPlainAssumed(keys []tuple.Key) string {
	alike := func(a, b tuple.Key) bool {
		a.Resource.ID = b.Resource.ID
		return a == b
	}
	parts := make([]string, len(keys))
	for i, k := range keys {
		if parts[i] = k.Resource.ID; i == 0 || !alike(keys[i-1], k) {
			parts[i] = k.Resource.String()
		}
		if i == len(keys)-1 || !alike(k, keys[i+1]) {
			parts[i] += "#" + k.Relation + "@" + k.Subject.String()
		}
	}
	return strings.Join(parts, ",")
}
