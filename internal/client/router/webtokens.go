package router

import (
	"io"
	"net/http"

	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/methods"
)

// NoteTokens makes the group note the token of each message in a response of RoundTrip, before any
// of that token is read. Only a stream with no end needs that. Any other has one token, in a header.
func NoteTokens(method string, response *http.Response) {
	body, isOwn := response.Body.(*streamedBody)
	if isOwn && methods.Of(method).Has(methods.Endless) {
		body.finder = &tokenFinder{path: []string{"result", wire.TokenKeyOf(method), "token"}}
	}
}

// streamedBody is that of a response from one history.
type streamedBody struct {
	io.ReadCloser
	newest *newestToken
	// finder is nil unless the messages' tokens are to be noted.
	finder *tokenFinder
}

func (b *streamedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if b.finder != nil {
		if moved := b.newest.note(b.finder.last(into[:n])); moved != nil {
			return 0, moved
		}
	}
	return n, err
}

// maxFoundBytes bounds the strings that a tokenFinder keeps. No key on its path, and no token of a
// message, is as long.
const maxFoundBytes = 256

// tokenFinder finds the strings at one path in a series of JSON objects, which it is given in any
// pieces. It follows their structure, so that nothing in a context or an id can pass for a token.
// A message can be megabytes long, and encoding/json would hold all of it.
type tokenFinder struct {
	path []string
	// depth counts the open objects and arrays. The first matched of them are at a key of the path.
	depth, matched    int
	inString, escaped bool
	// text is the last string, and isValue says that it follows a key.
	text    []byte
	isValue bool
}

// last returns the last such string that ends in a piece, or "".
func (f *tokenFinder) last(piece []byte) (found string) {
	for _, c := range piece {
		switch {
		case !f.inString:
			f.step(c)
		case c == '"' && !f.escaped:
			if f.inString = false; f.isValue && f.matched == len(f.path) && f.depth == f.matched {
				found = string(f.text)
			}
		default:
			if f.escaped = c == '\\' && !f.escaped; len(f.text) < maxFoundBytes {
				f.text = append(f.text, c)
			}
		}
	}
	return found
}

// step takes a byte that is outside any string.
func (f *tokenFinder) step(c byte) {
	switch c {
	case '"':
		f.inString, f.text = true, f.text[:0]
	case ':':
		if f.isValue = true; f.matched == f.depth-1 && f.matched < len(f.path) && string(f.text) == f.path[f.matched] {
			f.matched++
		}
	case '{', '[':
		f.depth, f.isValue = f.depth+1, false
	case ',':
		f.matched, f.isValue = min(f.matched, f.depth-1), false
	case '}', ']':
		f.depth--
		f.matched = min(f.matched, f.depth)
	}
}
