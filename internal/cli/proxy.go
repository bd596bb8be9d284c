package cli

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/reserve"
	"quillhouse.example/pemba/internal/proxy"
	"quillhouse.example/pemba/internal/server/node"
)

const (
	// proxyMemoryBytes gives calls in progress a budget that holds the largest request.
	proxyMemoryBytes = 1 << 30
	// proxyProcessors is the most that it takes of an application's machine. A reserve does nothing with very many.
	proxyProcessors = 8
	// proxyGarbageBytes is how far the heap may grow between collections.
	proxyGarbageBytes = 128 << 20
)

func newProxyCommand() *cobra.Command {
	var (
		listen, probes, routingKey, cluster string
		endpoints                           []string
		nodes                               clientFlags
		own                                 config.Clients
		log                                 logFlags
	)
	cmd := &cobra.Command{
		Use:   "proxy --endpoint HOST:PORT,...",
		Short: "Serve the API on an application's machine, and gather its checks for the nodes",
		Long: "Proxy sends an application's checks to the nodes in batches, each to the node that owns its resource, and turns to\n" +
			"other nodes when one fails. It passes every call on under the caller's own key, and holds no data.",
		Example: "  pemba proxy --listen 127.0.0.1:50051 --endpoint pemba-1.internal:50051,pemba-2.internal:50051",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cmd.Flags().Changed("cluster") && cluster == "" {
				return errors.New("--cluster is empty; give the ID that `pemba status` shows, or leave the flag out")
			}
			c := proxy.Config{
				Nodes:       router.Config{Endpoints: endpoints, Cluster: cluster, Plaintext: nodes.plaintext, RoutingKey: routingKeyOr(routingKey)},
				MemoryBytes: proxyMemoryBytes, Logger: log.logger(cmd),
			}
			if nodes.tls || nodes.caFile != "" {
				if c.Nodes.TLS, err = nodes.tlsConfig(); err != nil {
					return err
				}
			}
			own.Plaintext = nodes.plaintext && own.TLSCert == ""
			return runProxy(cmd.Context(), c, listen, probes, own)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&listen, "listen", defaultEndpoint, "`HOST:PORT` for applications")
	flags.StringSliceVar(&endpoints, "endpoint", nil, "`HOST:PORT` of one or more nodes in this region, from which it learns the others")
	flags.StringVar(&routingKey, "routing-key", "", "key with route access, to know every resource's owner (default $"+routingKeyVariable+")")
	flags.StringVar(&cluster, "cluster", "", "`ID` of the cluster, as 'pemba status' shows it, so that the proxy starts with no other")
	flags.StringVar(&probes, "probes", "", "`HOST:PORT` at which to serve /healthz, /livez and /metrics as well, without TLS or a key")
	flags.StringVar(&own.TLSCert, "tls-cert", "", "PEM `FILE` of the certificate for applications, which may change while the proxy runs")
	flags.StringVar(&own.TLSKey, "tls-key", "", "PEM `FILE` of its private key")
	nodes.registerTLS(cmd)
	log.register(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("endpoint"))
	return cmd
}

func runProxy(ctx context.Context, c proxy.Config, listen, probes string, own config.Clients) error {
	listener, err := node.Listen(listen, own, c.Logger)
	if err != nil {
		return err
	}
	defer listener.Close()
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(proxyProcessors, runtime.GOMAXPROCS(0)))
	}
	processors, err := reserve.Open()
	if err != nil {
		return err
	}
	defer processors.Close()
	c.TLS, c.Reserve = node.TLSOf(listener), processors
	p, err := proxy.New(c)
	if err != nil {
		return err
	}
	go paceCollector(ctx, proxyGarbageBytes, 0, alwaysBusy)
	c.Logger.Info("listening for applications", "address", listener.Addr().String(), "tls", c.TLS != nil)
	failed := make(chan error, 2)
	if probes != "" {
		go func() { failed <- serveProbes(ctx, probes, p.Probes()) }()
	}
	go func() { failed <- p.Serve(listener) }()
	select {
	case err = <-failed:
	case <-ctx.Done():
		c.Logger.Info("stopping")
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	p.Stop(ctx)
	return err
}

func serveProbes(ctx context.Context, address string, handler http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	serve, stop := node.ProbeServer(listener, handler)
	defer context.AfterFunc(ctx, stop)()
	return serve()
}
