package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/cli/preview"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
)

func newSchemaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "schema", Short: "Read the schema, or preview or make a change of it", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newReadSchemaCommand(), newPlanCommand(), newWriteSchemaCommand())
	return cmd
}

// compileFile reads a schema, with the files that it imports.
func compileFile(path string) (*schema.Schema, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := schema.CompileWithImports(string(text), os.DirFS(filepath.Dir(path)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// joinFile is compileFile for a text that may be only a part of a schema.
func joinFile(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	joined, err := schema.Join(string(text), os.DirFS(filepath.Dir(path)))
	if err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return joined, nil
}

// refuseEmptyFlags refuses an empty value, such as an unset variable leaves.
func refuseEmptyFlags(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty", name)
		}
	}
	return nil
}

// typesFlag returns the types of --types, or all.
func typesFlag(cmd *cobra.Command) (auth.Types, error) {
	flag := cmd.Flag("types")
	if !flag.Changed {
		return auth.Types{}, nil
	}
	types, err := auth.ParseTypes(flag.Value.String())
	if err != nil {
		return types, errors.New("--types takes types or prefixes, such as doc,billing/*")
	}
	return types, nil
}

func newReadSchemaCommand() *cobra.Command {
	var client clientFlags
	var tokenFile string
	cmd := &cobra.Command{
		Use: "read", Short: "Print the cluster's schema, or a part of it", Args: cobra.NoArgs,
		Example: "  pemba schema read --save-token read-at.txt > schema.zed\n  pemba schema read --types 'billing/*' > billing.zed",
		RunE: func(cmd *cobra.Command, _ []string) error {
			types, err := typesFlag(cmd)
			if err := cmp.Or(err, refuseEmptyFlags(cmd, "save-token")); err != nil {
				return err
			}
			conn, err := client.dial()
			if err != nil {
				return err
			}
			defer conn.Close()
			read, err := v1.NewSchemaServiceClient(conn).ReadSchema(cmd.Context(), &v1.ReadSchemaRequest{})
			text, token := read.GetSchemaText(), read.GetReadAt().GetToken()
			if err == nil && types.Limited() {
				text, err = schema.Extract(text, types.Covers)
			}
			if err == nil {
				_, err = io.WriteString(cmd.OutOrStdout(), text)
			}
			if err != nil {
				return err
			}
			if tokenFile != "" {
				return os.WriteFile(tokenFile, []byte(token+"\n"), 0o600)
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Read the schema at the token %s.\n", token)
			return nil
		},
	}
	client.register(cmd)
	cmd.Flags().String("types", "", "print only the part that has these `TYPES`, such as billing/*")
	cmd.Flags().StringVar(&tokenFile, "save-token", "", "`FILE` in which to save the token for the --read-at of a write")
	return cmd
}

func newWriteSchemaCommand() *cobra.Command {
	var client clientFlags
	var readAt string
	cmd := &cobra.Command{
		Use: "write FILE", Short: "Replace the cluster's schema, or the part that the key owns", Args: cobra.ExactArgs(1),
		Long: `Replace the cluster's schema with FILE and the files that it imports. With a key that is limited to types, FILE has
only the declarations of those types, and all others stay as they are.`,
		Example: "  pemba schema write billing.zed\n  pemba schema write schema.zed --read-at \"$(cat read-at.txt)\"",
		RunE: func(cmd *cobra.Command, paths []string) error {
			text, err := joinFile(paths[0])
			if err := cmp.Or(refuseEmptyFlags(cmd, "read-at"), err); err != nil {
				return err
			}
			conn, err := client.dial()
			if err != nil {
				return err
			}
			defer conn.Close()
			ctx := cmd.Context()
			if readAt != "" {
				ctx = metadata.AppendToOutgoingContext(ctx, wire.SchemaReadAtHeader, readAt)
			}
			written, err := sendSchema(ctx, conn, text)
			if err != nil {
				return locateRefusal(paths[0], status.Convert(err))
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote the schema, with the token %s.\n", written.GetWrittenAt().GetToken())
			return err
		},
	}
	client.register(cmd)
	cmd.Flags().StringVar(&readAt, "read-at", "", "fail if the schema has been written since this `TOKEN`")
	return cmd
}

// locateRefusal gives a node's refusal of a text its place in the files, if they show the same mistake by themselves.
// The node knows only the line in the joined text.
func locateRefusal(path string, refusal *status.Status) error {
	if _, cause, _ := strings.Cut(refusal.Message(), ": "); fault.MetadataOf(refusal)["start_line_number"] != "" {
		if _, err := compileFile(path); err != nil && strings.HasSuffix(err.Error(), cause) {
			return err
		}
		return fmt.Errorf("%s: %s", path, refusal.Message())
	}
	return errors.New(refusal.Message())
}

// planFile previews a file as the whole schema, or as the part that has some types.
func planFile(ctx context.Context, conn grpc.ClientConnInterface, path string, types auth.Types, limits preview.Limits) (*preview.Report, error) {
	if !types.Limited() {
		next, err := compileFile(path)
		if err != nil {
			return nil, err
		}
		return preview.Plan(ctx, conn, next, limits)
	}
	text, err := joinFile(path)
	if err != nil {
		return nil, err
	}
	part, err := schema.ParsePart(text, types.Covers)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return preview.PlanPart(ctx, conn, part, limits)
}

func newPlanCommand() *cobra.Command {
	var client clientFlags
	var limits preview.Limits
	cmd := &cobra.Command{
		Use:   "plan FILE",
		Short: "Show who would gain and lose each permission under a new schema",
		Long: `Evaluate the cluster's schema and the one in FILE on one snapshot, and show how they differ. Nothing is changed.
The key needs the read and read-schema access.

The exit status is 0 if no answer would change, 1 after an error, 2 if no difference was found but there
may be one (outside a sample, or for calls that assume relationships), 3 if answers would change, and 4 if
WriteSchema would refuse the schema.`,
		Example: "  pemba schema plan schema.zed --key secret",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if limits.Objects < 0 || limits.Time < 0 {
				return errors.New("--sample and --time cannot be negative")
			}
			types, err := typesFlag(cmd)
			if err != nil {
				return err
			}
			conn, err := client.dial()
			if err != nil {
				return err
			}
			defer conn.Close()
			report, err := planFile(cmd.Context(), conn, paths[0], types, limits)
			if err != nil {
				return err
			}
			if report.Print(cmd.OutOrStdout()); report.Verdict() != preview.NoChange {
				return exitStatus(report.Verdict())
			}
			return nil
		},
	}
	client.register(cmd)
	cmd.Flags().String("types", "", "take FILE for the part that a key with these `TYPES` would write, such as billing/*")
	cmd.Flags().IntVar(&limits.Objects, "sample", 100_000, "the most objects of each type to examine, or 0 for all")
	cmd.Flags().DurationVar(&limits.Time, "time", time.Minute, "how long to compare answers, or 0 for no limit")
	return cmd
}
