package feed

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// gatherTime is how long standing probes wait for each other at the voter.
	gatherTime = 50 * time.Millisecond
	// catchUpBytes is larger than a batch, because each read may cost a trip between regions.
	catchUpBytes = 4 * batchBytes
	// largeRecordTime is the most that a node can wait for its usual source, and still have time to turn to another.
	largeRecordTime = 2 * time.Second
)

// Server offers one voter's log to nodes.
type Server struct {
	endpoint *mesh.Endpoint
	log      *voter.Voter
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup

	window   window
	gap      pushGap
	probes   merger[voter.Confirmed]
	standing merger[voter.Confirmed]
	audience audience
	progress progress
	// confirmed is set once a majority has confirmed this voter's log.
	confirmed atomic.Bool
}

// Serve offers a log on an endpoint until Close. It uses countNodes to learn from a placement how large the cluster is.
func Serve(endpoint *mesh.Endpoint, log *voter.Voter, countNodes func(placement []byte) (int, error)) *Server {
	s := &Server{endpoint: endpoint, log: log, gap: pushGap{countNodes: countNodes}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.probes.ctx, s.probes.send = s.ctx, log.ConfirmRecent
	s.standing.ctx, s.standing.send = s.ctx, log.Confirm
	s.audience.log = log
	s.handle(pingMethod, s.ping)
	s.handle(probeMethod, s.probe)
	s.handle(readMethod, s.read)
	s.handle(archiveMethod, s.readArchive)
	s.handle(sinceMethod, s.since)
	s.handle(keysMethod, s.archivedKeys)
	s.handle(checkpointMethod, s.checkpoint)
	s.handle(trimMethod, s.trim)
	mesh.Handle(endpoint, membersMethod, s.members)
	mesh.Handle(endpoint, proposeMethod, s.propose)
	endpoint.HandleStream(proposalsService, s.takeProposals)
	endpoint.HandleStream(recordsService, func(ctx context.Context, stream *mesh.Stream) {
		defer context.AfterFunc(s.ctx, stream.Close)()
		push(ctx, stream, &s.window, s.log.Lineage, s.audience.admit)
	})
	s.running.Go(s.pump)
	s.running.Go(func() { // So that no proposal need wait for it later.
		for s.confirmOnce(s.ctx) != nil && pause.For(s.ctx, retryPause) {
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

func (s *Server) handle(method string, answer func(context.Context, request) (reply, error)) {
	mesh.Handle(s.endpoint, method, func(ctx context.Context, req request) (reply, error) {
		if method == trimMethod {
			if err := s.confirmOnce(ctx); err != nil {
				return reply{}, err
			}
		}
		cluster := req.Cluster
		if method == probeMethod {
			cluster = clusterName{}
		}
		if err := s.admit(cluster); err != nil {
			return reply{}, err
		}
		r, err := answer(ctx, req)
		if r.Checkpoint == nil {
			r.Cluster = s.log.Lineage() // A probe may have waited through a change of it.
		}
		// A node of another history is told of this one with its probe, or a distant one would go two more trips without a proof.
		if method == probeMethod && err == nil && !follows(req.Cluster, r.Cluster) {
			name, confirmed := s.log.History()
			confirmed.SchemaText = ""
			r.Cluster, r.Checkpoint = name, &confirmed
		}
		if r.Checkpoint != nil {
			err = s.compare(ctx, req.Proposal, &r)
		}
		return r, err
	})
}

// admit refuses a node of another history.
func (s *Server) admit(cluster clusterName) error {
	switch name := s.log.Lineage(); {
	case s.ctx.Err() != nil || name == clusterName{}:
		return s.errNotServing()
	case !follows(cluster, name):
		return errForeign(s.endpoint.Addr())
	}
	return nil
}

func (s *Server) errNotServing() error {
	return fault.Unavailable("the log voter at %s is starting or stopping", s.endpoint.Addr())
}

// follows reports whether a node has the log's history, or none yet.
func follows(node, log clusterName) bool { return node == log || node == clusterName{} }

// confirmOnce waits for the first leader since this voter started, who may begin an epoch. Until then the voter's
// lineage does not show whether a node has prepared its request from records that the log has lost.
func (s *Server) confirmOnce(ctx context.Context) error {
	if s.confirmed.Load() {
		return nil
	}
	_, err := s.probes.ask(ctx, 0)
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
		after := s.window.head()
		if after == 0 {
			after = s.skipToHead()
		}
		head := s.log.Checkpoint().Revision // Taken first, so that a good read shows that it is not being withheld.
		records, last, err := s.log.Read(s.ctx, after, batchBytes)
		switch {
		case errors.Is(err, change.ErrTrimmed):
			s.skipToHead()
			pause.For(s.ctx, retryPause)
		case err != nil:
			pause.For(s.ctx, retryPause)
		default:
			s.window.near.Store(s.alone())
			applied = appliedBy(applied, len(records))
			s.window.add(batch{after: after, last: last, records: records, appliedBy: applied})
			if backlogBytes += len(records); last >= head || backlogBytes > windowBytes {
				backlogBytes = 0
				s.window.add(batch{after: head, last: head})
			}
			s.gap.follow(s.log.Checkpoint())
			// A voter on its own does without: it holds no acknowledgements, so a gap would delay checks.
			if len(records) < batchBytes/2 && !s.alone() {
				pause.For(s.ctx, s.gap.get())
			}
		}
	}
}

func (s *Server) alone() bool { return len(s.log.Status().Peers) <= 1 }

func (s *Server) skipToHead() tuple.Revision {
	head := s.log.Checkpoint().Revision
	s.window.add(batch{after: head, last: head})
	return head
}

// ping fails if this voter will be of no use when an election ends, so that its nodes are with another by then.
func (s *Server) ping(context.Context, request) (reply, error) {
	status := s.log.Status()
	if status.Recovering || status.Outpaced {
		return reply{}, fault.Unavailable("%s", status.Problem)
	}
	return reply{Encoded: encodeNumbers(excuse(status))}, nil
}

func (s *Server) probe(ctx context.Context, req request) (reply, error) {
	if !req.Patient {
		head, err := s.probes.ask(ctx, 0)
		if head.Offset.TooLarge() { // The node may not have heard yet.
			return s.fullReply(head), err
		}
		return reply{Revision: head.Revision}, err
	}
	if follows(req.Cluster, s.log.Lineage()) {
		s.progress.note(mesh.PeerOf(ctx), req.Revision, int(min(req.Number, voter.NoLimit)))
	}
	head, err := s.standing.ask(ctx, gatherTime)
	return s.fullReply(head), err
}

// fullReply answers a probe with all that the voter knows of time and of the members.
func (s *Server) fullReply(head voter.Confirmed) reply {
	status := s.log.Status()
	numbers := encodeNumbers(excuse(status), uint64(head.Lag), uint64(head.Now), uint64(head.Offset), status.SeatedAt)
	return reply{Revision: head.Revision, Voters: nearestFirst(status), Encoded: numbers}
}

// excuse says how much later than usual this voter and its relays may be. While a large record is on its way, a node
// that turned to another source would only have it sent again, over the links that it is already filling.
func excuse(status voter.Status) uint64 {
	if status.Hauling {
		return uint64(largeRecordTime)
	}
	return 0
}

// nearestFirst lists the voter itself and then the others, or nothing if it is no longer a member.
func nearestFirst(status voter.Status) []address {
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
	addresses := make([]address, len(peers))
	for i, p := range peers {
		addresses[i] = address{Region: p.Region, Addr: p.Addr}
	}
	return addresses
}

func (s *Server) read(ctx context.Context, req request) (reply, error) {
	maxBytes := min(cmp.Or(req.Number, catchUpBytes), catchUpBytes) // The previous release neither sends nor heeds a size.
	records, last, err := s.log.Read(ctx, req.Revision, int(maxBytes))
	return reply{Revision: last, Encoded: records}, err
}

// checkpoint first catches up, so that a voter that was cut off cannot start a node in the distant past.
func (s *Server) checkpoint(ctx context.Context, _ request) (reply, error) {
	if _, err := s.probes.ask(ctx, 0); err != nil {
		return reply{}, err
	}
	name, checkpoint := s.log.History()
	return reply{Cluster: name, Revision: checkpoint.Revision, Checkpoint: &checkpoint}, nil
}

func (s *Server) trim(ctx context.Context, req request) (reply, error) {
	return reply{}, s.log.Trim(ctx, req.Revision, tuple.Revision(req.Number))
}
