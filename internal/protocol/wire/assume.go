package wire

import (
	"errors"
	"fmt"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// AssumeHeader lists relationships that one call is to take as stored. Commas part them, and those that differ only
	// in their resources' ids may be written as one: group:eng,ops#member@user:ana.
	AssumeHeader = "pemba-assume"
	// AssumedHeader is in the response of a node that has read that header. Earlier versions ignore it.
	AssumedHeader = "pemba-assumed"
	// MaxAssumed is the most relationships that one call may assume.
	MaxAssumed = 1000
)

// ParseAssumed reads the values of AssumeHeader. One that is empty lists nothing.
func ParseAssumed(values []string) (keys []tuple.Key, _ error) {
	for _, rest := range values {
		for more := strings.TrimSpace(rest) != ""; more; {
			var resources, common string
			resources, rest, _ = strings.Cut(strings.TrimLeft(rest, " \t"), "#")
			common, rest, more = strings.Cut(rest, ",")
			if len(keys)+strings.Count(resources, ",") >= MaxAssumed {
				return nil, fmt.Errorf("it has more than the maximum of %d relationships", MaxAssumed)
			}
			alike, err := parseAlike(strings.Split(resources, ","), common)
			if err != nil {
				return nil, err
			}
			keys = append(keys, alike...)
		}
	}
	return keys, nil
}

// parseAlike is given a resource and any further ids, and the text that follows their #.
func parseAlike(resources []string, common string) ([]tuple.Key, error) {
	if strings.Contains(resources[0]+common, "[") {
		return nil, errors.New("a relationship in a request can have no caveat and no expiry")
	}
	text := strings.TrimSuffix(resources[0]+"#"+common, "#")
	if strings.TrimSpace(text) != text { // Parse would take that off the subject's id.
		return nil, fmt.Errorf("relationship %.200q: white space may stand only after the comma between two relationships", text)
	}
	first, err := tuple.Parse(text)
	keys := []tuple.Key{first.Key}
	for i := 1; i < len(resources) && err == nil; i++ {
		next := first.Key
		next.Resource.ID = resources[i]
		keys, err = append(keys, next), next.Resource.Validate()
	}
	return keys, err
}

// FormatAssumed returns the value of AssumeHeader for some valid relationships.
func FormatAssumed(keys []tuple.Key) string {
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
