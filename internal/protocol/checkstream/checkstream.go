// Package checkstream is the wire form of Pemba's own streaming RPC, which carries checks in batches.
//
// Both ways, each message is a google.protobuf.BytesValue. The client's hold any number of queries, and
// one with none asks for a sign of life. The node's hold either a Directory, as the first one does, or any
// number of replies, in any order.
//
// If both ends set LevelHeader, the stream is of level 2. Each of the client's messages then begins with a Clock.
// The node acknowledges each within a millisecond, says when it is overloaded, numbers its directories, and adds its metadata to a failure.
package checkstream

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"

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
	// On a stream of level 2, these take the place of those above.
	countedRepliesFollow
	numberedDirectoryFollows
	// busyRepliesFollow is countedRepliesFollow from a node that is overloaded.
	busyRepliesFollow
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
	// Timeout must be zero unless the node has set TimeoutsHeader.
	Timeout Timeout
}

// Clone returns a query that shares no memory with this one.
func (q *Query) Clone() *Query {
	var room [256]byte
	clone := new(Query)
	clone.read(new(tuple.NewDecoder(string(AppendQuery(room[:0], q)))))
	return clone
}

// The flags of a query, and those that a reply may add to its outcome.
const (
	fullyConsistent = 1 << iota
	wantsSlot
	// timeoutShift is where a query's Timeout begins, in the same byte.
	timeoutShift = 2
	hasMetadata  = 0x40
	hasSlot      = 0x80
)

func flag(set bool, value byte) byte {
	if set {
		return value
	}
	return 0
}

// AppendQuery appends a query to a client's message.
func AppendQuery(b []byte, q *Query) []byte {
	flags := flag(q.FullyConsistent, fullyConsistent) | flag(q.WantsSlot, wantsSlot) | byte(q.Timeout)<<timeoutShift
	b = tuple.AppendKey(append(binary.AppendUvarint(b, q.ID), flags), q.Key)
	return tuple.AppendString(tuple.AppendString(b, q.Token), q.Context)
}

// ReadQueries appends the queries of a client's message to a list, as far as it parses.
func ReadQueries(queries []Query, message string) ([]Query, error) {
	for d := tuple.NewDecoder(message); d.Len() > 0; {
		last := len(queries)
		queries = slices.Grow(queries, 1)[:last+1]
		if !queries[last].read(&d) {
			return queries[:last], ErrMalformed
		}
	}
	return queries, nil
}

// read sets every field in place, since a query is too large to copy cheaply. It reports whether the query parsed.
func (q *Query) read(d *tuple.Decoder) bool {
	q.ID = d.Uvarint()
	flags := d.Byte()
	q.FullyConsistent, q.WantsSlot = flags&fullyConsistent != 0, flags&wantsSlot != 0
	q.Timeout = Timeout(flags >> timeoutShift)
	d.KeyInto(&q.Key)
	q.Token, q.Context = d.Text(), d.Text()
	return d.Err() == nil
}

// Outcome says which fields of a Reply are set.
type Outcome uint8

// The outcomes of a query.
const (
	// Failed sets Code, Reason, Message and Metadata.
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

	Code            codes.Code
	Reason, Message string
	Metadata        map[string]string
}

// BeginReplies appends the beginning of a message of replies.
func BeginReplies(b []byte, level2 bool) []byte {
	if level2 {
		return append(b, countedRepliesFollow, 0, 0)
	}
	return append(b, RepliesFollow)
}

// Acknowledge completes a message of replies with the count of the client's messages that have been read, which wraps round.
func Acknowledge(message []byte, read uint16) {
	if message[0] == countedRepliesFollow {
		binary.BigEndian.PutUint16(message[1:], read)
	}
}

// MarkBusy has a message that has been acknowledged say that its node is overloaded. Only level 2 can.
func MarkBusy(message []byte) {
	if message[0] == countedRepliesFollow {
		message[0] = busyRepliesFollow
	}
}

// NodeMessage is one message from a node.
type NodeMessage struct {
	// Directory is nil in a message of replies.
	Directory *Directory
	// Replies is for ReadReplies.
	Replies []byte
	// Read is as in Acknowledge, on a stream of level 2.
	Read uint16
	// Busy is as in MarkBusy.
	Busy bool
}

// ReadNodeMessage parses all of a node's message but its replies.
func ReadNodeMessage(message []byte) (NodeMessage, error) {
	if len(message) == 0 {
		return NodeMessage{}, ErrMalformed
	}
	switch body := message[1:]; message[0] {
	case RepliesFollow:
		return NodeMessage{Replies: body}, nil
	case DirectoryFollows:
		dir, err := ReadDirectory(body)
		return NodeMessage{Directory: &dir}, err
	case countedRepliesFollow, busyRepliesFollow:
		if len(body) >= 2 {
			return NodeMessage{Read: binary.BigEndian.Uint16(body), Replies: body[2:], Busy: message[0] == busyRepliesFollow}, nil
		}
	case numberedDirectoryFollows:
		if revision, size := binary.Uvarint(body); size > 0 {
			dir, err := ReadDirectory(body[size:])
			dir.Revision = tuple.Revision(revision)
			return NodeMessage{Directory: &dir}, err
		}
	}
	return NodeMessage{}, ErrMalformed
}

// AppendReply appends a reply to a message that BeginReplies has begun.
func AppendReply(b []byte, r *Reply) []byte {
	b = append(binary.AppendUvarint(b, r.ID), byte(r.Outcome)|flag(r.HasSlot, hasSlot)|flag(len(r.Metadata) > 0, hasMetadata))
	if r.HasSlot {
		b = binary.AppendUvarint(b, uint64(r.Slot))
	}
	if len(r.Metadata) > 0 {
		b = binary.AppendUvarint(b, uint64(len(r.Metadata)))
		for name, value := range r.Metadata {
			b = tuple.AppendString(tuple.AppendString(b, name), value)
		}
	}
	if r.Outcome == Failed {
		return tuple.AppendString(tuple.AppendString(append(b, byte(r.Code)), r.Reason), r.Message)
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

// ReadReplies visits the replies after a message's first byte, as far as they parse. They are valid during the visit.
func ReadReplies(body []byte, visit func(*Reply)) error {
	var r Reply
	var token string
	for d := tuple.NewDecoder(string(body)); d.Len() > 0; visit(&r) {
		id, outcome := d.Uvarint(), d.Byte()
		if r = (Reply{ID: id, Outcome: Outcome(outcome &^ (hasSlot | hasMetadata)), HasSlot: outcome&hasSlot != 0}); r.HasSlot {
			r.Slot = ident.Slot(d.Uvarint() % ident.Slots)
		}
		if outcome&hasMetadata != 0 {
			r.Metadata = map[string]string{}
			for range d.Count() {
				name := d.Text()
				r.Metadata[name] = d.Text()
			}
		}
		if r.Outcome == Failed {
			r.Code, r.Reason, r.Message = codes.Code(d.Byte()), d.Text(), d.Text()
		} else if r.Token = d.Text(); r.Token == "" {
			r.Token = token
		} else {
			token = r.Token
		}
		if r.Outcome == Conditional {
			for range d.Count() {
				r.Missing = append(r.Missing, d.Text())
			}
		}
		if d.Err() != nil || r.Outcome > Conditional || (r.Outcome == Failed) == (r.Code == codes.OK) {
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
	// Revision is that of the placement's record. It is zero unless the stream is of level 2.
	Revision tuple.Revision
}

// Message returns the whole message that carries the directory.
func (dir *Directory) Message() []byte {
	b := []byte{DirectoryFollows}
	if dir.Revision != 0 {
		b = binary.AppendUvarint([]byte{numberedDirectoryFollows}, uint64(dir.Revision))
	}
	return append(tuple.AppendString(tuple.AppendString(b, dir.Cluster), dir.Node), dir.Placement...)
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
