package lookup

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/eval"
)

// judge decides which usersets a lookup's subject is in. Every call that it is given must be at the same snapshot.
type judge struct {
	plan  *plan
	query ResourcesQuery
	// known holds the outcomes that it has been told of. A check ends at those.
	// Otherwise each check down a chain would pass through all that is above it.
	known   *eval.Known
	cluster *ident.Cluster
}

func newJudge(p *plan, q ResourcesQuery, cluster *ident.Cluster) judge {
	return judge{plan: p, query: q, known: new(eval.Known), cluster: cluster}
}

// answer returns the questions' outcomes. It checks the whole permission only where the remainder leaves it unknown.
func (j *judge) answer(ctx context.Context, c *call, questions []question) ([]check.Outcome, error) {
	truths, err := j.checkRemainders(ctx, c, questions)
	if err != nil {
		return nil, err
	}
	outcomes := make([]check.Outcome, len(questions))
	var requests []check.Request
	var unknown []int
	for i, q := range questions {
		if truths[i] == Unknown {
			requests, unknown = append(requests, j.request(q.set)), append(unknown, i)
		} else {
			outcomes[i] = outcomeOf(truths[i])
		}
	}
	checked, err := c.outcomesOf(ctx, requests)
	for i, outcome := range checked {
		outcomes[unknown[i]] = outcome
	}
	return outcomes, err
}

// request returns the check of a userset. One with facts cannot be decided in a batch, so it gets them only if it could use them.
func (j *judge) request(set tuple.Subject) check.Request {
	r := j.query.request(set)
	if j.plan.meetsWalk(memberOf(set)) {
		r.Known = j.known
	}
	return r
}

// learn records a userset's outcome for later checks.
func (j *judge) learn(set tuple.Subject, o check.Outcome) {
	fact := eval.Fact{Verdict: eval.Open}
	switch {
	case status.Code(o.Err) == codes.InvalidArgument:
		fact.Err = o.Err
	case o.Err != nil: // It depends on its own negation.
		return
	case o.Answer == check.Conditional:
		fact.Missing = o.Missing
	case o.Answer == check.No:
		fact.Verdict = eval.No
	case o.Answer == check.Yes:
		fact.Verdict = eval.Yes
	}
	j.known.Add(j.cluster.Of(set.Object), set.Relation, fact)
}

// outcomeOf takes True or False.
func outcomeOf(t Truth) check.Outcome {
	if t == True {
		return check.Outcome{Result: check.Result{Answer: check.Yes}}
	}
	return check.Outcome{Result: check.Result{Answer: check.No}}
}

func isAnswer(o check.Outcome, a check.Answer) bool { return o.Err == nil && o.Answer == a }

// undefined reports whether a check failed as it would on any node, in a way that need not fail the checks above it:
// on a condition, or on its own negation.
func undefined(err error) bool {
	s := status.Convert(err)
	return s.Code() == codes.InvalidArgument || (s.Code() == codes.FailedPrecondition && fault.ReasonOf(s) == "")
}
