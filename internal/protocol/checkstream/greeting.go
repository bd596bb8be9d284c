package checkstream

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// A node greets a client in the stream's response headers, and the client ties its standard calls to that greeting.
// Those may reach another node than the stream did, or reach it much later.
const (
	// HistoryHeader is the History of the node that greets. A node refuses a call that names another.
	HistoryHeader = "pemba-history"
	// These are the cluster's succession.Identity, with its revision as a token. Clients of version 6 take the last for
	// the clusters that this one was restored from, and so follow a restore only once it is promoted.
	IDHeader       = "pemba-cluster-id"
	IDSinceHeader  = "pemba-id-since"
	ReplacesHeader = "pemba-ancestors"
	// AwaitsPromotionHeader is "true" or "false", as succession.Cluster says. A node of version 7 leaves it out.
	// A client that was told "false" repeats that on its calls, since a restore keeps the History.
	AwaitsPromotionHeader = "pemba-awaits-promotion"
	// PositionHeader is a client's Position. A node of another history answers it with a succession.Relation in RelationHeader.
	PositionHeader = "pemba-position"
	RelationHeader = "pemba-relation"
	// NewestHeader is the token of the node's head at the greeting. In the response to a request over HTTP that has
	// HistoryHeader, it is the token of the reply, or of a stream's first reply. A stream that has no reply
	// gets the token of the node's head, in gRPC as a trailer.
	NewestHeader = "pemba-newest"
	// TimeHeader is the log's time at the greeting, in microseconds.
	TimeHeader = "pemba-time"
	// StoppingHeader is set by a node that has given notice. It answers until it stops, but any other is better.
	// It does so only for a client that sets the header too, and thereby promises to leave at GOAWAY.
	StoppingHeader = "pemba-stopping"
	// LevelHeader is "2" from a client that speaks that level of the stream, and from a node that agrees to.
	LevelHeader = "pemba-stream-level"
	// TimeoutsHeader is set by a node that takes a query's timeout. Any other would end the stream at one.
	TimeoutsHeader = "pemba-stream-timeouts"
	// CancellationsHeader is set by a node that takes notices of queries that have been cancelled.
	CancellationsHeader = "pemba-stream-cancellations"
	// ClockHeader is the node's Clock at the greeting. On a standard call, it is what the client expects that to show.
	ClockHeader = "pemba-clock"
	// ArriveByHeader is on a change that a proxy passes on. It has readings of nodes' Clocks, with
	// commas between them. A node refuses the change if its own has passed when it has the whole request.
	ArriveByHeader = "pemba-arrive-by"
	// CatchUpHeader asks a node to greet only once it holds every write that has been acknowledged.
	// Over HTTP it asks that of a node whose clock the request does not have, which then gives that in its response.
	CatchUpHeader = "pemba-catch-up"
	// RoutingKeyHeader is the secret of a key with route access. It authorizes nothing but HashKeyHeader.
	RoutingKeyHeader = "pemba-routing-key"
	// HashKeyHeader answers that with ident.Cluster.KeyOfSlots, or else RoutingRefusalHeader says why not.
	HashKeyHeader        = "pemba-hash-key-bin"
	RoutingRefusalHeader = "pemba-routing-refusal-bin"
	// SecretHeader is the secret behind each Proof of the cluster's nodes.
	SecretHeader = "pemba-secret"
	// ChallengeHeader may be on a health check, which needs no key.
	ChallengeHeader = "pemba-challenge"
	// ProofHeader answers that, beside HistoryHeader. On the health check itself it is a ClientProof,
	// which asks for a greeting without SecretHeader.
	ProofHeader = "pemba-proof"
	// NewClientHeader may go with a challenge, from a client that has met no cluster. It holds the
	// client's pin, or NoPin. The node answers "false" in it if that client would refuse the cluster.
	NewClientHeader = "pemba-new-client"
	NoPin           = "none"
)

// History names a cluster, and tells it from one that was started on a copy of its disks.
func History(cluster string, latest token.EpochID) string {
	return fmt.Sprintf("%x-%x", cluster, latest)
}

// Position is the History that a client uses, the newest token that it has had from there, and the value of IDSinceHeader.
type Position struct{ History, Token, IDSince string }

func (p Position) String() string { return p.History + "/" + p.Token + "/" + p.IDSince }

// ParsePosition is the inverse of String.
func ParsePosition(value string) (p Position) {
	p.History, value, _ = strings.Cut(value, "/")
	p.Token, p.IDSince, _ = strings.Cut(value, "/")
	return p
}

// EpochOf returns the position's epoch, if it is one of a cluster's.
func (p Position) EpochOf(cluster string) (_ token.EpochID, ok bool) {
	_, text, _ := strings.Cut(p.History, "-")
	epoch, err := strconv.ParseUint(text, 16, 32)
	return token.EpochID(epoch), err == nil && p.History == History(cluster, token.EpochID(epoch))
}

// ClientProof shows that whoever sends a challenge has been greeted by the cluster. No node's Proof equals it.
func ClientProof(secret, challenge string) string { return Proof(secret, challenge, "client", "") }

// Proof shows that whoever answers a challenge knows a secret, and is meant to be at an address.
func Proof(secret, challenge, history, addr string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	for _, field := range []string{challenge, history, addr} {
		mac.Write(tuple.AppendString(nil, field))
	}
	return hex.EncodeToString(mac.Sum(nil))
}

const greetAgain = "; the client must connect again"

// The refusals of a call whose greeting is out of date.
var (
	ErrOtherHistory error = fault.Unavailable("this node is not of the cluster that greeted the client, or that has restarted since" + greetAgain)
	ErrClockStopped error = fault.Unavailable("this node's clock has stood still, so its data may be older than it seems" + greetAgain)
	ErrUnproved     error = fault.Unavailable("the connection on which the node proved itself has ended" + greetAgain)
	// ErrLate refuses a change whose timeout has run out, counted from its ClockHeader.
	ErrLate error = fault.Unavailable("this try of a write has arrived too late" + greetAgain)
)

// ErrHeldUp refuses a change for its ArriveByHeader. The call has changed nothing.
var ErrHeldUp error = fault.Unavailable("this try of a write was not saved, since it was held up between the proxy and the node")

// Outdated reports whether a call got a refusal of its greeting. Such a call has changed nothing.
func Outdated(err error) bool {
	return slices.ContainsFunc([]error{ErrOtherHistory, ErrClockStopped, ErrUnproved, ErrLate}, func(refusal error) bool { return Is(err, refusal) })
}

// Is reports whether a call got a given one of them.
func Is(err, refusal error) bool {
	failure := status.Convert(err)
	return failure.Code() == codes.Unavailable && failure.Message() == status.Convert(refusal).Message()
}
