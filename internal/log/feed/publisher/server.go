// Package publisher is a voter's end of the feed. It pushes committed records to nodes, takes their proposals, and
// answers their probes and reads.
package publisher

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/feed/fresh"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// logRetryPause separates two tries of anything that the log has failed.
	logRetryPause = 50 * time.Millisecond
	// gatherTime is how long standing probes wait for each other at the voter.
	gatherTime = 50 * time.Millisecond
	// longestExcuse is the most that a node can wait for its usual source, and still have time to turn to another.
	longestExcuse = 2 * time.Second
)

// Server offers one voter's log to nodes.
type Server struct {
	endpoint *mesh.Endpoint
	log      *voter.Voter
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup

	window   relay.Window
	gap      pushGap
	probes   *fresh.Merger[voter.Confirmed]
	standing *fresh.Merger[voter.Confirmed]
	audience audience
	progress progress
	// confirmed is set once a majority has confirmed this voter's log.
	confirmed atomic.Bool
}

// Serve offers a log on an endpoint until Close. It uses countNodes to learn from a placement how large the cluster is.
func Serve(endpoint *mesh.Endpoint, log *voter.Voter, countNodes func(placement []byte) (int, error)) *Server {
	s := &Server{endpoint: endpoint, log: log, gap: pushGap{countNodes: countNodes}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.probes = fresh.NewMerger(s.ctx, log.ConfirmRecent)
	s.standing = fresh.NewMerger(s.ctx, log.Confirm)
	s.audience.log = log
	s.handle(message.PingMethod, s.ping)
	s.handle(message.ProbeMethod, s.probe)
	s.handle(message.ReadMethod, s.read)
	s.handle(message.ArchiveMethod, s.readArchive)
	s.handle(message.SinceMethod, s.since)
	s.handle(message.KeysMethod, s.archivedKeys)
	s.handle(message.KeyPageMethod, s.keyPager())
	s.handle(message.CheckpointMethod, s.checkpoint)
	s.handle(message.TrimMethod, s.trim)
	mesh.Handle(endpoint, message.MembersMethod, s.members)
	mesh.Handle(endpoint, message.ProposeMethod, s.propose)
	endpoint.HandleStream(message.ProposalsService, s.TakeProposals)
	endpoint.HandleStream(message.RecordsService, func(ctx context.Context, stream *mesh.Stream) {
		defer context.AfterFunc(s.ctx, stream.Close)()
		relay.Push(ctx, stream, &s.window, s.log.Lineage, s.audience.admit)
	})
	s.running.Go(s.pump)
	s.running.Go(func() { // So that no proposal need wait for it later.
		for s.confirmOnce(s.ctx) != nil && pause.For(s.ctx, logRetryPause) {
		}
	})
	s.running.Go(func() {
		for pause.For(s.ctx, gatherTime) {
			least, limits := s.progress.sum()
			log.SetFollowed(least)
			log.SetLimits(limits)
		}
	})
	return s
}

// Close ends the pushing of records, and refuses further calls.
func (s *Server) Close() {
	s.cancel()
	s.running.Wait()
}

func (s *Server) handle(method string, answer func(context.Context, message.Request) (message.Reply, error)) {
	mesh.Handle(s.endpoint, method, func(ctx context.Context, req message.Request) (message.Reply, error) {
		if method == message.TrimMethod {
			if err := s.confirmOnce(ctx); err != nil {
				return message.Reply{}, err
			}
		}
		cluster := req.Cluster
		if method == message.ProbeMethod {
			cluster = message.ClusterName{}
		}
		if err := s.admit(cluster); err != nil {
			return message.Reply{}, err
		}
		r, err := answer(ctx, req)
		if r.Checkpoint == nil {
			r.Cluster = s.log.Lineage() // A probe may have waited through a change of it.
		}
		// A node of another history is told of this one with its probe, or a distant one would go two more trips without a proof.
		if method == message.ProbeMethod && err == nil && !follows(req.Cluster, r.Cluster) {
			name, confirmed := s.log.History()
			confirmed.SchemaText = ""
			r.Cluster, r.Checkpoint = name, &confirmed
		}
		switch mark, anchor := message.SplitMarks(req.Proposal); {
		case r.Checkpoint != nil:
			err = s.compare(ctx, mark, r.Checkpoint.Revision, &r)
		case method == message.ProbeMethod && err == nil:
			err = s.compare(ctx, anchor, r.Revision, &r)
		}
		return r, err
	})
}

// admit refuses a node of another history.
func (s *Server) admit(cluster message.ClusterName) error {
	switch name := s.log.Lineage(); {
	case s.ctx.Err() != nil || name == message.ClusterName{}:
		return s.errNotServing()
	case !follows(cluster, name):
		return message.Foreign(s.endpoint.Addr())
	}
	return nil
}

func (s *Server) errNotServing() error {
	return fault.Unavailable("the log voter at %s is starting or stopping", s.endpoint.Addr())
}

// follows reports whether a node has the log's history, or none yet.
func follows(node, log message.ClusterName) bool { return node == log || node == message.ClusterName{} }

// confirmOnce waits for the first leader since this voter started, who may begin an epoch. Until then the voter's
// lineage does not show whether a node has prepared its request from records that the log has lost.
func (s *Server) confirmOnce(ctx context.Context) error {
	if s.confirmed.Load() {
		return nil
	}
	_, err := s.probes.Ask(ctx, 0)
	if err == nil {
		s.confirmed.Store(true)
	}
	return err
}

// pump moves committed records into the window: at once when the log is idle, and in batches when it is busy.
// It skips a backlog that the window could not hold, such as a voter has once it has caught up, or new records
// would wait behind it. A node that needs what was skipped reads it.
func (s *Server) pump() {
	var applied time.Time
	backlogBytes := 0
	for s.ctx.Err() == nil {
		after := s.window.Head()
		if after == 0 {
			after = s.skipToHead()
		}
		head := s.log.Checkpoint().Revision // Taken first, so that a good read shows that it is not being withheld.
		records, last, err := s.log.Read(s.ctx, after, message.BatchBytes)
		switch {
		case errors.Is(err, change.ErrTrimmed):
			s.skipToHead()
			pause.For(s.ctx, logRetryPause)
		case err != nil:
			pause.For(s.ctx, logRetryPause)
		default:
			s.gap.follow(s.log.Checkpoint())
			s.window.SetNear(s.alone() && s.gap.nodes <= 1)
			applied = appliedBy(applied, len(records))
			s.window.Add(relay.Batch{After: after, Last: last, Records: records, Packed: s.log.Packed(records), AppliedBy: applied})
			if backlogBytes += len(records); last >= head || backlogBytes > relay.WindowBytes {
				backlogBytes = 0
				s.window.Add(relay.Batch{After: head, Last: head})
			}
			// A voter on its own does without: it holds no acknowledgements, so a gap would delay checks.
			if gap := s.gap.get(s.log.Status().DeliveryHaste); gap >= shortestSleep && len(records) < message.BatchBytes/2 && !s.alone() {
				pause.For(s.ctx, gap)
			}
		}
	}
}

func (s *Server) alone() bool { return len(s.log.Status().Peers) <= 1 }

func (s *Server) skipToHead() tuple.Revision {
	head := s.log.Checkpoint().Revision
	s.window.Add(relay.Batch{After: head, Last: head})
	return head
}

// ping fails if this voter will be of no use when an election ends, so that its nodes are with another by then.
func (s *Server) ping(context.Context, message.Request) (message.Reply, error) {
	status := s.log.Status()
	if status.Recovering || status.Outpaced {
		return message.Reply{}, fault.Unavailable("%s", status.Problem)
	}
	return message.Reply{Encoded: message.EncodeNumbers(uint64(excuse(status)))}, nil
}

func (s *Server) probe(ctx context.Context, req message.Request) (message.Reply, error) {
	if !req.Patient {
		head, err := s.probes.Ask(ctx, 0)
		if head.Offset.TooLarge() { // The node may not have heard yet.
			return s.fullReply(head), err
		}
		return message.Reply{Revision: head.Revision}, err
	}
	if follows(req.Cluster, s.log.Lineage()) {
		s.progress.note(mesh.PeerOf(ctx), req.Revision, int(min(req.Number, voter.NoLimit)))
	}
	head, err := s.standing.Ask(ctx, gatherTime)
	return s.fullReply(head), err
}

// fullReply answers a probe with all that the voter knows of time and of the members.
func (s *Server) fullReply(head voter.Confirmed) message.Reply {
	status := s.log.Status()
	var relaysExcused time.Duration
	// When the voter is late, so are all relays, and their children turn to it. Feeding them would keep it late.
	// It is not excused itself, since the relays must be free to leave it.
	if s.audience.hasBypassedRelays() {
		relaysExcused = longestExcuse
	}
	numbers := message.ProbeNumbers(head.Timing, status.MembershipIndex, excuse(status), relaysExcused)
	return message.Reply{Revision: head.Revision, Voters: nearestFirst(status), Encoded: numbers}
}

// excuse says how much later than usual this voter and its relays may be. While a large record is on its way, a node
// that turned to another source would only have it sent again, over the links that it is already filling.
func excuse(status voter.Status) time.Duration {
	if status.SendingLarge {
		return longestExcuse
	}
	return 0
}

// nearestFirst lists the voter itself and then the others, or nothing if it is no longer a member.
func nearestFirst(status voter.Status) []message.Address {
	distance := func(p voter.Peer) time.Duration {
		switch {
		case p.Name == status.Name:
			return -1
		case !p.Healthy:
			return math.MaxInt64
		default:
			return p.RoundTrip.Round(20 * time.Millisecond) // So that noise does not reorder them.
		}
	}
	peers := slices.SortedFunc(slices.Values(status.Peers), func(a, b voter.Peer) int {
		return cmp.Or(cmp.Compare(distance(a), distance(b)), cmp.Compare(a.Name, b.Name))
	})
	if len(peers) == 0 || peers[0].Name != status.Name {
		return nil
	}
	addresses := make([]message.Address, len(peers))
	for i, p := range peers {
		addresses[i] = message.Address{Region: p.Region, Addr: p.Addr}
	}
	return addresses
}

func (s *Server) read(ctx context.Context, req message.Request) (message.Reply, error) {
	maxBytes := min(cmp.Or(req.Number, message.CatchUpBytes), message.CatchUpBytes)
	records, last, err := s.log.Read(ctx, req.Revision, int(maxBytes))
	return message.Reply{Revision: last, Encoded: records}, err
}

// checkpoint first catches up, so that a voter that was cut off cannot start a node in the distant past.
func (s *Server) checkpoint(ctx context.Context, _ message.Request) (message.Reply, error) {
	if _, err := s.probes.Ask(ctx, 0); err != nil {
		return message.Reply{}, err
	}
	name, checkpoint := s.log.History()
	return message.Reply{Cluster: name, Revision: checkpoint.Revision, Checkpoint: &checkpoint}, nil
}

func (s *Server) trim(ctx context.Context, req message.Request) (message.Reply, error) {
	return message.Reply{}, s.log.Trim(ctx, req.Revision, tuple.Revision(req.Number))
}

// compare has a reply disown a marked record, if the log has another in its place.
func (s *Server) compare(ctx context.Context, mark []byte, head tuple.Revision, r *message.Reply) error {
	number, _ := binary.Uvarint(mark) // Of nothing it is zero.
	revision := tuple.Revision(number)
	if revision == 0 || revision > head {
		return nil
	}
	record, _, err := s.log.ReadArchive(ctx, revision-1, 1)
	if err == nil && !bytes.Equal(mark, message.MarkOf(revision, record)) {
		r.Encoded = message.Disowned
	}
	if errors.Is(err, change.ErrTrimmed) {
		return nil // A node that is so far behind discards its disk.
	}
	return err
}
