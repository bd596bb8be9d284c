// Package condition compiles and evaluates caveats.
package condition

import "errors"

// Parameter is one named input of a condition.
type Parameter struct {
	Name string
	Type Type
}

// Type is the type of a parameter.
type Type struct {
	Name string
	Elem *Type
}

// Outcome is the value of a condition: unknown if Missing is not empty, and otherwise Holds.
type Outcome struct {
	Holds   bool
	Missing []string
}

// Compiled is a condition that is ready to be evaluated from any goroutine.
type Compiled struct{}

// Eval evaluates the condition.
func (c *Compiled) Eval(stored string, request map[string]any) (Outcome, error) {
	return Outcome{}, errors.New("condition: not built yet")
}
