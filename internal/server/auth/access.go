package auth

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/server/methods"
)

// Calls is a set of kinds of call.
type Calls uint32

// The kinds of call. Explain is a check's trace, and Status is the status page and the metrics.
const (
	Check Calls = 1 << iota
	Explain
	Lookup
	Read
	Export
	Watch
	Audit
	ReadSchema
	Status
	Write
	Delete
	Import
	WriteSchema
	// Administer is whatever no other kind covers. Only a read-write key for all types has it.
	Administer
	// Route lets a client know the key by which objects get their slots. Only a key that names it has it.
	Route
	// Assume lets a call bring relationships of its own. Only a key that names it has it.
	Assume
	// HashKey is Route even in a cluster whose slots have no key of their own, where that gives away objects' whole IDs.
	HashKey

	readOnly  = Write - 1
	readWrite = Administer<<1 - 1
	// untyped calls concern every type at once, or the schema. A key that is limited to types has one only if it names that.
	untyped = ReadSchema | Status | WriteSchema | Administer
)

var callNames = map[string]Calls{
	"check": Check, "explain": Explain, "lookup": Lookup, "read": Read, "export": Export, "watch": Watch, "audit": Audit,
	"read-schema": ReadSchema, "status": Status, "write": Write, "delete": Delete, "import": Import, "write-schema": WriteSchema,
	"route": Route, "assume": Assume, "hash-key": HashKey,
}

// String returns the name of one kind, as a key file has it.
func (c Calls) String() string {
	for name, kind := range callNames {
		if kind == c {
			return name
		}
	}
	return "read-write"
}

// Needs returns what a key must have to call a gRPC method. Any key may call the empty one.
func Needs(method string) Calls {
	needs := methods.Of(method).Needs
	if method == "" || needs == methods.AnyKey {
		return 0
	}
	return cmp.Or(callNames[string(needs)], Administer)
}

// access is what a key may do.
type access struct {
	calls Calls
	Quota pace.Quota
	Types
}

// Types names the resource types that a key is limited to. The zero value has all.
type Types struct{ types, prefixes []string }

// parseAccess reads "CALL,..." or "CALL,...:TYPE,...", where a type that ends in * is a prefix and a CALL may be a quota.
// Its errors quote nothing, since a misplaced word may be a secret.
func parseAccess(text string) (a access, err error) {
	calls, types, limited := strings.Cut(text, ":")
	var implied Calls
	for name := range strings.SplitSeq(calls, ",") {
		switch kind := callNames[name]; {
		case name == "read-only":
			implied |= readOnly
		case name == "read-write":
			implied |= readWrite
		case strings.Contains(name, "="):
			if err := parseQuota(name, &a.Quota); err != nil {
				return a, err
			}
		case kind == 0:
			return a, errors.New("expected read-only, read-write or a list of calls, such as check,lookup, after the name")
		case kind == Explain:
			a.calls |= Explain | Check
		case kind == HashKey:
			a.calls |= HashKey | Route
		default:
			a.calls |= kind
		}
	}
	if a.calls|implied == 0 {
		return a, errors.New("the access has a quota, but no calls")
	}
	if !limited {
		a.calls |= implied
		return a, nil
	}
	a.calls |= implied &^ untyped
	a.Types, err = ParseTypes(types)
	return a, err
}

// ParseTypes reads "TYPE,...", where a type that ends in * is a prefix.
func ParseTypes(text string) (a Types, _ error) {
	for name := range strings.SplitSeq(text, ",") {
		switch prefix, isPrefix := strings.CutSuffix(name, "*"); {
		case isPrefix && prefix != "" && tuple.ValidType(prefix+"any"):
			a.prefixes = append(a.prefixes, prefix)
		case tuple.ValidType(name):
			a.types = append(a.types, name)
		default:
			return a, errors.New("expected types or prefixes, such as doc,billing/*, after the colon")
		}
	}
	return a, nil
}

// May reports whether the key has all of the calls.
func (a *access) May(calls Calls) bool { return a.calls&calls == calls }

// Limited reports whether the key has only some types.
func (a *Types) Limited() bool { return len(a.types)+len(a.prefixes) > 0 }

// Scope returns a text that is the same for keys with the same types.
func (a *Types) Scope() string {
	return strings.Join(slices.Sorted(slices.Values(a.types)), ",") + ":" + strings.Join(slices.Sorted(slices.Values(a.prefixes)), ",")
}

// Covers reports whether the key has a resource type. Only a key for all types has the empty one.
func (a *Types) Covers(resourceType string) bool {
	for _, name := range a.types {
		if name == resourceType {
			return true
		}
	}
	for _, prefix := range a.prefixes {
		if strings.HasPrefix(resourceType, prefix) {
			return true
		}
	}
	return !a.Limited()
}

// SeesDeclaration reports whether the key may be shown what the schema declares under a name.
func (a *access) SeesDeclaration(name string) bool { return a.Covers(name) || a.May(ReadSchema) }
