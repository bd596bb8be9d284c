package witness

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// parcelSize is just enough for an import to bypass the log.
const parcelSize = 10_100

// parcel is one bulk import.
type parcel struct {
	id           uint64
	acknowledged bool
}

func (p parcel) key(i int) tuple.Key { return touch("parcel:p%x_%d#holder@user:w0", p.id, i).Key }

// isParcel reports whether the updates touch each row of one parcel, once.
func isParcel(updates []*v1.RelationshipUpdate) bool {
	var p parcel
	id, _, _ := strings.Cut(updates[0].GetRelationship().GetResource().GetObjectId(), "_")
	if _, err := fmt.Sscanf(id, "p%x", &p.id); err != nil {
		return false
	}
	touched := map[tuple.Key]bool{}
	for _, u := range updates {
		touched[keyOf(u.GetRelationship())] = u.GetOperation() == v1.RelationshipUpdate_OPERATION_TOUCH
	}
	for i := range parcelSize {
		if !touched[p.key(i)] {
			return false
		}
	}
	return len(updates) == parcelSize
}

func (w *Witness) importParcels(ctx context.Context, random *rand.Rand, node *target.Node) {
	p, sent := parcel{id: random.Uint64()}, w.now()
	p.acknowledged = w.answered("import", node, sent, p.send(ctx, node))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.imports = append(w.imports, p)
}

func (p parcel) send(ctx context.Context, node *target.Node) error {
	const batch = 100
	stream, err := permissions(node).ImportBulkRelationships(ctx)
	if err != nil {
		return err
	}
	request := &v1.ImportBulkRelationshipsRequest{}
	for i := range parcelSize {
		r, err := wire.Relationship(tuple.Tuple{Key: p.key(i)})
		if err != nil {
			return err
		}
		if request.Relationships = append(request.Relationships, r); len(request.Relationships) == batch {
			if stream.Send(request) != nil {
				break // The reply says why.
			}
			request = &v1.ImportBulkRelationshipsRequest{}
		}
	}
	_, err = stream.CloseAndRecv()
	return err
}

// export passes on every relationship in a snapshot but the leases, some more than once if it must start again.
func export(ctx context.Context, node *target.Node, at history.Snapshot, visit func(tuple.Key)) error {
	return persist(ctx, func(ctx context.Context) error {
		stream, err := permissions(node).ExportBulkRelationships(ctx, &v1.ExportBulkRelationshipsRequest{Consistency: wire.Exactly(tokenOf(at))})
		return each(stream, err, func(page *v1.ExportBulkRelationshipsResponse) {
			for _, r := range page.GetRelationships() {
				if r.GetOptionalExpiresAt() == nil {
					visit(keyOf(r))
				}
			}
		})
	})
}

// judgeContents compares all that each node exports with what the log leaves. An import that was not
// acknowledged must be everywhere if the first node has any of it.
func (w *Witness) judgeContents(ctx context.Context, log []logged, end history.Snapshot) {
	want := maps.Clone(w.base)
	imports := 0
	for _, e := range log {
		if len(e.updates) == 0 {
			imports++
		}
		for _, u := range e.updates {
			if u.Delete {
				delete(want, u.Key)
			} else if u.Expires == 0 {
				want[u.Key] = true
			}
		}
	}
	for i, node := range w.target.Nodes {
		got := make(map[tuple.Key]bool, len(want))
		if err := export(ctx, node, end, func(k tuple.Key) { got[k] = true }); err != nil {
			w.result.fail(Diverged, "%s cannot export its data: %v", node.Name, err)
			return
		}
		if i == 0 {
			if present := w.addParcels(want, got); present != imports {
				w.result.fail(verify.BadWrite, "the log has %d imports, and there should be %d", imports, present)
			}
		}
		if missing := lacks(got, want); missing != "" {
			w.result.fail(verify.LostWrite, "at revision %d, %s lacks %s", end.Revision, node.Name, missing)
		}
		if extra := lacks(want, got); extra != "" {
			w.result.fail(Diverged, "at revision %d, %s should not have %s", end.Revision, node.Name, extra)
		}
	}
	w.result.Relationships = len(want)
}

// addParcels adds the imports that were acknowledged or have left a trace, and counts them.
func (w *Witness) addParcels(want, got map[tuple.Key]bool) (present int) {
	for _, p := range w.imports {
		if p.acknowledged || got[p.key(0)] {
			present++
			for i := range parcelSize {
				want[p.key(i)] = true
			}
		}
	}
	return present
}

// lacks describes what is in all and not in some, or is empty if nothing is.
func lacks(some, all map[tuple.Key]bool) string {
	var (
		example tuple.Key
		n       int
	)
	for k := range all {
		if !some[k] {
			example, n = k, n+1
		}
	}
	if n == 0 {
		return ""
	}
	return fmt.Sprintf("%d relationships, such as %s", n, example)
}
