// Package checkstream is the wire form of Pemba's own streaming RPC, which carries checks in batches.
//
// Both ways, each message is a google.protobuf.BytesValue. The client's hold any number of queries, and
// one with none asks for a sign of life. The node's hold either a Directory, as the first one does, or any
// number of replies, in any order. Headers settle the Terms: what each end may add to that.
package checkstream

import (
	"cmp"
	"encoding/binary"
	"errors"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The RPC's names.
const (
	Service = "pemba.v1.CheckService"
	Stream  = "Check"
	Method  = "/" + Service + "/" + Stream
)

// BatchBytes is where either end cuts a message.
const BatchBytes = 32 << 10

// The first byte of a node's message.
const (
	RepliesFollow byte = iota + 1
	DirectoryFollows
)

// ErrMalformed reports a message that does not parse.
var ErrMalformed = errors.New("a malformed message on the check stream")

// Query is one check.
type Query struct {
	// ID is the client's own, and comes back in the reply.
	ID uint64
	// Key holds the resource, the permission in place of a relation, and the subject.
	tuple.Key
	// Token, if set, names the oldest snapshot that may answer.
	Token           string
	FullyConsistent bool
	// Context is a marshalled google.protobuf.Struct, or empty.
	Context string
	// WantsSlot asks where the resource is kept, so that its later checks can go straight to its owner.
	WantsSlot bool
}

// The flags of a query, and those that a reply may add to its outcome.
const (
	fullyConsistent = 1 << iota
	wantsSlot
	hasMetadata = 0x40
	hasSlot     = 0x80
)

func flag(set bool, value byte) byte {
	if set {
		return value
	}
	return 0
}

// AppendQuery appends a query to a client's message.
func AppendQuery(b []byte, q *Query) []byte {
	flags := flag(q.FullyConsistent, fullyConsistent) | flag(q.WantsSlot, wantsSlot)
	b = tuple.AppendKey(append(binary.AppendUvarint(b, q.ID), flags), q.Key)
	return tuple.AppendString(tuple.AppendString(b, q.Token), q.Context)
}

// ReadQueries appends the queries of a client's message, as far as it parses.
func ReadQueries(queries []Query, message string) ([]Query, error) {
	for d := tuple.NewDecoder(message); d.Len() > 0; {
		id, flags := d.Uvarint(), d.Byte()
		q := Query{
			ID: id, FullyConsistent: flags&fullyConsistent != 0, WantsSlot: flags&wantsSlot != 0,
			Key: d.Key(), Token: d.Text(), Context: d.Text(),
		}
		if d.Err() != nil || flags&^(fullyConsistent|wantsSlot) != 0 {
			return queries, ErrMalformed
		}
		queries = append(queries, q)
	}
	return queries, nil
}

// Outcome says which fields of a Reply are set.
type Outcome uint8

// The outcomes of a query.
const (
	// Failed sets Failure.
	Failed Outcome = iota
	// Denied and Allowed set Token.
	Denied
	Allowed
	// Conditional sets Token and Missing.
	Conditional
)

// Reply answers one query.
type Reply struct {
	ID      uint64
	Outcome Outcome
	// Slot is the resource's, if HasSlot.
	Slot    ident.Slot
	HasSlot bool
	// Token names the snapshot that answered. A node may leave it empty to repeat the message's last one.
	Token   string
	Missing []string
	// Failure may have metadata only under Terms.Level2.
	Failure *fault.Error
}

// AppendReply appends a reply to a node's message, which Terms.BeginReplies has begun.
func AppendReply(b []byte, r *Reply) []byte {
	detailed := r.Outcome == Failed && len(r.Failure.Metadata) > 0
	b = append(binary.AppendUvarint(b, r.ID), byte(r.Outcome)|flag(r.HasSlot, hasSlot)|flag(detailed, hasMetadata))
	if r.HasSlot {
		b = binary.AppendUvarint(b, uint64(r.Slot))
	}
	if r.Outcome == Failed {
		return appendFailure(b, r.Failure)
	}
	b = tuple.AppendString(b, r.Token)
	if r.Outcome == Conditional {
		b = binary.AppendUvarint(b, uint64(len(r.Missing)))
		for _, name := range r.Missing {
			b = tuple.AppendString(b, name)
		}
	}
	return b
}

func appendFailure(b []byte, f *fault.Error) []byte {
	b = tuple.AppendString(tuple.AppendString(append(b, byte(f.Code)), f.Reason), f.Message)
	if len(f.Metadata) > 0 {
		b = binary.AppendUvarint(b, uint64(len(f.Metadata)))
	}
	for name, value := range f.Metadata {
		b = tuple.AppendString(tuple.AppendString(b, name), value)
	}
	return b
}

func readFailure(d *tuple.Decoder, detailed bool) *fault.Error {
	f := &fault.Error{Code: codes.Code(d.Byte()), Reason: d.Text(), Message: d.Text()}
	if detailed {
		for range d.Count() {
			f = f.With(d.Text(), d.Text())
		}
	}
	return f
}

// ReadReplies visits the replies of a message, as far as they parse. They are valid during the visit.
func ReadReplies(body []byte, visit func(*Reply)) error {
	var r Reply
	var token string
	for d := tuple.NewDecoder(string(body)); d.Len() > 0; visit(&r) {
		id, flags := d.Uvarint(), d.Byte()
		r = Reply{ID: id, Outcome: Outcome(flags &^ (hasSlot | hasMetadata)), HasSlot: flags&hasSlot != 0}
		if r.HasSlot {
			r.Slot = ident.Slot(d.Uvarint() % ident.Slots)
		}
		if r.Outcome == Failed {
			r.Failure = readFailure(&d, flags&hasMetadata != 0)
		} else {
			token = cmp.Or(d.Text(), token)
			r.Token = token
		}
		if r.Outcome == Conditional {
			for range d.Count() {
				r.Missing = append(r.Missing, d.Text())
			}
		}
		if d.Err() != nil || r.Outcome > Conditional || r.Outcome == Failed && r.Failure.Code == codes.OK {
			return ErrMalformed
		}
	}
	return nil
}

// PlacementFormat is what a directory's placement says, whatever the cluster's format. Clients are not members, so
// the format rises without them, and they refuse one that is newer than they are.
const PlacementFormat = format.Level1

// Directory tells a client where else to send checks. A node sends it again when the placement changes.
type Directory struct {
	// Cluster is ident.Cluster.Name.
	Cluster string
	// Node is the sender's name.
	Node string
	// Placement is encoded.
	Placement []byte
}

// Message returns the whole message that carries the directory.
func (dir *Directory) Message() []byte {
	return append(tuple.AppendString(tuple.AppendString([]byte{DirectoryFollows}, dir.Cluster), dir.Node), dir.Placement...)
}

// ReadDirectory parses what follows a message's first byte.
func ReadDirectory(body []byte) (Directory, error) {
	d := tuple.NewDecoder(string(body))
	cluster, node := d.Text(), d.Text()
	if d.Err() != nil {
		return Directory{}, ErrMalformed
	}
	return Directory{Cluster: cluster, Node: node, Placement: body[len(body)-d.Len():]}, nil
}
