package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/cli/openfga"
	"quillhouse.example/pemba/internal/protocol/loading"
)

func newImportCommand() *cobra.Command {
	var f importFlags
	var dryRun bool
	var zone string
	cmd := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load relationships from files",
		Long: "Load files of relationships into a cluster that has its schema. A file has one on each line, as in\n" +
			"doc:plan#viewer@user:ana, or is CSV or JSON Lines with the columns resource_type, resource_id, relation,\n" +
			"subject_type and subject_id, and optionally subject_relation, caveat, context and expiry.\n" +
			"A name that ends in .gz is unzipped, and - is standard input.\n" +
			"A .fga.yaml file is an OpenFGA store, whose model becomes the schema of a cluster that has none.\n\n" +
			"All the rows appear at once, or none do. After a failure, --resume sends only what was not yet staged.\n" +
			"It needs the note that the first run left on this machine, unless both have the same --id.\n\n" +
			"Several machines share one commit if each has its own files, its own --part and the same --id.",
		Example: "  pemba import grants.csv --dry-run --key secret\n  pemba import part-*.txt.gz --endpoint east-1:50051,east-2:50051\n" +
			"  pemba import shard-2/*.gz --id first-load --part 2/3 --resume",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) (err error) {
			if zone != "" {
				if f.importer.Zone, err = time.LoadLocation(zone); err != nil {
					return fmt.Errorf("--time-zone takes a name such as UTC or Europe/Berlin: %w", err)
				}
			}
			if !slices.Contains([]archive.Backslashes{archive.Unstated, archive.Literal, archive.Copy}, f.importer.Backslashes) {
				return errors.New("--backslashes takes copy or literal")
			}
			if cmd.Flags().Changed("id") && f.importer.ID == "" {
				return errors.New("--id is empty; give the run a name, such as grants-2030-01-07")
			}
			if slices.ContainsFunc(names, openfga.Claims) {
				return f.importOpenFGA(cmd, names, dryRun)
			}
			var files []archive.File
			for _, name := range names {
				reader := cmd.InOrStdin()
				if name != archive.StandardInput {
					file, err := os.Open(name)
					if err != nil {
						return err
					}
					defer file.Close()
					reader = file
				}
				files = append(files, archive.File{Name: name, Reader: reader})
			}
			if dryRun {
				return f.dryRun(cmd, files)
			}
			return f.run(cmd, -1, func(im *archive.Importer) (archive.Totals, error) { return im.Import(cmd.Context(), files...) })
		},
	}
	f.register(cmd)
	cmd.Flags().BoolVar(&f.importer.Overwrite, "overwrite", false, "replace relationships that exist or are repeated, rather than stop at one")
	cmd.Flags().StringVar(&f.importer.ID, "id", "", "`NAME` for this run, which the cluster commits only once, so that it can be repeated or resumed anywhere")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "list every bad row, and import nothing")
	cmd.Flags().StringSliceVar(&f.importer.Ignored, "ignore-columns", nil, "`NAMES` of columns that are no part of a relationship, such as id,created_at")
	cmd.Flags().BoolVar(&f.importer.LastLineWhole, "accept-last-line", false, "take a last line that has no newline for whole, though it may have been cut short")
	cmd.Flags().StringVar(&zone, "time-zone", "", "`ZONE` of the expiries that name none, such as UTC")
	cmd.Flags().StringVar((*string)(&f.importer.Backslashes), "backslashes", "", "`KIND` of the files' backslashes: copy, if PostgreSQL's COPY wrote them as text, or literal")
	return cmd
}

func (f *importFlags) dryRun(cmd *cobra.Command, files []archive.File) error {
	return f.with(func(nodes []grpc.ClientConnInterface) error {
		f.importer.Nodes = nodes
		problems := 0
		sound, err := f.importer.DryRun(cmd.Context(), func(problem error) {
			problems++
			fmt.Fprintln(cmd.OutOrStdout(), problem)
		}, files...)
		if err != nil {
			return err
		}
		if problems > 0 {
			return fmt.Errorf("%d problems, and %d sound relationships; nothing was imported", problems, sound)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "All %d relationships fit the schema. Nothing was imported, or looked for in the cluster.\n", sound)
		return err
	})
}

// nodesFlags name the nodes that a long job spreads over and fails over to.
type nodesFlags struct {
	clientFlags
	endpoints []string
}

func (f *nodesFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&f.endpoints, "endpoint", []string{defaultEndpoint}, "`HOST:PORT` of any node, or of several")
	f.registerSecurity(cmd)
}

// with runs a job on connections to the nodes.
func (f *nodesFlags) with(job func([]grpc.ClientConnInterface) error) error {
	if len(f.endpoints) == 0 {
		return errors.New("--endpoint must name a node")
	}
	var nodes []grpc.ClientConnInterface
	for _, f.endpoint = range f.endpoints {
		conn, err := f.dial()
		if err != nil {
			return err
		}
		defer conn.Close()
		nodes = append(nodes, conn)
	}
	return job(nodes)
}

// importFlags are those that import and restore share.
type importFlags struct {
	nodesFlags
	importer archive.Importer
	// report words the outcome.
	report func(_ archive.Totals, took time.Duration) string
}

func (f *importFlags) register(cmd *cobra.Command) {
	f.nodesFlags.register(cmd)
	f.report = importReport
	cmd.Flags().IntVar(&f.importer.Streams, "streams", 8, "chunks to send at once")
	cmd.Flags().Var(&f.importer.Member, "part", "this machine's part, such as 2/8, of a load that several machines share and commit as one")
	cmd.Flags().BoolVar(&f.importer.Resume, "resume", false, "take up an earlier run of this command, and change nothing if that has finished")
}

// run runs an import of the given number of rows, or -1 if that is unknown, and reports how it went.
func (f *importFlags) run(cmd *cobra.Command, rows int, do func(*archive.Importer) (archive.Totals, error)) error {
	if f.importer.Streams < 1 {
		return errors.New("--streams must be at least 1")
	}
	return f.with(func(nodes []grpc.ClientConnInterface) error {
		bar, start := newRowsBar(cmd.ErrOrStderr(), "importing", rows), time.Now()
		f.importer.Nodes, f.importer.LedgerDir = nodes, notesDir()
		f.importer.Progress = func(t archive.Totals) { _ = bar.Set(t.Rows) }
		f.importer.Waiting = reportWaiting(cmd.ErrOrStderr(), f.importer.Member.Of)
		f.importer.Report = func(t archive.Totals) error {
			_ = bar.Finish()
			_, err := io.WriteString(cmd.OutOrStdout(), f.report(t, time.Since(start).Round(100*time.Millisecond)))
			return err
		}
		_, err := do(&f.importer)
		_ = bar.Finish()
		return err
	})
}

func importReport(t archive.Totals, took time.Duration) string {
	if t.Repeated {
		return fmt.Sprintf("An earlier run imported these %d relationships, so nothing was changed.\n", t.Rows)
	}
	report := fmt.Sprintf("Imported %d relationships in %v.\n", t.Rows, took)
	if t.Resumed > 0 {
		report += fmt.Sprintf("An earlier run had staged %d of them.\n", t.Resumed)
	}
	return report
}

// reportWaiting returns what tells the user which of a load's parts are awaited, whenever that has changed, but not too often.
func reportWaiting(w io.Writer, parts int) func(missing []int) {
	const leastGap, mostNamed = 10 * time.Second, 10
	var last string
	var lastAt time.Time
	return func(missing []int) {
		line := "All the parts are staged, and the cluster is sorting them."
		if len(missing) > 0 {
			var names []string
			for _, index := range missing[:min(len(missing), mostNamed)] {
				names = append(names, loading.Member{Index: index, Of: parts}.String())
			}
			line = fmt.Sprintf("This part is staged. Waiting for %d more, such as %s, from machines with the same key.", len(missing), strings.Join(names, ", "))
		}
		if isDue := len(missing) == 0 || time.Since(lastAt) >= leastGap; isDue && line != last {
			last, lastAt = line, time.Now()
			fmt.Fprintln(w, line)
		}
	}
}

// notesDir is where imports note their progress. A user with no home, as in the image, has only the working directory.
func notesDir() string {
	cache, err := os.UserCacheDir()
	if dir := filepath.Join(cache, "pemba"); err == nil && os.MkdirAll(dir, 0o700) == nil {
		return dir
	}
	return ".pemba"
}

// newRowsBar shows progress through a number of rows, or -1 if that is unknown.
func newRowsBar(w io.Writer, doing string, rows int) *progressbar.ProgressBar {
	return progressbar.NewOptions(cmp.Or(rows, -1), progressbar.OptionSetWriter(w), progressbar.OptionSetDescription(doing),
		progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("rows"),
		progressbar.OptionThrottle(time.Second), progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetVisibility(showsBars()))
}

// showsBars reports whether a person is watching. In a log file, progress bars are noise.
func showsBars() bool { return term.IsTerminal(int(os.Stderr.Fd())) }
