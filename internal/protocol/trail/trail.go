// Package trail is the protocol by which pemba audit lists past changes, pemba undo reverses them, and a backup follows them.
//
// Like package loading, it is a gRPC service whose messages are JSON in a google.protobuf.BytesValue.
package trail

import (
	"encoding/json"
	"time"
)

// The service and its methods. Each takes a Request, and streams Entries.
const (
	Service    = "pemba.v1.AuditService"
	ListMethod = "/" + Service + "/List"
	UndoMethod = "/" + Service + "/Undo"
)

// Request selects changes. A field that is not set selects all.
type Request struct {
	// First and Last are the tokens of writes. Both ends of each range are included.
	First string    `json:"first,omitempty"`
	Last  string    `json:"last,omitempty"`
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Slides says that Since or Until was worked out from an age, so that a repeat of the command selects another period.
	Slides bool `json:"slides,omitempty"`
	// AcceptTimes goes by the times that changes bear, even where those may be wrong.
	AcceptTimes bool `json:"accept_times,omitempty"`
	// Object and Subject are TYPE, TYPE:ID, or either with #RELATION.
	Object  string `json:"object,omitempty"`
	Subject string `json:"subject,omitempty"`
	// Key is the name of a client key.
	Key string `json:"key,omitempty"`

	// Apply makes an undo more than a preview. InParts lets it undo a part of a change, and take several writes if it
	// does not fit one. AllowSkips lets it go ahead although it must leave some relationships.
	Apply      bool `json:"apply,omitempty"`
	InParts    bool `json:"in_parts,omitempty"`
	AllowSkips bool `json:"allow_skips,omitempty"`
}

// Kind says what an entry stands for.
type Kind string

// The kinds of entry.
const (
	Write  Kind = "write"
	Delete Kind = "delete"
	// Import lists its relationships only if the request has an object or a subject.
	Import Kind = "import"
	// Schema is a change of the schema, which an undo leaves as it is.
	Schema Kind = "schema"
	// Gap says that the changes before its time, or the relationships of the import at its token, are no longer kept.
	Gap Kind = "gap"
	// Undo is what an undo has written at its token or, without one, what it would write or has left.
	Undo Kind = "undo"
)

// Entry is one change, or a part of a large one.
type Entry struct {
	Kind  Kind      `json:"kind"`
	Time  time.Time `json:"time,omitzero"`
	Token string    `json:"token,omitempty"`
	Key   string    `json:"key,omitempty"`
	// TimeInDoubt says that the change may not have been made at its Time.
	TimeInDoubt bool `json:"time_in_doubt,omitempty"`
	// First and Last are set in a preview of a period. They are the tokens that select the same writes.
	First string `json:"first,omitempty"`
	Last  string `json:"last,omitempty"`
	// Filter is that of a deletion, or those that a write has cleared, with spaces between them.
	Filter   string          `json:"filter,omitempty"`
	Metadata json.RawMessage `json:"metadata,omitempty"`
	// Touched and Deleted hold relationships in their text form.
	Touched []string `json:"touched,omitempty"`
	Deleted []string `json:"deleted,omitempty"`
	Skipped []Skip   `json:"skipped,omitempty"`
	// Edits are those of a change of the schema. EditsUnknown says that they are no longer kept.
	Edits        []Edit `json:"edits,omitempty"`
	EditsUnknown bool   `json:"edits_unknown,omitempty"`
}

// Difference is all that one change did to the schema.
type Difference struct {
	Edits []Edit `json:"edits"`
}

// SizeBytes returns about what the difference takes once it is encoded. A nil one takes nothing.
func (d *Difference) SizeBytes() (size int) {
	const itemBytes = 16
	if d == nil {
		return 0
	}
	for _, edit := range d.Edits {
		size += itemBytes + len(edit.Name)
		for _, line := range edit.Lines {
			size += itemBytes + len(line)
		}
	}
	return size
}

// Edit is what a change of the schema did to one definition, caveat, partial or `use` line, or a part of that.
type Edit struct {
	Name string `json:"name"`
	// Lines each begin with "- " if they were removed, or with "+ " if they were added.
	Lines []string `json:"lines"`
}

// Skip is a relationship that an undo leaves as it is.
type Skip struct {
	Relationship string `json:"relationship"`
	Reason       string `json:"reason"`
}
