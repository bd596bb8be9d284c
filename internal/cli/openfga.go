package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/cli/openfga"
)

func convertOpenFGA(notes io.Writer, path string) (*openfga.Store, error) {
	store, err := openfga.Convert(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, note := range store.Notes {
		fmt.Fprintf(notes, "%s: %s\n", path, note)
	}
	fmt.Fprintf(notes, "%s: ok (%d relationships, %d assertions)\n", path, len(store.Tuples), store.Assertions)
	return store, nil
}

// validateOpenFGA keeps the standard output for the schema, so that it can be saved.
func validateOpenFGA(cmd *cobra.Command, path string) (ok bool) {
	store, err := convertOpenFGA(cmd.ErrOrStderr(), path)
	if err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), err)
		return false
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), store.Schema)
	return err == nil
}

func (f *importFlags) importOpenFGA(cmd *cobra.Command, paths []string, dryRun bool) error {
	if len(paths) > 1 {
		return errors.New("import an OpenFGA store by itself; name its other files in it, under model_file and tuple_files")
	}
	if err := openfga.CheckEnds(paths[0]); err != nil {
		return fmt.Errorf("%s: %w", paths[0], err)
	}
	store, err := convertOpenFGA(cmd.OutOrStdout(), paths[0])
	if err != nil {
		return err
	}
	if dryRun {
		return f.with(func(nodes []grpc.ClientConnInterface) error {
			_, err := store.CheckCluster(cmd.Context(), nodes[0])
			return err
		})
	}
	if err := f.with(func(nodes []grpc.ClientConnInterface) error { return store.WriteSchema(cmd.Context(), nodes[0]) }); err != nil || len(store.Tuples) == 0 {
		return err
	}
	return f.run(cmd, len(store.Tuples), func(im *archive.Importer) (archive.Totals, error) {
		im.Backslashes = archive.Literal
		return im.Import(cmd.Context(), archive.File{Name: paths[0], Reader: store.Rows()})
	})
}
