package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// Each workload has a stream called web, whose mean rate is its reserved rate, and one other stream.
func TestNeighbourDoesNotHarmAReservedStream(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, replicas := range map[string][]int{
		"flood-and-lost-worker":  {5},
		"giant-documents":        {8},
		"flood-of-bytes":         {4},
		"slow-route-in-class":    {6, 16, 4},
		"flood-on-another-route": {7, 12},
		"hanging-documents":      {16},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, err := workload.Load("testdata/" + name + ".json")
			require.NoError(t, err)
			web := runAndCheck(t, Config{Workload: w, Fleet: workload.Fleet{{replicas}}, Platform: NewLocalPlatform()}).Streams[w.FindStream("web")]
			require.GreaterOrEqual(t, web.OnTimeShare(), report.RequiredOnTime, "%+v", web.Counts)
		})
	}
}
