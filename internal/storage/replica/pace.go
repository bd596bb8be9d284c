package replica

import (
	"cmp"
	"context"
	"runtime"

	"golang.org/x/time/rate"
)

// Limits on copying slots, in bytes a second on the network.
const (
	// fullRate bounds all that a node sends.
	fullRate = 256 << 20
	// While a node is busy with checks, it sends and receives threadRate for each of its threads.
	threadRate = 6 << 20
	// pairRate is then the most between two machines. Above it, small virtual machines stall every connection
	// between the two.
	pairRate = 4 << 20

	fullBurstBytes = 512 << 10
	// gentleBurstBytes is about two frames.
	gentleBurstBytes = 32 << 10
)

// gentleRate returns what a node asks of each of the machines that it copies from at once.
func gentleRate(sources, nodesOnMachine int) int {
	return min(pairRate/nodesOnMachine, runtime.GOMAXPROCS(0)*threadRate/sources)
}

// exportLimits bound what a node sends to all the nodes that copy slots from it.
type exportLimits struct{ full, gentle *rate.Limiter }

func newExportLimits() exportLimits {
	return exportLimits{
		full:   rate.NewLimiter(fullRate, fullBurstBytes),
		gentle: rate.NewLimiter(rate.Limit(runtime.GOMAXPROCS(0)*threadRate), gentleBurstBytes),
	}
}

// forTransfer returns a function that pauses one transfer after each frame, for as long as the limits need.
// It is the sender that pauses, since a receiver that did would get its rows in bursts as large as its buffers.
func (l exportLimits) forTransfer(request exportRequest, busy func() bool) func(ctx context.Context, sentBytes int) error {
	own := rate.NewLimiter(rate.Limit(cmp.Or(request.GentleRate, pairRate)), gentleBurstBytes)
	return func(ctx context.Context, sentBytes int) error {
		err := waitFor(ctx, l.full, sentBytes)
		if busy() {
			return cmp.Or(err, waitFor(ctx, l.gentle, sentBytes), waitFor(ctx, own, sentBytes))
		}
		if request.Busy {
			return cmp.Or(err, waitFor(ctx, own, sentBytes))
		}
		return err
	}
}

func waitFor(ctx context.Context, limiter *rate.Limiter, bytes int) error {
	return limiter.WaitN(ctx, min(bytes, limiter.Burst()))
}
