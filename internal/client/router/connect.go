package router

import (
	"cmp"
	"context"
	"math"
	"net"
	"net/netip"
	"slices"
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

	"quillhouse.example/pemba/internal/client/outcome"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/platform/rawconn"
	"quillhouse.example/pemba/internal/protocol/checkstream"
)

const (
	greetTimeout = 5 * time.Second
	// A connection that is silent for deadTime is pinged, and closed after as long again. That is what ends
	// the standard streams of a node that has frozen, which a short stall must not.
	deadTime = 10 * time.Second
	// A node may have been frozen, clock and all, for as long as the client has had no link to it. So it must catch up with
	// the log before it greets. Only in a client's first startTime is it spared that trip, if it greets within as long again.
	startTime = time.Second
)

// WindowBytes is the most that gRPC holds of a stream's replies which have not been read.
const WindowBytes = 1 << 20

// greeting is what a node says of itself as a link begins.
type greeting struct {
	cluster, history, secret string
	stopping, level2         bool
	// These are as checkstream.TimeoutsHeader and CancellationsHeader say.
	takesTimeouts, takesCancellations bool
	// idSince and head are tokens, and relation is the verdict on the client's position.
	identity      succession.Identity
	idSince, head string
	relation      succession.Relation
	// awaitsPromotion is false from a node of version 7 too, which does not tell.
	awaitsPromotion, tellsOfPromotion bool
	// hasher gives IDs whose slots are the cluster's. If it is nil, routingRefusal may say why.
	hasher         *ident.Cluster
	routingRefusal string
	// clock is what the node's own showed before the time greeted.
	clock checkstream.Clock
	// logTime is what the log's clock showed at about the time greeted. It is zero if the node did not say.
	logTime tuple.Time
	greeted time.Time
	// took bounds how old the clock's reading was by then.
	took time.Duration
}

func (g *greeting) headRevision() tuple.Revision { return token.RevisionOf(g.head) }

// clockAt returns the least that the node's clock should show at a time.
func (g *greeting) clockAt(now time.Time) checkstream.Clock { return g.clock.Add(now.Sub(g.greeted)) }

// connect returns a link that has been greeted. Each has a new connection, so that a balancer chooses afresh.
func (n *node) connect(ctx context.Context, via string) (*link, error) {
	r, l := n.router, newLink(n)
	key, options := newLinkKey(n)
	l.key = grpc.PerRPCCredentials(key)
	var err error
	if l.conn, err = r.group.dial(n.addr, via, &l.received, options...); err != nil {
		l.sever(err)
		return nil, err
	}
	r.running.Go(func() {
		<-l.life.Done()
		_ = l.conn.Close()
		r.group.forget(l)
	})
	defer time.AfterFunc(greetTimeout, func() { l.sever(errStalled) }).Stop()
	defer context.AfterFunc(ctx, func() { l.sever(errReplaced) })()
	start := time.Now()
	stream, err := l.greet()
	if err != nil {
		l.sever(err)
		return nil, context.Cause(l.life)
	}
	l.took = l.greeted.Sub(start)
	l.measure(l.took)
	r.outage.addLinks(1, l.greeted)
	r.running.Go(func() { l.keepSending(stream) })
	r.running.Go(func() { l.keepReceiving(stream) })
	r.running.Go(l.awaitGoAway)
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
	r := l.node.router
	if err := l.node.challenge(l.askHealth); err != nil {
		return nil, err
	}
	starting := time.Since(r.group.started) < startTime
	l.asked = r.group.position()
	stream, err := l.conn.NewStream(metadata.NewOutgoingContext(l.ctx, r.group.offer(l.asked, !starting)), streamDesc, checkstream.Method, l.key)
	if err != nil {
		return nil, err
	}
	message, err := receive(stream)
	switch {
	case err != nil:
		return nil, err
	case message.Directory == nil:
		return nil, checkstream.ErrMalformed
	case starting && time.Since(r.group.started) > 2*startTime:
		return nil, errStalled
	}
	header, err := stream.Header()
	if err != nil {
		return nil, err
	}
	if l.greeting = greetingOf(header, message.Directory.Cluster); l.identity.ID == "" {
		return nil, errTooOld
	}
	if err := l.survey(); err != nil {
		return nil, err
	}
	l.web = newWebConn(l.life, l.node, l.history)
	return stream, r.learn(l, message.Directory)
}

func (g *Group) position() checkstream.Position {
	g.mu.Lock()
	defer g.mu.Unlock()
	return checkstream.Position{History: g.directory.history, Token: g.directory.newest.get(), IDSince: g.directory.idSince}
}

// offer returns the headers with which a stream is opened.
func (g *Group) offer(from checkstream.Position, catchUp bool) metadata.MD {
	md := metadata.Pairs(checkstream.StoppingHeader, "1", checkstream.LevelHeader, "2", checkstream.PositionHeader, from.String())
	if catchUp {
		md.Set(checkstream.CatchUpHeader, "1")
	}
	if g.config.RoutingKey != "" {
		md.Set(checkstream.RoutingKeyHeader, g.config.RoutingKey)
	}
	return md
}

func greetingOf(header metadata.MD, cluster string) greeting {
	logTime, _ := strconv.ParseInt(valueOf(header, checkstream.TimeHeader), 10, 64)
	g := greeting{
		cluster: cluster, history: cmp.Or(valueOf(header, checkstream.HistoryHeader), checkstream.History(cluster, 0)),
		secret: valueOf(header, checkstream.SecretHeader), routingRefusal: valueOf(header, checkstream.RoutingRefusalHeader),
		stopping: valueOf(header, checkstream.StoppingHeader) != "", level2: valueOf(header, checkstream.LevelHeader) == "2",
		clock:   checkstream.ParseClock(valueOf(header, checkstream.ClockHeader)),
		logTime: tuple.Time(logTime), greeted: time.Now(), identity: succession.Identity{ID: succession.ID(valueOf(header, checkstream.IDHeader))},
		idSince: valueOf(header, checkstream.IDSinceHeader), takesTimeouts: valueOf(header, checkstream.TimeoutsHeader) != "",
		head: valueOf(header, checkstream.NewestHeader), relation: succession.Relation(valueOf(header, checkstream.RelationHeader)),
	}
	g.takesCancellations = valueOf(header, checkstream.CancellationsHeader) != ""
	awaits, err := strconv.ParseBool(valueOf(header, checkstream.AwaitsPromotionHeader))
	g.awaitsPromotion, g.tellsOfPromotion = awaits, err == nil
	for _, id := range strings.Fields(strings.ReplaceAll(valueOf(header, checkstream.ReplacesHeader), ",", " ")) { // A balancer may join them.
		g.identity.Replaces = append(g.identity.Replaces, succession.ID(id))
	}
	var hasher ident.Cluster
	if copy(hasher.HashKey[:], valueOf(header, checkstream.HashKeyHeader)) == len(hasher.HashKey) {
		g.hasher = &hasher
	}
	return g
}

func valueOf(header metadata.MD, name string) string { return strings.Join(header.Get(name), ",") }

// anyChallenge makes a node tell its history.
const anyChallenge = "history"

// askHealth makes a health check. It is made as a stream, so that the caller's unary interceptors see only the caller's own calls.
func (l *link) askHealth(challenge string) (metadata.MD, error) {
	ctx := metadata.AppendToOutgoingContext(l.ctx, checkstream.ChallengeHeader, challenge)
	stream, err := l.conn.NewStream(ctx, &grpc.StreamDesc{}, healthpb.Health_Check_FullMethodName)
	if err != nil {
		return nil, err
	}
	_ = stream.SendMsg(&healthpb.HealthCheckRequest{}) // RecvMsg has the cause of a failure.
	if err := stream.RecvMsg(new(healthpb.HealthCheckResponse)); err != nil {
		return nil, err
	}
	return stream.Header()
}

func (g *Group) isPlaintext(addr string) bool {
	return g.config.Plaintext || (g.config.TLS == nil && isLoopback(addr))
}

// verifies reports whether TLS vouches for whoever answers at an address.
func (g *Group) verifies(addr string) bool {
	return !g.isPlaintext(addr) && (g.config.TLS == nil || !g.config.TLS.InsecureSkipVerify)
}

// dial returns a connection to addr, by way of one of its addresses, that adds the bytes it receives to a count.
func (g *Group) dial(addr, via string, received *atomic.Int64, more ...grpc.DialOption) (*grpc.ClientConn, error) {
	transport := credentials.NewTLS(g.config.TLS)
	if g.isPlaintext(addr) {
		transport = insecure.NewCredentials()
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(countingTransport{transport, g, received}),
		grpc.WithStaticStreamWindowSize(WindowBytes), // A window that adapts costs a ping for every batch.
		grpc.WithStaticConnWindowSize(16 << 20),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)), // The node bounds its replies.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: deadTime, Timeout: deadTime}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minRedial, Multiplier: 2, Jitter: 0.2, MaxDelay: maxRedial},
			MinConnectTimeout: greetTimeout,
		}),
	}
	if via != addr && (g.config.TLS == nil || g.config.TLS.ServerName == "") { // A certificate is for the name.
		options = append(options, grpc.WithAuthority(addr))
	}
	if g.config.Dial != nil {
		options = append(options, grpc.WithContextDialer(g.config.Dial))
	}
	if g.isPlaintext(addr) { // A web proxy would see the key.
		options = append(options, grpc.WithNoProxy())
	}
	options = append(options, grpc.WithChainUnaryInterceptor(confirmUnary), grpc.WithChainStreamInterceptor(confirmStream))
	return grpc.NewClient("passthrough:///"+via, slices.Concat(options, more, g.config.DialOptions, outcome.DialOptions())...)
}

type countingTransport struct {
	credentials.TransportCredentials
	group    *Group
	received *atomic.Int64
}

func (t countingTransport) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		t.group.dialsTCP.Store(true)
		conn = rawconn.Wrap(tcp)
	}
	return t.TransportCredentials.ClientHandshake(ctx, authority, countingConn{conn, t.received})
}

func (t countingTransport) Clone() credentials.TransportCredentials {
	return countingTransport{t.TransportCredentials.Clone(), t.group, t.received}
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
	return host == "" || host == "localhost" || (err == nil && (ip.IsLoopback() || ip.IsUnspecified()))
}

// sameLoopback reports whether two addresses are one port of the machine that dials them.
func sameLoopback(a, b string) bool {
	_, portA, _ := net.SplitHostPort(a)
	_, portB, _ := net.SplitHostPort(b)
	return isLoopback(a) && isLoopback(b) && portA == portB
}
