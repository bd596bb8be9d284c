package ident

import (
	"math/rand/v2"
	"testing"

	"github.com/dchest/siphash"
	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
)

var (
	older = Cluster{Name: [8]byte{1}, HashKey: [16]byte{2}, TokenKey: [16]byte{15: 3}}
	newer = Cluster{Name: older.Name, HashKey: older.HashKey, TokenKey: older.TokenKey, SlotKey: [16]byte{15: 4}}
)

func TestAnOlderClusterKeepsItsIDs(t *testing.T) {
	hi, lo := siphash.Hash128(2, 0, []byte("doc:plan"))
	if got := Of(&older, "doc", "plan"); got != (ID{hi, lo}) {
		t.Errorf("got %x", got)
	}
}

// checkOf compares Of with the definition of an ID, which uses only the library.
func checkOf(t *testing.T, keys []byte, objectType, objectID string) {
	var c Cluster
	copy(c.SlotKey[:], keys[copy(c.HashKey[:], keys):])
	name := []byte(objectType + ":" + objectID)
	hi, lo := hash(&c.HashKey, name)
	slot, _ := hash((*[16]byte)(c.KeyOfSlots()), name)
	if got, want := Of(&c, objectType, objectID), (ID{slot>>52<<52 | hi<<12>>12, lo}); got != want {
		t.Fatalf("%q under %x has the ID %x, want %x", name, keys, got, want)
	}
	object, other := tuple.Object{Type: objectType, ID: objectID}, tuple.Object{Type: objectType, ID: string(keys) + objectID[len(objectID)/2:]}
	for _, pair := range [][2]tuple.Object{{object, other}, {other, object}} {
		if a, b := c.OfBoth(&pair[0], &pair[1]); a != c.Of(pair[0]) || b != c.Of(pair[1]) {
			t.Fatalf("%q under %x have the IDs %x and %x together", pair, keys, a, b)
		}
	}
}

func TestAnIDIsTheSameOnEveryProcessor(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for i := range 20_000 {
		keys, name := make([]byte, 32-i%7/6*16), make([]byte, i%300) // Some have no key for slots.
		_, _ = random.Read(keys)
		_, _ = random.Read(name)
		cut := min(i%23, len(name))
		checkOf(t, keys, string(name[:cut]), string(name[cut:]))
	}
}

func FuzzOf(f *testing.F) {
	f.Add([]byte("sixteen bytes of each of the keys"), "doc", "plan")
	f.Fuzz(checkOf)
}

func TestOnlyAClusterWithNoSlotKeyCanBeReadByTheFifthVersion(t *testing.T) {
	type fifth struct {
		Name              [8]byte
		HashKey, TokenKey [16]byte
	}
	for _, c := range []Cluster{{}, older, newer} {
		encoded := must.Get(cbor.Marshal(struct{ Cluster Cluster }{c}))
		var own struct{ Cluster Cluster }
		if err := cbor.Unmarshal(encoded, &own); err != nil || own.Cluster != c || must.Get(ClusterFrom(c.Bytes())) != c {
			t.Errorf("%v came back as %v, %v", c, own, err)
		}
		var theirs struct{ Cluster fifth }
		err := cbor.Unmarshal(encoded, &theirs)
		if c.HasSlotKey() != (err != nil) || (err == nil && theirs.Cluster != fifth{c.Name, c.HashKey, c.TokenKey}) {
			t.Errorf("the fifth version reads %v as %v, %v", c, theirs, err)
		}
	}
}

func BenchmarkOf(b *testing.B) {
	for name, c := range map[string]*Cluster{"one key": &older, "two keys": &newer} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Of(c, "document", "123e4567-e89b-12d3-a456-426614174000")
			}
		})
	}
}

func BenchmarkOfBoth(b *testing.B) {
	resource, subject := tuple.Object{Type: "document", ID: "123e4567-e89b-12d3-a456-426614174000"}, tuple.Object{Type: "user", ID: "ana@example.com"}
	for b.Loop() {
		newer.OfBoth(&resource, &subject)
	}
}
