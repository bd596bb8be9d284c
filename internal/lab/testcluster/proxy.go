package testcluster

import (
	"context"
	"net"
	"strings"
	"sync"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/proxy"
)

// Proxy is a running proxy. It stops when its test ends.
type Proxy struct {
	// Name is its host's on the cluster's Network, and API its address.
	Name, API string
	// Stop stops it sooner.
	Stop func()

	cluster *Cluster
}

// StartProxy starts a proxy that is told of one node. The routing key may be empty.
func (c *Cluster) StartProxy(name string, endpoint *Process, routingKey string) *Proxy {
	c.t.Helper()
	// An endpoint must have a port, which the addresses of a network in memory lack. HTTP adds this one to any other.
	const noPort = ":80"
	network, address := c.Network.Host(name), endpoint.API+noPort
	if c.options.Loopback {
		network, address = mesh.TCP{}, endpoint.API
	}
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		return network.Dial(ctx, strings.TrimSuffix(addr, noPort))
	}
	return c.StartProxyOf(name, router.Config{Endpoints: []string{address}, Plaintext: true, RoutingKey: routingKey, Dial: dial})
}

// StartProxyOf starts a proxy whose Dial may lead anywhere.
func (c *Cluster) StartProxyOf(name string, nodes router.Config) *Proxy {
	c.t.Helper()
	open, listen := c.Network.Host(name).Listen, name+"-api"
	if c.options.Loopback { // The port polls a plain socket itself, as it does in the program.
		open, listen = func(addr string) (net.Listener, error) { return net.Listen("tcp", addr) }, "127.0.0.1:0"
	}
	running, err := proxy.New(proxy.Config{Nodes: nodes, MemoryBytes: 1 << 30, Logger: c.logger.With("name", name)})
	if err != nil {
		c.t.Fatal(err)
	}
	stop := sync.OnceFunc(func() { running.Stop(c.t.Context()) })
	c.t.Cleanup(stop)
	listener, err := open(listen)
	if err != nil {
		c.t.Fatal(err)
	}
	go func() { _ = running.Serve(listener) }() // It fails only by being stopped.
	if c.options.Loopback {
		listen = listener.Addr().String()
	}
	return &Proxy{Name: name, API: listen, Stop: stop, cluster: c}
}

// Client returns a new client of the proxy, with the given key.
func (p *Proxy) Client(key string) *Client {
	return Connect(p.cluster.t, p.API, key, grpc.WithContextDialer(p.Dial))
}

// Dial connects to the proxy, as Process.Dial does to a node.
func (p *Proxy) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return p.cluster.dial(ctx, p.API)
}
