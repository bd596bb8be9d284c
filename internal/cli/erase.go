package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/outcome"
	"quillhouse.example/pemba/internal/cluster/status"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/console"
)

const erasureInterval = 10 * time.Second

func newEraseCommand() *cobra.Command {
	var (
		client  clientFlags
		confirm string
		noWait  bool
	)
	cmd := &cobra.Command{
		Use:   "erase TYPE:ID...",
		Short: "Remove objects, and say when no disk of the cluster has their ids",
		Long: "Removes every relationship that names one of the objects, in one commit, and prints its token. It then waits until the\n" +
			"history has passed, and no file of any voter or node has those relationships. That happens without this command too, so you\n" +
			"can stop it, and ask later with --confirm. It needs a read-write key, and refuses an erasure that may lift a ban on others.",
		Example: "  pemba erase user:ana --no-wait\n  pemba erase --confirm TOKEN",
		RunE: func(cmd *cobra.Command, args []string) error {
			if (len(args) == 0) == (confirm == "") {
				return errors.New("name the objects to erase, as in user:ana, or else give --confirm the token of an earlier erasure")
			}
			if len(args) > 0 {
				conn, err := client.dial()
				if err != nil {
					return err
				}
				defer conn.Close()
				if confirm, err = erase(cmd.Context(), conn, args, cmd.ErrOrStderr()); err != nil {
					return err
				}
				fmt.Fprintln(cmd.ErrOrStderr(), "The relationships are removed. To learn when they have left the disks, give this token to pemba erase --confirm.")
				if _, err = fmt.Fprintln(cmd.OutOrStdout(), confirm); err != nil || noWait {
					return err
				}
			}
			return confirmErasure(cmd.Context(), &client, confirm, !noWait, cmd.ErrOrStderr())
		},
	}
	client.register(cmd)
	cmd.Flags().StringVar(&confirm, "confirm", "", "remove nothing, and only wait for the erasure that printed this `TOKEN`")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "do not wait for the disks; with --confirm, fail unless they are clear already")
	return cmd
}

// erase removes the objects' relationships, and returns the token.
func erase(ctx context.Context, conn grpc.ClientConnInterface, names []string, warnings io.Writer) (string, error) {
	var objects []tuple.Object
	for _, name := range names {
		objectType, id, _ := strings.Cut(name, ":")
		object := tuple.Object{Type: objectType, ID: id}
		if err := object.Validate(); err != nil {
			return "", fmt.Errorf("%q is not an object, such as user:ana: %w", name, err)
		}
		if !slices.Contains(objects, object) {
			objects = append(objects, object)
		}
	}
	read, err := outcome.WithinQuota(ctx, func() (*v1.ReadSchemaResponse, error) {
		return v1.NewSchemaServiceClient(conn).ReadSchema(ctx, &v1.ReadSchemaRequest{})
	})
	if err != nil {
		return "", err
	}
	current, err := schema.Compile(read.GetSchemaText())
	if err != nil {
		return "", fmt.Errorf("this program cannot read the cluster's schema: %w", err)
	}
	var request changing.ChangeRequest
	for _, object := range objects {
		if isUnnamed(ctx, conn, object) {
			fmt.Fprintf(warnings, "No relationship names %s now. Unless you have deleted those already, check its spelling.\n", object)
		}
		request.DeleteObjects = append(request.DeleteObjects, wire.Object(object))
		for _, ban := range current.BansThrough(object) {
			request.OptionalPreconditions = append(request.OptionalPreconditions, &v1.Precondition{Operation: v1.Precondition_OPERATION_MUST_NOT_MATCH, Filter: wire.Filter(ban)})
		}
	}
	reply, err := outcome.WithinQuota(ctx, func() (*changing.ChangeResponse, error) {
		return changing.NewChangeServiceClient(conn).Change(ctx, &request)
	})
	if _, ban, isBan := strings.Cut(grpcstatus.Convert(err).Message(), "a relationship matches "); isBan && grpcstatus.Code(err) == codes.FailedPrecondition {
		return "", fmt.Errorf("nothing was erased, since removing %s may lift a ban on others; replace or delete those relationships first", ban)
	}
	if code := grpcstatus.Code(err); len(objects) > 1 && (code == codes.ResourceExhausted || strings.Contains(grpcstatus.Convert(err).Message(), "preconditions")) {
		return "", fmt.Errorf("%w; nothing was erased, and fewer objects at a time may fit", err)
	}
	return reply.GetWrittenAt().GetToken(), outcome.OfOnlyTry(err)
}

// isUnnamed reports whether reads show that no relationship names an object.
func isUnnamed(ctx context.Context, conn grpc.ClientConnInterface, o tuple.Object) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, filter := range []tuple.Filter{{ResourceType: o.Type, ResourceID: o.ID}, {SubjectType: o.Type, SubjectID: o.ID}} {
		request := &v1.ReadRelationshipsRequest{Consistency: wire.Latest(), RelationshipFilter: wire.Filter(filter), OptionalLimit: 1}
		_, err := outcome.WithinQuota(ctx, func() (*v1.ReadRelationshipsResponse, error) {
			stream, err := v1.NewPermissionsServiceClient(conn).ReadRelationships(ctx, request)
			if err != nil {
				return nil, err
			}
			return stream.Recv()
		})
		if !errors.Is(err, io.EOF) {
			return false
		}
	}
	return true
}

// confirmErasure asks until the erasure is complete, and says what it waits for whenever that changes.
func confirmErasure(ctx context.Context, client *clientFlags, token string, wait bool, progress io.Writer) error {
	path := console.ErasurePath + "?" + url.Values{console.TokenParameter: {token}}.Encode()
	for told := ""; ; {
		var state status.Erasure
		answer, err := callConsole(ctx, client, http.MethodGet, path, nil)
		if err == nil {
			err = json.Unmarshal(answer, &state)
		}
		obstacle := obstacleTo(state)
		switch {
		case err != nil:
			return fmt.Errorf("the erasure is not confirmed: %w", err)
		case state.Complete:
			fmt.Fprintln(progress, "No file of any voter or node has the erased relationships. Backups and decision logs keep theirs.")
			return nil
		case !wait:
			return fmt.Errorf("the erasure is not confirmed: %s", obstacle)
		case obstacle != told:
			fmt.Fprintf(progress, "Waiting: %s.\n", obstacle)
		}
		if told = obstacle; !pause.For(ctx, erasureInterval) {
			return fmt.Errorf("the erasure is not confirmed: %w", context.Cause(ctx))
		}
	}
}

func obstacleTo(e status.Erasure) string {
	switch {
	case len(e.Silent) > 0:
		return "there is no answer from " + strings.Join(e.Silent, ", ")
	case len(e.Holding) > 0:
		return "the relationships may still be on the disks of " + strings.Join(e.Holding, ", ")
	}
	return "the cluster's members are not known; see `pemba status`"
}
