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

// admission checks many rows against a schema, and seldom asks it about a form again.
type admission struct {
	schema *schema.Schema
	// forms are those of the rows that it has admitted, each mapped to itself.
	forms map[form]form
	// recent has some of those, each in the place that hint gives it. It spares hashing most rows' names.
	recent [64]form
}

func newAdmission(s *schema.Schema) *admission { return &admission{schema: s, forms: map[form]form{}} }

func (a *admission) check(t *tuple.Tuple) error {
	f := formOf(t)
	recent := &a.recent[f.hint()%len(a.recent)]
	if f.Relation != "" && *recent == f && t.Context == "" {
		return a.schema.CheckIDs(t.Resource.ID, t.Subject.ID)
	}
	if err := a.schema.CheckUpdate(tuple.Update{Tuple: *t}); err != nil {
		return err
	}
	kept, known := a.forms[f]
	if !known {
		kept = f.clone()
		a.forms[kept] = kept
	}
	*recent = kept
	return nil
}

// hint is a hash that reads none of the names.
func (f *form) hint() int {
	return len(f.Resource.Type) + 3*len(f.Relation) + 11*len(f.Subject.Type) + 17*len(f.Subject.Relation) + 29*len(f.Subject.ID) + 7*len(f.Caveat) + 37*int(f.Expires)
}
