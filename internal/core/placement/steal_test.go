package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardsLeaveMachinesWithSteal(t *testing.T) {
	for name, test := range map[string]struct {
		load              float64
		stealRatios       []float64
		initial, expected string
	}{
		"for the idle host with the least":  {0.2, []float64{0.6, 0.1, 0.4, 0.05}, "D:A D:A D:- D:-", "D:- D:A D:- D:A"},
		"not for a host with another stage": {0.2, []float64{0.8, 0.05, 0.05, 0.05}, "D:A- D:A- D:-A D:-A", "D:A- D:A- D:-A D:-A"},
		"not for a log node":                {0.2, []float64{0.8, 0.05, 0.05}, "D:A D:A F:-", "D:A D:A F:-"},
		"not for a similar host":            {0.2, []float64{0.6, 0.05, 0.45}, "D:A D:A D:-", "D:A D:A D:-"},
		"not while the cluster is idle":     {0.01, []float64{0.6, 0.05, 0.05}, "D:A D:A D:-", "D:A D:A D:-"},
		"not for a faulty host":             {0.2, []float64{0.6, 0.05, 0.05}, "D:A D:A X:-", "D:A D:A X:-"},
		"common steal moves nothing":        {0.2, []float64{0.65, 0.6, 0.5}, "D:A D:A D:-", "D:A D:A D:-"},
		"and does not prevent another move": {0.2, []float64{0.5, 0.5, 0.65}, "D:A F:A D:-", "D:A F:- D:A"},
		"a successor with much is replaced": {0.2, []float64{0.05, 0.05, 0.6, 0.1}, "X:A D:A D:- D:-", "X:- D:A D:- D:A"},
	} {
		t.Run(name, func(t *testing.T) {
			hosts := parseHosts(test.initial, 70)
			for index, h := range hosts {
				h.Load, h.StealRatio = test.load, test.stealRatios[index]
			}
			for round := range 7 {
				assignAll(hosts)
				if round >= 4 {
					require.Equal(t, formatRoles(parseHosts(test.expected, 0)), formatRoles(hosts))
				}
			}
		})
	}
}
