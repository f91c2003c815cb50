package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestRequestsThatAreRefusedInAnOutageReportTheirWork(t *testing.T) {
	c := newTestCluster(newTestChain(100), 1, 1, testWorkers)
	c.submit(0, 0)
	expectedWork := c.gates[0][0].NextDemand(c.now).Classes[0].AdmittedWork[0]
	c.state.Load.Stages[0].Workers = 0
	c.run(2*maxOutage, func() {})
	_, refusal := c.submit(0, 0)
	require.Equal(t, pb.CodeUnavailable, refusal.Code)
	rows := c.gates[0][0].NextDemand(c.now).Classes
	require.Len(t, rows, 1)
	require.Len(t, rows[0].RefusedWork, 1)
	require.InEpsilon(t, expectedWork, rows[0].RefusedWork[0], 0.05)
	require.Empty(t, rows[0].RefusedVisits)

	_, refusal = c.gates[0][0].Admit(c.now, Request{SizeBytes: 1000, Remaining: time.Microsecond})
	require.Equal(t, pb.CodeUnavailable, refusal.Code)
	require.Empty(t, c.gates[0][0].NextDemand(c.now).Classes, "no replica would meet that deadline")
}
