package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func newDeleteCommand() *cobra.Command {
	var (
		client          clientFlags
		object, subject string
		apply           bool
	)
	cmd := &cobra.Command{
		Use:   "delete",
		Short: "Show the relationships that match a filter, or delete them",
		Long: "List the relationships that a deletion would remove, which needs a key that may read them.\n" +
			"With --apply, remove all that match then, at once. pemba undo can bring them back.",
		Example: "  pemba delete --subject user:ana\n  pemba delete --object document:plan#viewer --apply",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			f, err := trail.FilterOf(object, subject)
			if err := cmp.Or(refuseEmpty(cmd.Flags()), err); err != nil {
				return err
			}
			if object == "" && subject == "" {
				return errors.New("say what to delete, with --object or --subject")
			}
			filter := &v1.RelationshipFilter{ResourceType: f.ResourceType, OptionalResourceId: f.ResourceID, OptionalRelation: f.Relation}
			if subject != "" {
				filter.OptionalSubjectFilter = &v1.SubjectFilter{SubjectType: f.SubjectType, OptionalSubjectId: f.SubjectID}
			}
			if f.HasSubjectRelation {
				filter.OptionalSubjectFilter.OptionalRelation = &v1.SubjectFilter_RelationFilter{Relation: f.SubjectRelation}
			}
			conn, err := client.dial()
			if err != nil {
				return err
			}
			defer conn.Close()
			do := previewDeletion
			if apply {
				do = applyDeletion
			}
			summary, err := do(cmd.Context(), v1.NewPermissionsServiceClient(conn), filter, cmd.OutOrStdout())
			if err != nil {
				return errors.New(status.Convert(err).Message())
			}
			if apply {
				summary += passedOn(cmd.Flags(), "object", "subject", "apply", "key")
			}
			fmt.Fprintln(cmd.ErrOrStderr(), summary)
			return nil
		},
	}
	client.register(cmd)
	cmd.Flags().StringVar(&object, "object", "", "only relationships on `TYPE[:ID][#RELATION]`")
	cmd.Flags().StringVar(&subject, "subject", "", "only relationships whose subject is `TYPE[:ID][#RELATION]`")
	cmd.Flags().BoolVar(&apply, "apply", false, "delete them, which needs a key that may")
	return cmd
}

func previewDeletion(ctx context.Context, service v1.PermissionsServiceClient, filter *v1.RelationshipFilter, w io.Writer) (summary string, _ error) {
	stream, err := service.ReadRelationships(ctx, &v1.ReadRelationshipsRequest{Consistency: wire.Latest(), RelationshipFilter: filter})
	if err != nil {
		return "", err
	}
	out := bufio.NewWriter(w)
	for count := 0; ; count++ {
		found, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return fmt.Sprintf("This would delete %d relationships. Nothing was changed: add --apply to do it.", count), out.Flush()
		} else if err != nil {
			return "", err
		}
		t, err := wire.TupleOf(found.GetRelationship())
		if err != nil {
			return "", err
		}
		fmt.Fprintln(out, "  -", t)
	}
}

func applyDeletion(ctx context.Context, service v1.PermissionsServiceClient, filter *v1.RelationshipFilter, _ io.Writer) (summary string, _ error) {
	deleted, err := service.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: filter})
	return fmt.Sprintf("Deleted %d relationships. To bring them back, run:\n  pemba undo %s", deleted.GetRelationshipsDeletedCount(), deleted.GetDeletedAt().GetToken()), err
}
