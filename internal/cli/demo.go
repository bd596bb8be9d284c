package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/demo"
	"quillhouse.example/pemba/internal/lab/local"
)

const afterDemo = `
The cluster has stopped and its data is gone. To go on, start one that stays:

  pemba local --key secret

and, in another terminal, use it with zed (https://github.com/authzed/zed) or any SpiceDB client:

  export ZED_ENDPOINT=127.0.0.1:%d ZED_TOKEN=secret ZED_INSECURE=true
  echo 'definition user {} definition doc { relation viewer: user }' > schema.zed
  zed schema write schema.zed
  zed relationship create doc:plan viewer user:ana
  zed permission check doc:plan viewer user:ana
`

func newDemoCommand() *cobra.Command {
	options := local.Options{}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start five regions on this machine, show a share and a revocation, and stop",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Dir, err = os.MkdirTemp("", "pemba-demo-"); err != nil {
				return err
			}
			defer os.RemoveAll(options.Dir)
			options.Logger = slog.New(slog.DiscardHandler)
			out := cmd.OutOrStdout()
			fmt.Fprintln(out, "Starting five regions, with 40 to 150 ms between them...")
			cluster, err := local.Start(cmd.Context(), options)
			if err != nil {
				return err
			}
			if err := errors.Join(demo.Run(cmd.Context(), cluster, out), cluster.Stop()); err != nil {
				return err
			}
			fmt.Fprintf(out, afterDemo, local.DefaultBasePort)
			return nil
		},
	}
	cmd.Flags().IntVar(&options.BasePort, "base-port", local.DefaultBasePort+1000, "first of the 1,000 loopback ports to use")
	return cmd
}
