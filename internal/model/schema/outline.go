package schema

import (
	"io/fs"
	"strings"

	"quillhouse.example/pemba/internal/model/condition"
)

// Statement is a `use` line, a definition, a caveat or a partial.
type Statement struct {
	// Name is the declared name, or the whole of a line such as "use expiration".
	Name string
	// Text has the comments since the previous statement, and any comment on the statement's last line.
	Text string
}

const usePrefix = "use "

// IsUse reports whether the statement is a `use` line.
func (s Statement) IsUse() bool { return strings.HasPrefix(s.Name, usePrefix) }

// endStatement notes the statement that the parser has just read.
func (p *parser) endStatement(f *file, name string) {
	if p.err != nil {
		return
	}
	end := p.previousEnd
	if p.token.kind == tokenEnd || p.token.kind == tokenLineEnd || p.token.text == ";" {
		end = p.lexer.offset
	}
	f.statements = append(f.statements, Statement{name, p.lexer.text[p.statementStart:end]})
	p.statementStart = end
}

// Statements cuts a schema into its statements. Their texts add up to the Text that Load would give, except for any
// comments after the last.
func Statements(text string, pay Payer) ([]Statement, error) {
	source, err := loader(pay).parse(text)
	if err == nil && source.text != text {
		source, err = loader(pay).parse(source.text)
	}
	return source.statements, err
}

// Join returns a text with the files that it imports, as one text. It checks only their syntax, so they may be a Part.
func Join(text string, files fs.FS) (string, error) {
	source, err := compiler{files: files, caveats: condition.Compile, pay: Free}.parse(text)
	if err != nil || len(source.imported) == 0 {
		return source.text, err
	}
	return source.joinedText(), nil
}

// Extract returns the `use` lines of a schema and the declarations for whose names owns holds, as the text of a Part.
func Extract(text string, owns func(name string) bool) (string, error) {
	statements, err := Statements(text, Free)
	var part splice
	for _, s := range statements {
		if s.IsUse() {
			part.addLine(s.Name)
		} else if owns(s.Name) {
			part.endLine()
			part.text.WriteString(s.Text)
		}
	}
	part.endLine()
	return strings.TrimLeft(part.text.String(), "\n"), err
}
