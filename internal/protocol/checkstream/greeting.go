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
	// AncestorsHeader has the values of token.Lineage.Ancestors.
	AncestorsHeader = "pemba-ancestors"
	// EpochsHeader has the value of EarlierEpochs.
	EpochsHeader = "pemba-epochs"
	// TimeHeader is the log's time at the greeting, in microseconds.
	TimeHeader = "pemba-time"
	// SinceHeader is the log's time from which the node's process has served its history, or 0 if it has only just begun to.
	SinceHeader = "pemba-since"
	// NotAfterHeader is the time, by the log's clock, after which a node proposes nothing for the call.
	NotAfterHeader = "pemba-not-after"
	// StoppingHeader is set by a node that has given notice. It answers until it stops, but any other is better.
	// It does so only for a client that sets the header too, and thereby promises to leave at GOAWAY.
	StoppingHeader = "pemba-stopping"
	// LevelHeader is "2" from a client that speaks that level of the stream, and from a node that agrees to.
	LevelHeader = "pemba-stream-level"
	// ClockHeader is the node's Clock at the greeting. On a standard call, it is what the client expects that to show.
	ClockHeader = "pemba-clock"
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
	// ProofHeader answers that, beside HistoryHeader.
	ProofHeader = "pemba-proof"
)

// History names a cluster, and tells it from one that was started on a copy of its disks.
func History(cluster string, latest token.EpochID) string {
	return fmt.Sprintf("%x-%x", cluster, latest)
}

// ClusterIn returns the part of a History that names its cluster.
func ClusterIn(history string) string {
	cluster, _, _ := strings.Cut(history, "-")
	return cluster
}

// maxEarlierEpochs keeps a greeting within the 4 KiB that some proxies allow for a response's headers.
const maxEarlierEpochs = 100

// EarlierEpochs tells what a log was before its latest cold starts.
func EarlierEpochs(epochs token.Epochs) string {
	var ids []string
	for _, id := range epochs.Earlier(maxEarlierEpochs) {
		ids = append(ids, fmt.Sprintf("%x", id))
	}
	return strings.Join(ids, " ")
}

// EarlierHistories returns the History that a cluster had in each of its EarlierEpochs, newest first.
func EarlierHistories(cluster, epochs string) (histories []string) {
	for id := range strings.FieldsSeq(epochs) {
		if epoch, err := strconv.ParseUint(id, 16, 32); err == nil {
			histories = append(histories, History(cluster, token.EpochID(epoch)))
		}
	}
	return histories
}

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
	ErrLate         error = fault.Unavailable("this try of a write has arrived too late" + greetAgain)
)

// Outdated reports whether a call got one of those. Such a call has changed nothing.
func Outdated(err error) bool {
	return slices.ContainsFunc([]error{ErrOtherHistory, ErrClockStopped, ErrUnproved, ErrLate}, func(refusal error) bool { return Is(err, refusal) })
}

// Is reports whether a call got a given one of them.
func Is(err, refusal error) bool {
	failure := status.Convert(err)
	return failure.Code() == codes.Unavailable && failure.Message() == status.Convert(refusal).Message()
}
