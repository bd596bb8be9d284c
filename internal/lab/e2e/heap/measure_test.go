package heap

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

const (
	// Calls may hold ratio times what they are charged, and slackBytes beside it for the node's caches and the client's buffers.
	ratio, slackBytes = 2, 24 << 20
	callers           = 4
)

// TestMain starts again with a collector that stops the world. The usual one counts as live all that is allocated while it runs.
func TestMain(m *testing.M) {
	const stopTheWorld = "gcstoptheworld=1"
	if os.Getenv("GODEBUG") != stopTheWorld {
		must.Do(os.Setenv("GODEBUG", stopTheWorld))
		log.Fatal(syscall.Exec(must.Get(os.Executable()), os.Args, os.Environ()))
	}
	longTests.Run(m)
}

func skipWithRace(t *testing.T) {
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector changes what is allocated, and takes many times the memory")
	}
}

func liveBytes() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// gauge collects garbage for half of the time, and keeps the most that it has found live. It must be made outside the bubble.
type gauge struct{ peakBytes atomic.Int64 }

func newGauge(t *testing.T) *gauge {
	g := new(gauge)
	go func() {
		for t.Context().Err() == nil {
			began := time.Now()
			if before := g.peakBytes.Load(); before > 0 {
				runtime.GC()
				g.peakBytes.CompareAndSwap(before, max(before, liveBytes()))
			}
			time.Sleep(max(time.Millisecond, time.Since(began)))
		}
	}()
	return g
}

// during returns how far some work raised the heap above where it began.
func (g *gauge) during(work func()) (grownBytes int) {
	runtime.GC()
	before := liveBytes()
	g.peakBytes.Store(before)
	work()
	return int(g.peakBytes.Swap(0) - before)
}

// load is one call, which several callers make at once.
type load struct {
	method, shape string
	message       proto.Message
	headers       []string
	want          codes.Code
	// endless says that the replies do not end by themselves.
	endless bool
}

// encoded is a message as it travels, so that the client decodes nothing.
type encoded struct{}

func (encoded) Name() string                  { return "proto" }
func (encoded) Marshal(v any) ([]byte, error) { return v.([]byte), nil }
func (encoded) Unmarshal([]byte, any) error   { return nil }

// call stalls before it reads, so that the node holds all that it will for a slow client.
func (l load) call(ctx context.Context, c *testcluster.Client, message []byte) error {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, l.headers...), time.Minute)
	defer cancel()
	stream, err := c.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, l.method,
		grpc.ForceCodec(encoded{}), grpc.MaxCallRecvMsgSize(1<<30))
	if err != nil {
		return err
	}
	_, _ = stream.SendMsg(message), stream.CloseSend() // The reply has any error.
	time.Sleep(time.Second)
	if l.endless {
		defer time.AfterFunc(time.Second, cancel).Stop()
	}
	for err == nil {
		err = stream.RecvMsg(nil)
	}
	if errors.Is(err, io.EOF) || l.endless && status.Code(err) == codes.Canceled {
		return nil
	}
	return err
}

// expectCharged makes the calls, and returns their errors. It measures again if they seem to hold too much, since a
// cache that fills or a merge in the background does not recur.
func (l load) expectCharged(t *testing.T, g *gauge, node *testcluster.Process, c *testcluster.Client) []error {
	message, budget, errs := must.Get(proto.Marshal(l.message)), node.Node.Budget, make([]error, callers)
	for _, report := range []func(string, ...any){t.Logf, t.Logf, t.Errorf} {
		budget.TakePeak()
		heldBytes := g.during(func() {
			var calls sync.WaitGroup
			for i := range errs {
				calls.Go(func() { errs[i] = l.call(t.Context(), c, message) })
			}
			calls.Wait()
		})
		chargedBytes := budget.TakePeak()
		outcome := fmt.Sprintf("%s, %s: calls of %d KiB held %d MiB, and were charged %d MiB", l.method, l.shape, len(message)>>10, heldBytes>>20, chargedBytes>>20)
		if heldBytes <= ratio*chargedBytes+slackBytes {
			t.Log(outcome)
			break
		}
		report("%s, which is too little", outcome)
		time.Sleep(time.Minute)
	}
	return errs
}
