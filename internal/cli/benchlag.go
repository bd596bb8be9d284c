package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/platform/config"
)

// enemyLag is how far one node of each region lags in the new-enemy scenario.
const enemyLag = 300 * time.Millisecond

func newBenchLagCommand() *cobra.Command {
	var path, name string
	var delay time.Duration
	cmd := &cobra.Command{
		Use:   "lag --config FILE --name NODE",
		Short: "Make one node lag behind the log, for the new-enemy scenario on separate machines",
		Long: "Lag serves the proxy that a node's config file names, on that node's machine. It delays everything that the\n" +
			"voters send to the node. The node's links to other nodes and to clients do not pass through it.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := config.Load(path)
			switch {
			case err != nil:
				return err
			case file.Proxy == "" || len(file.Voters) == 0:
				return fmt.Errorf("%s must list the voters, and have a line such as `proxy: 127.0.0.1:50058`", path)
			case delay < 0:
				return errors.New("--delay cannot be negative")
			}
			var voters []string
			for _, v := range file.Voters {
				voters = append(voters, v.Address)
			}
			listener, err := net.Listen("tcp", file.Proxy)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "delaying the log by %s for %s, at %s\n", delay, name, listener.Addr())
			return netem.Lagging(name, voters, delay).Serve(cmd.Context(), listener)
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the node's config `FILE`")
	cmd.Flags().StringVar(&name, "name", "", "the node's name")
	cmd.Flags().DurationVar(&delay, "delay", enemyLag, "how far the node lags")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("config"), cmd.MarkFlagRequired("name")))
	return cmd
}

// lag sets how far one node of each region lags behind the log, if the scenarios ask for such a node.
func (f *benchFlags) lag(ctx context.Context, cmd *cobra.Command, delay time.Duration) error {
	if !slices.Contains(f.scenarios, workload.NewEnemy) {
		return nil
	}
	if f.netem == "" {
		if delay > 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), "no node is made to lag: that needs --cluster, or `pemba bench lag` beside the node")
		}
		return nil
	}
	for _, region := range f.target.Regions() {
		nodes := f.target.In(region)
		if err := (netem.Control{Addr: f.netem, Key: f.target.Key}).Lag(ctx, nodes[len(nodes)-1].Name, delay); err != nil {
			return fmt.Errorf("set a node's lag: %w", err)
		}
	}
	return nil
}
