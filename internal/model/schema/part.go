package schema

import (
	"context"
	"errors"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/condition"
	"quillhouse.example/pemba/internal/model/fault"
)

// restFile names, in errors, the schema that a part is merged into.
const restFile = "the cluster's schema,"

// Part is all the declarations of one owner, such as a team. It may refer to the declarations of others, so it has a
// meaning only once it is merged with them.
type Part struct {
	owns       func(name string) bool
	statements []Statement
	caveats    map[string]*condition.Compiled
}

// ParsePart checks the syntax of a part, and that owns holds for every name that it declares.
func ParsePart(text string, owns func(name string) bool) (*Part, error) {
	return compiler{caveats: condition.Compile, pay: Free}.part(text, owns)
}

// ParsePartInTurns is ParsePart for a server, as CompileInTurns is for Compile.
func ParsePartInTurns(ctx context.Context, text string, owns func(name string) bool, turns chan struct{}, pay Payer) (*Part, error) {
	p, err := inTurns(ctx, turns, pay).part(text, owns)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return p, err
}

func (c compiler) part(text string, owns func(name string) bool) (*Part, error) {
	source, err := c.parse(text)
	if err != nil {
		return nil, err
	}
	for _, s := range source.statements {
		if !s.IsUse() && !owns(s.Name) {
			return nil, fault.New(codes.PermissionDenied, "",
				"the text declares `%s`, which is outside its part of the schema; leave that out, and it stays as it is", s.Name)
		}
	}
	p := &Part{owns: owns, statements: source.statements, caveats: map[string]*condition.Compiled{}}
	for _, caveat := range source.caveats {
		p.caveats[caveat.Name] = caveat.Compiled
	}
	return p, nil
}

// Merge returns a schema, which may be nil, with the part in place of all its owner's declarations. The others keep
// their text and their meaning, or else Merge fails. An error's position is in the part's own text, or in the old schema's.
func (p *Part) Merge(old *Schema, pay Payer) (*Schema, error) {
	if old == nil {
		old = &Schema{}
	}
	statements, err := Statements(old.Text, pay)
	if err != nil {
		return nil, err
	}
	merged := p.spliceInto(old.Text, statements)
	next, err := compiler{pay: pay, origins: merged.origins, caveats: p.caveat}.compile(merged.text.String())
	if err == nil {
		err = next.CheckArrows()
	}
	if broken, ok := errors.AsType[*fault.Error](err); ok && strings.HasPrefix(broken.Message, restFile) {
		return nil, affectsOthers("the change would break a declaration outside its part: %s", broken.Message)
	}
	if err != nil {
		return nil, err
	}
	if next.ExtendedIDs && !old.ExtendedIDs {
		return nil, affectsOthers("`use extended_ids` holds for all types and can never be dropped, so only a write of the whole schema may add it")
	}
	return next, keepsMeanings(old, next, p.owns)
}

// caveat spares a merge the compiling of caveats. The part's own have been compiled, and the others are stored.
func (p *Part) caveat(name string, parameters []condition.Parameter, body string) (*condition.Compiled, error) {
	if own := p.caveats[name]; own != nil {
		return own, nil
	}
	return condition.Load(name, parameters, body), nil
}

// spliceInto puts the part's declarations together where the owner's first one was, or else after the last of all.
// The part's new `use` lines go to the top.
func (p *Part) spliceInto(oldText string, old []Statement) *splice {
	var out splice
	used, firstDeclaration := map[string]bool{usePrefix + "import": true}, 0
	for i, s := range old {
		if s.IsUse() {
			used[s.Name], firstDeclaration = true, i+1
		}
	}
	for _, s := range p.statements {
		if s.IsUse() && !used[s.Name] {
			used[s.Name] = true
			out.addLine(s.Name)
		}
	}
	place := len(old)
	if i := slices.IndexFunc(old[firstDeclaration:], func(s Statement) bool { return p.owns(s.Name) }); i >= 0 {
		place = firstDeclaration + i
	}
	rest := &lexer{text: oldText, at: position{1, 1, restFile}}
	for i, s := range old {
		if i == place {
			p.addTo(&out)
		}
		if s.IsUse() || !p.owns(s.Name) {
			out.copy(rest, len(s.Text))
		} else {
			rest.take(len(s.Text))
		}
	}
	if place == len(old) {
		p.addTo(&out)
	}
	out.copy(rest, len(rest.rest()))
	return &out
}

// addTo adds the part's declarations, after a blank line.
func (p *Part) addTo(out *splice) {
	own, begun := &lexer{at: position{line: 1, column: 1}}, false
	for _, s := range p.statements {
		own.text, own.offset = s.Text, 0
		if s.IsUse() {
			own.take(len(s.Text))
			continue
		}
		if !begun && out.text.Len() > 0 {
			out.addLine("")
		}
		if !begun {
			own.take(len(s.Text) - len(strings.TrimLeft(s.Text, "\n")))
		}
		begun = true
		out.copy(own, len(own.rest()))
	}
	if begun {
		out.endLine()
	}
}

// splice is a text that is put together from pieces of others, and remembers where each piece is from.
type splice struct {
	text    strings.Builder
	origins []origin
	// source is that of the last piece, and next is where that piece ended in it.
	source *lexer
	next   position
}

// origin gives the text from an offset on the position that it had in its source.
type origin struct {
	offset int
	at     position
}

// copy adds the next bytes of a source. They begin a new line, unless they followed the last piece in the source too.
func (s *splice) copy(from *lexer, sizeBytes int) {
	if sizeBytes > 0 && (from != s.source || from.at != s.next) {
		s.endLine()
		s.origins = append(s.origins, origin{s.text.Len(), from.at})
	}
	s.text.WriteString(from.take(sizeBytes))
	s.source, s.next = from, from.at
}

func (s *splice) addLine(line string) {
	s.endLine()
	s.text.WriteString(line + "\n")
}

func (s *splice) endLine() {
	if s.text.Len() > 0 && !strings.HasSuffix(s.text.String(), "\n") {
		s.text.WriteByte('\n')
	}
}
