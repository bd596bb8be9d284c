package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/log/feed/lag"
)

// followVoters keeps a stream from each voter that voters.subscribe names, until ctx ends. A rival's stream goes on unbroken
// when the rival is chosen, and so does that of the voter that was left.
func (ss *subscriptions) followVoters(ctx context.Context) {
	voters, open := ss.client.voters, map[string]context.CancelFunc{}
	var receiving sync.WaitGroup
	defer receiving.Wait()
	defer voters.unsubscribe()
	for ctx.Err() == nil {
		addrs, reconsidered := voters.subscribe(len(*ss.relays.Load()) == 0)
		for addr, cancel := range open {
			if !slices.Contains(addrs, addr) {
				cancel()
				delete(open, addr)
			}
		}
		for _, addr := range addrs {
			if open[addr] == nil {
				ctx, cancel := context.WithCancel(ctx)
				open[addr] = cancel
				receiving.Go(func() { ss.keep(ctx, &subscription{addr: addr}) })
			}
		}
		select {
		case <-reconsidered:
		case <-ctx.Done():
		}
	}
}

// subscribe returns the voters to take records from, and a channel that is closed when those may have changed.
//
// Beside the chosen one, a node at the top of the tree takes them from a rival on trial, and from each slow voter
// that it has left, since an idle link would prove nothing. The other nodes are too many for that.
func (v *voters) subscribe(topOfTree bool) (addrs []string, reconsidered <-chan struct{}) {
	v.mu.Lock()
	defer v.mu.Unlock()
	onTrial := func(addr string) bool { return v.lags.Slow(addr) || addr == v.lags.Rival() }
	for _, s := range v.ranked {
		compared := topOfTree && onTrial(s.addr)
		if compared || s.addr == v.chosen.addr {
			addrs = append(addrs, s.addr)
		}
	}
	v.lags.Subscribed(addrs)
	return addrs, v.reconsidered
}

func (v *voters) unsubscribe() {
	v.measure(func(lags *lag.Judge, _ time.Time) { lags.Subscribed(nil) })
}

// announce wakes followVoters.
func (v *voters) announce() {
	close(v.reconsidered)
	v.reconsidered = make(chan struct{})
}
