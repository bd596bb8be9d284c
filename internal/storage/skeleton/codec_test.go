package skeleton

import (
	"bytes"
	"context"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/saved"
)

// Blocks are decoded before the file's sum is known, so no bytes may make that panic.
func FuzzDecodeBlocks(f *testing.F) {
	const objects = 3
	describe := func(isWide bool) *description {
		d := &description{Usage: Usage{Bytes: 1 << 20}, VertexBits: wordBits, Blocks: 2, Next: map[string]Vertex{"group": blockSize + objects}}
		if !isWide {
			d.VertexBits -= leastLaneBits
		}
		return d
	}
	encode := func(g *graph, d *description) []byte {
		var file bytes.Buffer
		out := saved.NewEncoder(&file, "")
		g.encodeBlocks(context.Background(), out, d, func() {})
		must.Do(out.Finish())
		return file.Bytes()
	}
	for _, isWide := range []bool{false, true} {
		d := describe(isWide)
		g := newGraph(0, d.VertexBits, d.Usage.Bytes, 0)
		for i, payload := range [objects]tuple.Payload{{}, {Expires: 5}, {Caveat: "senior", Context: "{}"}} {
			v := must.Get(g.intern(&plan.Type{Name: "group"}, ident.ID{Lo: uint64(i)}, growSlowly))
			g.edit(blockSize, down, edit{Link: Link{g.edge(1, v), payload}}, 0)
			g.edit(v, up, edit{Link: Link{g.edge(1, blockSize), payload}}, 0)
			g.setLabel(v, origin(1))
		}
		f.Add(encode(g, d), isWide)
	}
	f.Fuzz(func(t *testing.T, file []byte, isWide bool) {
		d := describe(isWide)
		decode := func(file []byte) (*graph, error) {
			g, in := newGraph(0, d.VertexBits, d.Usage.Bytes, 0), saved.NewDecoder(bytes.NewReader(file), "")
			g.decodeBlocks(t.Context(), in, d)
			return g, in.Err()
		}
		if g, err := decode(file); err == nil {
			g.index(d)
			if first := encode(g, d); !bytes.Equal(encode(must.Get(decode(first)), d), first) {
				t.Error("a graph changes by being saved and restored")
			}
		}
	})
}
