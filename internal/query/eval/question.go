package eval

import (
	"errors"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/storage/list"
)

const (
	// Each question carries the subject's list, so past these bounds the lists above are cheaper to fetch.
	maxQuestions = 4
	maxHeldBytes = 2 << 10
	// An owner counts depth from its own object, and makes only a short pass. Questions start
	// so near the top that none can answer what would have been too deep.
	maxQuestionDepth = MaxDepth / 4
)

var errBlind = errors.New("the answer depends on a condition")

// askInstead offers a question in place of the last want, which is of an object that the walk has just reached.
// A folder's list comes with some fifty more, of its ancestors and their groups, where an answer is one byte.
func (p *Pass) askInstead(id ident.ID, r *plan.Relation) {
	q, last := p.query, len(p.wants)-1
	if r.Flat || q.Trace || q.SubjectRelation != nil || p.depth > maxQuestionDepth || len(p.questions) == maxQuestions || p.view.Owns(id) {
		return
	}
	var held list.List
	if q.SubjectType.Holds {
		var found bool
		if held, found = p.subjectList(); !found {
			p.wants = append(p.wants[:last], p.wants[last+1:]...) // It is asked in the next round, with that list.
			return
		}
	}
	if len(held) <= maxHeldBytes {
		p.questions = append(p.questions, list.Question{Relation: r, SubjectType: q.SubjectType, Subject: q.Subject, Held: held})
		p.wants[last].Instead = &p.questions[len(p.questions)-1]
	}
}
