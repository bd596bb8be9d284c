package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/cli/archive"
)

func newBackupCommand() *cobra.Command {
	var f nodesFlags
	cmd := &cobra.Command{
		Use:     "backup DIR",
		Short:   "Save the schema and relationships of one snapshot",
		Long:    "Save the newest snapshot to a new directory, while writes go on. A read-only key is enough.",
		Example: "  pemba backup backups/monday --key secret",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.with(func(nodes []grpc.ClientConnInterface) error {
				bar := newRowsBar(cmd.ErrOrStderr(), "backing up", -1)
				manifest, err := archive.Backup(cmd.Context(), nodes, args[0], func(rows int) { _ = bar.Set(rows) })
				if _ = bar.Finish(); err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "Saved the schema and %d relationships of snapshot %s in %s.\n", manifest.Relationships, manifest.Snapshot, args[0])
				return nil
			})
		},
	}
	f.register(cmd)
	return cmd
}

func newRestoreCommand() *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "restore DIR",
		Short: "Load a backup into a new cluster",
		Long: "Check a backup, then load it into a cluster that has no schema yet. No permission holds until all of it is there.\n" +
			"The old cluster's tokens are refused by the new one.",
		Example: "  pemba restore backups/monday --key secret",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			manifest, err := archive.VerifyBackup(args[0])
			if err != nil {
				return err
			}
			return f.run(cmd, manifest.Relationships, func(im *archive.Importer) (archive.Totals, error) { return im.Restore(cmd.Context(), args[0]) })
		},
	}
	f.register(cmd)
	return cmd
}
