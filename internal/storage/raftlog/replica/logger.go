package replica

import (
	"context"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger writes the library's messages at debug level, since the replica
// logs the same events with names instead of IDs.
type raftLogger struct {
	*raft.DefaultLogger
	isEnabled bool
}

func newRaftLogger(logger *slog.Logger) raftLogger {
	return raftLogger{
		DefaultLogger: &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)},
		isEnabled:     logger.Enabled(context.Background(), slog.LevelDebug),
	}
}

// Infof skips the formatting of messages that would be dropped.
func (l raftLogger) Infof(format string, arguments ...any) {
	if l.isEnabled {
		l.DefaultLogger.Infof(format, arguments...)
	}
}
