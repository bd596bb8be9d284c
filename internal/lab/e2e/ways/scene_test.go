package ways

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

const (
	// endpoint leads to the scene's node.
	endpoint, proxyHost = "node:1", "proxy"
	appKey              = "app"
	// patience is longer than any way tries a call.
	patience = 2 * time.Minute
	// roomForAll lets one key have every call in progress at once.
	roomForAll = 16 << 30
)

// scene is a cluster in which Eve may view the secret, and every way in to its first node.
type scene struct {
	*testing.T
	*testcluster.Cluster
	options testcluster.Options
	keyPath string
	// reached has the node that the endpoint leads to. Routed ways reach the other nodes too, unless it is alone.
	reached atomic.Pointer[testcluster.Cluster]
	alone   bool
	// slow and reset are for nodeConn.
	slow  atomic.Bool
	reset chan struct{}
	// admin calls the last node.
	admin *testcluster.Client
	ways  []way
	// token is the newest that the callers have seen, and revoked says which side of the revocation the cluster is on.
	token   string
	revoked bool
	timeout time.Duration
	// notAfter, unless it is zero, goes in the header Pemba-Not-After of each call.
	notAfter time.Time
	ids      atomic.Int64
}

func simulate(t *testing.T, regions int, alone bool, test func(*scene)) {
	s := &scene{T: t, keyPath: filepath.Join(t.TempDir(), "keys"), alone: alone, timeout: patience}
	s.setAccess("read-write,assume")
	s.options = testcluster.Options{Regions: regions, MemoryBytes: roomForAll, Configure: func(c *node.Config) {
		c.Keys = must.Get(auth.NewKeyring(testcluster.Key, s.keyPath))
	}}
	testcluster.Simulate(t, s.options, func(t *testing.T, cluster *testcluster.Cluster) {
		s.T, s.Cluster, s.admin = t, cluster, cluster.Nodes[len(cluster.Nodes)-1].Client()
		s.reached.Store(cluster)
		s.reset = make(chan struct{})
		s.admin.MustWriteSchema(oldSchema)
		s.token = s.admin.MustWrite(testcluster.Touch(grant)).GetToken()
		test(s)
	})
}

// setAccess gives the callers' key an access, or none.
func (s *scene) setAccess(access string) {
	line := ""
	if access != "" {
		line = fmt.Sprintln(appKey, access, appKey)
	}
	must.Do(os.WriteFile(s.keyPath, []byte(line), 0o600))
}

func (s *scene) revoke() {
	s.admin.MustWriteSchema(newSchema)
	s.token, s.revoked = s.admin.MustWrite(testcluster.Delete(grant)).GetToken(), true
}

// dialFrom returns the dialer of the Go client or the proxy on a host.
func (s *scene) dialFrom(host string) dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		switch {
		case addr == endpoint:
			at := s.reached.Load()
			conn, err := at.Network.Host(host).Dial(ctx, at.Nodes[0].API)
			if err != nil {
				return nil, err
			}
			return nodeConn{conn, s}, nil
		case s.alone:
			return nil, errors.New("no route to host")
		}
		return s.Network.Host(host).Dial(ctx, strings.TrimSuffix(addr, ":80"))
	}
}

// nodeConn is a connection to the endpoint, which can be slow to read, and can lose what has not been read.
type nodeConn struct {
	net.Conn
	scene *scene
}

func (c nodeConn) Read(into []byte) (int, error) {
	const byteTime = 30 * time.Microsecond
	n, err := c.Conn.Read(into[:min(len(into), 2<<10)])
	if c.scene.slow.Load() {
		// A reset ends the wait. gRPC spins between a failed write and the failed read, and the simulated clock would stand still.
		select {
		case <-time.After(time.Duration(n) * byteTime):
		case <-c.scene.reset:
		}
	}
	select {
	case <-c.scene.reset:
		return 0, syscall.ECONNRESET
	default:
		return n, err
	}
}

// connect opens every way, and sees that each works.
func (s *scene) connect() []outcome {
	proxy := s.StartProxyOf(proxyHost, router.Config{Endpoints: []string{endpoint}, Plaintext: true, Dial: s.dialFrom(proxyHost)})
	s.addWays("", false, s.dialFrom(testcluster.ClientHost))
	s.addWays(" through the proxy", true, func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != endpoint {
			return nil, errors.New("no route to host")
		}
		return proxy.Dial(ctx, addr)
	})
	time.Sleep(3 * time.Second)
	return s.expect(sameEverywhere, func(c call, _ way) []codes.Code { return s.sound(c) })
}

func (s *scene) addWays(suffix string, routed bool, dial dialer) {
	toEndpoint := func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx, endpoint) }
	s.ways = append(s.ways, way{"gRPC" + suffix, routed, false, overGRPC(testcluster.Connect(s, endpoint, appKey, grpc.WithContextDialer(toEndpoint)).Conn)})
	for name, http2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return toEndpoint(ctx, addr) }}
		transport.Protocols.SetHTTP1(!http2)
		transport.Protocols.SetUnencryptedHTTP2(http2)
		s.Cleanup(transport.CloseIdleConnections)
		s.ways = append(s.ways, way{name + suffix, routed, false, overHTTP(transport, appKey)})
	}
	c := must.Get(client.New(client.Config{Endpoints: []string{endpoint}, Key: appKey, Plaintext: true, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}}))
	s.Cleanup(c.Close)
	for name, carry := range map[string]carrier{
		"stubs on the Go client": overGRPC(c), "the Go client": byMethods(c, false), "the Go client, fully consistent,": byMethods(c, true), "a session": inSession(c),
	} {
		s.ways = append(s.ways, way{name + suffix, true, true, carry})
	}
}

// sound returns the code that a call has on a sound cluster, and some others.
func (s *scene) sound(c call, or ...codes.Code) []codes.Code {
	if s.revoked {
		return append(or, c.after)
	}
	return append(or, c.before)
}

func (s *scene) fill(request string) string {
	id, schema := fmt.Sprintf("%08x%024x", s.ids.Add(1), 1), oldSchema
	if s.revoked {
		schema = newSchema
	}
	row, escaped := tuple.MustParse("scratch:"+id+"#holder@user:eve"), func(text string) string { return strings.Trim(strconv.Quote(text), `"`) }
	small := must.Get((&v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{must.Get(wire.Relationship(row))}}).MarshalVT())
	return strings.NewReplacer("$TOKEN", s.token, "$ID", id, "$SCHEMA_AFTER", escaped(newSchema), "$SCHEMA", escaped(schema),
		"$ROW", string(tuple.AppendTuple(nil, row)), "$SMALL", base64.StdEncoding.EncodeToString(small)).Replace(request)
}

// outcome is how a call through a way ended.
type outcome struct {
	call
	way    way
	answer string
	err    error
}

func (o outcome) String() string {
	return fmt.Sprintf("%s%s by %s", o.name, map[bool]string{true: ", assuming,"}[o.assuming], o.way.name)
}

// run makes every call through every way at once.
func (s *scene) run() (outcomes []outcome) {
	var mu sync.Mutex
	var running sync.WaitGroup
	for _, c := range allCalls(s.T) {
		for _, w := range s.ways {
			running.Go(func() {
				ctx, cancel := context.WithTimeout(s.Context(), s.timeout)
				defer cancel()
				if c.assuming {
					ctx = metadata.AppendToOutgoingContext(ctx, wire.AssumeHeader, testcluster.Assumed(assumed))
				}
				if !s.notAfter.IsZero() {
					ctx = metadata.AppendToOutgoingContext(ctx, wire.NotAfterHeader, strconv.FormatInt(s.notAfter.UnixMicro(), 10))
				}
				filled := c
				filled.request = s.fill(c.request)
				if answer, err := w.carry(ctx, filled, s.token); !errors.Is(err, errNotServed) {
					mu.Lock()
					defer mu.Unlock()
					outcomes = append(outcomes, outcome{c, w, answer, err})
				}
			})
		}
	}
	running.Wait()
	slices.SortFunc(outcomes, func(a, b outcome) int { return strings.Compare(a.String(), b.String()) })
	return outcomes
}

// Whether all the ways must give a call one code. They need not if the fault is in a race with the calls.
const sameEverywhere, mayDiffer = true, false

// expect runs the calls. Each must end with one of the codes that are wanted of it, and no answer may be out of date.
func (s *scene) expect(same bool, want func(call, way) []codes.Code) []outcome {
	s.Helper()
	outcomes, seen := s.run(), map[string]map[codes.Code]string{}
	for _, o := range outcomes {
		code, wanted := status.Code(o.err), want(o.call, o.way)
		switch shows := o.shows != "" && strings.Contains(o.answer, o.shows); {
		case !slices.Contains(wanted, code):
			s.Errorf("%v gave %v; want %v", o, o.err, wanted)
		case shows && s.revoked, !shows && !s.revoked && o.shows != "" && o.err == nil:
			s.Errorf("%v gave the wrong answer %.300s", o, o.answer)
		}
		if seen[o.name] == nil {
			seen[o.name] = map[codes.Code]string{}
		}
		seen[o.name][code] = o.way.name
	}
	for _, name := range slices.Sorted(maps.Keys(seen)) {
		if same && len(seen[name]) > 1 {
			s.Errorf("%s has different codes: %v", name, seen[name])
		}
	}
	return outcomes
}
