package schema

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenWord
	tokenSymbol
	// tokenLineEnd is a line feed after something that can end a statement. Others are white space.
	tokenLineEnd
)

type token struct {
	kind   tokenKind
	text   string
	at     position
	offset int
	// comment holds the comments since the previous token.
	comment string
}

func (t token) String() string {
	switch t.kind {
	case tokenEnd:
		return "the end of the schema"
	case tokenLineEnd:
		return "the end of the line"
	}
	return "`" + abbreviate(t.text) + "`"
}

// lexer cuts text into tokens on demand, so that the parser can take a caveat's body whole.
type lexer struct {
	text        string
	offset      int
	at          position
	mayEndThere bool // the previous token can end a statement
	// mended is the text before the offset mendedTo, with its repairs.
	mended   []byte
	mendedTo int
	// origins holds those that the offset has yet to reach.
	origins []origin
}

// mend replaces a part of the text, beyond all earlier repairs. We accept no-break spaces, and
// `{ relation a: b }` on one line, but zed, which compiles the text that we return, does not.
func (l *lexer) mend(offset, sizeBytes int, with string) {
	l.mended = append(append(l.mended, l.text[l.mendedTo:offset]...), with...)
	l.mendedTo = offset + sizeBytes
}

func (l *lexer) strictText() string { return string(l.mended) + l.text[l.mendedTo:] }

func (l *lexer) rest() string { return l.text[l.offset:] }

// take consumes and returns the next sizeBytes of text.
func (l *lexer) take(sizeBytes int) string {
	taken := l.rest()[:sizeBytes]
	for _, r := range taken {
		if r == '\n' {
			l.at.line, l.at.column = l.at.line+1, 0
		}
		l.at.column++
	}
	for l.offset += sizeBytes; len(l.origins) > 0 && l.origins[0].offset <= l.offset; l.origins = l.origins[1:] {
		l.at = l.origins[0].at
	}
	return taken
}

func (l *lexer) next() (token, error) {
	comment, err := l.skipSpace()
	if err != nil {
		return token{}, err
	}
	t := token{kind: tokenSymbol, at: l.at, offset: l.offset, comment: comment}
	rest := l.rest()
	first, _ := utf8.DecodeRuneInString(rest)
	switch {
	case rest == "":
		t.kind = tokenEnd
	case first == '\n':
		t.kind, t.text = tokenLineEnd, l.take(1)
	case inWord(first):
		t.kind, t.text = tokenWord, l.take(len(rest)-len(strings.TrimLeftFunc(rest, inWord)))
	case strings.HasPrefix(rest, "..."):
		t.text = l.take(3)
	case strings.HasPrefix(rest, "->"):
		t.text = l.take(2)
	case strings.ContainsRune(`{}()<>|+-&/=:;#*.,"'`, first):
		t.text = l.take(1)
	default:
		return t, parseError(t.at, "", "unexpected character %#U", first)
	}
	l.mayEndThere = t.kind == tokenWord || t.text == "}" || t.text == ")" || t.text == "*"
	return t, nil
}

func inWord(r rune) bool { return r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r) }

// skipSpace consumes white space and comments, and returns the comments with each line trimmed.
func (l *lexer) skipSpace() (string, error) {
	var lines strings.Builder
	for rest := l.rest(); rest != ""; rest = l.rest() {
		switch r, size := utf8.DecodeRuneInString(rest); {
		case r == ' ', r == '\t', r == '\n' && !l.mayEndThere:
			l.take(1)
		case r != '\n' && unicode.IsSpace(r):
			l.mend(l.offset, size, " ")
			l.take(size)
		case strings.HasPrefix(rest, "//"):
			line, _, _ := strings.Cut(rest, "\n")
			lines.WriteString(strings.TrimSpace(l.take(len(line))) + "\n")
		case strings.HasPrefix(rest, "/*"):
			body, _, closed := strings.Cut(rest[2:], "*/")
			if !closed {
				return "", parseError(l.at, "/*", "this comment is never closed with `*/`")
			}
			for line := range strings.Lines(l.take(len(body) + 4)) {
				lines.WriteString(strings.TrimSpace(line) + "\n")
			}
		default:
			return strings.TrimSuffix(lines.String(), "\n"), nil
		}
	}
	return "", nil
}

// body consumes CEL up to, but without, the brace that closes the one just read. CEL has no block comments, so it
// gives spaces in their place.
func (l *lexer) body() (string, error) {
	rest := l.rest()
	var body strings.Builder
	copied := 0
	for i, depth := 0, 0; i < len(rest); i++ {
		switch c := rest[i]; {
		case c == '{':
			depth++
		case c == '}' && depth == 0:
			return body.String() + l.take(i)[copied:], nil
		case c == '}':
			depth--
		case strings.HasPrefix(rest[i:], "//"):
			line, _, _ := strings.Cut(rest[i:], "\n")
			i += len(line)
		case strings.HasPrefix(rest[i:], "/*"):
			inside, _, _ := strings.Cut(rest[i+2:], "*/")
			body.WriteString(rest[copied:i] + strings.Map(blank, "/*"+inside+"*/"))
			copied = i + len(inside) + 4
			i = copied - 1
		case c == '"' || c == '\'':
			raw := i > 0 && (rest[i-1] == 'r' || rest[i-1] == 'R')
			i += quotedSize(rest[i:], raw) - 1
		}
	}
	return "", parseError(l.at, "{", "this caveat is never closed with `}`; look for an unclosed brace or quote")
}

func blank(r rune) rune {
	if r == '\n' {
		return r
	}
	return ' '
}

// quotedSize returns the size in bytes of the CEL string literal that opens text.
func quotedSize(text string, raw bool) int {
	quote := text[:1]
	if triple := strings.Repeat(quote, 3); strings.HasPrefix(text, triple) {
		quote = triple
	}
	for i := len(quote); i < len(text); i++ {
		if text[i] == '\\' && !raw {
			i++
		} else if strings.HasPrefix(text[i:], quote) {
			return i + len(quote)
		}
	}
	return len(text)
}
