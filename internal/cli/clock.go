package cli

import (
	"net/http"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/server/console"
)

func newAcceptClockCommand() *cobra.Command {
	var client clientFlags
	cmd := &cobra.Command{
		Use:   "accept-clock",
		Short: "Confirm that a clock which has jumped is right",
		Long: "If the clock of `pemba serve`, or of a cluster's only voter, jumps by over 5 s, calls that depend on expiry are refused.\n" +
			"That happens when a virtual machine is resumed. Check that the machine's clock is right, and then run this with a\n" +
			"read-write key. It cannot be undone: every relationship that expires before the new time stays expired.",
		Example: "  pemba accept-clock --endpoint localhost:50051 --key KEY",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outcome, err := callConsole(cmd.Context(), &client, http.MethodPost, console.AcceptClockPath)
			if err == nil {
				_, err = cmd.OutOrStdout().Write(outcome)
			}
			return err
		},
	}
	client.register(cmd)
	return cmd
}
