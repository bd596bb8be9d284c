package schema

import (
	"io/fs"
	"maps"
	"path"
	"strings"
)

// importFile adds to f what another file declares, unless an earlier import has. As in zed, the path starts at the
// folder of the file that names it, and may not leave that folder.
func (p *parser) importFile(start token, f *file) {
	if p.files == nil {
		p.fail(start, "`import` needs other files; join them first with `zed schema compile`")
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
