package schema

import (
	"errors"
	"strings"

	"quillhouse.example/pemba/internal/model/condition"
)

func (p *parser) caveat(start token) *Caveat {
	name := p.declare("the caveat's name", caveatName)
	c := &Caveat{Name: name.text, Comment: start.comment, at: name.at}
	p.expect("(")
	seen := map[string]bool{}
	for more := true; more; more = p.accept(",") {
		parameter := p.word("a parameter's name")
		if seen[parameter.text] {
			p.fail(parameter, "caveat `%s` has two parameters named %s", c.Name, parameter)
		}
		seen[parameter.text] = true
		c.Parameters = append(c.Parameters, condition.Parameter{Name: parameter.text, Type: p.parameterType(0)})
	}
	p.expect(")")
	if p.token.text != "{" {
		p.expect("{")
		return c
	}
	bodyAt := p.lexer.at
	body, err := p.lexer.body()
	if err != nil {
		p.stop(err)
		return c
	}
	if c.Compiled, err = p.caveats(c.Name, c.Parameters, body); err != nil {
		p.stop(parseError(within(bodyAt, err), strings.TrimSpace(body), "caveat `%s`: %.300v", c.Name, err))
	}
	p.advance()
	p.expect("}")
	return c
}

// within returns where in the schema an error lies, given the start of the CEL that has it.
func within(start position, err error) position {
	var syntax *condition.SyntaxError
	switch {
	case !errors.As(err, &syntax):
		return start
	case syntax.Line == 1:
		return position{start.line, start.column + syntax.Column - 1, start.file}
	}
	return position{start.line + syntax.Line - 1, syntax.Column, start.file}
}

func (p *parser) parameterType(depth int) condition.Type {
	p.countPart()
	name := p.word("a parameter's type")
	if depth > MaxNesting {
		p.failNesting(name)
	}
	var elem *condition.Type
	if p.accept("<") {
		elem = new(p.parameterType(depth + 1))
		p.expect(">")
	}
	if p.err != nil {
		return condition.Type{}
	}
	t, err := condition.NewType(abbreviate(name.text), elem)
	if err != nil {
		p.fail(name, "%v", err)
	}
	return t
}
