package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlappingFaultEndsWithItsWindow(t *testing.T) {
	fault := Fault{Window: Window{AtSeconds: 2, ForSeconds: 8.5}, Flap: &Flap{OnSeconds: 1, OffSeconds: 3}}
	var bounds []time.Duration
	for start, end := range fault.ListEpisodes {
		bounds = append(bounds, start, end)
	}
	require.Equal(t, []time.Duration{0, time.Second, 4 * time.Second, 5 * time.Second, 8 * time.Second, 8500 * time.Millisecond}, bounds)
}

func TestInvalidZoneFaultsAreRefused(t *testing.T) {
	w, err := Load("demo")
	require.NoError(t, err)
	for expected, fault := range map[string]Fault{
		"from zone:a to zone:z":      {Kind: FaultKill, Target: "zone:east"},
		"does not apply to a zone":   {Kind: FaultWipe, Target: "zone:a"},
		"delay_ms":                   {Kind: FaultDelay, Target: "zone:a"},
		"applies only to kind delay": {Kind: FaultKill, Target: "leader", DelayMs: 1},
		"needs for_s":                {Kind: FaultPause, Target: "leader", Flap: &Flap{1, 1}},
		"flap.off_s is 0":            {Kind: FaultPause, Target: "leader", Window: Window{ForSeconds: 1}, Flap: &Flap{OnSeconds: 1}},
	} {
		w.Faults = []Fault{fault}
		require.ErrorContains(t, w.Validate(), expected)
	}
	w.Faults = []Fault{{Kind: FaultDelay, Target: "zone:c", DelayMs: 25}}
	require.NoError(t, w.Validate())
	require.NoError(t, w.CheckZones(3))
	require.ErrorContains(t, w.CheckZones(2), "needs --zones 3 or more")
	require.ErrorContains(t, w.CheckZones(-1), "expected between 0 and 26")
}
