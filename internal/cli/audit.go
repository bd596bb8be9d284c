package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

func newAuditCommand() *cobra.Command {
	var f trailFlags
	cmd := &cobra.Command{
		Use:   "audit [TOKEN [LAST_TOKEN]]",
		Short: "List who changed what, and when",
		Long: "List changes, oldest first, each with its time, token, key and metadata: one write, a range of them,\n" +
			"or all that the cluster's history holds. A read-only key is enough.",
		Example: "  pemba audit --since 2h --object document:plan\n  pemba audit --subject user:ana\n  pemba audit --by billing --json",
		Args:    cobra.MaximumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			changes, doubted := 0, false
			err := f.call(cmd, trail.ListMethod, args, func(e *trail.Entry) {
				if e.TimeInDoubt && !doubted {
					fmt.Fprintf(cmd.ErrOrStderr(), "From %s on, the times may be wrong, since the voters' clocks were in doubt.\n", e.Token)
				} else if doubted && !e.TimeInDoubt {
					fmt.Fprintf(cmd.ErrOrStderr(), "From %s on, the times are not in doubt.\n", e.Time.Format(trailTime))
				}
				doubted = e.TimeInDoubt
				switch {
				case e.Kind != trail.Gap:
					changes++
				case e.Token == "":
					fmt.Fprintf(cmd.ErrOrStderr(), "The trail begins at %s: earlier changes are no longer kept.\n", e.Time.Format(trailTime))
				default:
					fmt.Fprintf(cmd.ErrOrStderr(), "The relationships of the import at %s are no longer kept.\n", e.Token)
				}
			})
			if err == nil && changes == 0 {
				fmt.Fprintln(cmd.ErrOrStderr(), "No change matches.")
			}
			return err
		},
	}
	f.register(cmd)
	return cmd
}

func newUndoCommand() *cobra.Command {
	var f trailFlags
	cmd := &cobra.Command{
		Use:   "undo [TOKEN [LAST_TOKEN]]",
		Short: "Put relationships back as they were before some writes",
		Long: "Undo one write, a range of them, or those since a time, as pemba audit lists them. Without --apply it only shows\n" +
			"what it would do, and the tokens with which to apply exactly that. It leaves the schema. It refuses if a later\n" +
			"change has decided about one of the relationships, unless it is allowed to skip those.",
		Example: "  pemba undo AQAAAAAAAAAqAQAAAAAAAADH-zmj-4zY7g\n  pemba undo --since 20m --by billing",
		Args:    cobra.MaximumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var touched, deleted, skipped int
			var pinned string
			err := f.call(cmd, trail.UndoMethod, args, func(e *trail.Entry) {
				touched, deleted, skipped = touched+len(e.Touched), deleted+len(e.Deleted), skipped+len(e.Skipped)
				if e.First != "" {
					pinned = fmt.Sprintf(", with the tokens %s %s in place of the times", e.First, e.Last)
				}
				if e.Kind == trail.Schema {
					fmt.Fprintf(cmd.ErrOrStderr(), "The change of the schema at %s is not undone.\n", e.Token)
				}
			})
			switch {
			case err != nil:
			case f.request.Apply:
				fmt.Fprintf(cmd.ErrOrStderr(), "Restored %d relationships, removed %d and skipped %d.\n", touched, deleted, skipped)
			default:
				needed := "--apply"
				if skipped > 0 {
					needed += " --allow-skips"
				}
				fmt.Fprintf(cmd.ErrOrStderr(), "This would restore %d relationships, remove %d and skip %d. Nothing was changed: add %s to do it%s.\n",
					touched, deleted, skipped, needed, pinned)
			}
			return err
		},
	}
	f.register(cmd)
	cmd.Flags().BoolVar(&f.request.Apply, "apply", false, "make the changes, which needs a key that may write")
	cmd.Flags().BoolVar(&f.request.InParts, "in-parts", false, "allow an undo of a part of a change, and several writes if the changes do not fit one")
	cmd.Flags().BoolVar(&f.request.AllowSkips, "allow-skips", false, "go ahead although some relationships cannot be put back")
	return cmd
}

const trailTime = "2006-01-02T15:04:05.000000Z07:00"

// trailFlags select changes.
type trailFlags struct {
	clientFlags
	request      trail.Request
	since, until string
	json         bool
}

func (f *trailFlags) register(cmd *cobra.Command) {
	f.clientFlags.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.since, "since", "", "only changes from this `TIME`, which has a zone, or from so long ago, such as 20m")
	flags.StringVar(&f.until, "until", "", "only changes up to this `TIME`")
	registerAcceptTimes(cmd, &f.request.AcceptTimes)
	flags.StringVar(&f.request.Object, "object", "", "only relationships on `TYPE[:ID][#RELATION]`")
	flags.StringVar(&f.request.Subject, "subject", "", "only relationships whose subject is `TYPE[:ID][#RELATION]`")
	flags.StringVar(&f.request.Key, "by", "", "only changes made with the key of this `NAME`")
	flags.BoolVar(&f.json, "json", false, "print JSON Lines")
}

// complete fills in the request. An empty value, as an unset variable gives, would select more than was meant.
func (f *trailFlags) complete(cmd *cobra.Command, tokens []string) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" {
			err = fmt.Errorf("--%s is empty", flag.Name)
		}
	})
	if len(tokens) > 0 {
		if f.request.First, f.request.Last = tokens[0], tokens[len(tokens)-1]; f.request.First == "" || f.request.Last == "" {
			err = errors.New("a token is empty")
		}
	}
	_, sinceSlides := parseAge(f.since)
	_, untilSlides := parseAge(f.until)
	f.request.Slides = sinceSlides || untilSlides
	var sinceErr, untilErr error
	f.request.Since, sinceErr = parseMoment(f.since)
	f.request.Until, untilErr = parseMoment(f.until)
	return cmp.Or(err, sinceErr, untilErr)
}

// call prints and visits the entries that a method returns.
func (f *trailFlags) call(cmd *cobra.Command, method string, tokens []string, visit func(*trail.Entry)) error {
	if err := f.complete(cmd, tokens); err != nil {
		return err
	}
	conn, err := f.dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	request, err := loading.Encode(f.request)
	if err != nil {
		return err
	}
	stream, err := conn.NewStream(cmd.Context(), &grpc.StreamDesc{ServerStreams: true}, method)
	if err == nil {
		_ = stream.SendMsg(request) // The first receive says why it failed.
	}
	out, last := bufio.NewWriter(cmd.OutOrStdout()), ""
	for err == nil {
		var entry trail.Entry
		if entry, err = loading.Receive[trail.Entry](stream.RecvMsg); err != nil {
			break
		}
		if visit(&entry); f.json {
			encoder := json.NewEncoder(out)
			encoder.SetEscapeHTML(false)
			_ = encoder.Encode(entry) // Flush reports it.
		} else if entry.Kind != trail.Gap && (method == trail.ListMethod || entry.Kind == trail.Undo) {
			printEntry(out, &entry, entry.Token != last && entry.Token != "")
		}
		last, err = entry.Token, out.Flush()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return errors.New(status.Convert(err).Message())
}

func printEntry(out io.Writer, e *trail.Entry, headed bool) {
	if headed && e.Kind == trail.Undo {
		fmt.Fprintln(out, "written at", e.Token)
	} else if headed {
		parts := []string{e.Time.Format(trailTime), e.Token, cmp.Or(e.Key, "-"), string(e.Kind), e.Filter, string(e.Metadata)}
		fmt.Fprintln(out, strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "  "))
	}
	if e.EditsUnknown {
		fmt.Fprintln(out, "  (The lines that it changed are no longer kept.)")
	}
	for _, edit := range e.Edits {
		fmt.Fprintln(out, "  @", edit.Name)
		for _, line := range edit.Lines {
			fmt.Fprintln(out, " ", line)
		}
	}
	for _, relationship := range e.Touched {
		fmt.Fprintln(out, "  +", relationship)
	}
	for _, relationship := range e.Deleted {
		fmt.Fprintln(out, "  -", relationship)
	}
	for _, skip := range e.Skipped {
		fmt.Fprintf(out, "  = %s  (%s)\n", skip.Relationship, skip.Reason)
	}
}
