package cli

import (
	"errors"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"
)

func init() {
	// grpc-gateway would print a line of its own for each bad request, which its client has been told of.
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, io.Discard))
}

// logFlags say how a node or a voter writes its log.
type logFlags struct {
	json  bool
	level slog.Level
}

func (f *logFlags) register(cmd *cobra.Command) {
	cmd.Flags().Func("log-format", "`FORMAT` of the log: text (the default) or json", func(format string) error {
		if f.json = format == "json"; !f.json && format != "text" {
			return errors.New("it must be text or json")
		}
		return nil
	})
	cmd.Flags().TextVar(&f.level, "log-level", slog.LevelInfo, "least `LEVEL` to log: debug, info, warn or error")
}

// logger writes to the command's standard error. Libraries that log by themselves use it too.
func (f *logFlags) logger(cmd *cobra.Command, fields ...any) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.level}
	var handler slog.Handler = slog.NewTextHandler(cmd.ErrOrStderr(), options)
	if f.json {
		handler = slog.NewJSONHandler(cmd.ErrOrStderr(), options)
	}
	log := slog.New(handler).With(fields...)
	slog.SetDefault(log)
	return log
}
