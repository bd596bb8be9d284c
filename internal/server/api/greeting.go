package api

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/auth"
)

func (s *Server) history() string { return s.historyIn(s.Feed.Epochs()) }

func (s *Server) historyIn(epochs token.Epochs) string {
	return checkstream.History(string(s.Replica.Cluster().Name[:]), epochs.Last().ID)
}

// inHistory reports whether a call with these values of checkstream.HistoryHeader is meant for this node.
func (s *Server) inHistory(values []string) bool {
	return len(values) == 0 || (s.Replica.Cluster() != nil && values[0] == s.history())
}

// proofSecret is the same on every node of a cluster, and reveals nothing of the key that signs tokens.
func (s *Server) proofSecret() string {
	return checkstream.Proof(string(s.Replica.Cluster().TokenKey[:]), checkstream.SecretHeader, "", "")
}

// greeting returns the response headers of a check stream.
func (s *Server) greeting(level2 bool, routingKey string) metadata.MD {
	epochs, lineage := s.Feed.Epochs(), s.Replica.Head().Lineage
	md := metadata.Pairs(checkstream.HistoryHeader, s.historyIn(epochs), checkstream.SecretHeader, s.proofSecret(),
		checkstream.TimeHeader, strconv.FormatInt(int64(s.Replica.Head().Time), 10), checkstream.ClockHeader, s.clock().String())
	md.Set(checkstream.AncestorsHeader, lineage.Ancestors()...)
	md.Set(checkstream.EpochsHeader, checkstream.EarlierEpochs(epochs))
	md.Set(checkstream.SinceHeader, strconv.FormatInt(int64(s.servingSince(epochs, lineage)), 10))
	if level2 {
		md.Set(checkstream.LevelHeader, "2")
	}
	if routingKey != "" {
		md.Set(s.answerRoutingKey(routingKey))
	}
	if s.draining.Err() != nil {
		md.Set(checkstream.StoppingHeader, "1")
	}
	return md
}

func (s *Server) answerRoutingKey(secret string) (header, value string) {
	key, err := s.Keys.Authorize("Bearer "+secret, "")
	if err == nil {
		err = key.Require(auth.Route)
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
func (s *Server) lostTime(value string) bool {
	if value == "" {
		return false
	}
	now, expected := s.clock(), checkstream.ParseClock(value)
	return expected.Incarnation == now.Incarnation && now.Trails(expected.Millis)
}

// greetOverHTTP is for a proxy whose HTTP a balancer has given to another node than the one that greeted it.
func (s *Server) greetOverHTTP(ctx context.Context, request, response http.Header) error {
	if request.Get(checkstream.CatchUpHeader) == "" {
		return nil
	}
	if s.Replica.Cluster() == nil {
		return errStarting
	}
	clocks, own := request.Values(checkstream.ClockHeader), s.clock().Incarnation
	switch i := slices.IndexFunc(clocks, func(value string) bool { return checkstream.ParseClock(value).Incarnation == own }); {
	case i >= 0 && s.lostTime(clocks[i]):
		return checkstream.ErrClockStopped
	case i >= 0 || !s.inHistory(request.Values(checkstream.HistoryHeader)): // The guard refuses the second.
		return nil
	}
	if _, err := s.proved.Latest(ctx); err != nil {
		return statusOf(err).Err()
	}
	response.Set(checkstream.ClockHeader, s.clock().String())
	return nil
}

// prove answers a call's challenge, if it has one.
func (s *Server) prove(ctx context.Context) error {
	challenge := headersOf(ctx)(checkstream.ChallengeHeader)
	if challenge == "" || s.Replica.Cluster() == nil {
		return nil
	}
	history := s.history()
	proof := checkstream.Proof(s.proofSecret(), challenge, history, s.Replica.Routes().Self.API)
	return grpc.SetHeader(ctx, metadata.Pairs(checkstream.HistoryHeader, history, checkstream.ProofHeader, proof))
}

// untilOf returns the log's time from which a call with these values of checkstream.NotAfterHeader is late, or zero.
func untilOf(values []string) (tuple.Time, error) {
	if len(values) == 0 {
		return 0, nil
	}
	notAfter, err := strconv.ParseInt(values[0], 10, 64)
	if err != nil {
		return 0, invalidf("the header %s must be a number", checkstream.NotAfterHeader)
	}
	return min(max(tuple.Time(notAfter), 0), change.Forever-1) + 1, nil
}

// inTime refuses a change that this node knows to be late. Its head may be old, so the leader judges the same limit.
func (s *Server) inTime(values []string) error {
	until, err := untilOf(values)
	if until != 0 && s.Replica.Head().Time >= until {
		return checkstream.ErrLate
	}
	return err
}
