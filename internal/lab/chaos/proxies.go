package chaos

import (
	"context"
	"io"
	"log/slog"
	"net"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/proxy"
)

// startProxies runs a proxy for each region in this process. Call stop even after an error.
func startProxies(ctx context.Context, cluster *target.Target, progress io.Writer) (_ *target.Target, stop func(), _ error) {
	var ends []func()
	stop = func() {
		for _, end := range ends {
			end()
		}
	}
	var proxies []*target.Node
	for _, region := range cluster.Regions() {
		name, first := region+"-proxy", cluster.In(region)[0]
		p, err := proxy.New(proxy.Config{
			Nodes: router.Config{Endpoints: []string{first.Addr}, RoutingKey: routingKey}, MemoryBytes: 1 << 30,
			Logger: slog.New(slog.NewTextHandler(progress, nil)).With("name", name),
		})
		if err != nil {
			return nil, stop, err
		}
		ends = append(ends, func() {
			ended, cancel := context.WithCancel(ctx)
			cancel()
			p.Stop(ended)
		})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, stop, err
		}
		go func() { _ = p.Serve(listener) }() // It fails only by being stopped.
		proxies = append(proxies, &target.Node{Name: name, Region: region, Addr: listener.Addr().String(), Options: first.Options})
	}
	t, err := target.Open(proxies, cluster.Key)
	if err == nil {
		ends = append(ends, t.Close)
	}
	return t, stop, err
}
