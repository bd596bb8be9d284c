package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/client/outcome"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/decisions"
)

func newExplainCommand() *cobra.Command {
	var client clientFlags
	cmd := &cobra.Command{
		Use:   "explain",
		Short: "Show why the checks in some lines of a decision log were answered as they were",
		Long: "Explain reads lines of a decision log from standard input. It makes each check again at the snapshot that answered it,\n" +
			"and prints what decided the answer. It skips lookups, errors and its own replays, and fails if an\n" +
			"answer cannot be reproduced.",
		Example: `  grep '"subjectId":"ana"' decisions.jsonl | grep -v '"replay":true' | tail -1 | pemba explain`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			conn, err := client.dial()
			if err != nil {
				return err
			}
			defer conn.Close()
			lines, checks, failed := bufio.NewScanner(cmd.InOrStdin()), 0, 0
			lines.Buffer(nil, 1<<20)
			for number := 1; lines.Scan() && cmd.Context().Err() == nil; number++ {
				var e decisions.Event
				if err := json.Unmarshal(lines.Bytes(), &e); err != nil && len(bytes.TrimSpace(lines.Bytes())) > 0 {
					return fmt.Errorf("line %d is not from a decision log: %w", number, err)
				}
				if answers[e.Data.Outcome] == 0 || e.Data.Replay {
					continue
				}
				checks++
				if err := explainDecision(cmd.Context(), v1.NewPermissionsServiceClient(conn), &e, cmd.OutOrStdout()); err != nil {
					failed++
					fmt.Fprintf(cmd.OutOrStdout(), "  Not explained: %s\n", explain(err))
				}
			}
			switch err := errors.Join(lines.Err(), cmd.Context().Err()); {
			case err != nil:
				return err
			case checks == 0:
				return errors.New("the input has no check that was answered, other than replays")
			case failed > 0:
				return fmt.Errorf("%d of %d checks were not explained", failed, checks)
			}
			return nil
		},
	}
	client.register(cmd)
	return cmd
}

var answers = map[decisions.Outcome]v1.CheckPermissionResponse_Permissionship{
	decisions.Allowed:     v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION,
	decisions.Denied:      v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION,
	decisions.Conditional: v1.CheckPermissionResponse_PERMISSIONSHIP_CONDITIONAL_PERMISSION,
}

func explainDecision(ctx context.Context, permissions v1.PermissionsServiceClient, e *decisions.Event, out io.Writer) error {
	d := &e.Data
	resource := tuple.Object{Type: d.ResourceType, ID: d.ResourceID}
	subject := tuple.Subject{Object: tuple.Object{Type: d.SubjectType, ID: d.SubjectID}, Relation: d.SubjectRelation}
	fmt.Fprintf(out, "%s: %s, asked by the key %q at %s\n", tuple.Key{Resource: resource, Relation: d.Permission, Subject: subject}, d.Outcome, d.Key, e.Time)
	request := &v1.CheckPermissionRequest{
		Consistency: wire.Exactly(&v1.ZedToken{Token: d.Token}), WithTracing: true,
		Resource: wire.Object(resource), Permission: d.Permission, Subject: wire.Subject(subject),
	}
	if d.Context != nil {
		request.Context = new(structpb.Struct)
		if err := protojson.Unmarshal(d.Context, request.Context); err != nil {
			return err
		}
	}
	if d.Assumed != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, wire.AssumeHeader, d.Assumed)
	}
	response, err := outcome.WithinQuota(ctx, func() (*v1.CheckPermissionResponse, error) { return permissions.CheckPermission(ctx, request) })
	if err != nil {
		return err
	}
	if d.InputsOmitted {
		fmt.Fprintln(out, "  The check had a context or assumed relationships, which were not logged. Without them:")
	}
	printTrace(out, response.GetDebugTrace().GetCheck(), "  ")
	if response.GetPermissionship() != answers[d.Outcome] {
		return errors.New("this answer is not the one that was logged")
	}
	return nil
}

func printTrace(out io.Writer, step *v1.CheckDebugTrace, indent string) {
	mark := map[v1.CheckDebugTrace_Permissionship]string{
		v1.CheckDebugTrace_PERMISSIONSHIP_HAS_PERMISSION: "yes", v1.CheckDebugTrace_PERMISSIONSHIP_NO_PERMISSION: "no",
		v1.CheckDebugTrace_PERMISSIONSHIP_CONDITIONAL_PERMISSION: "maybe",
	}[step.GetResult()]
	line := step.GetPermission() // A remark has no result.
	if mark != "" {
		line = fmt.Sprintf("%s: %s#%s", mark, wire.ObjectOf(step.GetResource()), step.GetPermission())
	}
	if caveat := step.GetCaveatEvaluationInfo(); caveat.GetCaveatName() != "" {
		arguments, _ := json.Marshal(caveat.GetContext().AsMap()) // A Struct is JSON.
		line += fmt.Sprintf(" if %s(%s)", caveat.GetCaveatName(), arguments)
	}
	if step.GetWasCachedResult() {
		line += " (shown elsewhere)"
	}
	fmt.Fprintln(out, indent+strings.TrimSpace(line))
	for _, part := range step.GetSubProblems().GetTraces() {
		printTrace(out, part, indent+"  ")
	}
}
