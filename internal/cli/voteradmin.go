package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/log/voter"
)

// adminCommand makes a command that operates a running log. It gets the voters that the flags list.
func adminCommand(cmd *cobra.Command, run func(ctx context.Context, admin voter.Admin, listed []voter.Member, args []string) (string, error)) *cobra.Command {
	var f memberFlags
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := f.cluster()
		if err != nil {
			return err
		}
		endpoint, err := f.operate(cmd, file)
		if err != nil {
			return err
		}
		defer endpoint.Close()
		admin, listed := voter.Admin{Endpoint: endpoint}, votersOf(file)
		for _, m := range listed {
			admin.Addrs = append(admin.Addrs, m.Addr)
		}
		admin.Waiting = func(obstacle string) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Waiting: %s. If that lasts, see `pemba status`.\n", obstacle)
		}
		outcome, err := run(cmd.Context(), admin, listed, args)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), outcome)
		}
		return err
	}
	f.registerCluster(cmd)
	return cmd
}

func newVoterAddCommand() *cobra.Command {
	var replace string
	cmd := adminCommand(&cobra.Command{
		Use:   "add NAME",
		Short: "Make a running voter a member of the log, perhaps in place of another",
		Long: "Make a running voter a member of the log. List it in the config file and start it first. The command waits until it\n" +
			"has caught up and votes, and the voter that it replaces, alive or not, has left. Writes go on throughout.\n\n" +
			"A voter that keeps the name of a lost one does not need this command: start it with an empty disk.",
		Example: "  pemba voter add north-log --replace west-log --config cluster.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, admin voter.Admin, listed []voter.Member, args []string) (string, error) {
		i := slices.IndexFunc(listed, func(m voter.Member) bool { return m.Name == args[0] })
		if i < 0 {
			return "", fmt.Errorf("%s is not among the voters that are listed: add it to them, and start it", args[0])
		}
		if replace == args[0] {
			return "", errors.New("a voter that keeps its name only needs to be started, even with an empty disk")
		}
		return args[0] + " is a member of the log.", admin.ChangeMembers(ctx, voter.MemberChange{Add: &listed[i], Remove: replace})
	})
	cmd.Flags().StringVar(&replace, "replace", "", "`NAME` of the voter that is to leave")
	return cmd
}

func newVoterRemoveCommand() *cobra.Command {
	return adminCommand(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a voter, alive or not, from the log",
		Example: "  pemba voter remove west-log --config cluster.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, admin voter.Admin, _ []voter.Member, args []string) (string, error) {
		return args[0] + " has left the log, and can be stopped.", admin.ChangeMembers(ctx, voter.MemberChange{Remove: args[0]})
	})
}

func newVoterSkipCopyCommand() *cobra.Command {
	return adminCommand(&cobra.Command{
		Use:   "skip-copy NAME",
		Short: "Let a voter go on without the audit trail or idempotency keys that it cannot copy",
		Long: "A new or emptied voter copies the idempotency keys and the audit trail from the others, and a change of the voters waits\n" +
			"for that. Run this if `pemba status` says that a copy keeps failing, and you cannot mend the cause. No relationship is lost.\n" +
			"Without the trail, older changes cannot be listed or undone. Without the keys, a retry may be applied twice.",
		Example: "  pemba voter skip-copy north-log --config cluster.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, admin voter.Admin, _ []voter.Member, args []string) (string, error) {
		return admin.SkipCopy(ctx, args[0])
	})
}

func newVoterOverrideCommand() *cobra.Command {
	var acceptLoss, newCluster bool
	cmd := adminCommand(&cobra.Command{
		Use:   "override",
		Short: "Start the log although too few voters are left to vouch for those that restarted",
		Long: "After a reboot, a voter cannot tell whether its disk is an old copy, so it waits for enough others to vouch for it:\n" +
			"both of the others among three voters, and at least three of the other four among five.\n" +
			"One fewer is enough while a silent voter is demoted.\n" +
			"This command lets any majority go on instead. It can lose writes if one of their disks was restored from a copy,\n" +
			"or if a process that one of them has replaced still runs. It first waits until no stopped or paused one can go on.",
		Example: "  pemba voter override --config cluster.yaml",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, admin voter.Admin, _ []voter.Member, _ []string) (string, error) {
		if newCluster {
			leader, err := admin.Found(ctx)
			return fmt.Sprintf("A new log runs, led by %s.", leader.Name), err
		}
		leader, err := admin.Override(ctx, acceptLoss)
		outcome := fmt.Sprintf("The log runs, led by %s.", leader.Name)
		if acceptLoss {
			outcome += " Never start the lost voters on their old data. Restart every node: one that holds a write which the log has lost will say so, and must be emptied.\n" + promoteAdvice("--endpoint NODE")
		}
		return outcome, err
	})
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "go on even though most voters have lost their data, and perhaps the newest writes")
	cmd.Flags().BoolVar(&newCluster, "new-cluster", false, "found an empty cluster, at a first start for which some voters are missing")
	cmd.MarkFlagsMutuallyExclusive("accept-loss", "new-cluster")
	return cmd
}
