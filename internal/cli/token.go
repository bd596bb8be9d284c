package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// maxSnapshotAge is how old a snapshot may be and still answer a check.
const maxSnapshotAge = 5 * time.Second

func newTokenCommand() *cobra.Command {
	var client clientFlags
	var request loading.Backup
	var at string
	cmd := &cobra.Command{
		Use:   "token --at TIME",
		Short: "Print the token of the snapshot at a time",
		Long: "A check or a lookup with that token as at_exact_snapshot is answered as it would have been then, with the schema\n" +
			"and the expiries of that time. The time must be in the cluster's history, and the key needs read-schema.",
		Example: "  token=$(pemba token --at 2030-01-07T09:30:00Z) &&\n" +
			`    zed permission lookup-subjects doc:plan view user --consistency-at-exactly "$token"`,
		// Other programs take an empty token for none, and answer about the present.
		Annotations: map[string]string{printsOnFailure: "no:token"},
		Args:        cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if request.AsOf, err = parseMoment(at); err != nil {
				return fmt.Errorf("--at: %w", err)
			} else if request.AsOf.IsZero() {
				return errors.New("give --at a time that has a zone, or an age such as 20m")
			}
			conn, err := client.dial()
			if err != nil {
				return err
			}
			defer conn.Close()
			snapshot, err := snapshotAt(cmd.Context(), conn, request)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "The snapshot is that of %s.\n", snapshot.Time.Format(trailTime))
			_, err = fmt.Fprintln(cmd.OutOrStdout(), snapshot.Token)
			return err
		},
	}
	client.register(cmd)
	cmd.Flags().StringVar(&at, "at", "", "the `TIME`, which has a zone, or how long ago it was, such as 20m")
	registerAcceptTimes(cmd, &request.AcceptTimes)
	return cmd
}

// snapshotAt refuses a time at which the log was not committing, since the last snapshot before it has grants that had expired by then.
func snapshotAt(ctx context.Context, conn grpc.ClientConnInterface, request loading.Backup) (loading.Snapshot, error) {
	snapshot, err := loading.Client{Conn: conn}.Backup(ctx, request)
	switch {
	case status.Code(err) == codes.NotFound:
		err = errors.New("the cluster had no schema at that time")
	case err == nil && request.AsOf.Sub(snapshot.Time) > maxSnapshotAge:
		err = fmt.Errorf("the cluster has no snapshot of that time, as it was down or its clock was behind; for the last before it, give --at %s", snapshot.Time.Format(trailTime))
	}
	return snapshot, err
}
