package operations

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"

	"example.com/vireo/internal/bench/clustertest"
)

func TestSafeToStopChecksAZone(t *testing.T) {
	t.Parallel()
	options := clustertest.NewSimulationOptions(t, []byte(testWorkload), 1)
	zones := map[string]string{"log-0-1": "a", "log-0-2": "a", "log-0-3": "b", "gateway-1": "c", "gateway-2": "c", "spare-1": "d"}
	options.SpareCount, options.GetZone = 1, func(name string, _ localcluster.Role) string { return zones[name] }
	o := startOperatorWithOptions(t, options)
	for _, name := range []string{"zone:b", "spare-1"} {
		o.retryUntilSuccess(func(context.Context) error { return o.buildCommand("status", "--safe-to-stop", name).Run() })
	}
	o.expectOutput(1, "of 3 voters would remain", "status", "--safe-to-stop", "zone:a")
	o.expectOutput(1, "no gateway in another zone", "status", "--safe-to-stop", "zone:c")
	o.expectOutput(1, `the zones are ["a" "b" "c" "d"]`, "status", "--safe-to-stop", "zone:typo")
	output, err := o.buildCommand("status").Output()
	require.NoError(t, err)
	t.Logf("%s", output)
	require.Contains(t, string(output), `the loss of zone "a" would stop cell 0`)
	require.Regexp(t, `spare-1 +\S+ +d +5m0s`, string(output))
}
