package pathreport

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pt "example.com/vireo/internal/ops/pathtrace"
)

// writeTrace writes 200 requests whose legs take 1 ms each, on machines with different clocks.
// The first batch of request 7 is lost, and its hedge follows 50 ms later.
func writeTrace(t *testing.T) string {
	offsets := map[string]time.Duration{"bench": 0, "gateway": 30 * time.Millisecond, "log": -20 * time.Millisecond, "dispatcher": time.Millisecond, "worker": 45 * time.Millisecond}
	files := map[string][]byte{}
	write := func(role string, at time.Duration, event pt.Event) {
		event.UnixNanos = int64(time.Hour + time.Second + at + offsets[role])
		line, err := json.Marshal(event)
		require.NoError(t, err)
		files[role] = append(append(files[role], line...), '\n')
	}
	write("log", 0, pt.Event{Kind: pt.Membership, Key: 2})
	write("log", 0, pt.Event{Kind: pt.LogSync, Key: 9, Size: int(400 * time.Microsecond)})
	for sequence := uint64(1); sequence <= 200; sequence++ {
		at := time.Duration(sequence) * time.Millisecond
		for _, point := range []struct {
			role string
			kind pt.Kind
			key  uint64
		}{
			{"bench", pt.ClientSend, 0}, {"gateway", pt.GatewayReceive, 0}, {"gateway", pt.GatewaySend, 0}, {"log", pt.LeaderReceive, 0},
			{"log", pt.LeaderAccept, 0}, {"log", pt.WorkSend, 0}, {"dispatcher", pt.WorkReceive, 0}, {"dispatcher", pt.WorkQueue, 0},
			{"dispatcher", pt.BatchSend, 5}, {"worker", pt.BatchReceive, 5}, {"worker", pt.BatchStart, 5}, {"worker", pt.StageFinish, 5},
			{"worker", pt.ResultSend, 5}, {"dispatcher", pt.ResultReceive, 5}, {"dispatcher", pt.ReportSend, 1}, {"log", pt.ReportReceive, 1},
			{"log", pt.RecordOpen, 1}, {"log", pt.EntryPropose, 1}, {"log", pt.EntryCommit, 8}, {"log", pt.ReplySend, 0},
			{"gateway", pt.ReplyReceive, 0}, {"gateway", pt.OutcomeSend, 0}, {"bench", pt.ClientReceive, uint64(60 * time.Millisecond)},
		} {
			if sequence == 7 && point.kind == pt.BatchSend {
				write(point.role, at, pt.Event{Sequence: sequence, Kind: pt.BatchSend, Key: 4})
				at += 50 * time.Millisecond
			}
			write(point.role, at, pt.Event{Sequence: sequence, Kind: point.kind, Key: point.key})
			at += time.Millisecond
		}
	}
	directory := t.TempDir()
	for role, content := range files {
		require.NoError(t, os.Mkdir(filepath.Join(directory, role), 0o750))
		require.NoError(t, os.WriteFile(filepath.Join(directory, role, "host."+role+".1"+pt.FileSuffix), append(content, `{"id":3,"a`...), 0o600))
	}
	return directory
}

func TestReportCorrectsClocksAndNamesTheSlowLeg(t *testing.T) {
	trace, err := Load([]string{writeTrace(t)})
	require.NoError(t, err)
	var output strings.Builder
	require.NoError(t, trace.WriteReport(&output, Options{}))
	text := strings.Join(strings.Fields(output.String()), " ")
	for _, expected := range []string{
		"200 of 200 sampled requests", "Deadline 60ms: 200 requests, 0.50% late",
		"client > gateway network 1.00 1.00 1.00 1.00 1.00 1.00", "dispatcher > worker network 1.00 1.00 1.00 1.00", "leader > gateway network 1.00 1.00 1.00 1.00",
		"commit: write, sync disk 1.00 0.40", "commit: replication network 1.00 0.60",
		"1 x [0] dispatcher: until hedge at host.dispatcher.1 (50.00 ms)",
	} {
		require.Contains(t, text, expected)
	}
}

func TestReportRejectsATraceWithoutTheClient(t *testing.T) {
	directory := writeTrace(t)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "bench")))
	trace, err := Load([]string{directory})
	require.NoError(t, err)
	require.ErrorContains(t, trace.WriteReport(&strings.Builder{}, Options{}), "no request has a complete path")
}
