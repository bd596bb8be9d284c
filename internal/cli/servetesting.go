package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/scenario"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/server/teststores"
)

// testingGCPercent frees stopped nodes soon. Their memory has few pointers, so a collection costs little.
const testingGCPercent = 25

// testingPort is one of the four ports that SpiceDB's command has flags for. Here each serves both gRPC and HTTP.
type testingPort struct {
	name, address string
	enabled       bool
	tls           config.Clients
	listener      net.Listener
}

// fixedLimits are SpiceDB's flags for limits that Pemba does not let anybody change, with their values.
var fixedLimits = map[string]string{
	"write-relationships-max-updates-per-call": "1000", "update-relationships-max-preconditions-per-call": "1000",
	"max-read-relationships-limit": "1000", "max-delete-relationships-limit": "1000", "max-lookup-resources-limit": "1000",
	"max-bulk-export-relationships-limit": "10000", "max-caveat-context-size": "4096", "max-relationship-context-size": "25000",
	"grpc-network": "tcp", "readonly-grpc-network": "tcp",
}

// ignoredFlags are SpiceDB's flags that change no answer.
var ignoredFlags = []string{
	"grpc-max-conn-age", "grpc-max-workers", "readonly-grpc-max-conn-age", "readonly-grpc-max-workers", "grpc-shutdown-grace-period",
	"pprof-block-profile-rate", "pprof-mutex-profile-rate", "termination-log-path", "skip-release-check",
}

func newServeTestingCommand() *cobra.Command {
	var (
		c     = teststores.Config{Version: version}
		files []string
		log   logFlags
	)
	ports := []*testingPort{
		{name: "grpc", address: defaultEndpoint, enabled: true}, {name: "readonly-grpc", address: "127.0.0.1:50052", enabled: true},
		{name: "http", address: "127.0.0.1:8443"}, {name: "readonly-http", address: "127.0.0.1:8444"},
	}
	cmd := &cobra.Command{
		Use:   "serve-testing",
		Short: "Run a server for tests, which gives each bearer token its own store",
		Long: "Serve-testing takes any bearer token, and gives each a separate store in memory. A store is a real node.\n" +
			"Every port serves both gRPC and HTTP. The flags of `spicedb serve-testing` are accepted too.",
		Example: "  pemba serve-testing --listen 127.0.0.1:50051 --load-configs fixtures.yaml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if flags := cmd.Flags(); flags.Changed("listen") && !flags.Changed("readonly-grpc-addr") && !flags.Changed("readonly-grpc-enabled") {
				ports[1].enabled = false // So that many can run side by side.
			}
			ports = slices.DeleteFunc(ports, func(p *testingPort) bool { return !p.enabled })
			switch {
			case len(ports) == 0:
				return errors.New("every port is disabled")
			case c.DropAfter <= 0:
				return errors.New("--drop-after must be positive")
			}
			if err := loadSeeds(&c, files); err != nil {
				return err
			}
			return serveTesting(cmd.Context(), c, ports, log.logger(cmd))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&ports[0].address, "listen", ports[0].address, "`HOST:PORT` for clients; with this flag, no other port opens unless you ask for it")
	flags.StringSliceVar(&files, "load-configs", nil, "validation `FILES`, with whose schemas and relationships each store begins")
	flags.DurationVar(&c.DropAfter, "drop-after", time.Hour, "how long a store is kept after its last call")
	for _, p := range ports {
		flags.StringVar(&p.address, p.name+"-addr", p.address, "`HOST:PORT` of the "+p.name+" port")
		flags.BoolVar(&p.enabled, p.name+"-enabled", p.enabled, "open the "+p.name+" port")
		flags.StringVar(&p.tls.TLSCert, p.name+"-tls-cert-path", "", "PEM `FILE` of the "+p.name+" port's certificate")
		flags.StringVar(&p.tls.TLSKey, p.name+"-tls-key-path", "", "PEM `FILE` of its private key")
	}
	cmd.MarkFlagsMutuallyExclusive("listen", "grpc-addr")
	for name, fixed := range fixedLimits {
		flags.Func(name, "", func(value string) error {
			if value != fixed {
				return errors.New("in Pemba it is always " + fixed)
			}
			return nil
		})
		flags.Lookup(name).Hidden = true
	}
	for _, name := range ignoredFlags {
		flags.String(name, "", "")
		flags.Lookup(name).Hidden = true
	}
	flags.Lookup("skip-release-check").NoOptDefVal = "true"
	log.register(cmd)
	return cmd
}

// loadSeeds joins the files' schemas into one, and their relationships too. A file may leave the schema to another, or repeat it.
func loadSeeds(c *teststores.Config, paths []string) (err error) {
	var uses, declarations string // The `use` lines must come first.
	var rows []seedRow
	seen := map[string]bool{}
	for _, path := range paths {
		s, err := scenario.LoadPart(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		statements, err := s.Statements()
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for _, statement := range statements {
			text := strings.TrimSpace(statement.Text)
			if statement.IsUse() {
				text = statement.Name
			}
			switch {
			case seen[text]:
			case statement.IsUse():
				seen[text], uses = true, uses+text+"\n\n"
			default:
				seen[text], declarations = true, declarations+text+"\n\n"
			}
		}
		for _, u := range s.Updates() {
			rows = append(rows, seedRow{u, path})
		}
	}
	c.Schema = uses + declarations
	updates, err := joinRows(c.Schema, rows)
	if err == nil {
		c.Relationships, err = wire.Updates(updates)
	}
	return err
}

// seedRow is a relationship, and the file that has it.
type seedRow struct {
	tuple.Update
	path string
}

// joinRows leaves out repeats, and names the file of a row that the schema refuses.
func joinRows(schemaText string, rows []seedRow) (updates []tuple.Update, _ error) {
	compiled, err := schema.Compile(schemaText)
	if err != nil {
		return nil, fmt.Errorf("load the schema: %w", err)
	}
	seen := map[tuple.Key]seedRow{}
	for _, r := range rows {
		if err := compiled.CheckNewUpdate(r.Update); err != nil {
			return nil, fmt.Errorf("%s: relationship %s: %w", r.path, r.Key, err)
		}
		switch earlier, isRepeat := seen[r.Key]; {
		case !isRepeat:
			seen[r.Key], updates = r, append(updates, r.Update)
		case earlier.Payload != r.Payload:
			return nil, fmt.Errorf("%s: relationship %s has another caveat, context or expiry in %s", r.path, r.Key, earlier.path)
		}
	}
	return updates, nil
}

func serveTesting(ctx context.Context, c teststores.Config, ports []*testingPort, log *slog.Logger) (err error) {
	for _, p := range ports {
		p.tls.Plaintext = p.tls.TLSCert == "" // A token is no secret.
		if p.listener, err = node.Listen(p.address, p.tls, log); err != nil {
			return fmt.Errorf("the %s port: %w", p.name, err)
		}
		defer p.listener.Close()
	}
	c.Address, c.Logger = ports[0].listener.Addr().String(), slog.New(slog.DiscardHandler)
	if log.Enabled(ctx, slog.LevelDebug) { // Each node writes several lines at each start.
		c.Logger = log
	}
	debug.SetGCPercent(testingGCPercent)
	stores, err := teststores.New(c)
	if err != nil {
		return err
	}
	defer stores.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, p := range ports {
		server := stores.Port(strings.HasPrefix(p.name, "readonly"), node.TLSOf(p.listener))
		defer server.Stop(ctx)
		go func() { fail(server.Serve(p.listener)) }()
		log.Info("listening for clients", "port", p.name, "address", p.listener.Addr().String(), "tls", !p.tls.Plaintext)
	}
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
