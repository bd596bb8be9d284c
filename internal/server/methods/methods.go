// Package methods is the one table of what each gRPC method needs, costs and may repeat. The node's port, its HTTP
// gateway, the Go client and the proxy all read it, so they treat a method alike.
//
// A method with no row gets the strictest: only a read-write key may call it, and it is never sent twice.
package methods

import (
	"iter"
	"maps"

	"quillhouse.example/pemba/internal/platform/budget"
)

// Method is a row of the table.
type Method struct {
	// Needs is what a key must have.
	Needs Access
	// Memory is the account that its calls are charged to.
	Memory budget.Kind
	Effect Effect
	Traits Traits
}

// Access is a kind of call, by its name in a key file.
type Access string

// What a method may need. Public needs no key at all.
const (
	Public      Access = "public"
	AnyKey      Access = "any key"
	Check       Access = "check"
	Lookup      Access = "lookup"
	Read        Access = "read"
	Export      Access = "export"
	Watch       Access = "watch"
	Audit       Access = "audit"
	ReadSchema  Access = "read-schema"
	Write       Access = "write"
	Delete      Access = "delete"
	Import      Access = "import"
	WriteSchema Access = "write-schema"
	ReadWrite   Access = "read-write"
)

// Effect says whether a call may be sent again when its outcome is unknown.
type Effect uint8

const (
	// Changes may not be. Its caller is told what became of it, even if its key has been removed meanwhile.
	Changes Effect = iota
	// ChangesOnce is Changes, but may be under the same Idempotency-Key.
	ChangesOnce
	// OnlyReads may be.
	OnlyReads
)

// Traits is a set of the ways in which a method differs from most.
type Traits uint16

const (
	// Assumes takes the header Pemba-Assume-Base64.
	Assumes Traits = 1 << iota
	// Bulk makes many checks, which line up behind single ones.
	Bulk
	// LogsChecks reports its slow checks itself.
	LogsChecks
	// Waits may take any time without being slow.
	Waits
	// Endless does not end by itself, so a stop ends it.
	Endless
	// LargeReplies streams messages of up to a few megabytes.
	LargeReplies
	// InRestore is answered while a restore is unfinished.
	InRestore
	// RateOnly counts towards its key's rate, but not among the key's calls in progress. So a single check is treated
	// alike whether it comes as a call or on a stream.
	RateOnly
	// CarriesCalls counts towards no quota, since each call that it carries does.
	CarriesCalls
	// SchemaCondition takes the header Pemba-Schema-Read-At.
	SchemaCondition
	// Decides goes to the decision log.
	Decides
)

// Has reports whether the method has any of the traits.
func (m Method) Has(traits Traits) bool { return m.Traits&traits != 0 }

// Of returns the row of a method, given by its full name.
func Of(name string) Method {
	if m, listed := table[name]; listed {
		return m
	}
	return Method{Needs: ReadWrite, Memory: budget.Reads}
}

// All yields each method's full name and its row, in no order.
func All() iter.Seq2[string, Method] { return maps.All(table) }

// Describe returns what a port must know before it reads a call: its account, and whether it needs no key.
func Describe(name string) (_ budget.Kind, public bool) {
	m := Of(name)
	return m.Memory, m.Needs == Public
}
