package preview

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// comparer examines one object at a time.
//
// Only a subject that some list in the object's reach names can have a permission there, or else the wildcard stands
// for it. Subjects that are alike in the same lists have the same answers, so a group of thousands costs two checks.
type comparer struct {
	data *snapshot
	// classOf is by subjectID. It is zero between calls of classes.
	classOf []int32
}

func (c *comparer) compare(ctx context.Context, resource tuple.Object, effects []*Effect) error {
	for _, e := range effects {
		r := &reach{ctx: ctx, data: c.data, followed: e.followed, lists: map[tuple.Subject]*list{}}
		shiftOf := func(subject tuple.Subject) Shift {
			q := reference.Query{Resource: resource, Permission: e.Name, Subject: subject}
			return shiftBetween(r.check(c.data.old, q), r.check(c.data.next, q))
		}
		itself := tuple.Subject{Object: resource}
		shiftOf(itself) // Any check reads the whole reach.
		if err := cmp.Or(r.err, ctx.Err()); err != nil {
			return err
		}
		var shifted [shifts][]subjectID
		var named []subjectID
		for _, class := range c.classes(r, c.data.number(itself)) {
			if ctx.Err() != nil {
				break
			}
			named = append(named, class[0])
			if shift := shiftOf(c.data.subject(class[0])); shift != same {
				shifted[shift] = append(shifted[shift], class...)
			}
		}
		e.record(resource, shifted)
		if err := cmp.Or(ctx.Err(), r.compareAssumed(resource, e, named)); err != nil {
			return err
		}
	}
	return nil
}

// classes divides the subjects in a reach, and one more, into those that must have the same answers.
func (c *comparer) classes(r *reach, more subjectID) [][]subjectID {
	var subjects []subjectID
	var last int32
	split := map[int32]int32{}
	refine := func(alike ...subjectID) {
		clear(split)
		for _, id := range alike {
			if lacking := int(id) + 1 - len(c.classOf); lacking > 0 {
				c.classOf = append(c.classOf, make([]int32, lacking)...)
			}
			class := c.classOf[id]
			if class == 0 {
				subjects = append(subjects, id)
			}
			if split[class] == 0 {
				last++
				split[class] = last
			}
			c.classOf[id] = split[class]
		}
	}
	refine(more)
	for _, l := range r.lists {
		if l != nil {
			for _, ofOneType := range l.alike {
				refine(ofOneType...)
			}
			for _, id := range l.unlike {
				refine(id)
			}
		}
	}
	classes := make([][]subjectID, last+1)
	for _, id := range subjects {
		classes[c.classOf[id]] = append(classes[c.classOf[id]], id)
		c.classOf[id] = 0
	}
	return slices.DeleteFunc(classes, func(class []subjectID) bool { return class == nil })
}

// reach is the lists that one permission of one object reads, under either schema.
type reach struct {
	ctx   context.Context
	data  *snapshot
	lists map[tuple.Subject]*list
	// followed is as followedBy gives it.
	followed map[schema.Member]map[string]bool
	// err is the first read that failed.
	err error
}

// evaluator needs no time, since reads leave out what has expired.
func (r *reach) evaluator(s *schema.Schema) reference.Evaluator {
	return reference.Evaluator{Schema: s, Source: source{r, s}}
}

// check counts a check that fails as conditional: it is not known to allow, nor to deny.
func (r *reach) check(s *schema.Schema, q reference.Query) reference.Answer {
	result, err := r.evaluator(s).Check(q)
	if err != nil {
		return reference.Conditional
	}
	return result.Answer
}

// source is a reach without the rows that block a schema.
type source struct {
	*reach
	schema *schema.Schema
}

func (s source) Subjects(resource tuple.Object, relation string, subject tuple.Subject) iter.Seq[tuple.Tuple] {
	set := tuple.Subject{Object: resource, Relation: relation}
	l, known := s.lists[set]
	if !known && s.err == nil {
		l, s.err = s.data.list(s.ctx, resource, relation)
		s.lists[set] = l
	}
	var rows []tuple.Tuple
	switch {
	case l == nil:
	case subject == tuple.Subject{}:
		rows = l.rows
	default:
		rows = l.general
		if i, named := l.named[subject]; named {
			rows = append(slices.Clip(rows), l.rows[i])
		}
	}
	if l != nil && l.blocks && s.schema == s.data.next {
		rows = slices.DeleteFunc(slices.Clone(rows), s.data.blocks)
	}
	return slices.Values(rows)
}
