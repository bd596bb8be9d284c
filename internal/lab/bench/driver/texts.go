package driver

import "strings"

// textChunkBytes is the size of one allocation of texts.
const textChunkBytes = 16 << 10

// texts makes short strings, of which hundreds share one allocation.
type texts struct{ chunk strings.Builder }

func (t *texts) add(text []byte) string {
	if t.chunk.Len()+len(text) > t.chunk.Cap() {
		t.chunk.Reset()
		t.chunk.Grow(textChunkBytes)
	}
	t.chunk.Write(text)
	return t.chunk.String()[t.chunk.Len()-len(text):]
}
