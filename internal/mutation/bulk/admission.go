package bulk

import (
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// form is a row without its ids, its context and the time of its expiry. A schema admits all rows of a form or none,
// as long as their caveat keeps its parameters.
type form tuple.Tuple

func formOf(t *tuple.Tuple) form {
	f := form(*t)
	f.Resource.ID, f.Context = "", ""
	if f.Subject.ID != tuple.Wildcard {
		f.Subject.ID = ""
	}
	if f.Expires != 0 {
		f.Expires = 1
	}
	return f
}

// clone returns a form that does not keep its row's whole message in memory.
func (f form) clone() form {
	d := tuple.NewDecoder(string(tuple.AppendTuple(nil, tuple.Tuple(f))))
	return form(d.Tuple())
}

// admission checks many rows against a schema, and asks it about each form only once.
type admission struct {
	schema *schema.Schema
	// forms are those of the rows that it has admitted.
	forms map[form]bool
}

func newAdmission(s *schema.Schema) *admission { return &admission{schema: s, forms: map[form]bool{}} }

func (a *admission) check(t *tuple.Tuple) error {
	f := formOf(t)
	known := a.forms[f]
	if known && t.Context == "" {
		return nil
	}
	err := a.schema.CheckUpdate(tuple.Update{Tuple: *t})
	if err == nil && !known {
		a.forms[f.clone()] = true
	}
	return err
}
