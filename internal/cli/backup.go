package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/protocol/loading"
)

func newBackupCommand() *cobra.Command {
	var f nodesFlags
	var asOfText, keyFile string
	keep := config.Duration(24 * time.Hour)
	var follow, acceptTimes bool
	var part loading.Member
	var log logFlags
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Save the schema and relationships, once or continuously",
		Long: "Save the newest snapshot to a new directory, while writes go on. A read-only key is enough.\n" +
			"With --as-of it saves an earlier one from the cluster's history, such as the last before a bad deletion.\n\n" +
			"With --follow it goes on saving every change until it is stopped, so that a restore loses about a second.\n" +
			"Run it again on the same directory to go on from where it stopped.",
		Example: "  pemba backup backups/monday --key secret\n  pemba backup backups/before --as-of 2030-01-07T09:30:00Z\n" +
			"  pemba backup backups/live --follow --endpoint east-1:50051,east-2:50051\n" +
			"  pemba backup backups/large --as-of 2030-01-07T09:30:00Z --part 2/8",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("as-of") && asOfText == "" {
				return errors.New("--as-of is empty")
			}
			asOf, err := parseMoment(asOfText)
			if err != nil {
				return fmt.Errorf("--as-of: %w", err)
			}
			if _, isAge := parseAge(asOfText); isAge && part.Of > 1 {
				return errors.New("with --part, --as-of must be a time, since an age is another moment on each machine")
			}
			if time.Duration(keep) < time.Second {
				return errors.New("--keep takes a duration of at least a second, such as 12h or 7d")
			}
			if !follow && cmd.Flags().Changed("keep") {
				return errors.New("--keep needs --follow")
			}
			storage, err := openStorage(cmd, args[0], keyFile)
			if err != nil {
				return err
			}
			return f.with(func(nodes []grpc.ClientConnInterface) error {
				if follow {
					return (&archive.Follower{Nodes: nodes, Storage: storage, Dir: args[0], Keep: time.Duration(keep), Logger: log.logger(cmd)}).Run(cmd.Context())
				}
				bar := newRowsBar(cmd.ErrOrStderr(), "backing up", -1)
				request := loading.Backup{AsOf: asOf, AcceptTimes: acceptTimes}
				manifest, err := storage.BackUpPart(cmd.Context(), nodes, args[0], request, part, func(rows int) { _ = bar.Set(rows) })
				if _ = bar.Finish(); err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "Saved the schema and %d relationships of snapshot %s in %s.\n", manifest.Relationships, manifest.Snapshot, args[0])
				return nil
			})
		},
	}
	f.register(cmd)
	registerStorage(cmd, &keyFile)
	cmd.Flags().StringVar(&asOfText, "as-of", "", "save the snapshot of this `TIME`, which has a zone, or of so long ago, such as 20m")
	registerAcceptTimes(cmd, &acceptTimes)
	cmd.Flags().BoolVar(&follow, "follow", false, "keep the backup current until stopped")
	cmd.Flags().TextVar(&keep, "keep", keep, "with --follow, the `DURATION` for which earlier moments can be restored, such as 7d")
	cmd.Flags().Var(&part, "part", "this machine's part, such as 2/8, of a backup that several machines take with the same --as-of")
	cmd.MarkFlagsMutuallyExclusive("follow", "as-of")
	cmd.MarkFlagsMutuallyExclusive("follow", "part")
	log.register(cmd)
	return cmd
}

// registerStorage is for a command whose DIR may be in a bucket.
func registerStorage(cmd *cobra.Command, keyFile *string) {
	cmd.Annotations = map[string]string{takesBucket: ""}
	cmd.Long += "\n\nDIR may be s3://BUCKET/PREFIX, with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL."
	cmd.Flags().StringVar(keyFile, "encryption-key", "", "`FILE` from age-keygen, with the key by which the backup is encrypted")
}

func openStorage(cmd *cobra.Command, dir, keyFile string) (storage archive.Storage, err error) {
	if bucket.IsURL(dir) {
		storage.Bucket, err = bucket.Open(cmd.Context(), dir, os.Getenv)
	}
	if err = cmp.Or(err, refuseEmptyFlags(cmd, "encryption-key")); err != nil || keyFile == "" {
		return storage, err
	}
	return storage.Encrypted(keyFile)
}

func registerAcceptTimes(cmd *cobra.Command, accept *bool) {
	cmd.Flags().BoolVar(accept, "accept-times", false, "go by the times that changes bear, even if the voters' clocks may have made those wrong")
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
	var untilText, keyFile string
	var acceptTimes bool
	cmd := &cobra.Command{
		Use:   "restore DIR",
		Short: "Load a backup into a new cluster",
		Long: "Check a backup, then load it into a cluster that has no schema yet. The cluster refuses every other call until\n" +
			"all of it is there. Tokens up to the backup's snapshot go on working with at_least_as_fresh.\n" +
			"Of a backup that was taken with --follow it restores the last moment, or the one that --until names.\n" +
			"That includes the write of that token or time, so name an earlier one to leave a mistake out.",
		Example: "  pemba restore backups/monday --key secret\n  pemba restore backups/live --until 2030-01-07T09:30:00Z",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			until, err := parseUntil(untilText, cmd.Flags().Changed("until"))
			if err != nil {
				return fmt.Errorf("--until takes a token, a time or an age: %w", err)
			}
			until.AcceptTimes = acceptTimes && !until.Time.IsZero()
			storage, err := openStorage(cmd, args[0], keyFile)
			if err != nil {
				return err
			}
			moment, err := storage.OpenPart(args[0], until, f.importer.Member)
			if err != nil {
				return err
			}
			for _, warning := range moment.Warnings {
				fmt.Fprintln(cmd.ErrOrStderr(), warning)
			}
			f.report = func(t archive.Totals, took time.Duration) string {
				return restoreReport(moment, t, took) + promoteAdvice(f.forShell(f.endpoints[0])) + "\n"
			}
			return f.run(cmd, moment.Rows, func(im *archive.Importer) (archive.Totals, error) { return im.Restore(cmd.Context(), moment) })
		},
	}
	f.register(cmd)
	registerStorage(cmd, &keyFile)
	registerAcceptTimes(cmd, &acceptTimes)
	cmd.Flags().StringVar(&untilText, "until", "", "restore the moment of this `TOKEN`, of this time, which has a zone, or of so long ago, such as 20m")
	return cmd
}

func parseUntil(text string, given bool) (until archive.Until, err error) {
	switch {
	case given && text == "":
		return until, errors.New("it is empty")
	case token.RevisionOf(token.Newest(text)) != 0:
		return archive.Until{Token: strings.TrimSpace(token.Newest(text))}, nil
	case token.BeginsAsOne(text):
		return until, fmt.Errorf("%.60q begins as a token does, but is cut short or garbled; copy the whole token, as `pemba audit` shows it", text)
	}
	until.Time, err = parseMoment(text)
	return until, err
}

func restoreReport(moment *archive.Moment, t archive.Totals, took time.Duration) (report string) {
	switch {
	case moment.Rows >= 0:
		report = importReport(t, took)
	case t.Repeated:
		report = "An earlier run restored this backup, so nothing was changed.\n"
	default:
		report = fmt.Sprintf("Restored the backup in %v.\n", took)
	}
	if moment.Time.IsZero() || t.Repeated {
		return report
	}
	return report + fmt.Sprintf("The cluster has the writes that were made until %s, without the grants and bans that have expired since.\n"+
		"Make any later writes again, and above all any revocations.\n", moment.Time.Format(trailTime))
}
