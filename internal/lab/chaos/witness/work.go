package witness

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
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
	text, sent := w.schema.Text, w.now()
	if w.reshapes.Add(1)%2 == 1 {
		text += shelves
	}
	_, err := v1.NewSchemaServiceClient(node.Conn()).WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: text})
	w.answered("change of schema", node, sent, err)
}

// KeepBusy asks a node about 160 strangers a second, until the context ends. None may be allowed.
func (w *Witness) KeepBusy(ctx context.Context, node *target.Node) {
	const strangers, every = 40, time.Second / 4
	request := &v1.CheckBulkPermissionsRequest{}
	for i := range strangers {
		k := touch("team:flood#member@user:stranger%d", i).Key
		request.Items = append(request.Items, &v1.CheckBulkPermissionsRequestItem{
			Resource: wire.Object(k.Resource), Permission: k.Relation, Subject: wire.Subject(k.Subject),
		})
	}
	var calls sync.WaitGroup
	for pause.For(ctx, every) {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), CallTimeout)
			defer cancel()
			sent := w.now()
			reply, err := permissions(node).CheckBulkPermissions(ctx, request)
			w.answered(strangersCall, node, sent, err)
			for _, pair := range reply.GetPairs() {
				if pair.GetItem().GetPermissionship() > v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION {
					w.mu.Lock()
					w.result.fail(verify.WrongAnswer, "%s did not deny a stranger: %v", node.Name, pair)
					w.mu.Unlock()
				}
			}
		})
	}
	calls.Wait()
}
