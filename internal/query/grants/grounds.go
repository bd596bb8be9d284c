package grants

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/query/lookup"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// MaxGrounds bounds the filters of one request, since the log's leader compares each with every recent update.
	MaxGrounds = 1000
	// maxWays bounds the parents, or the groups, of one object that are read.
	maxWays = 10_000
)

// Grounds is what some permissions rest on. They still hold at any later snapshot with the same schema, provided
// that no update since has matched one of the filters, and that its time is before Until.
type Grounds struct {
	Filters []tuple.Filter
	// Until is zero if nothing that they need expires.
	Until tuple.Time
}

// claim says that the subject is in a set, or is not.
type claim struct {
	set tuple.Subject
	in  bool
}

// lead is a claim that another may rest on, if a check bears it out. If a relationship leads to it, that is by.
type lead struct {
	claim
	by   *tuple.Tuple
	from part
}

// reading is a filter whose matches a claim may rest on. They lead on to target or, without one, name the subject.
type reading struct {
	filter tuple.Filter
	target string
	in     bool
	// isAll is set for an arrow whose every relationship counts.
	isAll bool
	from  part
}

// proof collects the grounds of one subject's permission.
//
// A check never gets from "yes" to "no" by the subject's gaining a set that helps, or losing one that hinders. So a proof
// goes down only through sets that help and have the subject, and through those that hinder and lack it. For the first kind
// it keeps the relationships that lead on. For the second it claims that none is added. Checks tell it which sets
// are which, and it follows every one that they bear out, so it need not judge cycles or conditions itself.
type proof struct {
	reader
	*Grounds
	checker lookup.Checker
	request check.Request

	proved   map[claim]bool
	kept     map[tuple.Filter]bool
	leads    []lead
	readings []reading

	// order lists the claims as they were proved, and supports has what each was found to rest on.
	order    []claim
	supports map[part][]support
	// findings has the outcome of each lead, also of one that was not borne out.
	findings map[part][]finding
	// firstExpiry is zero if none of those relationships expires.
	firstExpiry tuple.Time
}

// Add adds the grounds of a check that allows at the snapshot.
func (g *Grounds) Add(ctx context.Context, graph Graph, checker lookup.Checker, at *replica.Snapshot, allowed check.Request) error {
	p := &proof{
		reader: newReader(ctx, graph, at), Grounds: g, checker: checker, request: allowed,
		proved: map[claim]bool{}, kept: map[tuple.Filter]bool{}, supports: map[part][]support{}, findings: map[part][]finding{},
	}
	defer p.memory.Release()
	for _, f := range g.Filters {
		p.kept[f] = true
	}
	p.prove(claim{tuple.Subject{Object: allowed.Resource, Relation: allowed.Permission}, true})
	var err error
	for err == nil {
		switch {
		case p.exhausted() || len(g.Filters) > MaxGrounds:
			return errTooWide()
		case len(p.readings) > 0:
			err = p.readSome(ctx)
		case len(p.leads) > 0:
			err = p.followLeads(ctx)
		default:
			g.Until = Terms{Expires: g.Until}.and(tuple.Payload{Expires: p.lasts(ctx)}).Expires
			return nil
		}
	}
	return err
}

func errTooWide() error {
	return fault.New(codes.ResourceExhausted, "", "nothing was written: the required permissions rest on over %d relationships and lists, "+
		"or pass through too many groups and parents; require fewer or narrower ones, or use a precondition on a relationship", MaxGrounds)
}

// prove goes on from a claim that is true.
func (p *proof) prove(c claim) {
	if p.proved[c] || c.set == p.request.Subject { // A userset is in itself.
		return
	}
	p.proved[c], p.order = true, append(p.order, c)
	definition := p.definitionOf(c.set)
	if definition.Expr == nil {
		p.proveRelation(c, definition.Allowed)
		return
	}
	eachLeaf(definition.Expr, role{}, func(leaf *schema.Expr, r role) {
		p.step()
		in := c.in != (r.Effect == Ban)
		switch leaf.Op {
		case schema.OpSelf:
		case schema.OpRef:
			p.leads = append(p.leads, lead{claim: claim{tuple.Subject{Object: c.set.Object, Relation: leaf.Name}, in}, from: part{c, leaf}})
		default:
			p.consult(reading{rowsOf(c.set.Object, leaf.Name), leaf.Target, in, leaf.Op == schema.OpArrowAll, part{c, leaf}})
		}
	})
}

func (p *proof) proveRelation(c claim, forms []schema.Allowed) {
	subject, seen := p.request.Subject, map[tuple.Filter]bool{}
	for _, form := range forms {
		p.step()
		f := rowsOf(c.set.Object, c.set.Relation)
		f.SubjectType, f.SubjectRelation, f.HasSubjectRelation = form.Type, form.Relation, true
		switch {
		case form.Relation != "":
		case form.Type != subject.Type || subject.Relation != "":
			continue
		case form.Wildcard:
			f.SubjectID = tuple.Wildcard
		default:
			f.SubjectID = subject.ID
		}
		if !seen[f] {
			seen[f] = true
			p.consult(reading{filter: f, target: form.Relation, in: c.in, from: part{claim: c}})
		}
	}
}

func (p *proof) consult(r reading) {
	if !r.in || r.isAll {
		p.keep(r.filter)
	}
	if r.in || r.target != "" {
		p.readings = append(p.readings, r)
	}
}

func (p *proof) keep(f tuple.Filter) {
	if !p.kept[f] {
		p.kept[f], p.Filters = true, append(p.Filters, f)
	}
}

// restOn adds a support of a part: a relationship unless that is nil, and a claim unless that is zero.
func (p *proof) restOn(from part, t *tuple.Tuple, next claim) {
	isAll := from.leaf != nil && from.leaf.Op == schema.OpArrowAll
	s := support{by: t, next: next, suffices: !isAll && (next.in || next == claim{})}
	if t != nil {
		p.firstExpiry = Terms{Expires: p.firstExpiry}.and(t.Payload).Expires
	}
	p.supports[from] = append(p.supports[from], s)
}

func (p *proof) readSome(ctx context.Context) error {
	some := p.readings[:min(len(p.readings), concurrentReads)]
	p.readings = p.readings[len(some):]
	filters := make([]tuple.Filter, len(some))
	for i := range some {
		filters[i] = some[i].filter
	}
	pages, err := p.read(ctx, filters, maxWays)
	for i, found := range pages {
		if found.cut {
			return errTooWide()
		}
		for j := range found.rows {
			p.take(&some[i], &found.rows[j])
		}
	}
	return err
}

func (p *proof) take(r *reading, t *tuple.Tuple) {
	if r.isAll { // Without a parent that lacks the subject, it may hold. Without any, it does not.
		p.restOn(r.from, t, claim{})
	}
	switch next := (claim{tuple.Subject{Object: t.Subject.Object, Relation: r.target}, r.in}); {
	case r.target == "":
		p.keep(t.Filter())
		p.restOn(r.from, t, claim{})
	case p.definitionOf(next.set) == nil:
		p.findings[r.from] = append(p.findings[r.from], finding{t, lookup.False})
	default:
		p.leads = append(p.leads, lead{next, t, r.from})
	}
}

func (p *proof) followLeads(ctx context.Context) error {
	leads := p.leads
	p.leads = nil
	requests := slices.Repeat([]check.Request{p.request}, len(leads))
	for i, l := range leads {
		requests[i].Resource, requests[i].Permission = l.set.Object, l.set.Relation
	}
	outcomes, err := p.checker.CheckAll(ctx, p.at, requests)
	for i := 0; err == nil && i < len(leads); i++ {
		if fault.ReasonOf(status.Convert(outcomes[i].Err)) == "MAXIMUM_DEPTH_EXCEEDED" { // It has an answer, which the claim may rest on.
			return errTooWide()
		}
		var truth lookup.Truth
		truth, err = lookup.TruthOf(outcomes[i])
		l := &leads[i]
		p.findings[l.from] = append(p.findings[l.from], finding{l.by, truth})
		if truth != lookup.Unknown && l.in == (truth == lookup.True) {
			if p.prove(l.claim); !l.in { // Its relationship may go.
				l.by = nil
			} else if l.by != nil {
				p.keep(l.by.Filter())
			}
			p.restOn(l.from, l.by, l.claim)
		}
	}
	return err
}
