package feed

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// goneAfter is how long a voter whose proposals have been recalled may be silent before its link is ended.
var goneAfter = [voter.Lanes]time.Duration{voter.Small: 500 * time.Millisecond, voter.Medium: time.Second, voter.Large: 5 * time.Second}

// slowVoterGrace lets a voter that is a second late finish its proposals, and leaves time to commit the rest elsewhere within 3.5 s.
const slowVoterGrace = time.Second

// run keeps a link to the chosen voter, from the lane's first proposal until the client closes.
func (l *lane) run() {
	defer l.close()
	for c := l.client; l.awaitReady(c.ctx); {
		chosen, entrusted := c.voters.current(), c.voters.entrust()
		if chosen.addr != entrusted.addr {
			continue
		}
		wait := retryPause
		if k, err := l.open(chosen.ctx, chosen.addr); err == nil {
			wait = l.carry(k, chosen, entrusted)
		} else {
			c.logger.Debug("no link for proposals", "voter", chosen.addr, "cause", err)
		}
		pause.For(chosen.ctx, wait)
	}
}

// carry sends on a link until that fails or another is wanted, and returns how long to wait before trying the same voter.
// The link may go on receiving.
func (l *lane) carry(k *link, chosen, entrusted choice) time.Duration {
	c, f := l.client, l.newFlight()
	receiving, stopReceiving := context.WithCancel(c.ctx)
	sending, stopSending := context.WithCancel(chosen.ctx)
	sent, recalled := make(chan struct{}), make(chan time.Duration, 1)
	c.running.Go(func() {
		c.logger.Debug("a link for proposals has ended", "voter", chosen.addr, "cause", l.receive(k, f))
		stopReceiving()
		stopSending()
		<-sent
		recalled <- l.recall(f)
	})
	c.running.Go(func() {
		<-sending.Done()
		l.drain(receiving, f, entrusted)
		k.close()
	})
	var frame []*proposal
	for l.awaitReady(sending) {
		l.gather()
		frame = l.take(f, frame[:0])
		if len(frame) == 0 {
			continue
		}
		l.race(sending, chosen.addr, f, frame[0], stopReceiving)
		if k.send(frame) != nil {
			stopReceiving()
			break
		}
		clear(frame)
	}
	failed := receiving.Err() != nil
	stopSending()
	close(sent)
	if failed {
		return <-recalled
	}
	return 0
}

func (l *lane) receive(k *link, f *flight) (err error) {
	for a := (message.Answers{}); err == nil; {
		if a, err = k.receive(a); err == nil {
			err = l.settle(f, a)
		}
	}
	return err
}

// drain waits for the answers of a link that takes no more proposals. A voter that still answers has lost none of
// them, so it keeps them for a while even after their recall, but for less if another has proved much faster.
func (l *lane) drain(ctx context.Context, f *flight, entrusted choice) {
	trustedAt, longest := time.Now(), goneAfter[l.door.lane]
	for {
		silence, owed := l.silence(f)
		trusted := entrusted.ctx.Err() == nil || l.client.voters.current().addr == entrusted.addr
		if trusted {
			trustedAt = time.Now()
		}
		allowance := longest + recallGap
		if l.client.voters.foundSlow(entrusted.addr) {
			allowance = longest + slowVoterGrace
		}
		waitedEnough := silence >= longest || time.Since(trustedAt) >= allowance
		gone := !trusted && waitedEnough
		if !owed || gone || !pause.For(ctx, reliefPoll) {
			return
		}
	}
}

func (l *lane) open(ctx context.Context, addr string) (*link, error) {
	stream := l.standby.take(addr)
	if stream == nil {
		var err error
		if stream, err = l.client.endpoint.OpenStream(ctx, addr, message.ProposalsService); err != nil {
			return nil, err
		}
	}
	stream.StayAwakeWhile(func() bool { return l.unanswered.Load() > 0 })
	return &link{client: l.client, addr: addr, stream: stream}, nil
}

// keepLanes tends the lanes. While the node is searching for a voter, each that awaits answers opens a stream to the next.
func (c *Client) keepLanes() {
	for pause.For(c.ctx, probeInterval) {
		next, searching := c.voters.next(), c.searching.Load()
		if searching || c.voters.chosenLags() {
			c.lanes[voter.Small].hedge()
		}
		for _, l := range c.lanes {
			l.tend()
			switch {
			case !searching || next == "":
				l.standby.set("", nil)
			case l.unanswered.Load() > 0:
				c.running.Go(func() { l.standby.open(c, next, message.ProposalsService) })
			}
		}
	}
}

// link carries one lane's proposals to one voter, and their outcomes back. One goroutine may use each direction.
type link struct {
	client  *Client
	addr    string
	stream  *mesh.Stream
	out, in []byte
}

// send does not keep the slice.
func (k *link) send(proposals []*proposal) error {
	from := message.Proposer{Cluster: k.client.clusterName(), Reads: format.Newest, TermFrom: k.client.Terms().Last().First}
	k.out = appendProposals(k.out[:0], from, proposals, time.Now())
	err := k.stream.Send(k.out)
	if cap(k.out) > message.BatchBytes {
		k.out = nil
	}
	return err
}

// receive returns answers of the node's history, once it has the terms that they need. It reuses the memory of the last.
func (k *link) receive(last message.Answers) (a message.Answers, err error) {
	if k.in, err = k.stream.RecvInto(k.in); err != nil {
		return a, err
	}
	if a, err = message.ParseAnswers(k.in, last.Outcomes[:0]); err != nil {
		return a, err
	}
	if err := k.client.admit(k.stream.Context(), k.addr, a.Cluster, a.Newest()); err != nil {
		return a, err
	}
	k.client.following.learnTerms(a.Cluster, a.Terms)
	return a, nil
}

// close ends both directions. It may be called again.
func (k *link) close() { k.stream.Close() }

func appendProposals(frame []byte, from message.Proposer, proposals []*proposal, now time.Time) []byte {
	frame = message.AppendProposer(frame, from)
	for _, p := range proposals {
		frame = message.AppendProposal(frame, p.encoded, p.expiry.Sub(now))
	}
	return frame
}
