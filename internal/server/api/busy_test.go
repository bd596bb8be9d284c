package api_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/server/node"
)

// stallingReserve holds up a port's loop the next time that it wakes, for a time.Duration.
type stallingReserve struct{ stall atomic.Int64 }

func (r *stallingReserve) Rested(time.Time) { time.Sleep(time.Duration(r.stall.Swap(0))) }
func (*stallingReserve) Spare() bool        { return true }
func (*stallingReserve) SetBehind(bool)     {}

// pinger is a check stream with a connection of its own.
type pinger struct{ grpc.ClientStream }

func newPinger(t *testing.T, p *testcluster.Process) pinger {
	ctx := metadata.AppendToOutgoingContext(t.Context(), checkstream.LevelHeader, "2")
	stream := must.Get(p.Client().Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
	must.Do(stream.RecvMsg(new(wrapperspb.BytesValue))) // The directory.
	return pinger{stream}
}

func (p pinger) send(pings int) {
	for range pings {
		must.Do(p.SendMsg(wrapperspb.Bytes(checkstream.AppendClock(nil, checkstream.Clock{}))))
	}
}

func (p pinger) receive(answers int) (saidBusy bool) {
	for range answers {
		var message wrapperspb.BytesValue
		must.Do(p.RecvMsg(&message))
		saidBusy = must.Get(checkstream.ReadNodeMessage(message.GetValue())).Busy || saidBusy
	}
	return saidBusy
}

func TestANodeSaysThatItIsBusyOnlyWhileMessagesWaitLongBehindManyOthers(t *testing.T) {
	reserve := new(stallingReserve)
	options := testcluster.Options{Configure: func(c *node.Config) { c.Reserve = reserve }}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		pingers := make([]pinger, 10)
		for i := range pingers {
			pingers[i] = newPinger(t, cluster.Nodes[0])
		}
		for _, step := range []struct {
			stall     time.Duration
			pingsEach int
			wantBusy  bool
		}{
			{20 * time.Millisecond, 400, false},
			{200 * time.Millisecond, 400, true},
			{200 * time.Millisecond, 1, false},
		} {
			synctest.Wait()
			reserve.stall.Store(int64(step.stall))
			for _, p := range pingers {
				p.send(step.pingsEach)
			}
			saidBusy := false
			for _, p := range pingers {
				saidBusy = p.receive(step.pingsEach) || saidBusy
			}
			if saidBusy != step.wantBusy {
				t.Errorf("after %d messages had waited for %v, the node said that it was busy: %v", len(pingers)*step.pingsEach, step.stall, saidBusy)
			}
		}
	})
}
