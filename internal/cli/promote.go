package cli

import (
	"errors"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/server/console"
)

func newPromoteCommand() *cobra.Command {
	var client clientFlags
	var replaces []string
	cmd := &cobra.Command{
		Use:   "promote",
		Short: "Declare a restored, moved or rolled-back cluster to be the successor of the original",
		Long: "Proxies and Go clients refuse a restore or a copy of their cluster, since it may be a drill's and lack revocations.\n" +
			"After this command they move to the cluster of the given node. It needs a read-write key, and changes no data.\n" +
			"Stop the original and repeat any lost revocations first. Never promote a drill or a staging copy.\n\n" +
			"The cluster replaces those that its data came from. To replace another, such as an earlier restore of the same\n" +
			"backup, name it with --replaces. A client's refusal gives the ID.",
		Example: "  pemba promote --endpoint new-1:50051 --key KEY",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("replaces") && len(replaces) == 0 {
				return errors.New("--replaces is empty; give a cluster's ID, or leave the flag out")
			}
			query := url.Values{console.ReplacesParameter: replaces}
			outcome, err := callConsole(cmd.Context(), &client, http.MethodPost, console.PromotePath+"?"+query.Encode(), nil)
			if err == nil {
				_, err = cmd.OutOrStdout().Write(outcome)
			}
			return err
		},
	}
	client.register(cmd)
	cmd.Flags().StringSliceVar(&replaces, "replaces", nil, "`IDS` of the clusters whose clients are to move (default: those that the data came from)")
	return cmd
}

// promoteAdvice ends the report of each command after which clients wait for a promotion.
func promoteAdvice(flags string) string {
	return "Proxies and Go clients refuse this cluster until it is promoted, unless they are pinned to it. " +
		"If it is to take the original's place, run:\n  pemba promote " + flags
}
