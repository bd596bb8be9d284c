package publisher

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// Package feed tests a Server together with its nodes.

func countBytes(placement []byte) (int, error) { return len(placement), nil }

// simulate runs a test on one of three voters that have a leader.
func simulate(t *testing.T, test func(*testing.T, *mesh.Endpoint, *voter.Voter)) {
	synctest.Test(t, func(t *testing.T) {
		network := mesh.NewMemory()
		members := []voter.Member{{Name: "a", Region: "a", Addr: "a"}, {Name: "b", Region: "b", Addr: "b"}, {Name: "c", Region: "c", Addr: "c"}}
		var endpoint *mesh.Endpoint
		var log *voter.Voter
		for _, m := range members {
			endpoint = must.Get(mesh.Listen(network.Host(m.Name), m.Addr, nil))
			log = must.Get(voter.Open(voter.Config{
				Name: m.Name, Members: members, FS: vfs.NewMem(), Dir: "log", Endpoint: endpoint, Logger: slog.New(slog.DiscardHandler),
			}))
			t.Cleanup(log.Close)
			t.Cleanup(endpoint.Close)
		}
		time.Sleep(10 * time.Second)
		test(t, endpoint, log)
	})
}

func proposal(log *voter.Voter, metadataBytes int) change.Proposal {
	return change.Proposal{ReadAt: log.Checkpoint().Revision, Body: change.Body{
		Kind: change.Write, Metadata: make([]byte, metadataBytes), Updates: []tuple.Update{{Tuple: tuple.MustParse("doc:plan#viewer@user:ana")}},
	}}
}

// A voter that has caught up on a long log is so far ahead of its window. Going through all that would keep new records from its nodes.
func TestThePumpSkipsABacklogThatTheWindowCouldNotHold(t *testing.T) {
	simulate(t, func(t *testing.T, _ *mesh.Endpoint, log *voter.Voter) {
		const fullWindow = relay.WindowBytes / message.BatchBytes
		write := func(metadataBytes int) tuple.Revision {
			return must.Get(log.Propose(t.Context(), proposal(log, metadataBytes))).Revision
		}
		start := write(0)
		for range fullWindow + 4 {
			write(message.BatchBytes)
		}
		s := &Server{log: log, gap: pushGap{countNodes: countBytes}}
		s.ctx, s.cancel = context.WithCancel(t.Context())
		defer s.running.Wait()
		defer s.cancel()
		s.window.Add(relay.Batch{After: start, Last: start})
		s.running.Go(s.pump)
		synctest.Wait()
		if b, err := s.window.Await(s.ctx, start, message.BatchBytes); err != nil || b.Last <= start+fullWindow+1 {
			t.Fatalf("of the backlog after revision %d, the window has %d to %d (%v)", start, b.After, b.Last, err)
		}
		revision := write(0)
		b := must.Get(s.window.Await(s.ctx, revision-1, message.BatchBytes))
		if want, _, err := log.Read(s.ctx, revision-1, 1); err != nil || !bytes.HasPrefix(change.SkipRecords(b.Records, int(revision-1-b.After)), want) {
			t.Errorf("the next write did not follow (%v)", err)
		}
	})
}

func TestAStreamTakesNothingUntilAMajorityHasConfirmedItsVotersHistory(t *testing.T) {
	simulate(t, func(t *testing.T, endpoint *mesh.Endpoint, log *voter.Voter) {
		s := Serve(endpoint, log, countBytes)
		defer s.Close()
		time.Sleep(time.Second)
		stream := must.Get(endpoint.OpenStream(t.Context(), endpoint.Addr(), message.ProposalsService))
		defer stream.Close()
		for _, confirmed := range []bool{false, true} {
			s.confirmed.Store(confirmed)
			p := proposal(log, 0)
			p.ID[0] = 1
			frame := message.AppendProposer(nil, message.Proposer{Cluster: log.Lineage(), Reads: format.Newest})
			must.Do(stream.Send(message.AppendProposal(frame, change.AppendProposal(nil, &p), time.Minute)))
			err := must.Get(message.ParseAnswers(must.Get(stream.Recv()), nil)).Outcomes[0].Err
			time.Sleep(time.Second)
			records, _, readErr := log.Read(t.Context(), p.ReadAt, message.BatchBytes)
			must.Do(readErr)
			written, mayRetry := bytes.Contains(records, []byte("plan")), err != nil && !message.Definite(err)
			if written != confirmed || mayRetry == confirmed {
				t.Errorf("confirmed: %v; the write gave %v, and is in the log: %v", confirmed, err, written)
			}
		}
	})
}

// A node that falls out of the window reads the log from the voter, and so do all that it feeds.
func TestALoneVoterKeepsAWholeWindowForSeveralNodes(t *testing.T) {
	const writes = 4
	for nodes, keepsAll := range map[int]bool{1: false, 2: true} {
		synctest.Test(t, func(t *testing.T) {
			endpoint := must.Get(mesh.Listen(mesh.NewMemory().Host("a"), "a", nil))
			defer endpoint.Close()
			log := must.Get(voter.Open(voter.Config{
				Name: "a", Members: []voter.Member{{Name: "a", Region: "a", Addr: "a"}},
				FS: vfs.NewMem(), Dir: "log", Endpoint: endpoint, Logger: slog.New(slog.DiscardHandler),
			}))
			defer log.Close()
			time.Sleep(10 * time.Second)
			s := &Server{log: log, gap: pushGap{countNodes: countBytes, nodes: nodes}}
			s.ctx, s.cancel = context.WithCancel(t.Context())
			defer s.Close()
			s.running.Go(s.pump)
			for range writes {
				synctest.Wait()
				must.Get(log.Propose(t.Context(), proposal(log, message.BatchBytes)))
			}
			time.Sleep(time.Second)
			if size := s.window.SizeBytes(); (size >= writes*message.BatchBytes) != keepsAll {
				t.Errorf("for %d nodes, the window has %d bytes", nodes, size)
			}
		})
	}
}
