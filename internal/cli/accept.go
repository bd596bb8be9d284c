package cli

import (
	"net/http"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/server/console"
)

// consoleCommand completes a command that a node carries out at a path of its console.
func consoleCommand(path string, cmd *cobra.Command) *cobra.Command {
	var client clientFlags
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		outcome, err := callConsole(cmd.Context(), &client, http.MethodPost, path, nil)
		if err == nil {
			_, err = cmd.OutOrStdout().Write(outcome)
		}
		return err
	}
	client.register(cmd)
	return cmd
}

func newAcceptClockCommand() *cobra.Command {
	return consoleCommand(console.AcceptClockPath, &cobra.Command{
		Use:   "accept-clock",
		Short: "Confirm that a clock which has jumped, or has not been set, is right",
		Long: "If the clock of `pemba serve`, or of a cluster's only voter, jumps by over 5 s, calls that depend on expiry are refused.\n" +
			"That happens when a virtual machine is resumed. They are also refused after a boot, until the machine's time service\n" +
			"has set the clock, and after most voters' virtual machines were paused together.\n" +
			"Check that each such clock is right, and then run this with a read-write key.\n" +
			"It cannot be undone: every relationship that expires before the new time stays expired.",
		Example: "  pemba accept-clock --endpoint localhost:50051 --key KEY",
	})
}

func newAcceptRepeatsCommand() *cobra.Command {
	return consoleCommand(console.AcceptRepeatsPath, &cobra.Command{
		Use:   "accept-repeats",
		Short: "Go on without idempotency keys that no voter has",
		Long: "If no voter has some idempotency keys of the last day, as after most voters' disks were lost, the log cannot tell a retry\n" +
			"from a new write, and refuses every write that has a key. Stop the jobs that may retry earlier writes, and then run this\n" +
			"with a read-write key. Such a retry may then be applied twice, and so give back access that was revoked since.",
		Example: "  pemba accept-repeats --endpoint localhost:50051 --key KEY",
	})
}
