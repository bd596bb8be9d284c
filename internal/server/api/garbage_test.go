package api_test

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/invariants"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// portAllocations returns how many objects the client port's goroutines have allocated, by the line that did so.
func portAllocations() map[string]int64 {
	for range 3 { // The profile is up to two collections old.
		runtime.GC()
	}
	count, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*count+100)
	count, _ = runtime.MemProfile(records, true)
	objects := map[string]int64{}
	for _, record := range records[:count] {
		site := ""
		for frames, more := runtime.CallersFrames(record.Stack()), true; more; {
			var frame runtime.Frame
			if frame, more = frames.Next(); site == "" && strings.Contains(frame.Function, "pemba/") {
				site = fmt.Sprintf("%s:%d", frame.File, frame.Line)
			}
			if strings.Contains(frame.Function, "/server/front.") {
				objects[site] += record.AllocObjects
				break
			}
		}
	}
	return objects
}

// wantNoGarbage runs some traffic many times, and fails if any line of the port allocates for as many as half of those.
// So pools may fill, and timers may run, but nothing may be allocated for each check, message or read.
func wantNoGarbage(t *testing.T, traffic func()) {
	const runs = 400
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection empties the pools.
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // Each processor has pools of its own.
	runtime.MemProfileRate = 0
	for range runs / 4 {
		traffic()
	}
	before := portAllocations()
	runtime.MemProfileRate = 1
	for range runs {
		traffic()
	}
	runtime.MemProfileRate = 0
	after := portAllocations()
	for _, site := range slices.Sorted(maps.Keys(after)) {
		if objects := after[site] - before[site]; objects >= runs/2 && !invariants.Enabled { // The race detector's pools drop values.
			t.Errorf("%s allocated %d objects in %d runs", site, objects, runs)
		}
	}
}

func TestChecksMakeNoGarbage(t *testing.T) {
	// On a busy machine any message may be slow, and reporting its checks as slow allocates for each of them.
	cluster := testcluster.Start(t, testcluster.Options{Loopback: true, Configure: func(c *node.Config) { c.SlowCheck = time.Hour }})
	c := cluster.Nodes[0].Client()
	c.MustWriteSchema(documents)
	written := c.MustWrite(testcluster.Touch(anaViews))
	c.MustAllow(wire.AtLeast(written), anaMayView)
	single := checkRequest(wire.AtLeast(written), anaMayView)

	for name, client := range map[string]*testcluster.Client{"single": c, "through a proxy": cluster.StartProxy("proxy", cluster.Nodes[0], "").Client(testcluster.Key)} {
		t.Run(name, func(t *testing.T) {
			wantNoGarbage(t, func() {
				var calls sync.WaitGroup
				defer calls.Wait()
				for range 4 {
					calls.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // Each call's header is then new.
						defer cancel()
						if answer, err := client.CheckPermission(ctx, single); answer.GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION {
							t.Errorf("got %v, %v", answer, err)
						}
					})
				}
			})
		})
	}
	t.Run("bulk", func(t *testing.T) {
		item := &v1.CheckBulkPermissionsRequestItem{Resource: single.Resource, Permission: single.Permission, Subject: single.Subject}
		bulk := &v1.CheckBulkPermissionsRequest{Items: slices.Repeat([]*v1.CheckBulkPermissionsRequestItem{item}, 5)}
		wantNoGarbage(t, func() { must.Get(c.CheckBulkPermissions(t.Context(), bulk)) })
	})
	for _, checks := range []int{1, 400} { // The second comes in two frames.
		t.Run(fmt.Sprint(checks, " on a stream"), func(t *testing.T) {
			stream := must.Get(c.Conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, checkstream.Method))
			var batch, message wrapperspb.BytesValue
			must.Do(stream.RecvMsg(&message)) // The directory.
			for id := range uint64(checks) {
				batch.Value = checkstream.AppendQuery(batch.Value, &checkstream.Query{ID: id << 20, Key: tuple.MustParse(anaMayView).Key, Token: written.GetToken()})
			}
			wantNoGarbage(t, func() {
				must.Do(stream.SendMsg(&batch))
				for left := checks; left > 0; {
					must.Do(stream.RecvMsg(&message))
					must.Do(checkstream.ReadReplies(message.GetValue()[1:], func(r *checkstream.Reply) {
						if left--; r.Outcome != checkstream.Allowed {
							t.Fatalf("got %+v", r)
						}
					}))
				}
			})
		})
	}
}
