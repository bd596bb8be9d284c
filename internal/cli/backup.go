package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/platform/config"
)

func newBackupCommand() *cobra.Command {
	var f nodesFlags
	var asOfText string
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Save the schema and relationships of one snapshot",
		Long: "Save the newest snapshot to a new directory, while writes go on. A read-only key is enough.\n" +
			"With --as-of it saves an earlier one from the cluster's history, such as the last before a bad deletion.",
		Example: "  pemba backup backups/monday --key secret\n  pemba backup backups/before --as-of 2030-01-07T09:30:00Z",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("as-of") && asOfText == "" {
				return errors.New("--as-of is empty")
			}
			asOf, err := parseMoment(asOfText)
			if err != nil {
				return fmt.Errorf("--as-of: %w", err)
			}
			return f.with(func(nodes []grpc.ClientConnInterface) error {
				bar := newRowsBar(cmd.ErrOrStderr(), "backing up", -1)
				manifest, err := archive.Backup(cmd.Context(), nodes, args[0], asOf, func(rows int) { _ = bar.Set(rows) })
				if _ = bar.Finish(); err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "Saved the schema and %d relationships of snapshot %s in %s.\n", manifest.Relationships, manifest.Snapshot, args[0])
				return nil
			})
		},
	}
	f.register(cmd)
	cmd.Flags().StringVar(&asOfText, "as-of", "", "save the snapshot of this `TIME`, which has a zone, or of so long ago, such as 20m")
	return cmd
}

// parseMoment reads a time, or how long ago it was. It returns zero only for no text.
func parseMoment(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if age, ok := parseAge(text); ok {
		return time.Now().Add(-age), nil
	}
	moment, err := archive.ParseTime(text, nil)
	if moment.IsZero() { // A program prints an unset time so, and that must not be taken for no limit.
		moment = moment.Add(time.Microsecond)
	}
	return moment, err
}

func parseAge(text string) (_ time.Duration, ok bool) {
	var ago config.Duration
	err := ago.UnmarshalText([]byte(strings.TrimSuffix(text, "ago")))
	return time.Duration(ago).Abs(), text != "" && err == nil
}

func newRestoreCommand() *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "restore DIR",
		Short: "Load a backup into a new cluster",
		Long: "Check a backup, then load it into a cluster that has no schema yet. The cluster refuses every other call until\n" +
			"all of it is there. Tokens up to the backup's snapshot go on working with at_least_as_fresh.",
		Example: "  pemba restore backups/monday --key secret",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			manifest, err := archive.VerifyBackup(args[0])
			if err != nil {
				return err
			}
			return f.run(cmd, manifest.Relationships, func(im *archive.Importer) (archive.Totals, error) {
				return im.Restore(cmd.Context(), args[0], manifest)
			})
		},
	}
	f.register(cmd)
	return cmd
}
