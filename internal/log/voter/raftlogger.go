package voter

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger passes on what Raft says at debug level, since it speaks of ids that mean nothing to an operator.
func raftLogger(logger *slog.Logger) raft.Logger {
	return panickingLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}}
}

// panickingLogger says why Raft gave up, where the default would exit silently at that level.
type panickingLogger struct{ *raft.DefaultLogger }

func (panickingLogger) Fatal(v ...any) { panic(fmt.Sprint(v...)) }

func (panickingLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
