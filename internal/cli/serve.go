package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/hugepage"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/decisions"
	"quillhouse.example/pemba/internal/server/node"
)

const (
	// defaultNotice is how long a node that was sent SIGTERM goes on answering, so that balancers see its health fail.
	defaultNotice = 2 * time.Second
	// drainTimeout is how long it then lets its calls finish.
	drainTimeout = 5 * time.Second
)

func newServeCommand() *cobra.Command {
	var (
		file         config.Cluster
		data, listen string
		log          logFlags
	)
	cmd := &cobra.Command{
		Use:     "serve",
		Short:   "Run a durable single node",
		Example: "  pemba serve --data pemba-data --key secret",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if data == "" {
				return errors.New(`--data is empty; to keep the data in the working directory, give "."`)
			}
			disk.KeepPrivate(filepath.Join(data, node.SingleVoter))
			disk.KeepPrivate(filepath.Join(data, node.SingleNode))
			logger := log.logger(cmd)
			host := node.Host{FS: disk.WaitForRoom(cmd.Context(), vfs.Default, logger), Dir: data, Logger: logger}
			return runNode(cmd.Context(), node.StartSingle, node.Config{Host: host}, listen, file)
		},
	}
	cmd.Flags().StringVar(&data, "data", "pemba-data", "`DIR` that holds the data")
	cmd.Flags().StringVar(&listen, "listen", defaultEndpoint, "`HOST:PORT` for clients")
	registerServingFlags(cmd, &file)
	log.register(cmd)
	return cmd
}

// registerServingFlags adds the flags of every command that serves clients.
func registerServingFlags(cmd *cobra.Command, file *config.Cluster) {
	flags := cmd.Flags()
	flags.StringVar(&file.Clients.Key, "key", "", "read-write key for clients (default $"+keyVariable+", unless there are --keys)")
	flags.StringVar(&file.Clients.Keys, "keys", "", "`FILE` of named keys, which may change while the node runs")
	flags.StringVar(&file.Clients.TLSCert, "tls-cert", "", "PEM `FILE` of the certificate for clients, which may change too")
	flags.StringVar(&file.Clients.TLSKey, "tls-key", "", "PEM `FILE` of its private key")
	flags.BoolVar(&file.Clients.Plaintext, "plaintext", false, "serve clients without TLS, even beyond loopback")
	flags.DurationVar((*time.Duration)(&file.Clients.StopNotice), "stop-notice", 0, "how long to fail health checks after SIGTERM, before stopping (default 2s)")
	flags.DurationVar((*time.Duration)(&file.Clients.SlowCheck), "slow-check", 0, "log the checks that take this long (default 100ms)")
	flags.Var(&file.Memory, "memory", "memory for caches, such as 8GiB (default half of the machine's, or all that fits in the container)")
	flags.StringVar(&file.DecisionLog.File, "decision-log", "", "`FILE` to which a line of JSON is added for each check and lookup")
	flags.StringVar(&file.DecisionLog.Bucket, "decision-log-bucket", "", "`s3://BUCKET/PREFIX` to which that file is moved each minute")
	flags.Var(&file.DecisionLog.Keep, "decision-log-keep", "disk space for that file and its rotated ones (default 1GiB)")
	flags.StringSliceVar(&file.DecisionLog.Keys, "decision-log-keys", nil, "log only the keys with these `NAMES`")
	flags.StringSliceVar(&file.DecisionLog.Types, "decision-log-types", nil, "log only these resource `TYPES`, such as doc,billing/*")
	flags.StringSliceVar(&file.DecisionLog.Outcomes, "decision-log-outcomes", nil, "log only these `OUTCOMES`: allowed, denied, conditional, listed or error")
	flags.BoolVar(&file.DecisionLog.Inputs, "decision-log-inputs", false, "log each request's context and assumed relationships too")
}

// runNode completes a node's config from the serving flags, and runs it until ctx ends or it fails.
func runNode(
	ctx context.Context, start func(node.Config) (*node.Node, error), c node.Config, listen string, file config.Cluster,
) (err error) {
	key := strings.TrimSpace(file.Clients.Key)
	// Beside a key file, the variable is the operator's own key for other commands, and must stay revocable.
	if key == "" && file.Clients.Keys == "" {
		if key = strings.TrimSpace(os.Getenv(keyVariable)); key == "" {
			return errors.New("clients need a key: pass --key or --keys, or set " + keyVariable)
		}
	}
	if c.Keys, err = auth.NewKeyring(key, file.Clients.Keys); err != nil {
		return err
	}
	if err := fitNode(ctx, &c, file.Memory); err != nil {
		return err
	}
	if file.DecisionLog.File != "" {
		if c.Decisions, err = decisions.Open(file.DecisionLog, cmp.Or(c.Self.Name, node.SingleNode), c.Dir, c.Logger); err != nil {
			return err
		}
		defer c.Decisions.Close()
	} else if !reflect.ValueOf(file.DecisionLog).IsZero() {
		return errors.New("the decision log has settings, but no file; give --decision-log FILE")
	}
	c.Version = version
	var stopTracing func()
	c.Tracer, stopTracing = startTracing(ctx, cmp.Or(c.Self.Name, listen), c.Logger)
	defer stopTracing()
	scheduler, err := pace.OpenScheduler()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, scheduler.Close()) }()
	c.Processors, c.Reserve, c.NotePacket = scheduler, scheduler.Reserve, scheduler.Reserve.NotePacket
	c.SlowCheck = time.Duration(file.Clients.SlowCheck)
	if c.Listener, err = node.Listen(listen, file.Clients, c.Logger); err != nil {
		return err
	}
	c.History, c.LogTail, c.DeadAfter = time.Duration(file.History), time.Duration(file.LogTail), time.Duration(file.DeadAfter)
	var governor atomic.Pointer[pace.Governor]
	busy := func() bool { return governor.Load() != nil && governor.Load().Busy() }
	go paceCollector(ctx, c.MemoryBytes, quietHeadroomBytes, busy)
	go hugepage.KeepCollapsing(ctx, busy)
	n, err := start(c)
	if err != nil {
		return err
	}
	governor.Store(n.Replica.Store().Governor())
	c.Logger.Info("listening for clients", "address", c.Listener.Addr().String(), "tls", file.Clients.TLSCert != "")
	return runUntilStopped(ctx, n, c.Logger, func() {
		n.API.Drain()
		time.Sleep(cmp.Or(time.Duration(file.Clients.StopNotice), defaultNotice))
	})
}

// service is a running node or voter.
type service interface {
	Done() <-chan struct{}
	Err() error
	Drain(context.Context)
	Close() error
}

// runUntilStopped waits for a failure, or for ctx to end and then for the service to drain. If SIGTERM ended it, notice is given first.
func runUntilStopped(ctx context.Context, s service, log *slog.Logger, giveNotice func()) error {
	select {
	case <-s.Done():
	case <-ctx.Done():
		if log.Info("stopping"); errors.Is(context.Cause(ctx), errTerminated) {
			giveNotice()
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
		defer cancel()
		s.Drain(ctx)
	}
	if errors.Is(s.Err(), controller.ErrLeft) {
		log.Info(s.Err().Error())
		return s.Close()
	}
	return cmp.Or(s.Err(), s.Close())
}
