package main

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogLines = 4096
	// logWriteTimeout is how long a caller waits for its line, so that a crash normally loses none.
	logWriteTimeout = 10 * time.Millisecond
	logFlushTimeout = 2 * time.Second
)

// logQueue keeps a blocked output from stopping a node, whose event loops log. It drops lines while it is full.
type logQueue struct {
	lines chan logLine
	// pendingCount includes the line that is being written.
	pendingCount, droppedCount atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

// startLogQueue starts a goroutine that lasts as long as the process.
func startLogQueue(output io.Writer) *logQueue {
	q := &logQueue{lines: make(chan logLine, maxQueuedLogLines)}
	go func() {
		for line := range q.lines {
			_, _ = output.Write(line.text) // there is no other place for the error
			if count := q.droppedCount.Swap(0); count > 0 {
				slog.New(slog.NewTextHandler(output, nil)).Warn("dropped log lines while stderr was blocked", "count", count)
			}
			q.pendingCount.Add(-1)
			close(line.written)
		}
	}()
	return q
}

func (q *logQueue) Write(text []byte) (int, error) {
	timeout := logWriteTimeout
	if q.pendingCount.Load() > 0 {
		timeout = 0
	}
	q.enqueueLine(bytes.Clone(text), timeout)
	return len(text), nil
}

func (q *logQueue) flushLines() { q.enqueueLine(nil, logFlushTimeout) }

// enqueueLine waits at most timeout for text to be written.
func (q *logQueue) enqueueLine(text []byte, timeout time.Duration) {
	line := logLine{text: text, written: make(chan struct{})}
	if q.pendingCount.Add(1) > maxQueuedLogLines {
		q.pendingCount.Add(-1)
		q.droppedCount.Add(1)
		return
	}
	q.lines <- line
	select {
	case <-line.written:
	case <-time.After(timeout):
	}
}
