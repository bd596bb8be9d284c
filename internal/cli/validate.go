package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"quillhouse.example/pemba/internal/cli/openfga"
	"quillhouse.example/pemba/internal/lab/scenario"
	"quillhouse.example/pemba/internal/model/tuple"
)

func newValidateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "validate FILE...",
		Short: "Check a schema and its YAML assertions, without a server",
		Long: `Check schemas without a server, for use in CI.

A .zed file is compiled, with the files that it imports. Any other file is read as YAML in the format of "zed validate": a schema,
sample relationships, assertions and expected relations. The exit status is 0 only if all of them hold.

Every arrow that can match nothing is reported: as a failure if that widens access, and otherwise as a warning.

A .fga, .fga.yaml or fga.mod file is OpenFGA's. It is translated, its tests are run, and the schema is printed.`,
		Example: "  pemba validate examples/sharing.yaml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			failed := 0
			for _, path := range paths {
				if !validate(cmd, path) {
					failed++
				}
			}
			if failed > 0 {
				return fmt.Errorf("%d of %d files failed", failed, len(paths))
			}
			return nil
		},
	}
}

func validate(cmd *cobra.Command, path string) (ok bool) {
	if openfga.Claims(path) {
		return validateOpenFGA(cmd, path)
	}
	out := cmd.OutOrStdout()
	var failures []string
	s, err := scenario.Load(path)
	if err == nil {
		for _, warning := range s.Warnings() {
			fmt.Fprintf(out, "%s: warning: %s\n", path, warning)
		}
		failures, err = s.Run(tuple.TimeOf(time.Now()))
	}
	if err != nil {
		failures = append(failures, err.Error())
	}
	for _, failure := range failures {
		fmt.Fprintf(out, "%s: %s\n", path, failure)
	}
	if len(failures) == 0 {
		fmt.Fprintf(out, "%s: ok (%d relationships, %d assertions, %d expected relations)\n",
			path, len(s.Tuples), len(s.Assertions), len(s.Expected))
	}
	return len(failures) == 0
}
