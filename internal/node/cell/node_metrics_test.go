package cell

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestUnreadyWorkerIsReportedLikeAMissingNode(t *testing.T) {
	for state, expected := range map[pb.NodeStatus_State]float64{pb.NodeStatus_STATE_PRESENT: 0, pb.NodeStatus_STATE_MISSING: 1, pb.NodeStatus_STATE_UNREADY: 1} {
		collector := prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
			metricWriter{metrics, prometheus.Labels{}}.writeNode(&pb.NodeStatus{State: state})
		})
		require.Equal(t, expected, testutil.ToFloat64(collector), state)
	}
}
