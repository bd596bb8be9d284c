package client

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"math"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/checkstream"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	greetTimeout = 5 * time.Second
	// A connection that is silent for deadTime is pinged, and closed after as long again. That is what ends
	// the standard streams of a node that has frozen, which a short stall must not.
	deadTime = 10 * time.Second
)

// greeting is what a node says of itself as a link begins.
type greeting struct {
	cluster, history, secret string
	stopping                 bool
	// logTime is what the log's clock showed at about the time greeted. It is zero if the node did not say.
	logTime tuple.Time
	greeted time.Time
}

// connect returns a link that has been greeted. Each has a new connection, so that a balancer chooses afresh.
func (n *node) connect(ctx context.Context) (*link, error) {
	c, l := n.client, newLink(n)
	var err error
	if l.conn, err = c.dial(n.addr, &l.received); err != nil {
		l.sever(err)
		return nil, err
	}
	c.running.Go(func() {
		<-l.life.Done()
		_ = l.conn.Close()
		c.forget(l)
	})
	defer time.AfterFunc(greetTimeout, func() { l.sever(errStalled) }).Stop()
	defer context.AfterFunc(ctx, func() { l.sever(errReplaced) })()
	start := time.Now()
	stream, err := l.greet()
	if err != nil {
		l.sever(err)
		return nil, context.Cause(l.life)
	}
	l.measure(time.Since(start))
	c.running.Go(func() { l.keepSending(stream) })
	c.running.Go(func() { l.keepReceiving(stream) })
	c.running.Go(l.awaitGoAway)
	return l, nil
}

// awaitGoAway acts on a node's request for a new connection. Unless it is stopping, it answers on the old one meanwhile.
func (l *link) awaitGoAway() {
	if !l.conn.WaitForStateChange(l.ctx, connectivity.Ready) {
		return
	}
	if l.stopping {
		l.cancel(fault.Unavailable("the node has stopped"))
	}
	pause.Wake(l.renew)
}

func (l *link) greet() (grpc.ClientStream, error) {
	c := l.node.client
	if !l.node.endpoint && !c.verifies(l.node.addr) {
		if err := l.challenge(); err != nil {
			return nil, err
		}
	}
	stream, err := l.conn.NewStream(metadata.AppendToOutgoingContext(l.ctx, checkstream.StoppingHeader, "1"), streamDesc, checkstream.Method, c.key())
	if err != nil {
		return nil, err
	}
	var message wrapperspb.BytesValue
	if err := stream.RecvMsg(&message); err != nil {
		return nil, err
	}
	if len(message.GetValue()) == 0 || message.GetValue()[0] != checkstream.DirectoryFollows {
		return nil, checkstream.ErrMalformed
	}
	said, err := checkstream.ReadDirectory(message.GetValue()[1:])
	if err != nil {
		return nil, err
	}
	header, err := stream.Header()
	if err != nil {
		return nil, err
	}
	logTime, _ := strconv.ParseInt(valueOf(header, checkstream.TimeHeader), 10, 64)
	l.greeting = greeting{
		cluster: said.Cluster, history: cmp.Or(valueOf(header, checkstream.HistoryHeader), checkstream.History(said.Cluster, 0)),
		secret: valueOf(header, checkstream.SecretHeader), stopping: valueOf(header, checkstream.StoppingHeader) != "",
		logTime: tuple.Time(logTime), greeted: time.Now(),
	}
	return stream, c.learn(l, said)
}

func valueOf(header metadata.MD, name string) string { return strings.Join(header.Get(name), ",") }

// challenge makes whoever is at an address that the caller never gave show that it is the cluster's node there,
// before it sees the key. From this machine, the address may well name something else.
func (l *link) challenge() error {
	c, challenge := l.node.client, rand.Text()
	header, err := l.askHealth(metadata.AppendToOutgoingContext(l.ctx, checkstream.ChallengeHeader, challenge))
	if err != nil {
		return fault.Unavailable("%v", err) // Its code is not the cluster's verdict on the key.
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	d, history := &c.directory, valueOf(header, checkstream.HistoryHeader)
	proof := checkstream.Proof(d.secret, challenge, history, l.node.addr)
	if d.secret == "" || !hmac.Equal([]byte(proof), []byte(valueOf(header, checkstream.ProofHeader))) || history != d.history && !l.node.admitted {
		return fault.Unavailable("it has not shown that it is this cluster's node, so it was not sent the key")
	}
	return nil
}

// askHealth returns the response headers of a health check. It is made as a stream, so that the caller's unary
// interceptors see only the caller's own calls.
func (l *link) askHealth(ctx context.Context) (metadata.MD, error) {
	stream, err := l.conn.NewStream(ctx, &grpc.StreamDesc{}, healthpb.Health_Check_FullMethodName)
	if err != nil {
		return nil, err
	}
	_ = stream.SendMsg(&healthpb.HealthCheckRequest{}) // RecvMsg has the cause of a failure.
	if err := stream.RecvMsg(&healthpb.HealthCheckResponse{}); err != nil {
		return nil, err
	}
	return stream.Header()
}

func (c *Client) key() grpc.CallOption { return grpc.PerRPCCredentials(wire.Bearer(c.config.Key)) }

func (c *Client) isPlaintext(addr string) bool {
	return c.config.Plaintext || c.config.TLS == nil && isLoopback(addr)
}

// verifies reports whether TLS vouches for whoever answers at an address.
func (c *Client) verifies(addr string) bool {
	return !c.isPlaintext(addr) && (c.config.TLS == nil || !c.config.TLS.InsecureSkipVerify)
}

// dial returns a connection that adds the bytes it receives to a count.
func (c *Client) dial(addr string, received *atomic.Int64) (*grpc.ClientConn, error) {
	transport := credentials.NewTLS(c.config.TLS)
	if c.isPlaintext(addr) {
		transport = insecure.NewCredentials()
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(countingTransport{transport, received}),
		grpc.WithStaticStreamWindowSize(1 << 20), // A window that adapts costs a ping for every batch.
		grpc.WithStaticConnWindowSize(16 << 20),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)), // The node bounds its replies.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: deadTime, Timeout: deadTime}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minRedial, Multiplier: 2, Jitter: 0.2, MaxDelay: maxRedial},
			MinConnectTimeout: greetTimeout,
		}),
	}
	return grpc.NewClient("passthrough:///"+addr, append(options, c.config.DialOptions...)...)
}

type countingTransport struct {
	credentials.TransportCredentials
	received *atomic.Int64
}

func (t countingTransport) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return t.TransportCredentials.ClientHandshake(ctx, authority, countingConn{conn, t.received})
}

func (t countingTransport) Clone() credentials.TransportCredentials {
	return countingTransport{t.TransportCredentials.Clone(), t.received}
}

type countingConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countingConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.received.Add(int64(n))
	return n, err
}

// isLoopback reports whether HOST:PORT can only name the machine that dials it.
func isLoopback(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	if err != nil {
		return false
	}
	ip, err := netip.ParseAddr(host)
	return host == "" || host == "localhost" || err == nil && (ip.IsLoopback() || ip.IsUnspecified())
}

// sameLoopback reports whether two addresses are one port of the machine that dials them.
func sameLoopback(a, b string) bool {
	_, portA, _ := net.SplitHostPort(a)
	_, portB, _ := net.SplitHostPort(b)
	return isLoopback(a) && isLoopback(b) && portA == portB
}
