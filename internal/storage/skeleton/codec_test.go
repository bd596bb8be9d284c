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
	describe := func(extraBytes uint8) *description {
		laneBits := min(leastLaneBits+8*int(extraBytes%4), mostLaneBits)
		s := shapeFor(1<<28<<(extraBytes%4), laneBits, 1<<40)
		return &description{Usage: Usage{Bytes: 1 << 20}, Shape: s, Banks: []savedBank{{2, map[string]Vertex{"group": BlockSize + objects}}}}
	}
	encode := func(g *Graph, d *description) []byte {
		var file bytes.Buffer
		out := saved.NewEncoder(&file, "")
		g.encodeBlocks(context.Background(), out, d, nil, func() {})
		must.Do(out.Finish())
		return file.Bytes()
	}
	for extraBytes := range uint8(4) {
		d := describe(extraBytes)
		g := newGraph(0, d.Shape, d.Usage.Bytes, 0)
		for i, payload := range [objects]tuple.Payload{{}, {Expires: 5}, {Caveat: "senior", Context: "{}"}} {
			v := must.Get(g.intern(&plan.Type{Name: "group"}, ident.ID{Lo: uint64(i)}))
			g.edit(BlockSize, Down, Edit{Link: Link{g.Edge(1, v), payload}}, 0)
			g.edit(v, Up, Edit{Link: Link{g.Edge(1, BlockSize), payload}}, 0)
			g.setLabel(v, origin(1))
		}
		f.Add(encode(g, d), extraBytes)
	}
	f.Fuzz(func(t *testing.T, file []byte, extraBytes uint8) {
		d := describe(extraBytes)
		decode := func(file []byte) (*Graph, error) {
			g, in := newGraph(0, d.Shape, d.Usage.Bytes, 0), saved.NewDecoder(bytes.NewReader(file), "")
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
