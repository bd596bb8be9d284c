package condition

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"net/netip"
	"strings"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// Type is the type of a parameter. Elem is set for a list, and for a map, whose keys are strings.
type Type struct {
	Name string
	Elem *Type
}

// NewType returns the type that a schema writes as name, or as name<elem>.
func NewType(name string, elem *Type) (Type, error) {
	t := Type{Name: name, Elem: elem}
	container := name == "list" || name == "map"
	switch {
	case container && elem == nil:
		return t, fmt.Errorf("`%s` needs the type of its values, as in `%s<string>`", name, name)
	case t.declared() == nil:
		return t, fmt.Errorf("unknown type `%s`; the types are any, bool, bytes, double, duration, "+
			"int, ipaddress, list<T>, map<T>, string, timestamp and uint", name)
	case !container && elem != nil:
		return t, fmt.Errorf("`%s` takes no type in angle brackets", name)
	}
	return t, nil
}

// String returns the type as a schema writes it.
func (t Type) String() string {
	if t.Elem == nil {
		return t.Name
	}
	return t.Name + "<" + t.Elem.String() + ">"
}

// declared returns what CEL's checker is told, or nil for an unknown type.
func (t Type) declared() *cel.Type {
	switch t.Name {
	case "any", "uint": // Schemas written for SpiceDB compare a uint with 5, where CEL proper wants 5u.
		return cel.DynType
	case "bool":
		return cel.BoolType
	case "bytes":
		return cel.BytesType
	case "double":
		return cel.DoubleType
	case "duration":
		return cel.DurationType
	case "int":
		return cel.IntType
	case "ipaddress":
		return addressType
	case "list":
		return cel.ListType(t.Elem.declared())
	case "map":
		return cel.MapType(cel.StringType, t.Elem.declared())
	case "string":
		return cel.StringType
	case "timestamp":
		return cel.TimestampType
	}
	return nil
}

// convert turns a decoded JSON value into a CEL value of this type.
func (t Type) convert(value any) (ref.Val, error) {
	if t.Name == "any" {
		exact, _ := withIntegers(value)
		return types.DefaultTypeAdapter.NativeToValue(exact), nil
	}
	var converted ref.Val
	switch value := value.(type) {
	case bool:
		if t.Name == "bool" {
			converted = types.Bool(value)
		}
	case float64:
		converted = t.fromNumber(value)
	case string:
		converted = t.fromText(value)
	case []any:
		if t.Name == "list" {
			return t.fromList(value)
		}
	case map[string]any:
		if digits, ok := digitsOf(value); ok {
			converted = t.fromDigits(digits)
		} else if t.Name == "map" {
			return t.fromMap(value)
		}
	}
	if converted == nil {
		var text strings.Builder
		encoder := json.NewEncoder(&text)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(value) // Only NaN and the infinities fail, and they show as nothing.
		return nil, fmt.Errorf("%.100s is not a valid %s", strings.TrimSpace(text.String()), t)
	}
	return converted, nil
}

// fromNumber returns nil if the number is not a value of the type.
func (t Type) fromNumber(n float64) ref.Val {
	switch {
	case t.Name == "double":
		return types.Double(n)
	case t.Name == "int" && n == math.MaxInt64: // As a double, it has been rounded up and out of range.
		return types.Int(math.MaxInt64)
	case t.Name == "uint" && n == math.MaxUint64:
		return types.Uint(math.MaxUint64)
	case t.Name == "int" && n >= -(1<<63) && n < 1<<63 && float64(int64(n)) == n:
		return types.Int(n)
	case t.Name == "uint" && n >= 0 && n < 1<<64 && float64(uint64(n)) == n:
		return types.Uint(n)
	}
	return nil
}

// fromText returns nil if the text does not spell a value of the type.
func (t Type) fromText(text string) ref.Val {
	switch t.Name {
	case "string":
		return types.String(text)
	case "int", "uint", "double":
		return t.fromDigits(text)
	case "bytes":
		if b, err := base64.StdEncoding.DecodeString(text); err == nil {
			return types.Bytes(b)
		}
	case "duration":
		if d, err := time.ParseDuration(text); err == nil {
			return types.Duration{Duration: d}
		}
	case "timestamp":
		if at, err := time.Parse(time.RFC3339, text); err == nil {
			return withFixedOffset(at)
		}
	case "ipaddress":
		if ip, err := netip.ParseAddr(text); err == nil {
			return address{ip.Unmap().WithZone("")} // With a zone it would be in no network, and equal no other.
		}
	}
	return nil
}

// fromDigits reads a number sent as a string, which is how JSON carries all 64 bits of an integer.
func (t Type) fromDigits(text string) ref.Val {
	n, _, err := big.ParseFloat(text, 10, 64, big.ToNearestEven)
	if err != nil {
		return nil
	}
	if i, accuracy := n.Int64(); t.Name == "int" && accuracy == big.Exact {
		return types.Int(i)
	}
	if u, accuracy := n.Uint64(); t.Name == "uint" && accuracy == big.Exact && n.IsInt() {
		return types.Uint(u)
	}
	if f, _ := n.Float64(); t.Name == "double" {
		return types.Double(f)
	}
	return nil
}

func (t Type) fromList(items []any) (ref.Val, error) {
	converted := make([]ref.Val, len(items))
	for i, item := range items {
		var err error
		if converted[i], err = t.Elem.convert(item); err != nil {
			return nil, fmt.Errorf("at index %d: %w", i, err)
		}
	}
	return types.NewRefValList(types.DefaultTypeAdapter, converted), nil
}

func (t Type) fromMap(items map[string]any) (ref.Val, error) {
	converted := make(map[string]any, len(items))
	for key, item := range items {
		var err error
		if converted[key], err = t.Elem.convert(item); err != nil {
			return nil, fmt.Errorf("at key %q: %w", key, err)
		}
	}
	return types.NewStringInterfaceMap(types.DefaultTypeAdapter, converted), nil
}
