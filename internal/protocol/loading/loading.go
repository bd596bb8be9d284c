// Package loading is the protocol of pemba import, backup and restore, which commits any number of relationships at once.
//
// A client stages the relationships as parts, through any nodes, and then commits the list of parts through
// any node. No node coordinates a load between calls, so the client's list is all that resuming needs. Many
// clients may share one load (together.go).
//
// The parts of a load should all name one spill, which is any ID that the client chooses. Their rows are then sorted
// once, at the commit. A part that names none is sorted alone, which is quicker only for a load of one part.
//
// It is a gRPC service with no protobuf descriptor. Stage takes the messages of ImportBulkRelationships. Every
// other message is a google.protobuf.BytesValue, which holds JSON except in StageRows.
package loading

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/fault"
)

// The service and its methods.
const (
	Service = "pemba.v1.ImportService"
	// StageMethod stores a stream of relationships where no read sees them, and replies with the part's ID. They must
	// be distinct, unless the call has a SpillHeader.
	StageMethod = "/" + Service + "/Stage"
	// StageRowsMethod is StageMethod at a fraction of the cost. Each message is whole relationships, as tuple.AppendTuple writes them.
	StageRowsMethod = "/" + Service + "/StageRows"
	// KeepMethod takes a Keep, and replies with an empty object.
	KeepMethod = "/" + Service + "/Keep"
	// CommitMethod takes a Commit, and replies with an Outcome. It is safe to repeat, at any later time.
	CommitMethod = "/" + Service + "/Commit"
)

// SpillHeader gives the spill that a part is added to, in hexadecimal.
const SpillHeader = "pemba-pile"

// FullNode is a key in the details of an error, if a load was refused since it does not fit on that node's disk.
const FullNode = "full_node"

// An import within both of these is small: it goes through the log like any write.
const (
	SmallRelationships = 10_000
	SmallBytes         = 2 << 20
)

// ID names a part, or a load.
type ID [16]byte

// contentBytes is the start of a load's ID, which names its rows. The rest tells one import of them from another.
const contentBytes = 10

// LoadID names an import of some content. With no run, it stands for every import of that content.
func LoadID(content, run string) (id ID) {
	sum := sha256.Sum256([]byte(content))
	if copy(id[:contentBytes], sum[:]); run != "" {
		sum = sha256.Sum256([]byte(run))
		copy(id[contentBytes:], sum[:])
	}
	return id
}

// NamedLoad returns the Load and RecordAs of an import that its user has named. The name takes the content's place,
// so Load stands for every import under that name, and RecordAs tells their contents apart.
func NamedLoad(name, content string) (load, recordAs ID) {
	recordAs = LoadID("named "+name, content) // No content has a space.
	return recordAs.AnyRun(), recordAs
}

// AnyRun returns the name of the same content with no run.
func (id ID) AnyRun() ID {
	clear(id[contentBytes:])
	return id
}

// Significant returns what the IDs of the loads that this one stands for start with.
func (id ID) Significant() []byte {
	if id == id.AnyRun() {
		return id[:contentBytes]
	}
	return id[:]
}

// MarshalText returns the ID in hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *ID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(id)) {
		return fmt.Errorf("%.40q is not the id of a part or a load", text)
	}
	_, err := hex.Decode(id[:], text)
	return err
}

// Keep says which staged parts are still wanted. A part is removed a day after it was last staged or kept.
type Keep struct {
	Parts []ID `json:"parts,omitempty"`
	// Abandoned parts, or whole spills, are removed at once or, if a commit has been tried, within minutes unless they are kept or committed first.
	Abandoned []ID `json:"abandoned,omitempty"`
}

// Commit makes all the relationships of a load appear at one revision.
type Commit struct {
	// Load comes from LoadID. The commit takes no effect if a load that it stands for has.
	Load ID `json:"load"`
	// RecordAs, if set, is one of the IDs that Load stands for, and is recorded in its place. A node of 0388a78
	// ignores it, and still commits Load only once.
	RecordAs ID `json:"record_as,omitzero"`
	// Since, if set, is a token from when the run began. The commit also takes no effect if Load.AnyRun has been
	// committed after it, since that may have been this run, resumed elsewhere.
	Since string `json:"since,omitempty"`
	Parts []ID   `json:"parts,omitempty"`
	// Spill is the one that the parts were added to, if any. A part that is elsewhere is lost. The commit removes the spill.
	Spill ID `json:"pile,omitzero"`
	// Resending has a spilled part reported as lost if any node that answers lacks it. That node would otherwise serve
	// nothing after the commit, until it had fetched its partition of the whole load.
	Resending bool `json:"resending,omitempty"`
	// Small, in place of parts, is an encoded ImportBulkRelationshipsRequest.
	Small []byte `json:"small,omitempty"`
	// Overwrite replaces relationships that exist, or that an earlier part holds, which are otherwise ALREADY_EXISTS.
	Overwrite bool `json:"overwrite,omitempty"`
	// Known is for Outcome.AllKnown.
	Known []ID `json:"known,omitempty"`
}

// Outcome has either WrittenAt or Lost set.
type Outcome struct {
	// WrittenAt is the token of the revision that committed the load.
	WrittenAt string `json:"written_at,omitempty"`
	// Repeated is set if an earlier call had done so.
	Repeated bool `json:"repeated,omitempty"`
	// Lost parts must be staged again, because too few nodes hold them. Nothing was committed.
	Lost []ID `json:"lost,omitempty"`
	// AllKnown, with Lost, says that the cluster has committed no load but those in Commit.Known. The fifth release never says so.
	AllKnown bool `json:"all_known,omitempty"`
}

// Encode returns the gRPC message that carries a value.
func Encode(value any) (*wrapperspb.BytesValue, error) {
	text, err := json.Marshal(value)
	return wrapperspb.Bytes(text), err
}

// Receive decodes the message that recv gets.
func Receive[T any](recv func(message any) error) (value T, _ error) {
	var message wrapperspb.BytesValue
	if err := recv(&message); err != nil {
		return value, err
	}
	if err := json.Unmarshal(message.GetValue(), &value); err != nil {
		return value, fault.New(codes.InvalidArgument, "", "the message is not one of %s: %v", Service, err)
	}
	return value, nil
}
