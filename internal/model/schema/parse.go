package schema

import (
	"maps"
	"regexp"
	"strings"
	"unicode/utf8"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
)

var (
	relationName = regexp.MustCompile(`^[a-z][a-z0-9_]{1,62}[a-z0-9]$`)
	typeName     = regexp.MustCompile(`^([a-z][a-z0-9_]{1,61}[a-z0-9]/)*[a-z][a-z0-9_]{1,62}[a-z0-9]$`)
	caveatName   = regexp.MustCompile(`^[a-zA-Z0-9_/]+$`)
)

const (
	maxNameBytes = 128
	// lastMemberEnd is put after a member that its block's closing brace follows on the same line.
	lastMemberEnd = "; "
)

// file is a parsed schema, before its partials are expanded.
type file struct {
	text        string
	definitions []*block
	partials    map[string]*block
	caveats     []*Caveat
	statements  []Statement
	// sizeBytes includes the files in imported, which says of each whether it has been read to its end.
	sizeBytes int
	imported  map[string]bool
	// joined has the text of all files so far, without their `use` and `import` statements. Flags has what those used.
	joined strings.Builder
	flags  map[string]bool
	// includesPath is set once a name with a prefix has followed `...`.
	includesPath bool
}

// block is a definition or a partial.
type block struct {
	name, comment string
	at            position
	members       []member
	expanding     bool
}

// member is a relation, a permission, or else the name of a partial to include.
type member struct {
	relation  *Relation
	partial   token
	sizeBytes int
}

// parser descends recursively. Its first error sticks: from then on it sees only the end of the
// text, so every loop stops and the rules need not check for errors.
type parser struct {
	compiler
	lexer     lexer
	token     token
	err       error
	owedBytes int
	flags     map[string]bool // from `use` lines
	names     map[string]bool // of definitions, caveats and partials, which share one space
	joinedTo  int             // the offset up to which the text has been joined
	// previousEnd is the offset after the token before this one, and statementStart that after the last statement.
	previousEnd, statementStart int
	includesPath                bool // as in file
}

// parse adds the declarations of one file to f.
func (p *parser) parse(name, text string, f *file) error {
	// What mending has added is not counted, so that a schema at the limit can be read back, and restored.
	f.sizeBytes += len(text) - len(lastMemberEnd)*strings.Count(text, lastMemberEnd+"}")
	if f.sizeBytes > MaxSizeBytes {
		return fault.New(codes.InvalidArgument, "", "the schema has %d bytes, over the limit of %d", f.sizeBytes, MaxSizeBytes)
	}
	if err := p.pay(textCopies * len(text)); err != nil {
		return err
	}
	if p.lexer.at = (position{1, 1, name}); !utf8.ValidString(text) {
		return parseError(p.lexer.at, "", "the schema is not UTF-8 text")
	}
	p.lexer.text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(text, "\ufeff"))
	p.lexer.take(0) // The first origin may be at the start.
	declared := false
	for p.advance(); p.token.kind != tokenEnd; {
		switch start := p.token; {
		case p.acceptTerminator():
		case p.accept("use"):
			p.join(f, start.offset, p.lexer.offset)
			flag := p.token.text
			p.useFlag(start, declared)
			p.endStatement(f, usePrefix+flag)
		case p.accept("definition"):
			b := p.block(start, typeName)
			f.definitions, declared = append(f.definitions, b), true
			p.endStatement(f, b.name)
		case p.accept("caveat"):
			if len(f.caveats) == MaxCaveats {
				p.fail(start, "a schema may have at most %d caveats", MaxCaveats)
			}
			c := p.caveat(start)
			f.caveats, declared = append(f.caveats, c), true
			p.endStatement(f, c.Name)
		case p.accept("partial"):
			p.requireFlag(start, "partial")
			b := p.block(start, caveatName)
			f.partials[b.name] = b
			p.endStatement(f, b.name)
		case start.text == "import":
			p.importFile(start, f)
		default:
			p.fail(start, "expected `definition` or `caveat`, found %s", start)
		}
	}
	p.join(f, len(p.lexer.text), len(p.lexer.text))
	f.text = p.lexer.strictText()
	maps.Copy(f.flags, p.flags)
	f.includesPath = f.includesPath || p.includesPath
	return p.err
}

func (p *parser) advance() {
	if p.err != nil {
		return
	}
	var err error
	p.previousEnd = p.lexer.offset
	if p.token, err = p.lexer.next(); err != nil {
		p.stop(err)
	}
}

func (p *parser) stop(err error) {
	if p.err == nil {
		p.err, p.token = err, token{kind: tokenEnd}
	}
}

func (p *parser) fail(at token, format string, args ...any) {
	p.stop(parseError(at.at, at.text, format, args...))
}

func (p *parser) accept(text string) bool {
	found := p.token.text == text
	if found {
		p.advance()
	}
	return found
}

func (p *parser) acceptTerminator() bool { return p.accept("\n") || p.accept(";") }

func (p *parser) expect(text string) {
	if !p.accept(text) {
		p.fail(p.token, "expected `%s`, found %s", text, p.token)
	}
}

func (p *parser) reserved(word string) bool {
	switch word {
	case "definition", "caveat", "relation", "permission", "nil", "with":
		return true
	case "and":
		return p.flags["expiration"]
	}
	return p.flags[word]
}

// word reads a name; what describes it for an error.
func (p *parser) word(what string) token {
	t := p.token
	if t.kind != tokenWord {
		p.fail(t, "expected %s, found %s", what, t)
	} else if p.reserved(t.text) {
		p.fail(t, "expected %s, found the keyword %s", what, t)
	}
	p.advance()
	return t
}

func (p *parser) relationName(what string) string {
	t := p.word(what)
	p.requireForm(t, relationName)
	return t.text
}

// path reads a name that may have prefixes, such as acme/user.
func (p *parser) path(what string, form *regexp.Regexp) token {
	t := p.words(what)
	p.requireForm(t, form)
	return t
}

// words reads a word, and any that follow it after slashes.
func (p *parser) words(what string) token {
	t := p.word(what)
	for len(t.text) <= maxNameBytes && p.accept("/") {
		t.text += "/" + p.word(what).text
	}
	return t
}

func (p *parser) requireForm(t token, form *regexp.Regexp) {
	if len(t.text) > maxNameBytes {
		p.fail(t, "%s is longer than %d bytes", t, maxNameBytes)
	} else if !form.MatchString(t.text) {
		p.fail(t, "%s is not a valid name: use 3 to 64 lower-case letters, digits and underscores, "+
			"starting with a letter and not ending with an underscore", t)
	}
}

func (p *parser) declare(what string, form *regexp.Regexp) token {
	p.countPart()
	name := p.path(what, form)
	if p.names[name.text] {
		p.fail(name, "the name %s is declared twice", name)
	}
	p.names[name.text] = true
	return name
}

func (p *parser) useFlag(start token, late bool) {
	switch flag := p.token; flag.text {
	case "expiration", "extended_ids", "self", "typechecking", "partial", "import":
		p.flags[flag.text] = true
	default:
		p.fail(flag, "expected expiration, extended_ids, import, partial, self or typechecking after `use`, found %s", flag)
	}
	if late {
		p.fail(start, "`use` must come before every definition and caveat")
	}
	p.advance()
}

func (p *parser) requireFlag(at token, flag string) {
	if !p.flags[flag] {
		p.fail(at, "%s needs the line `use %s` at the top of the schema", at, flag)
	}
}

func (p *parser) block(start token, form *regexp.Regexp) *block {
	name := p.declare("a name", form)
	b := &block{name: name.text, comment: start.comment, at: name.at}
	p.expect("{")
	for p.err == nil && !p.accept("}") {
		if !p.acceptTerminator() {
			b.members = append(b.members, p.member())
		}
	}
	return b
}

func (p *parser) member() member {
	p.countPart()
	var m member
	start := p.token
	switch {
	case p.accept("relation"):
		m.relation = p.relation(start)
	case p.accept("permission"):
		m.relation = p.permission(start)
	case p.accept("..."):
		m.partial = p.words("the name of a partial")
		p.includesPath = p.includesPath || strings.Contains(m.partial.text, "/")
	default:
		p.fail(start, "expected `relation`, `permission` or `}`, found %s", start)
	}
	m.sizeBytes = p.token.offset - start.offset
	if p.token.text == "}" {
		p.lexer.mend(p.token.offset, 0, lastMemberEnd)
	} else if !p.acceptTerminator() {
		p.fail(p.token, "expected the end of the line, found %s", p.token)
	}
	return m
}

func (p *parser) relation(start token) *Relation {
	r := &Relation{Comment: start.comment, at: p.token.at}
	r.Name = p.relationName("the relation's name")
	p.expect(":")
	for more := true; more; more = p.accept("|") {
		r.allowedAt = append(r.allowedAt, p.token.at)
		r.Allowed = append(r.Allowed, p.allowed())
	}
	return r
}

func (p *parser) allowed() Allowed {
	p.countPart()
	a := Allowed{Type: p.path("a subject type", typeName).text}
	if p.accept(":") {
		p.expect("*")
		a.Wildcard = true
	} else if p.accept("#") {
		if p.token.text == "..." {
			p.afterEllipsis()
		} else {
			a.Relation = p.relationName("a relation's name")
		}
	}
	if !p.accept("with") {
		return a
	}
	if p.token.text != "expiration" || !p.flags["expiration"] {
		a.Caveat = p.path("a caveat's name", caveatName).text
		if and := p.token; p.accept("and") {
			p.requireFlag(and, "expiration")
		} else {
			return a
		}
	}
	p.expect("expiration")
	a.Expiration = true
	return a
}

// afterEllipsis moves past the `...` of a subject. A line feed there ends the relation, unless the next line goes on with it.
func (p *parser) afterEllipsis() {
	ahead := p.lexer
	ahead.mended = nil
	next, _ := ahead.next() // An error is found again.
	if next.text != "|" && next.text != "with" {
		p.lexer.mayEndThere = true
	}
	p.advance()
}
