package witness

import (
	"context"
	"math/rand/v2"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/bench/target"
)

// Import makes one more bulk import, and records it.
func (w *Witness) Import(ctx context.Context, node *target.Node) {
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	w.importParcels(ctx, rand.New(rand.NewPCG(rand.Uint64(), 0)), node)
}

// shelves changes no answer. But it names relations as usersets, which moves their members to the users' lists.
const shelves = "\ndefinition shelf { relation item: page#reader | register#value | lease#holder | parcel#holder }"

// Reshape adds shelves to the schema, or takes them away again.
func (w *Witness) Reshape(ctx context.Context, node *target.Node) {
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	text := w.schema.Text
	if w.reshapes.Add(1)%2 == 1 {
		text += shelves
	}
	_, err := v1.NewSchemaServiceClient(node.Conn()).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: text})
	w.answered("change of schema", node, err)
}
