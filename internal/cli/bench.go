package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/bench"
	"quillhouse.example/pemba/internal/lab/bench/driver"
	"quillhouse.example/pemba/internal/lab/bench/noop"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
)

func newBenchCommand() *cobra.Command {
	var f benchFlags
	var top bool
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Load, drive and verify a workload on any authzed.api.v1 server",
		Long: "Bench loads a generated data set, unless the state directory says that it is loaded. It then sends checks and\n" +
			"writes at a fixed rate, prints their latencies, and verifies the answers against the reference evaluator.\n" +
			"It fails if a promise was broken. Use a server that holds nothing else.",
		Example: "  pemba bench --key KEY --endpoint 127.0.0.1:50051\n" +
			"  pemba bench --key KEY --cluster DIR --tuples 10000000 --rate 20000 --scenario deep,hot-folder\n" +
			"  pemba bench --key KEY --cluster DIR --check-region us-east --top",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.withSession(cmd, func(s *bench.Session) error { return f.measure(cmd, s, top) })
		},
	}
	f.registerTarget(cmd)
	f.registerData(cmd)
	f.registerLoad(cmd)
	f.registerTraffic(cmd)
	f.registerOutput(cmd)
	cmd.Flags().IntSliceVar(&f.pids, "pid", nil, "server processes whose CPU time to count, with their descendants (default: those of --cluster)")
	cmd.Flags().IntVar(&f.processes, "processes", 0, "send the traffic from this many processes of one thread, which costs less; a multiple of the regions that get checks")
	cmd.Flags().Float64Var(&f.syncRate, "sync-rate", 0, "updates a second of a directory sync, which adds new groups of 100 users during the measured seconds")
	cmd.Flags().BoolVar(&top, "top", false, "search from --rate for the highest rate that holds p99 <= 10 ms")
	cmd.Flags().DurationVar(&f.patience, "patience", bench.DefaultPatience, "how long the verifier waits for the server after the run, before it reports the run as unverified")
	f.registerStart(cmd)
	cmd.MarkFlagsMutuallyExclusive("top", "start")
	cmd.AddCommand(newBenchLoadCommand(), newBenchRunCommand(), newBenchMergeCommand(), newBenchCPUCommand(), newBenchNoopCommand(), newBenchLagCommand())
	cmd.AddCommand(newBenchOnboardCommand(), newBenchEchoCommand(), newBenchFloorCommand())
	return cmd
}

// measure loads what is missing, then makes one run or searches for the top rate.
func (f *benchFlags) measure(cmd *cobra.Command, s *bench.Session, top bool) (err error) {
	ctx, config := cmd.Context(), f.config(f.rate)
	if err := config.Check(); err != nil {
		return err
	}
	if config.Start, err = f.startTime(); err != nil {
		return err
	}
	if f.sample > 0 {
		if err := s.Load(ctx, f.scenarios, f.part, f.streams); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, f.lag(context.WithoutCancel(ctx), cmd, 0)) }()
	if err := f.lag(ctx, cmd, enemyLag); err != nil {
		return err
	}
	if f.processes != 0 {
		if s.Child, err = f.childCommand(cmd); err != nil {
			return err
		}
	}
	s.Patience = f.patience
	var r *report.Report
	if top {
		if f.brief {
			s.Progress = io.Discard
		}
		r, err = s.Top(ctx, f.rate, f.config)
	} else {
		r, err = s.Run(ctx, config)
	}
	if err != nil {
		return err
	}
	return f.print(cmd, r)
}

func newBenchLoadCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Load a data set, or one machine's part of it",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.withSession(cmd, func(s *bench.Session) error {
				return s.Load(cmd.Context(), f.scenarios, f.part, f.streams)
			})
		},
	}
	f.registerTarget(cmd)
	f.registerData(cmd)
	f.registerLoad(cmd)
	cmd.Flags().Var(&f.part, "part", "this machine's part, such as 2/8")
	return cmd
}

func newBenchRunCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "run --record FILE",
		Short: "Send one machine's part of the traffic to a loaded server, and keep a record for merge",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.withSession(cmd, func(s *bench.Session) error {
				ctx, cancel := context.WithCancel(cmd.Context())
				defer cancel()
				config := f.config(f.rate)
				var err error
				if f.child {
					config.Journal = withoutBlocking(os.Stdout)
					config.Ready = func() (time.Time, error) { return bench.Ready(cmd.InOrStdin(), cmd.OutOrStdout(), cancel) }
				} else if config.Start, err = f.startTime(); err != nil {
					return err
				}
				result, err := driver.Run(ctx, s.World, s.Target, config)
				if result == nil {
					return err
				}
				if !f.child {
					fmt.Fprintln(cmd.OutOrStdout(), report.New(result.Measurement, nil).Line())
				}
				return errors.Join(err, result.Save(f.record))
			})
		},
	}
	f.registerTarget(cmd)
	f.registerData(cmd)
	f.registerTraffic(cmd)
	cmd.Flags().Var(&f.part, "part", "this machine's part, such as 2/8; rates are those of all parts together")
	cmd.Flags().BoolVar(&f.child, "child", false, "this is one of the --processes of another pemba bench")
	cobra.CheckErr(cmd.Flags().MarkHidden("child"))
	f.registerRecord(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("record"))
	return cmd
}

func newBenchMergeCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "merge RECORD...",
		Short: "Add up and verify the records of one run",
		Long: "Merge verifies a run against the state that earlier runs left, so merge every run, in order.\n" +
			"If one was left out, name the server too: its writes are then read through Watch.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if f.cluster != "" || len(f.endpoints) > 0 {
				if err := f.open(); err != nil {
					return err
				}
				defer f.target.Close()
			}
			r, err := bench.Merge(cmd.Context(), f.stateDir(), f.target, paths)
			if err != nil {
				return err
			}
			return f.print(cmd, r)
		},
	}
	f.registerTarget(cmd)
	f.registerState(cmd)
	f.registerOutput(cmd)
	return cmd
}

func newBenchCPUCommand() *cobra.Command {
	var f benchFlags
	var role string
	cmd := &cobra.Command{
		Use:   "cpu --start SECONDS --record FILE",
		Short: "Record a server machine's CPU time during a run, for merge",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !slices.Contains([]string{report.RoleNode, report.RoleOther}, role) {
				return fmt.Errorf("--role is %s or %s", report.RoleNode, report.RoleOther)
			}
			result, err := bench.MachineCPU(cmd.Context(), time.Unix(f.start, 0).Add(f.warmup), f.measured(), role)
			if err != nil {
				return err
			}
			return result.Save(f.record)
		},
	}
	f.registerTimes(cmd)
	f.registerRecord(cmd)
	cmd.Flags().StringVar(&role, "role", report.RoleNode, "node, or other for a machine that answers no checks")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("record"), cmd.MarkFlagRequired("start")))
	return cmd
}

func newBenchOnboardCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "onboard --start SECONDS --record FILE",
		Short: "Make the onboarding scenario's imports during a run on several machines, and keep a record for merge",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.withSession(cmd, func(s *bench.Session) error {
				result, err := s.Onboard(cmd.Context(), time.Unix(f.start, 0), f.warmup+f.measured())
				if err != nil {
					return err
				}
				return result.Save(f.record)
			})
		},
	}
	f.registerTarget(cmd)
	f.registerData(cmd)
	f.registerTimes(cmd)
	f.registerRecord(cmd)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("record"), cmd.MarkFlagRequired("start")))
	return cmd
}

func newBenchNoopCommand() *cobra.Command {
	var address string
	cmd := &cobra.Command{
		Use:   "noop",
		Short: "Serve checks without doing any work, as a limit to compare with",
		Long:  "Noop allows every check, in plaintext, whatever the key. Drive it with `pemba bench --sample 0`.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			server := noop.NewServer()
			defer context.AfterFunc(cmd.Context(), server.Stop)()
			return server.Serve(listener)
		},
	}
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:50059", "`HOST:PORT` to serve on")
	return cmd
}

func (f *benchFlags) registerTraffic(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Float64Var(&f.rate, "rate", 5_000, "checks a second")
	flags.Float64Var(&f.flood, "flood", 0, "send this `RATE` of checks during the warm-up, and report how soon p99 recovers")
	flags.Float64Var(&f.writeRate, "write-rate", -1, "ordinary writes a second; if negative, one for every 100 checks, or 20,000 in the heavy-writes scenario")
	flags.BoolVar(&f.unkeyed, "unkeyed", false, "send writes without idempotency keys, which the Go client never does")
	flags.BoolVar(&f.listSlow, "list-slow", false, "list in the JSON report when the checks that took over 10 ms were due, for tools/stalls")
	flags.Float64Var(&f.lookupRate, "lookup-rate", -1, "lookups a second beside the checks; if negative, 2 in the bindings workload and none in others")
	flags.StringSliceVar(&f.checkRegions, "check-region", nil, "send checks only to these `REGIONS`; writes go to all")
	flags.StringSliceVar(&f.proxyAddrs, "proxy", nil, "send the checks through a pemba proxy on this machine, at `[REGION=]HOST:PORT`; writes go to the nodes")
	flags.StringVar(&f.client, "client", "", "one of "+strings.Join(driver.Clients(), ", ")+" (default: lean, or grpc-go with TLS)")
	flags.DurationVar(&f.gather, "gather", 0, "hold checks for this long, which counts as latency, and send them together on one connection")
	flags.BoolVar(&f.failover, "failover", false, "follow the nodes' health: use those that serve, and other regions' if none does")
	flags.BoolVar(&f.retry, "retry", false, "try a check that is refused as UNAVAILABLE on another node, and report that beside the failure")
	flags.IntVar(&f.connections, "connections", 0, "connections to each node (default 4), or stream clients for each region (default: as few as can send the rate)")
	flags.IntVar(&f.bulk, "bulk", 0, "send this many checks in each CheckBulkPermissions call")
	flags.Float64Var(&f.consistent, "consistent", 0, "`SHARE` of checks that are fully consistent")
	flags.DurationVar(&f.timeout, "timeout", 3*time.Second, "deadline of each check")
	flags.IntVar(&f.sample, "sample", 150_000, "answers to verify; 0 neither loads nor verifies")
	f.registerTimes(cmd)
}

// registerRecord adds the flags of a command that is one machine's part of a run.
func (f *benchFlags) registerRecord(cmd *cobra.Command) {
	f.registerStart(cmd)
	cmd.Flags().StringVar(&f.record, "record", "", "`FILE` to write, for merge")
}

func (f *benchFlags) registerStart(cmd *cobra.Command) {
	cmd.Flags().Int64Var(&f.start, "start", 0, "when the warm-up begins, in Unix `SECONDS`")
}

// startTime is zero if the run may begin at once.
func (f *benchFlags) startTime() (start time.Time, _ error) {
	switch {
	case f.start != 0:
		return time.Unix(f.start, 0), nil
	case f.part.Of > 1:
		return start, errors.New("a run in several parts needs a common --start")
	}
	return start, nil
}

func (f *benchFlags) registerTimes(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&f.warmup, "warmup", 5*time.Second, "time before measuring starts; none in the cold scenario")
	cmd.Flags().DurationVar(&f.duration, "duration", 0, "time to measure (default 15s, or 10m in the heavy-writes scenario)")
}

func (f *benchFlags) measured() time.Duration {
	if slices.Contains(f.scenarios, workload.HeavyWrites) {
		return cmp.Or(f.duration, 10*time.Minute)
	}
	return cmp.Or(f.duration, 15*time.Second)
}

// config returns the description of a new run at the given rate.
func (f *benchFlags) config(rate float64) driver.Config {
	c := driver.Config{
		Settings: report.Settings{
			Scenarios: f.scenarios, Client: f.client, Bulk: f.bulk, Connections: f.connections, Gather: f.gather, Rate: rate, WriteRate: f.writeRate,
			Warmup: int(f.warmup / time.Second), Seconds: int(f.measured() / time.Second), Generators: cmp.Or(f.processes, f.part.Of),
			Flood: f.flood, Failover: f.failover, Retry: f.retry, Unkeyed: f.unkeyed, ListSlow: f.listSlow, LookupRate: max(0, f.lookupRate),
			SyncRate: f.syncRate,
		},
		Part: f.part.Index, CheckRegions: f.checkRegions, Proxies: f.proxies, Consistent: f.consistent, Timeout: f.timeout,
		Sample: f.sample, TrafficSeed: rand.Uint64(), Servers: f.servers,
		Measuring: func(begun bool) { signalProfiles(f.profiled, begun) },
	}
	c.LeanWrites = c.Client != driver.Standard && !slices.ContainsFunc(f.target.Nodes, func(n *target.Node) bool { return n.TLS != nil })
	if c.Connections == 0 {
		c.Connections = c.UsualConnections(f.target)
	}
	if c.WriteRate < 0 && slices.Contains(c.Scenarios, workload.HeavyWrites) {
		c.WriteRate = 20_000
	} else if c.WriteRate < 0 {
		c.WriteRate = rate / 100
	}
	if f.lookupRate < 0 && f.spec.Workload == "bindings" {
		c.LookupRate = 2
	}
	if slices.Contains(c.Scenarios, workload.Cold) {
		c.Warmup = 0
	}
	return c
}
