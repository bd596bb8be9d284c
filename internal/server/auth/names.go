package auth

import (
	"maps"
	"slices"
)

// writing has the calls that take an Idempotency-Key.
const writing = Write | Delete | Import | WriteSchema

// Writers returns the names of the keys that may change anything.
func (r *Keyring) Writers() []string { return slices.Collect(maps.Keys(r.table.Load().writers)) }

// HasWriter reports whether Writers has a name.
func (r *Keyring) HasWriter(name string) bool { return r.table.Load().writers[name] }

// Names returns those of all the keys, in order.
func (r *Keyring) Names() (names []string) {
	for _, key := range r.table.Load().keys {
		names = append(names, key.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
