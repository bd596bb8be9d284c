package schema

func (p *parser) permission(start token) *Relation {
	r := &Relation{Comment: start.comment, at: p.token.at}
	r.Name = p.relationName("the permission's name")
	for more := p.accept(":"); more; more = p.accept("|") {
		if name := p.path("a subject type", typeName).text; p.flags["typechecking"] {
			p.countPart()
			r.annotation = append(r.annotation, name)
		}
	}
	p.expect("=")
	r.Expr = p.exclusion(0)
	if deeperThan(r.Expr, MaxNesting) {
		p.failNesting(start)
	}
	return r
}

func (p *parser) failNesting(at token) { p.fail(at, "this is nested more than %d deep", MaxNesting) }

func deeperThan(e *Expr, limit int) bool {
	for _, arg := range e.Args {
		if limit == 0 || deeperThan(arg, limit-1) {
			return true
		}
	}
	return false
}

// exclusion reads a whole expression. From the loosest, the operators are -, &, + and ->.
func (p *parser) exclusion(depth int) *Expr {
	union := func() *Expr { return p.chain(OpUnion, "+", func() *Expr { return p.operand(depth) }) }
	e := p.chain(OpIntersect, "&", union)
	for p.accept("-") {
		e = &Expr{Op: OpExclude, Args: []*Expr{e, p.chain(OpIntersect, "&", union)}, at: e.at}
	}
	return e
}

func (p *parser) chain(op Op, symbol string, operand func() *Expr) *Expr {
	args := []*Expr{operand()}
	for p.accept(symbol) {
		args = append(args, operand())
	}
	if len(args) == 1 {
		return args[0]
	}
	e := &Expr{Op: op, at: args[0].at}
	for _, arg := range args {
		if arg.Op == op { // (a + b) + c is a + b + c.
			e.Args = append(e.Args, arg.Args...)
		} else {
			e.Args = append(e.Args, arg)
		}
	}
	return e
}

func (p *parser) operand(depth int) *Expr {
	start := p.token
	e := &Expr{at: start.at}
	switch {
	case depth > MaxNesting:
		p.failNesting(start)
	case p.accept("("):
		e = p.exclusion(depth + 1)
		p.expect(")")
		return e
	case p.accept("nil"):
		e.Op = OpNil
	case p.flags["self"] && p.accept("self"):
		e.Op = OpSelf
	default:
		e.Op, e.Name = OpRef, p.relationName("a relation or permission")
		p.arrow(e)
	}
	p.countPart()
	return e
}

// arrow turns e into an arrow if one follows.
func (p *parser) arrow(e *Expr) {
	const what = "a relation or permission after the arrow"
	switch {
	case p.accept("->"):
		e.Op, e.Target = OpArrow, p.relationName(what)
	case p.accept("."):
		if p.accept("all") {
			e.Op = OpArrowAll
		} else if p.accept("any") {
			e.Op = OpArrow
		} else {
			p.fail(p.token, "expected `any` or `all` after the dot, found %s", p.token)
		}
		p.expect("(")
		e.Target = p.relationName(what)
		p.expect(")")
	}
	if p.token.text == "->" || p.token.text == "." {
		p.fail(p.token, "arrows cannot be chained; give the type in the middle a permission for the second step")
	}
}
