package openfga

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/scenario"
	"quillhouse.example/pemba/internal/model/tuple"
)

type test struct {
	Name, Description string
	tupleSources      `yaml:",inline"`
	Check             []struct {
		User, Object   string
		Users, Objects []string
		Context        map[string]any
		Assertions     map[string]bool
	}
	ListObjects []struct {
		User, Type string
		Context    map[string]any
		Assertions map[string][]string
	} `yaml:"list_objects"`
	ListUsers []struct {
		Object     string
		UserFilter []struct{ Type, Relation string } `yaml:"user_filter"`
		Context    map[string]any
		Assertions map[string]struct{ Users []string }
	} `yaml:"list_users"`
}

// testRun has the reference evaluator answer one test. A list is judged by checking everything that could be in it.
type testRun struct {
	*translation
	reference.Evaluator
	name       string
	rows       []tuple.Tuple
	assertions int
	failures   []error
	// sendsExtendedIDs is set once a request has had one.
	sendsExtendedIDs bool
}

func (r *testRun) run(t test) {
	for _, c := range t.Check {
		for _, user := range oneOrMore(c.User, c.Users) {
			for _, object := range oneOrMore(c.Object, c.Objects) {
				for _, relation := range sortedKeys(c.Assertions) {
					r.assertions++
					r.expect(r.object(object), relation, r.asker(user), c.Context, c.Assertions[relation])
				}
			}
		}
	}
	for _, l := range t.ListObjects {
		for _, relation := range sortedKeys(l.Assertions) {
			r.assertions++
			user := r.asker(l.User)
			r.wantTaken(r.anyOf(l.Type, "").Object, relation, user, l.Context)
			for candidate, listed := range r.candidates(l.Type, "", l.Assertions[relation]) {
				r.expect(candidate.Object, relation, user, l.Context, listed)
			}
		}
	}
	for _, l := range t.ListUsers {
		if len(l.UserFilter) == 0 {
			r.failures = append(r.failures, fmt.Errorf("test %q: the list of the users of %s has no user_filter", r.name, l.Object))
		}
		for _, relation := range sortedKeys(l.Assertions) {
			for _, filter := range l.UserFilter {
				r.assertions++
				r.wantTaken(r.object(l.Object), relation, r.anyOf(filter.Type, filter.Relation), l.Context)
				// A list may leave out those whom its wildcard allows.
				users := l.Assertions[relation].Users
				everyone := slices.Contains(users, filter.Type+":"+tuple.Wildcard)
				for candidate, listed := range r.candidates(filter.Type, filter.Relation, users) {
					if listed || !everyone {
						r.expect(r.object(l.Object), relation, candidate, l.Context, listed)
					}
				}
			}
		}
	}
	slices.SortFunc(r.failures, func(a, b error) int { return strings.Compare(a.Error(), b.Error()) })
}

// asker returns the subject of a check, or of a list of objects.
func (r *testRun) asker(user string) tuple.Subject {
	s := r.subject(user)
	if s.ID == tuple.Wildcard {
		r.failures = append(r.failures, fmt.Errorf("test %q: a server does not take %s as the subject of a request; name a user whom no tuple has", r.name, user))
	}
	return s
}

func oneOrMore(one string, more []string) []string {
	if one == "" && len(more) > 0 {
		return more
	}
	return append(more, one)
}

// candidates returns what a list has, as true, and whatever else of that form the relationships name, as false.
func (r *testRun) candidates(of, relation string, list []string) map[tuple.Subject]bool {
	listed := map[tuple.Subject]bool{}
	of, relation = r.of(typeName, of), r.of(relationName, relation)
	for _, row := range r.rows {
		for _, object := range []tuple.Object{row.Resource, row.Subject.Object} {
			if candidate := (tuple.Subject{Object: object, Relation: relation}); object.Type == of && candidate.Validate() == nil {
				listed[candidate] = false
			}
		}
	}
	for _, text := range list {
		listed[r.subject(text)] = true
	}
	return listed
}

// anyOf stands for whatever a list of that form may have.
func (r *testRun) anyOf(of, relation string) tuple.Subject {
	return tuple.Subject{Object: tuple.Object{Type: r.of(typeName, of), ID: "any"}, Relation: r.of(relationName, relation)}
}

// wantTaken fails a list that a server would refuse, even if nothing could be in it.
func (r *testRun) wantTaken(object tuple.Object, relation string, subject tuple.Subject, context map[string]any) {
	if q, err := r.query(object, relation, subject, context); err != nil {
		r.failures = append(r.failures, fmt.Errorf("test %q: the list for %v: %w", r.name, q, err))
	}
}

// query returns a check, and why a server would refuse it.
func (r *testRun) query(object tuple.Object, relation string, subject tuple.Subject, context map[string]any) (reference.Query, error) {
	q := reference.Query{Resource: object, Permission: r.of(relationName, relation), Subject: subject}
	text, err := json.Marshal(r.parameters.inContext(context)) // As in a request, times become text and numbers doubles.
	if err == nil {
		q.Context, err = scenario.ParseContext(text)
	}
	if subject.ID != tuple.Wildcard {
		err = cmp.Or(err, tuple.ValidateID("user id", subject.ID))
	}
	if err = cmp.Or(err, tuple.ValidateID("object id", object.ID)); err == nil {
		r.sendsExtendedIDs = r.sendsExtendedIDs || areExtended(object.ID, subject.ID)
		err = r.Schema.CheckQuery(object.Type, q.Permission, subject.Type, subject.Relation)
	}
	return q, err
}

func (r *testRun) expect(object tuple.Object, relation string, subject tuple.Subject, context map[string]any, allowed bool) {
	var result reference.Result
	q, err := r.query(object, relation, subject, context)
	if err == nil {
		result, err = r.Check(q)
	}
	if err != nil {
		r.failures = append(r.failures, fmt.Errorf("test %q: %v: %w", r.name, q, err))
	} else if allowed != (result.Answer == reference.Yes) {
		r.failures = append(r.failures, fmt.Errorf("test %q: %v is %v, but the test expects %t", r.name, q, result.Answer, allowed))
	}
}
