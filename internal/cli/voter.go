package cli

import (
	"errors"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/threads"
	"quillhouse.example/pemba/internal/server/node"
)

func newVoterCommand() *cobra.Command {
	var (
		member           memberFlags
		skewFile, probes string
	)
	cmd := &cobra.Command{
		Use:   "voter",
		Short: "Run one region's member of a cluster's log",
		Example: "  pemba voter --config cluster.yaml --name east-log\n" +
			"  pemba voter --region east --voters east=10.1.0.1:7000,west=10.2.0.1:7000,eu=10.3.0.1:7000 --credentials creds",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := member.cluster()
			if err != nil {
				return err
			}
			i := slices.IndexFunc(file.Voters, func(v config.Voter) bool {
				return v.Name == member.name || (member.name == "" && v.Region == member.region)
			})
			if i < 0 {
				return errors.New("--name or --region must pick one of the voters that are listed")
			}
			self := file.Voters[i]
			host, err := member.host(cmd, file, self.Name, self.Address)
			if err != nil {
				return err
			}
			settings := node.VoterConfig{Host: host, Name: self.Name, Voters: votersOf(file), History: time.Duration(file.History), Version: version}
			settings.LogTail, settings.DeadAfter = time.Duration(file.LogTail), time.Duration(file.DeadAfter)
			settings.VoterBytes = int(fitVoter(cmd.Context(), host.Logger))
			go paceCollector(cmd.Context(), int64(settings.VoterBytes), 0, alwaysBusy)
			if skewFile != "" {
				settings.Clock = local.SkewedClock(cmd.Context(), skewFile)
			}
			v, err := node.StartVoter(settings)
			if err != nil {
				return err
			}
			if probes != "" {
				listener, err := net.Listen("tcp", probes)
				if err != nil {
					return errors.Join(err, v.Close())
				}
				v.ServeProbes(listener)
			}
			go threads.Economize(cmd.Context())
			return runUntilStopped(cmd.Context(), v, host.Logger, func() {})
		},
	}
	member.register(cmd)
	cmd.Flags().StringVar(&probes, "probes", "", "`HOST:PORT` at which to serve /healthz and /livez, without TLS or a key")
	cmd.Flags().StringVar(&skewFile, local.SkewFlag, "", "for fault tests: `FILE` that says how wrong the wall clock is")
	cmd.Flag(local.SkewFlag).Hidden = true
	cmd.AddCommand(newVoterAddCommand(), newVoterRemoveCommand(), newVoterOverrideCommand())
	cmd.AddCommand(newVoterMoveCommand(), newVoterRollbackCommand(), newVoterSkipCopyCommand())
	return cmd
}
