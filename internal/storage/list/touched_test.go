package list_test

import (
	"strconv"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

func touching(t testing.TB, docs int) (*list.Touched, *plan.Plan) {
	compiled, err := schema.Compile("definition user {}\ndefinition doc { relation viewer: user }")
	if err != nil {
		t.Fatal(err)
	}
	p, key := plan.Compile(compiled), tuple.MustParse("doc:plan#viewer@user:ana").Key
	touched := list.NewTouched(p, new(ident.Cluster))
	for i := range docs {
		key.Resource.ID = strconv.Itoa(i)
		touched.Add(key)
	}
	return touched, p
}

func TestTooManyListsAreNotNamed(t *testing.T) {
	few, p := touching(t, 50_000)
	if decoded := list.DecodeTouched(few.Encode(), p); !decoded.MayHave(ident.Of(new(ident.Cluster), "doc", "7")) || decoded.MayHave(ident.Of(new(ident.Cluster), "doc", "x")) {
		t.Error("the set is not that of the rows")
	}
	many, _ := touching(t, 300_000)
	if few.Join(many); few.Encode() != nil {
		t.Error("a set names its lists, though a part of it does not")
	}
}

func FuzzDecodeTouched(f *testing.F) {
	seed, p := touching(f, 3)
	f.Add(seed.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded := list.DecodeTouched(encoded, p)
		for i := 0; decoded != nil && i < len(decoded.Keys()); i++ {
			if !decoded.MayHave(list.Key{Lo: decoded.Keys()[i]}) {
				t.Fatalf("key %d is out of order", i)
			}
		}
	})
}
