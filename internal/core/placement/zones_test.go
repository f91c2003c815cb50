package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuspectHostKeepsItsRoleAndGetsNoOther(t *testing.T) {
	for initial, expected := range map[string]string{"D:A D:s D:-": "D:A D:s D:-", "F:- L:A F:s": "F:- L:s F:A", "D:- D:A X:s": "D:s D:A X:-"} {
		hosts := parseHosts(initial, 4)
		hosts[0].IsSuspect = true
		for range 5 {
			assignAll(hosts)
		}
		require.Equal(t, formatRoles(parseHosts(expected, 0)), formatRoles(hosts))
	}
}

func TestShardsSpreadOverZones(t *testing.T) {
	for name, test := range map[string]struct {
		workerCount              int
		zones, initial, expected string
	}{
		"a standby leaves the active shard's zone": {4, "aab", "D:A D:s D:-", "D:A D:- D:s"},
		"also for a leader":                        {4, "baa", "L:- F:A F:s", "L:s F:A F:-"},
		"but not for a faulty host":                {4, "aab", "D:A D:s X:-", "D:A D:s X:-"},
		"an active shard moves to an idle host":    {70, "aab", "D:A D:A D:-", "D:A D:- D:A"},
		"shards in one zone get a standby":         {70, "aabb", "D:A- D:A- D:-A D:-A", "D:As D:A- D:sA D:-A"},
		"one zone changes nothing":                 {70, "aaaa", "D:A- D:A- D:-A D:-A", "D:A- D:A- D:-A D:-A"},
		"a leader gives its stage up in its zone":  {4, "aaa", "L:A F:s F:-", "L:- F:A F:s"},
	} {
		t.Run(name, func(t *testing.T) {
			hosts := parseHosts(test.initial, test.workerCount)
			for index, h := range hosts {
				h.Zone = test.zones[index : index+1]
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
