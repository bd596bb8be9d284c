package ident

import (
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/tuple"
)

// A program of the fifth version would overlook a SlotKey, and give objects the wrong IDs. So wherever a cluster
// that has one is stored or sent, it takes a form which that program cannot read.

// firstForm is a Cluster that has no SlotKey.
type firstForm struct {
	Name              [8]byte
	HashKey, TokenKey [16]byte
}

// Bytes returns the cluster's fields in order, without a SlotKey that is zero.
func (c Cluster) Bytes() []byte {
	b := append(append(c.Name[:], c.HashKey[:]...), c.TokenKey[:]...)
	if c.HasSlotKey() {
		b = append(b, c.SlotKey[:]...)
	}
	return b
}

// ClusterFrom undoes Bytes.
func ClusterFrom(b []byte) (c Cluster, _ error) {
	if len(b) != binary.Size(firstForm{}) && len(b) != binary.Size(c) {
		return c, fmt.Errorf("decode the cluster's identity: %w", tuple.ErrCorrupt)
	}
	for _, field := range [][]byte{c.Name[:], c.HashKey[:], c.TokenKey[:], c.SlotKey[:]} {
		b = b[copy(field, b):]
	}
	return c, nil
}

// MarshalCBOR gives a string of bytes if there is a SlotKey, and otherwise a map.
func (c Cluster) MarshalCBOR() ([]byte, error) {
	if c.HasSlotKey() {
		return cbor.Marshal(c.Bytes())
	}
	return cbor.Marshal(firstForm{c.Name, c.HashKey, c.TokenKey})
}

// UnmarshalCBOR reads both forms.
func (c *Cluster) UnmarshalCBOR(encoded []byte) (err error) {
	var first firstForm
	if cbor.Unmarshal(encoded, &first) == nil {
		*c = Cluster{Name: first.Name, HashKey: first.HashKey, TokenKey: first.TokenKey}
		return nil
	}
	var b []byte
	if err = cbor.Unmarshal(encoded, &b); err == nil {
		*c, err = ClusterFrom(b)
	}
	return err
}
