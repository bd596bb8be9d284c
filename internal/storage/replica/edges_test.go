package replica

import (
	"encoding/binary"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// FuzzAppendEdges requires that a page is refused, or gives edges that survive being sent again, of which a reader
// of some slots gets exactly its own.
func FuzzAppendEdges(f *testing.F) {
	kinds := []*plan.Kind{{Index: 0}, {Index: 1}}
	encode := func(edges []list.Edge) (rows []byte) {
		for i, e := range edges {
			if i > 0 && e.Resource == edges[i-1].Resource {
				rows = binary.AppendUvarint(rows, uint64(2*e.Kind.Index))
			} else {
				rows = row.AppendID(binary.AppendUvarint(rows, uint64(2*e.Kind.Index+1)), e.Resource)
			}
			rows = tuple.AppendPayload(row.AppendID(rows, e.Subject), e.Payload)
		}
		return rows
	}
	low, high := ident.ID{Hi: 1, Lo: 2}, ident.ID{Hi: 1<<64 - 1, Lo: 3}
	sample := []list.Edge{
		{Kind: kinds[0], Resource: low, Subject: high},
		{Kind: kinds[1], Resource: low, Subject: low, Payload: tuple.Payload{Caveat: "senior", Context: "{}", Expires: 7}},
		{Kind: kinds[1], Resource: high, Subject: low},
	}
	all, some, page := ident.AllSlots(), ident.SlotSet{}, encode(sample)
	some.Add(low.Slot())
	if got, err := appendEdges(nil, page, kinds, &all); err != nil || !slices.Equal(got, sample) {
		f.Fatalf("read %v, %v; want %v", got, err, sample)
	}
	for _, malformed := range [][]byte{page[:len(page)-1], page[:20], append([]byte{5}, page[1:]...), append([]byte{0}, page[17:]...)} {
		if _, err := appendEdges(nil, malformed, kinds, &all); err == nil {
			f.Errorf("%x was accepted", malformed)
		}
		f.Add(malformed)
	}
	f.Add(page)
	f.Fuzz(func(t *testing.T, rows []byte) {
		edges, err := appendEdges(nil, rows, kinds, &all)
		if err != nil {
			return
		}
		own := slices.DeleteFunc(slices.Clone(edges), func(e list.Edge) bool { return !some.Has(e.Resource.Slot()) })
		if got, err := appendEdges(nil, encode(edges), kinds, &some); err != nil || !slices.Equal(got, own) {
			t.Errorf("read %v, %v; want %v", got, err, own)
		}
	})
}
