package main

import (
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/batch"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

// documents is a batch.Inputs that has the list of each check's resource.
type documents struct{ lists []list.Stored }

func (*documents) Prefetch([]list.Ref)                        {}
func (*documents) Condition(int, tuple.Payload) batch.Verdict { return batch.Undecided }

func (d *documents) List(check int, ref list.Ref) (list.Stored, bool) {
	return d.lists[check], ref.Side() == list.Resource
}

// check times checks on one core, and returns how many of the first so many are wrong or undecided.
func (c *cell) check(view skeleton.View, count, verified int) (wrong int) {
	const batchChecks, sampleChecks, searchLinks, rounds = 32, 1024, 1 << 15, 5
	traffic := must.Get(c.Traffic(nil, 1))
	checks, lists := make([]batch.Check, count), make([]list.Stored, count)
	for i := range checks {
		q := traffic.Query(uint64(i))
		checks[i], lists[i] = batch.Check{
			Resource: c.id(q.Resource), Subject: c.id(q.Subject), SubjectType: c.head.Plan.Type(c.Type(q.Subject)),
			Permission: c.head.Plan.Type(c.Type(q.Resource)).Relation(c.Permission(q)),
		}, c.listOf(q.Resource, view.Numbering())
	}
	runtime.GC()
	var e batch.Evaluator
	var in documents
	var each []time.Duration
	for range rounds {
		began := time.Now()
		for first := 0; first < count; first += batchChecks {
			in.lists = lists[first:]
			if e.Run(view, checks[first:min(first+batchChecks, count)], &in, searchLinks); (first+batchChecks)%sampleChecks == 0 {
				each, began = append(each, time.Since(began)/sampleChecks), time.Now()
			}
		}
	}
	slices.Sort(each)
	allowed := 0
	for i := range verified {
		want := c.truth(traffic.Query(uint64(i)))
		if checks[i].Verdict != want {
			wrong++
		} else if want == batch.Allowed {
			allowed++
		}
	}
	fmt.Printf("a check took %v in the median sample and %v at the 5th percentile; of %d, %d were allowed and %d wrong or undecided\n",
		each[len(each)/2], each[len(each)/20], verified, allowed, wrong)
	return wrong
}

// listOf returns a resource's list as a node would hold it in memory.
func (c *cell) listOf(resource workload.Object, by list.Numbering) list.Stored {
	var b list.Builder
	for t := range c.Tuples(resource) {
		b.Add(list.Entry{Tag: c.kindOf(t).Tag, ID: c.id(t.Subject), Limit: math.MaxInt})
	}
	l := b.Finish()
	if ids, ok := l.AppendIDs(nil); ok {
		numbers := make([]uint32, len(ids))
		if by.Number(numbers, ids); !slices.Contains(numbers, 0) {
			return list.Stored(l.AppendNumbered(nil, numbers))
		}
	}
	return list.Stored(l)
}

func (c *cell) truth(q workload.Query) batch.Verdict {
	query := reference.Query{Resource: c.Name(q.Resource), Permission: c.Permission(q), Subject: tuple.Subject{Object: c.Name(q.Subject)}}
	if must.Get(reference.Evaluator{Schema: c.head.Schema, Source: c}.Check(query)).Answer == reference.Yes {
		return batch.Allowed
	}
	return batch.Denied
}

// Subjects implements reference.Source.
func (c *cell) Subjects(name tuple.Object, relation string, subject tuple.Subject) iter.Seq[tuple.Tuple] {
	return func(yield func(tuple.Tuple) bool) {
		resource, _ := c.Parse(name)
		var only *workload.Object
		if o, known := c.Parse(subject.Object); known {
			only = &o
		}
		for t := range c.Base(resource, relation, only) {
			if !yield(c.Spell(t)) {
				return
			}
		}
	}
}
