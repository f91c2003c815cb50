package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An explanation reports the sum as time that was spent.
func TestRequestThatAnOutageMadeLateKeepsItsMeasuredLatency(t *testing.T) {
	var recorder Recorder
	recorder.RecordCompletion(Completion{Latency: 2 * time.Second, Deadline: time.Minute, IsLate: true})
	late := recorder.getStream(0).Late
	require.EqualValues(t, 1, late.Count)
	require.Equal(t, 2*time.Second, time.Duration(late.LatencyUs)*time.Microsecond)
}
