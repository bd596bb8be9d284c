package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/cli/preview"
	"quillhouse.example/pemba/internal/model/schema"
)

func newSchemaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "schema", Short: "Preview or make a change of schema", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newPlanCommand(), newWriteSchemaCommand())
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

// newWriteSchemaCommand is for the schemas that zed cannot parse.
func newWriteSchemaCommand() *cobra.Command {
	var client clientFlags
	cmd := &cobra.Command{
		Use: "write FILE", Short: "Replace the cluster's schema", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			next, err := compileFile(paths[0])
			if err != nil {
				return err
			}
			conn, err := client.dial()
			if err != nil {
				return err
			}
			defer conn.Close()
			written, err := v1.NewSchemaServiceClient(conn).WriteSchema(cmd.Context(), &v1.WriteSchemaRequest{Schema: next.Text})
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote the schema, with the token %s.\n", written.GetWrittenAt().GetToken())
			}
			return err
		},
	}
	client.register(cmd)
	return cmd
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
			next, err := compileFile(paths[0])
			if err != nil {
				return err
			}
			conn, err := client.dial()
			if err != nil {
				return err
			}
			defer conn.Close()
			report, err := preview.Plan(cmd.Context(), conn, next, limits)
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
	cmd.Flags().IntVar(&limits.Objects, "sample", 100_000, "the most objects of each type to examine, or 0 for all")
	cmd.Flags().DurationVar(&limits.Time, "time", time.Minute, "how long to compare answers, or 0 for no limit")
	return cmd
}
