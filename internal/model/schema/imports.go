package schema

import (
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
)

// importFile adds to f what another file declares, unless an earlier import has. As in zed, the path starts at the
// folder of the file that names it, and may not leave that folder.
func (p *parser) importFile(start token, f *file) {
	if p.files == nil {
		p.fail(start, "`import` needs other files; write the schema with `pemba schema write`, or join them first with `zed schema compile`")
	}
	if p.requireFlag(start, "import"); p.err != nil {
		return
	}
	p.advance()
	quote := p.token.text
	line, _, _ := strings.Cut(p.lexer.rest(), "\n")
	relative, _, closed := strings.Cut(line, quote)
	if (quote != `"` && quote != "'") || !closed || !fs.ValidPath(path.Clean(relative)) {
		p.fail(start, "`import` takes a path in quotes, such as \"teams/billing.zed\", which stays within this file's folder")
		return
	}
	p.lexer.take(len(relative) + 1)
	p.join(f, start.offset, p.lexer.offset)
	name := path.Join(path.Dir(start.at.file), relative)
	switch finished, begun := f.imported[name]; {
	case begun && !finished:
		p.fail(start, "%s imports itself", name)
	case !begun:
		text, err := fs.ReadFile(p.files, name)
		if err != nil {
			p.fail(start, "%v", err)
			return
		}
		f.imported[name] = false
		if err := (&parser{compiler: p.compiler, flags: maps.Clone(p.flags), names: p.names}).parse(name, string(text), f); err != nil {
			p.stop(err)
		}
		f.imported[name] = true
	}
	p.advance()
}

// join adds the text up to one offset to the joined files, and passes over that up to another.
func (p *parser) join(f *file, to, next int) {
	if p.files != nil && p.err == nil {
		f.joined.WriteString(p.lexer.text[p.joinedTo:to] + "\n")
		p.joinedTo = next
	}
}

// joinedText returns the files as one text that a server takes. Each `use` then holds for all of it. That can make a
// keyword of a name, but cannot change what a name means, since its declaration is then refused.
func (f *file) joinedText() string {
	var text strings.Builder
	for _, flag := range slices.Sorted(maps.Keys(f.flags)) {
		if flag != "import" {
			fmt.Fprintln(&text, "use", flag)
		}
	}
	return text.String() + "\n" + strings.TrimSpace(f.joined.String()) + "\n"
}

func (c compiler) compileJoined(f *file) (string, error) {
	c.files = nil
	s, err := c.compile(f.joinedText())
	if err != nil {
		return "", fmt.Errorf("with its files joined, and all their `use` lines at the top: %w", err)
	}
	return s.Text, nil
}
