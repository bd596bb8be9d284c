package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/platform/credentials"
)

func newCredentialsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "credentials DIR",
		Short: "Make or renew the certificates with which a cluster's processes know each other",
		Long: "Makes a certificate authority in DIR, and a member certificate that all processes share.\n" +
			"Run again on the same DIR, it keeps the authority and renews the member certificate.\n" +
			"Running processes pick up a renewed certificate by themselves.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := args[0]
			created, err := credentials.Issue(dir)
			if err != nil {
				return err
			}
			issued, err := credentials.Load(dir)
			if err != nil {
				return err
			}
			out, until := cmd.OutOrStdout(), issued.Expires().Format("2 January 2006")
			if !created {
				fmt.Fprintf(out, "Renewed %s in %s, valid until %s.\nCopy it over the old one on every machine. Nothing needs a restart.\n",
					credentials.MemberFile, dir, until)
				return nil
			}
			fmt.Fprintf(out, "Made credentials in %s, valid until %s.\nCopy %s and %s to every machine. Keep %s elsewhere: only renewals need it.\n",
				dir, until, credentials.AuthorityFile, credentials.MemberFile, credentials.AuthorityKeyFile)
			return nil
		},
	}
}
