package testcluster

import (
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// Assumed returns the value of wire.AssumeHeader for some relationships in their text form.
func Assumed(relationships ...string) string {
	var keys []tuple.Key
	for _, text := range relationships {
		keys = append(keys, tuple.MustParse(text).Key)
	}
	return wire.FormatAssumed(keys)
}
