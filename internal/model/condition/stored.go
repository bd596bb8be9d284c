package condition

import (
	"errors"
	"fmt"
	"sync/atomic"

	"cel.dev/cel-go/common/types/ref"
	fast "github.com/planetscale/vtprotobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/model/recurring"
)

// argument is a parameter's value as CEL takes it, or why it is not one. The zero value stands for none.
type argument struct {
	value ref.Val
	size  int
	err   error
}

// Many relationships have the same context, and converting it takes longer than evaluating a simple condition.
// A program is known there by its serial, since a pointer would keep those of earlier schemas alive.
var (
	storedContexts recurring.Cache[[]argument]
	programSerials atomic.Uint64
)

// The caller's key may not read the relationship, so this does not quote its value.
var errStoredValue = errors.New("a relationship's stored value is not exactly of this type; write it again, with a large integer as a string")

// storedArguments returns those that a relationship's context gives, which must not be changed.
func (p *program) storedArguments(stored string) ([]argument, error) {
	if stored == "" {
		return p.noArguments, nil
	}
	return storedContexts.Get(p.serial, stored, p.convertStored)
}

func (p *program) convertStored(stored string) ([]argument, error) {
	fields, err := decode(stored)
	if err != nil {
		return nil, err
	}
	arguments := make([]argument, len(p.parameters))
	for i, parameter := range p.parameters {
		if field, isStored := fields[parameter.Name]; isStored {
			a, value := &arguments[i], field.AsInterface()
			a.size = SizeOf(value, itemSize)
			if a.value, a.err = p.convert(i, value); a.err != nil {
				a.err = errStoredValue
			}
		}
	}
	return arguments, nil
}

// convert returns a decoded JSON value as that of the parameter with an index.
func (p *program) convert(parameter int, value any) (ref.Val, error) {
	t := p.parameters[parameter].Type
	converted, err := t.convert(value)
	if err == nil {
		err = p.reach[parameter].checkExact(t, value)
	}
	return converted, err
}

// decode returns the fields of a stored context.
func decode(stored string) (map[string]*structpb.Value, error) {
	var context structpb.Struct
	if err := (*fast.Struct)(&context).UnmarshalVT([]byte(stored)); err != nil {
		return nil, fmt.Errorf("decode a stored caveat context: %w", err)
	}
	return context.Fields, nil
}
