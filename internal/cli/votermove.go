package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/log/voter"
)

func newVoterMoveCommand() *cobra.Command {
	return adminCommand(&cobra.Command{
		Use:   "move",
		Short: "Start the log after most voters' disks were moved or copied to new addresses",
		Long: "A voter's disk is bound to the voter's address in the config file. If most voters are at new addresses, they may be\n" +
			"a copy of a cluster that still runs, so they wait for this command. They then go on at the new addresses, and never\n" +
			"call the old ones. Start all of them first. If fewer than half have moved, they rejoin with no command.",
		Example: "  pemba voter move --config cluster.yaml",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, admin voter.Admin, _ []voter.Member, _ []string) (string, error) {
		moved, err := admin.Move(ctx)
		if len(moved) == 0 {
			return "No voter that answers is waiting at a new address, so nothing was changed.", err
		}
		return fmt.Sprintf("The log runs, with new addresses for %s.\n%s", strings.Join(moved, ", "), promoteAdvice("--endpoint NODE")), err
	})
}

func newVoterRollbackCommand() *cobra.Command {
	return adminCommand(&cobra.Command{
		Use:   "rollback",
		Short: "Declare that every voter's disk has been put back from a copy",
		Long: "A voter that starts with a disk from after the copy could stop the others, since they cannot tell that its history\n" +
			"was discarded. After this command they refuse it if it has applied a later write, or if it would take another\n" +
			"process's place. If most folders are copies, the log waits for it. Run it once every voter has started. It changes no data,\n" +
			"but gives the cluster a new ID, so proxies and Go clients refuse the cluster until it is promoted.",
		Example: "  pemba voter rollback --config cluster.yaml",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, admin voter.Admin, _ []voter.Member, _ []string) (string, error) {
		return "The log now refuses any voter whose disk has a write from after the copy.\n" + promoteAdvice("--endpoint NODE"), admin.Rollback(ctx)
	})
}
