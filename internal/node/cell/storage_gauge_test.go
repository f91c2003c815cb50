package cell_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

func TestLeaderReportsFullStorageWhileItRefusesForAnotherMember(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway()
	registry := prometheus.NewRegistry()
	registry.MustRegister(c.node.NewCollector())
	c.node.SetComparableDiskFull()
	testwait.Until(t, "vireo_storage_full is 1", func() bool {
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "vireo_storage_full" {
				return family.Metric[0].GetGauge().GetValue() == 1
			}
		}
		return false
	})
}
