package condition

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"google.golang.org/protobuf/types/known/structpb"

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

// hasIntegers reports whether a request gives an integer that a number could not hold. Compared with a stored
// number that was rounded, it would differ from itself.
func (c *Compiled) hasIntegers(request map[string]any) bool {
	return slices.ContainsFunc(c.parameters, func(p Parameter) bool {
		_, found := withIntegers(request[p.Name])
		return found
	})
}

// isSpeltIn reports whether some digits in an argument or the condition round to one of a stored value's large numbers, and so may be
// the integer that was meant. Rounding keeps order, so any other compares with the number as it would with that integer.
func (c *Compiled) isSpeltIn(stored any, request map[string]any, fields map[string]*structpb.Value) (spelt bool) {
	large := map[float64]bool{}
	eachLeaf(stored, func(n float64) { large[math.Abs(n)] = math.Abs(n) > tuple.MaxExactInteger })
	for _, p := range c.parameters {
		eachLeaf([]any{request[p.Name], fields[p.Name].AsInterface()}, func(text string) {
			n, _ := strconv.ParseFloat(text, 64) // Other text gives zero.
			spelt = spelt || large[math.Abs(n)] || hasDigitsOf(large, text)
		})
	}
	return spelt || hasDigitsOf(large, c.source)
}

// hasDigitsOf looks at every stretch of digits, since a condition may join a number to any text.
func hasDigitsOf(large map[float64]bool, text string) bool {
	for start := range len(text) {
		var n uint64
		for _, c := range []byte(text[start:min(start+len("18446744073709551615"), len(text))]) {
			digit := uint64(c - '0')
			if digit > 9 || n > (math.MaxUint64-digit)/10 {
				break
			}
			if n = 10*n + digit; n > tuple.MaxExactInteger && large[float64(n)] {
				return true
			}
		}
	}
	return false
}

// eachLeaf takes an object's keys for strings too.
func eachLeaf[Leaf float64 | string](value any, visit func(Leaf)) {
	switch value := value.(type) {
	case Leaf:
		visit(value)
	case []any:
		for _, item := range value {
			eachLeaf(item, visit)
		}
	case map[string]any:
		for key, item := range value {
			eachLeaf(key, visit)
			eachLeaf(item, visit)
		}
	}
}

// checkExact refuses a number that is given for an integer, and is so large that its sender may have rounded it.
// The very largest is left to fromNumber, which takes it for the end of the type's range.
func (t Type) checkExact(value any) error {
	var items []any
	switch value := value.(type) {
	case float64:
		ordinaryInt := t.Name == "int" && value != math.MaxInt64
		ordinaryUint := t.Name == "uint" && value != math.MaxUint64
		if math.Abs(value) > tuple.MaxExactInteger && (ordinaryInt || ordinaryUint) {
			return fmt.Errorf("%.0f may have been rounded, as a number keeps only 53 bits; send it as a string", value)
		}
	case []any:
		items = value
	case map[string]any:
		if t.holdsIntegers() {
			items = slices.Collect(maps.Values(value))
		}
	}
	if t.Elem != nil && t.holdsIntegers() {
		for _, item := range items {
			if err := t.Elem.checkExact(item); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t Type) holdsIntegers() bool {
	return t.Name == "int" || t.Name == "uint" || (t.Elem != nil && t.Elem.holdsIntegers())
}

// CheckExact is for a context that a client has just sent to be stored. One that is stored already is read as it is.
func (c *Compiled) CheckExact(stored string) error {
	fields, err := decode(stored)
	if err != nil {
		return err
	}
	for _, p := range c.parameters {
		if err := p.Type.checkExact(fields[p.Name].AsInterface()); err != nil {
			return c.parameterError(p, err)
		}
	}
	return nil
}
