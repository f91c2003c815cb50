// Package pathtrace records when one request in 64 passes each point of its path, if VIREO_PATH_TRACE names a directory.
// Each process writes one file of JSON lines there, which `vireo bench trace` merges. Otherwise a hook costs one comparison.
//
// A request is identified by the sequence of its ID, since each term of each cell starts at a random one.
package pathtrace

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	// DirectoryVariable turns the trace on. It is off by default because its files grow without a limit,
	// by about 40 bytes per request. Set it to find the cause of late requests; see journal/path-trace.md.
	DirectoryVariable = "VIREO_PATH_TRACE"
	// FileSuffix ends the name of each process's file.
	FileSuffix = ".trace"

	sampleBits    = 6
	flushInterval = 250 * time.Millisecond
)

// Kind is a point of the path.
type Kind string

// The kinds, in the order of the path. The comments give the meaning of Event.Key.
const (
	ClientSend     Kind = "client_send"
	GatewayReceive Kind = "gateway_receive"
	GatewaySend    Kind = "gateway_send"
	LeaderReceive  Kind = "leader_receive"
	LeaderAccept   Kind = "leader_accept"
	WorkSend       Kind = "work_send"    // the step
	WorkReceive    Kind = "work_receive" // the step
	WorkQueue      Kind = "work_queue"   // the step
	BatchSend      Kind = "batch_send"   // the batch's ID, from here to ResultReceive
	BatchReceive   Kind = "batch_receive"
	BatchStart     Kind = "batch_start"
	StageFinish    Kind = "stage_finish"
	ResultSend     Kind = "result_send"
	ResultReceive  Kind = "result_receive"
	ReportSend     Kind = "report_send"    // the step
	ReportReceive  Kind = "report_receive" // the step
	RecordOpen     Kind = "record_open"    // the step
	EntryPropose   Kind = "entry_propose"  // the step
	EntryCommit    Kind = "entry_commit"   // the log index
	ReplySend      Kind = "reply_send"
	ReplyReceive   Kind = "reply_receive"
	OutcomeSend    Kind = "outcome_send"
	ClientReceive  Kind = "client_receive" // the deadline in nanoseconds

	// These belong to a log node. They have sequence 0, which is sampled.
	Membership Kind = "membership" // the cell
	LogSync    Kind = "log_sync"   // the last log index; Event.Size is the duration in nanoseconds
)

// Event is one line of a file.
type Event struct {
	Sequence  uint64 `json:"id,omitempty"`
	UnixNanos int64  `json:"at"`
	Kind      Kind   `json:"kind"`
	Key       uint64 `json:"key,omitempty"`
	// Size is the number of items in the message, batch or entry, if that is known.
	Size  int    `json:"size,omitempty"`
	Stage string `json:"stage,omitempty"`
}

type recorder struct {
	// startTime converts the monotonic clock, so that a step of the system time does not distort the legs.
	startTime time.Time
	mutex     sync.Mutex
	events    []Event
}

// active is nil while the trace is off.
var active = startRecorder(os.Getenv(DirectoryVariable))

func startRecorder(directory string) *recorder {
	if directory == "" {
		return nil
	}
	r := &recorder{startTime: time.Now()}
	go r.writeEvents(directory)
	return r
}

// writeEvents creates the file at the first event, and never returns.
func (r *recorder) writeEvents(directory string) {
	openFile := sync.OnceValues(func() (*os.File, error) {
		host, _ := os.Hostname()
		name := fmt.Sprintf("%s.%s.%d%s", host, filepath.Base(os.Args[min(1, len(os.Args)-1)]), os.Getpid(), FileSuffix)
		_ = os.MkdirAll(directory, 0o750) // Create reports the failure
		return os.Create(filepath.Join(directory, name))
	})
	var firstError error
	for range time.Tick(flushInterval) {
		r.mutex.Lock()
		events := r.events
		r.events = nil
		r.mutex.Unlock()
		if len(events) == 0 || firstError != nil {
			continue
		}
		var lines []byte
		for _, event := range events {
			line, _ := json.Marshal(event) // it has only integers and strings
			lines = append(append(lines, line...), '\n')
		}
		file, err := openFile()
		if err == nil {
			_, err = file.Write(lines)
		}
		if firstError = err; err != nil {
			slog.Error("discarding the path trace from here on", "directory", directory, "error", err)
		}
	}
}

// IsEnabled reports whether the process records anything.
func IsEnabled() bool { return active != nil }

// IsSampled reports whether the process records the request. Every process selects the same ones.
func IsSampled(sequence uint64) bool {
	const goldenRatio = 0x9e3779b97f4a7c15
	return active != nil && sequence*goldenRatio>>(64-sampleBits) == 0
}

// Record adds event at the present time if its request is sampled.
func Record(event Event) { RecordEarlier(0, event) }

// RecordEarlier is Record for an event that happened age ago.
func RecordEarlier(age time.Duration, event Event) {
	if IsSampled(event.Sequence) {
		event.UnixNanos = active.startTime.UnixNano() + int64(time.Since(active.startTime)-age)
		active.mutex.Lock()
		active.events = append(active.events, event)
		active.mutex.Unlock()
	}
}
