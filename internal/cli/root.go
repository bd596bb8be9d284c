// Package cli is the pemba command line. Each command has its own file, and only parses flags
// and prints: the work is done by the packages that it calls.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/platform/disk"
)

// version is replaced by the linker in a release build. Any other adds its commit, if Go has recorded that.
var version = "0.1.0-dev"

func init() {
	if info, ok := debug.ReadBuildInfo(); ok && strings.HasSuffix(version, "-dev") {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				version += fmt.Sprintf("+%.7s", setting.Value)
			}
		}
	}
}

// errTerminated tells an orchestrator's SIGTERM from a person's Ctrl-C, who should not be kept waiting.
var errTerminated = fmt.Errorf("%w by SIGTERM", context.Canceled)

// exitStatus ends a command that has printed its outcome already.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

// printsOnFailure annotates a command with the line that takes the place of its output, whatever it fails of.
const printsOnFailure = "prints-on-failure"

// Main runs one command line and returns the process's exit code. The first SIGINT or SIGTERM
// cancels the command's context, so that it can stop cleanly; a second one ends the process.
func Main(args []string, stdout, stderr io.Writer) int {
	disk.CreatePrivately()
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		defer signal.Stop(signals)
		select {
		case received := <-signals:
			if received == syscall.SIGTERM {
				cancel(errTerminated)
			}
			cancel(nil)
		case <-ctx.Done():
		}
	}()

	root := newRoot()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if command, _, err := root.Find(args); err == nil {
		profileOnSignal(ctx, command.Name())
	}
	if command, err := root.ExecuteContextC(ctx); err != nil {
		if text, prints := command.Annotations[printsOnFailure]; prints {
			fmt.Fprintln(stdout, text)
		}
		if code, ok := errors.AsType[exitStatus](err); ok {
			return int(code)
		}
		if _, json := slog.Default().Handler().(*slog.JSONHandler); json {
			slog.Error("exiting", "error", err)
		} else {
			fmt.Fprintln(stderr, "pemba:", explain(err))
		}
		return 1
	}
	return 0
}

// explain returns an error's text, without the preamble that gRPC gives a server's message.
func explain(err error) string {
	type refusal interface {
		error
		GRPCStatus() *status.Status
	}
	if cause, ok := errors.AsType[refusal](err); ok && cause.Error() == cause.GRPCStatus().String() {
		text := strings.Replace(err.Error(), cause.Error(), cause.GRPCStatus().Message(), 1)
		if strings.Contains(text, "error reading server preface") { // gRPC keeps only the text of a connection's error.
			text += ". " + tlsAdvice
		}
		return text
	}
	return err.Error()
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "pemba",
		Short:         "Pemba answers permission checks from a relationship graph that is copied to several regions",
		Version:       version,
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: checkPaths,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	// Running the service.
	root.AddCommand(newDemoCommand(), newServeCommand(), newServeTestingCommand(), newLocalCommand(), newNodeCommand(), newVoterCommand(), newProxyCommand())

	// Operating it.
	root.AddCommand(newStatusCommand(), newAcceptClockCommand(), newAcceptRepeatsCommand(), newPromoteCommand())
	root.AddCommand(newCredentialsCommand(), newConfirmRevokedCommand(), newJoinCommand(), newLeaveCommand())

	// Working with data.
	root.AddCommand(newValidateCommand(), newSchemaCommand())
	root.AddCommand(newImportCommand(), newBackupCommand(), newRestoreCommand())
	root.AddCommand(newAuditCommand(), newExplainCommand(), newTokenCommand(), newUndoCommand(), newEraseCommand())

	// Measuring and testing it.
	root.AddCommand(newBenchCommand(), newChaosCommand())

	return root
}
