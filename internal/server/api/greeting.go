package api

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/front"
)

// greeter tells clients which history this node serves and what its clock shows, and compares that with what they expect.
type greeter struct {
	*readiness
	Keys  *auth.Keyring
	clock func() checkstream.Clock
	// named is the last history that was spelt out. Each call from a proxy is compared with it.
	named atomic.Pointer[namedHistory]
}

type namedHistory struct {
	cluster *ident.Cluster
	epoch   token.EpochID
	name    string
}

func (s *greeter) history() string { return s.historyIn(s.Feed.Epochs()) }

func (s *greeter) historyIn(epochs token.Epochs) string {
	last, cluster, epoch := s.named.Load(), s.Replica.Cluster(), epochs.Last().ID
	if last == nil || last.cluster != cluster || last.epoch != epoch {
		last = &namedHistory{cluster, epoch, checkstream.History(string(cluster.Name[:]), epoch)}
		s.named.Store(last)
	}
	return last.name
}

// checkExpected refuses a call unless this node has started, and has the history and the clock that the client expects.
func (s *greeter) checkExpected(h headers) error {
	switch {
	case s.Replica.Cluster() == nil:
		return errStarting
	case h.HasHeader(checkstream.HistoryHeader) && h.Header(checkstream.HistoryHeader) != s.history():
		return checkstream.ErrOtherHistory
	case expectsNoRestore(h) && s.holdsUnpromotedRestore():
		return checkstream.ErrOtherHistory
	case s.lostTime(h.Header(checkstream.ClockHeader)):
		return checkstream.ErrClockStopped
	}
	return nil
}

// expectsNoRestore reports whether a call's client was greeted by a cluster that awaited no promotion.
func expectsNoRestore(h headers) bool { return h.Header(checkstream.AwaitsPromotionHeader) == "false" }

func (s *greeter) holdsUnpromotedRestore() bool {
	return s.Replica.Head().Lineage != "" && s.succession().AwaitsPromotion()
}

// proofSecret is the same on every node of a cluster, and reveals nothing of the key that signs tokens.
func (s *greeter) proofSecret() string {
	return checkstream.Proof(string(s.Replica.Cluster().TokenKey[:]), checkstream.SecretHeader, "", "")
}

// relationTo judges the position of a client of another history. It returns "" for any other client.
func (s *greeter) relationTo(ctx context.Context, client checkstream.Position) (succession.Relation, error) {
	if client.History == "" || client.History == s.history() {
		return "", nil
	}
	present, err := s.proved.Latest(ctx)
	if err != nil {
		return "", err
	}
	head, cluster := present.Timeless(), s.succession()
	epoch, isOwn := client.EpochOf(cluster.Name)
	switch {
	case isOwn:
	case client.IDSince == "" || head.Lineage.Holds(client.IDSince):
		return succession.Restores, nil
	default:
		return succession.Differs, nil
	}
	newest, err := head.Lineage.Decode(s.Replica.Cluster(), client.Token)
	// A client that has no token has had only greetings, from nodes of version 6.
	return cluster.RelationTo(epoch, client.Token == "" || (err == nil && s.proved.Holds(head, newest))), nil
}

func (s *greeter) succession() succession.Cluster { return s.Replica.Succession(s.Feed.Epochs()) }

// greeting returns the response headers of a check stream.
func (s *greeter) greeting(cluster succession.Cluster, level2 bool, routingKey string) metadata.MD {
	head, identity := s.Replica.Head(), cluster.Identity()
	md := metadata.Pairs(checkstream.HistoryHeader, s.historyIn(cluster.Epochs), checkstream.SecretHeader, s.proofSecret(),
		checkstream.TimeHeader, strconv.FormatInt(int64(head.Time), 10), checkstream.ClockHeader, s.clock().String(),
		checkstream.IDHeader, string(identity.ID), checkstream.NewestHeader, s.token(head.Revision).GetToken())
	md.Set(checkstream.AwaitsPromotionHeader, strconv.FormatBool(cluster.AwaitsPromotion()))
	if identity.Since != 0 {
		md.Set(checkstream.IDSinceHeader, s.token(identity.Since).GetToken())
	}
	for _, id := range identity.Replaces {
		md.Append(checkstream.ReplacesHeader, string(id))
	}
	if level2 {
		md.Set(checkstream.LevelHeader, "2")
		md.Set(checkstream.TimeoutsHeader, "1")
		md.Set(checkstream.CancellationsHeader, "1")
	}
	if routingKey != "" {
		md.Set(s.answerRoutingKey(routingKey))
	}
	if s.draining.Err() != nil {
		md.Set(checkstream.StoppingHeader, "1")
	}
	return md
}

func (s *greeter) answerRoutingKey(secret string) (header, value string) {
	key, err := s.Keys.Authorize("Bearer "+secret, "")
	if err == nil {
		err = key.Require(auth.Route)
	}
	if err == nil && !s.Replica.Cluster().HasSlotKey() && !key.May(auth.HashKey) {
		err = fmt.Errorf("this cluster was founded before version 6, so routing gives away the secret by which it tells objects apart; "+
			"to accept that, give the key %q the access hash-key in place of route", key.Name)
	}
	if err != nil {
		return checkstream.RoutingRefusalHeader, err.Error()
	}
	return checkstream.HashKeyHeader, string(s.Replica.Cluster().KeyOfSlots())
}

// startClock returns a function that reads a new incarnation's clock.
func startClock() func() checkstream.Clock {
	zero, started := checkstream.Clock{Incarnation: rand.Text()[:12]}, time.Now()
	return func() checkstream.Clock { return zero.Add(time.Since(started)) }
}

// lostTime reports whether a value of checkstream.ClockHeader shows that this node's clock has stood still.
func (s *greeter) lostTime(value string) bool {
	if value == "" {
		return false
	}
	now, expected := s.clock(), checkstream.ParseClock(value)
	return expected.Incarnation == now.Incarnation && now.Trails(expected.Millis)
}

// isOwnClock reports whether a value of checkstream.ClockHeader is a reading of this node's clock.
func (s *greeter) isOwnClock(value string) bool {
	return value != "" && checkstream.ParseClock(value).Incarnation == s.clock().Incarnation
}

// checkArrival refuses a change, all of which has been read, if its checkstream.ArriveByHeader has passed.
func (s *greeter) checkArrival(h headers) error {
	for value := range strings.SplitSeq(h.Header(checkstream.ArriveByHeader), ",") {
		if s.isOwnClock(value) && checkstream.ParseClock(value).Millis < s.clock().Millis {
			return checkstream.ErrHeldUp
		}
	}
	return nil
}

// sentAgo returns the most that a call of the Go client or the proxy can have aged since it was made, or zero for any other.
func (s *greeter) sentAgo(call *front.Call) time.Duration {
	sent := checkstream.ParseClock(call.Header(checkstream.ClockHeader))
	if now := s.clock(); sent.Incarnation == now.Incarnation && sent.Millis < now.Millis {
		return time.Duration(now.Millis-sent.Millis) * time.Millisecond
	}
	return 0
}

// greetOverHTTP is for a proxy whose HTTP a balancer has given to another node than the one that greeted it.
func (s *greeter) greetOverHTTP(ctx context.Context, request, response http.Header) error {
	if request.Get(checkstream.CatchUpHeader) == "" {
		return nil
	}
	if s.Replica.Cluster() == nil {
		return errStarting
	}
	histories := request.Values(checkstream.HistoryHeader)
	clocks, own := request.Values(checkstream.ClockHeader), s.clock().Incarnation
	switch i := slices.IndexFunc(clocks, func(value string) bool { return checkstream.ParseClock(value).Incarnation == own }); {
	case i >= 0 && s.lostTime(clocks[i]):
		return checkstream.ErrClockStopped
	case i >= 0 || (len(histories) > 0 && histories[0] != s.history()): // Admission refuses the second.
		return nil
	}
	if _, err := s.proved.Latest(ctx); err != nil {
		return statusOf(err).Err()
	}
	response.Set(checkstream.ClockHeader, s.clock().String())
	return nil
}

// prove answers a call's challenge, if it has one. It also greets a client that once had a key, and
// now has none with which to learn the newest token.
func (s *greeter) prove(ctx context.Context) error {
	header := incoming{ctx}.Header
	challenge := header(checkstream.ChallengeHeader)
	if challenge == "" || s.Replica.Cluster() == nil {
		return nil
	}
	history := s.history()
	proof := checkstream.Proof(s.proofSecret(), challenge, history, s.Replica.Routes().Self.API)
	md := metadata.Pairs(checkstream.HistoryHeader, history)
	if stated := header(checkstream.NewClientHeader); stated != "" && s.canAnswer() {
		pin, _ := succession.ParseID(stated) // Anything else is no pin.
		md.Set(checkstream.NewClientHeader, strconv.FormatBool(s.succession().SuitsNewClient(pin)))
	}
	if s.canAnswer() && hmac.Equal([]byte(header(checkstream.ProofHeader)), []byte(checkstream.ClientProof(s.proofSecret(), challenge))) {
		cluster := s.succession()
		relation, err := s.relationTo(ctx, checkstream.ParsePosition(header(checkstream.PositionHeader)))
		if err != nil {
			return err
		}
		md = s.greeting(cluster, false, "")
		md.Set(checkstream.RelationHeader, string(relation))
		md.Delete(checkstream.SecretHeader) // The proof may have been overheard.
		if s.history() != history {
			return checkstream.ErrOtherHistory
		}
	}
	md.Set(checkstream.ProofHeader, proof)
	return grpc.SetHeader(ctx, md)
}
