package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// alone is simulate for a test that weighs the heap, and so cannot run beside others.
func alone(t *testing.T, test func(*testing.T, *testcluster.Process, *testcluster.Client)) {
	synctest.Test(t, func(t *testing.T) {
		node := testcluster.Start(t, testcluster.Options{}).Nodes[0]
		client := node.Client()
		client.MustWriteSchema(documents)
		client.MustWrite(testcluster.Touch(anaViews))
		test(t, node, client)
	})
}

// weigh fails the test if the process holds more after the load than before it, by over the given MiB.
func weigh(t *testing.T, mostMiB int, load func()) {
	t.Helper()
	held := func() int {
		var stats runtime.MemStats
		synctest.Wait()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc+stats.StackInuse) >> 20
	}
	before := held()
	load()
	if more := held() - before; more > mostMiB {
		t.Errorf("the load holds %d MiB, and should hold at most %d", more, mostMiB)
	}
}

func wantServed(t *testing.T, node *testcluster.Process) {
	t.Helper()
	c := testcluster.Connect(t, node.API, testcluster.Key, grpc.WithContextDialer(node.Dial))
	c.MustWrite(testcluster.Touch("doc:other#viewer@user:bo"))
	if _, err := c.CheckPermission(t.Context(), checkRequest(wire.Latest(), anaMayView)); err != nil {
		t.Error("a check failed:", err)
	}
	anonymous := testcluster.Connect(t, node.API, "", grpc.WithContextDialer(node.Dial))
	if _, err := healthpb.NewHealthClient(anonymous.Conn).Check(t.Context(), &healthpb.HealthCheckRequest{}); err != nil {
		t.Error("a health check failed:", err)
	}
}

// rawClient writes HTTP/2 frames, and reads only when it is told to.
type rawClient struct {
	net.Conn
	framer *http2.Framer
	block  bytes.Buffer
	fields *hpack.Encoder
	stream uint32
}

func dialRaw(t *testing.T, conn net.Conn, windowBytes uint32) *rawClient {
	t.Cleanup(func() { _ = conn.Close() })
	c := &rawClient{Conn: conn, framer: http2.NewFramer(conn, conn), stream: 1}
	c.fields = hpack.NewEncoder(&c.block)
	_, _ = io.WriteString(conn, http2.ClientPreface) // Any failure shows in the first call.
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes})
	_ = c.framer.WriteWindowUpdate(0, 1<<30)
	return c
}

func framed(m proto.Message) []byte {
	message := must.Get(proto.Marshal(m))
	n := len(message)
	return append([]byte{0, byte(n >> 24), byte(n >> 16), byte(n >> 8), byte(n)}, message...)
}

func (c *rawClient) call(method, key string, data []byte, whole bool) error {
	c.block.Reset()
	for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", method}, {"content-type", "application/grpc"}, {"authorization", "Bearer " + key}} {
		_ = c.fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
	}
	c.stream += 2
	err := c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.stream, BlockFragment: c.block.Bytes(), EndHeaders: true})
	for err == nil && len(data) > 0 {
		n := min(len(data), 16384)
		err, data = c.framer.WriteData(c.stream, whole && n == len(data), data[:n]), data[n:]
	}
	return err
}

// dialSmall connects over TCP with small buffers at the client, so that few unread replies fill them.
// Its tests are on the real clock, so they must not share a processor with the parallel ones.
func dialSmall(t *testing.T) *rawClient {
	node := testcluster.Start(t, testcluster.Options{Loopback: true}).Nodes[0]
	node.Client().MustWriteSchema(documents)
	conn := must.Get(net.Dial("tcp", node.API)).(*net.TCPConn)
	if err := errors.Join(conn.SetReadBuffer(64<<10), conn.SetWriteBuffer(64<<10), conn.SetDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	return dialRaw(t, conn, 1<<20)
}

// In a flood, grpc-go stops reading until its own writes have gone through.
func TestAClientThatReadsOnlyOnceItHasWrittenIsServed(t *testing.T) {
	c, long := dialSmall(t), relationship("doc:"+strings.Repeat("x", 1000)+"#view@user:ana")
	item := &v1.CheckBulkPermissionsRequestItem{Resource: long.Resource, Permission: long.Relation, Subject: long.Subject}
	request := framed(&v1.CheckBulkPermissionsRequest{Items: []*v1.CheckBulkPermissionsRequestItem{item, item, item, item, item, item}})
	const calls = 3000
	for i := range calls {
		if err := c.call(v1.PermissionsService_CheckBulkPermissions_FullMethodName, testcluster.Key, request, true); err != nil {
			t.Fatalf("call %d was not read: %v", i, err)
		}
	}
	decoder := hpack.NewDecoder(4096, nil)
	for answered := 0; answered < calls; {
		if headers, ok := must.Get(c.framer.ReadFrame()).(*http2.HeadersFrame); ok {
			if fields := must.Get(decoder.DecodeFull(headers.HeaderBlockFragment())); headers.StreamEnded() {
				if answered++; fields[0] != (hpack.HeaderField{Name: "grpc-status", Value: "0"}) {
					t.Fatalf("a call ended with %v", fields)
				}
			}
		}
	}
}

func TestAClientThatNeverReadsIsCutOff(t *testing.T) {
	c := dialSmall(t)
	var err error
	// The error that each of these gets repeats its name.
	for sent := 0; err == nil && sent < 100_000; sent++ {
		err = c.call("/"+strings.Repeat("x", 2000), testcluster.Key, nil, true)
	}
	if timeout, ok := errors.AsType[net.Error](err); err == nil || ok && timeout.Timeout() {
		t.Errorf("the connection stayed open: %v", err)
	}
}

func TestStalledExportsHoldLittle(t *testing.T) {
	alone(t, func(t *testing.T, node *testcluster.Process, client *testcluster.Client) {
		must.Get(importAll(t, client, numbered("doc:"+strings.Repeat("x", 900)+"%d#viewer@user:ana", 4000)...))
		weigh(t, 100, func() {
			c := dialRaw(t, must.Get(node.Dial(t.Context(), node.API)), 1)
			go func() { _, _ = io.Copy(io.Discard, c) }()
			for range 100 {
				_ = c.call(v1.PermissionsService_ExportBulkRelationships_FullMethodName, testcluster.Key, framed(&v1.ExportBulkRelationshipsRequest{}), true)
			}
			for range 100 {
				request := fmt.Sprintf("POST /v1/relationships/exportbulk HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n{}", testcluster.Key)
				conn := must.Get(node.Dial(t.Context(), node.API))
				t.Cleanup(func() { _ = conn.Close() })
				must.Get(io.WriteString(conn, request))
			}
			time.Sleep(10 * time.Second)
		})
		wantServed(t, node)
		must.Get(drain(client.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}})))
		time.Sleep(3 * time.Minute)
		if got := len(everything(t, client)); got != 4002 {
			t.Errorf("once they had been ended, an export had %d relationships", got)
		}
	})
}

func TestUnfinishedRequestsHoldLittle(t *testing.T) {
	alone(t, func(t *testing.T, node *testcluster.Process, client *testcluster.Client) {
		start := append([]byte{0, 0, 0xff, 0, 0}, make([]byte, 1<<20-5)...)
		body := `{"schema": "` + strings.Repeat("x", 4<<20)
		weigh(t, 128+16, func() {
			c := dialRaw(t, must.Get(node.Dial(t.Context(), node.API)), 1<<20)
			go func() { _, _ = io.Copy(io.Discard, c) }()
			for range 200 {
				_ = c.call(v1.PermissionsService_WriteRelationships_FullMethodName, testcluster.Key, start, false)
				_ = c.call(v1.PermissionsService_CheckPermission_FullMethodName, testcluster.Key, start[:100<<10], false)
			}
			for range 40 {
				conn := must.Get(node.Dial(t.Context(), node.API))
				t.Cleanup(func() { _ = conn.Close() })
				head := fmt.Sprintf("POST /v1/schema/write HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", testcluster.Key, 5<<20)
				go func() { _, _ = io.Copy(conn, io.MultiReader(strings.NewReader(head), strings.NewReader(body))) }()
			}
			time.Sleep(10 * time.Second)
		})
		wantServed(t, node)
		time.Sleep(time.Minute)
		// This is far more than the whole budget once it is decoded, and must fit now that it is alone.
		large := numbered(`doc:large%d#viewer@user:ana[office:{"note":"`+strings.Repeat("x", 15_000)+`"}]`, 1000)
		client.MustWrite(testcluster.Touch(large...))
	})
}

func TestARefusalForMemorySaysSo(t *testing.T) {
	alone(t, func(t *testing.T, node *testcluster.Process, client *testcluster.Client) {
		c := dialRaw(t, must.Get(node.Dial(t.Context(), node.API)), 1<<20)
		_ = c.call(v1.PermissionsService_DeleteRelationships_FullMethodName, testcluster.Key, []byte{0, 0, 0xff, 0, 0}, false)
		synctest.Wait()
		schema := documents + strings.Repeat(" ", 12<<20)
		_, err := client.WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: schema})
		wantError(t, err, codes.Unavailable, "", "memory for requests")

		web := http.Client{Transport: &http.Transport{DisableKeepAlives: true,
			DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return node.Dial(ctx, node.API) }}}
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://node/v1/schema/write", strings.NewReader(fmt.Sprintf(`{"schema": %q}`, schema))))
		request.Header = http.Header{"Authorization": {"Bearer " + testcluster.Key}}
		response, err := web.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if text := must.Get(io.ReadAll(response.Body)); response.StatusCode != http.StatusServiceUnavailable || !bytes.Contains(text, []byte("memory for requests")) {
			t.Errorf("HTTP gave %s: %s", response.Status, text)
		}
	})
}

func TestAnonymousClientsHoldLittleAndCrowdNobodyOut(t *testing.T) {
	alone(t, func(t *testing.T, node *testcluster.Process, _ *testcluster.Client) {
		anonymous := testcluster.Connect(t, node.API, "", grpc.WithContextDialer(node.Dial))
		watch := must.Get(healthpb.NewHealthClient(anonymous.Conn).Watch(t.Context(), &healthpb.HealthCheckRequest{}))
		must.Get(watch.Recv())
		var watching sync.WaitGroup
		watching.Go(func() {
			if _, err := watch.Recv(); t.Context().Err() == nil {
				t.Errorf("an ordinary health watch ended with %v", status.Code(err))
			}
		})
		t.Cleanup(watching.Wait)

		weigh(t, 10, func() {
			c := dialRaw(t, must.Get(node.Dial(t.Context(), node.API)), 1<<20)
			go func() { _, _ = io.Copy(io.Discard, c) }()
			for range 8000 {
				_ = c.call(healthpb.Health_Watch_FullMethodName, "guess", framed(&healthpb.HealthCheckRequest{}), true)
			}
			time.Sleep(5 * time.Second)
		})

		var open atomic.Int32
		for i := range 3000 {
			conn := must.Get(node.Dial(t.Context(), node.API))
			t.Cleanup(func() { _ = conn.Close() })
			open.Add(1)
			go func() {
				defer open.Add(-1)
				greetings := []string{"", http2.ClientPreface, "GET / HTTP/1.1\r\n"}
				_, _ = io.WriteString(conn, greetings[i%len(greetings)])
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
		time.Sleep(2 * time.Second)
		if n := open.Load(); n > 1024 {
			t.Errorf("%d silent connections are open", n)
		}
		wantServed(t, node)
		if time.Sleep(35 * time.Second); open.Load() > 0 {
			t.Errorf("%d silent connections were never closed", open.Load())
		}
	})
}

func TestAnAnonymousFloodIsReadSlowly(t *testing.T) {
	alone(t, func(t *testing.T, node *testcluster.Process, _ *testcluster.Client) {
		var answered atomic.Int32
		c := dialRaw(t, must.Get(node.Dial(t.Context(), node.API)), 1<<20)
		go func() {
			for range 100_000 {
				_ = c.framer.WritePing(false, [8]byte{})
			}
		}()
		go func() {
			for _, err := c.framer.ReadFrame(); err == nil; _, err = c.framer.ReadFrame() {
				answered.Add(1)
			}
		}()
		if time.Sleep(time.Second); answered.Load() > 40_000 {
			t.Errorf("%d pings were answered in a second", answered.Load())
		}
		wantServed(t, node)
	})
}
