package ident

import (
	"testing"

	"github.com/dchest/siphash"
	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/lab/must"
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
