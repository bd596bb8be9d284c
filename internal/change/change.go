// Package change defines what the log orders: the proposals that nodes send and the records that it commits.
package change

import (
	"quillhouse.example/pemba/internal/ident"
	"quillhouse.example/pemba/internal/tuple"
)

// Kind says which fields of a Body are set.
type Kind uint8

// The kinds of record. Their values are stored.
const (
	// Genesis is revision 1. It sets Cluster.
	Genesis Kind = iota + 1
	// Tick only advances the log's time.
	Tick
	// Write sets Updates, and perhaps Metadata.
	Write
	// Schema sets Text, the whole new schema.
	Schema
	// Placement sets Data, the whole new placement, which the log does not interpret.
	Placement
	// Import sets Data, the description of a staged bulk import that this record commits.
	Import
)

// Body is the effect of one record.
type Body struct {
	Kind     Kind
	Cluster  *ident.Cluster
	Updates  []tuple.Update
	Metadata []byte
	Text     string
	Data     []byte
}

// Record is a committed change. Revisions are dense, and Time never decreases.
type Record struct {
	Revision tuple.Revision
	Time     tuple.Time
	Body
}

// RequestID makes a proposal safe to send again: the log commits each id at most once.
type RequestID [16]byte

// Proposal asks the log to commit a body unless something that it read has changed.
type Proposal struct {
	ID RequestID
	// ReadAt is the snapshot that the proposal was prepared at. The log rejects it if a later record
	// changed the schema (for a Placement body: the placement), or touched a relationship in Reads,
	// or if ReadAt is older than the window over which the log remembers conflicts and ids.
	ReadAt tuple.Revision
	Reads  []tuple.Filter
	Body
}

// Checkpoint is the log's state at one revision, from which a node with no history can start to follow.
type Checkpoint struct {
	Revision          tuple.Revision
	Time              tuple.Time
	Cluster           ident.Cluster
	SchemaRevision    tuple.Revision
	SchemaText        string
	PlacementRevision tuple.Revision
	Placement         []byte
}
