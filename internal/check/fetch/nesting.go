package fetch

import (
	"context"
	"os"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/check/list"
	"quillhouse.example/pemba/internal/check/plan"
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/store"
)

// This file is an experiment: see journal/nesting.md. Two variables name types whose lists are
// not kept beside their descendants, but fetched on demand or kept on every node.
// If the second is set to anything, kept copies have no limit.
const (
	onDemandVariable   = "PEMBA_NESTING_ON_DEMAND"
	everywhereVariable = "PEMBA_NESTING_EVERYWHERE"
	objectsMethod      = "lists/objects"
)

type nesting struct{ onDemand, everywhere []string }

func readNesting() nesting {
	return nesting{strings.Fields(os.Getenv(onDemandVariable)), strings.Fields(os.Getenv(everywhereVariable))}
}

func (n *nesting) isOnDemand(t *plan.Type) bool { return slices.Contains(n.onDemand, t.Name) }

// objects returns the halves of the ID of each object of a type that this node has a list for.
func (f *Fetcher) objects(_ context.Context, typeName string) (halves []byte, err error) {
	var last ident.ID
	err = f.replica.Anchors(store.ByResource, typeName, f.replica.Routes().Served(), f.replica.DiskRevision(), func(id ident.ID, _ *store.Edge) store.Step {
		if id != last {
			last, halves = id, appendID(halves, id)
		}
		return store.SkipRun
	})
	return halves, err
}

// noteEverything queues every list of the types that are kept on every node.
func (w *warmer) noteEverything() error {
	f := w.fetcher
	routes := f.replica.Routes()
	for _, t := range w.first.Plan.Types {
		for _, m := range routes.Region() {
			if m.Name == routes.Self.Name || !slices.Contains(f.nesting.everywhere, t.Name) {
				continue
			}
			halves, err := mesh.Call[string, []byte](f.ctx, f.endpoint, m.Addr, objectsMethod, t.Name)
			if err != nil {
				return err
			}
			w.mu.Lock()
			for in := (reader{rest: halves}); len(in.rest) > 0; {
				if id := in.id(); !w.seen[id] {
					w.seen[id], w.above = true, append(w.above, list.Name{Type: t, ID: id})
				}
			}
			w.mu.Unlock()
		}
	}
	return nil
}
