package condition

import (
	"maps"
	"slices"
	"strconv"

	"quillhouse.example/pemba/internal/model/tuple"
)

// digitsOf returns those of an object that stands for an integer.
func digitsOf(object map[string]any) (string, bool) {
	digits, ok := object[tuple.IntegerKey].(string)
	return digits, ok && len(object) == 1
}

// withIntegers returns a value with each such object replaced by its integer, and whether there was any.
// It leaves the value itself alone, since checks share it.
func withIntegers(value any) (_ any, changed bool) {
	switch value := value.(type) {
	case []any:
		for i, item := range value {
			if exact, ok := withIntegers(item); ok {
				if !changed {
					value, changed = slices.Clone(value), true
				}
				value[i] = exact
			}
		}
		return value, changed
	case map[string]any:
		if digits, ok := digitsOf(value); ok {
			if n, err := strconv.ParseInt(digits, 10, 64); err == nil {
				return n, true
			}
			if n, err := strconv.ParseUint(digits, 10, 64); err == nil {
				return n, true
			}
		}
		for key, item := range value {
			if exact, ok := withIntegers(item); ok {
				if !changed {
					value, changed = maps.Clone(value), true
				}
				value[key] = exact
			}
		}
		return value, changed
	}
	return value, false
}
