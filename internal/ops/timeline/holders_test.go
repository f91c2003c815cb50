package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestExplanationNamesTheStreamWhoseLongRequestsHeldTheWorkers(t *testing.T) {
	intervals := recordIncident(func(s *cellState) { s.extractQueue = 200 * time.Millisecond })
	finished := intervals[incidentEnd+1-1000]
	finished.Streams[1] = &pb.StreamInterval{Stream: 1, WorkUs: 4 * 26e6, OnTime: &pb.RequestSums{Count: 4, RunUs: []uint64{0, 4 * 26e6}}}
	history := newTestHistory(intervals)
	const finding = "Stream bulk held 4.0 workers, with requests that ran for up to 26 s."
	require.Contains(t, history.Explain(0, 1060, 1080).Findings, finding)

	history.Chain.Streams[0].Route = []string{"decode"}
	require.NotContains(t, history.Explain(0, 1060, 1080).Findings, finding, "the streams do not share that stage")
}
