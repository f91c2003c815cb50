package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

// A host is written as its kind (Dedicated, Follower, Leader, or X for a faulty dedicated one), a
// colon, and its role in each stage, from roleLetters.
const roleLetters = "-sA"

func parseHosts(description string, workerCount int) (hosts []*Host) {
	for field := range strings.FieldsSeq(description) {
		h := &Host{IsDedicated: field[0] == 'D' || field[0] == 'X', IsLeader: field[0] == 'L', IsFaulty: field[0] == 'X'}
		for _, letter := range field[2:] {
			h.Roles = append(h.Roles, wire.ShardRole(strings.IndexRune(roleLetters, letter)))
		}
		h.LinkedWorkers = slices.Repeat([]int{workerCount}, len(h.Roles))
		hosts = append(hosts, h)
	}
	return hosts
}

func formatRoles(hosts []*Host) (description string) {
	for _, h := range hosts {
		for _, role := range h.Roles {
			description += string(roleLetters[role])
		}
		description += " "
	}
	return description
}

func TestAssignmentReachesAFixedPoint(t *testing.T) {
	for name, test := range map[string]struct {
		workerCount       int
		initial, expected string
	}{
		"one host":                          {4, "L:--", "L:AA"},
		"followers get adjacent stages":     {4, "L:---- F:---- F:----", "L:---- F:AAss F:ssAA"},
		"a new leader gives its stages up":  {4, "F:-- L:As F:sA", "F:As L:-- F:sA"},
		"dedicated hosts relieve followers": {4, "F:As F:sA D:-- D:--", "F:-- F:-- D:As D:sA"},
		"too few of them do not":            {4, "F:----- D:----- D:-----", "F:As-s- D:sAA-s D:--sAA"},
		"spare hosts become shards":         {100, "D:-- D:-- D:-- D:--", "D:A- D:-A D:A- D:-A"},
		"a small pool is not split":         {40, "D:-- D:-- D:-- D:--", "D:A- D:-A D:ss D:--"},
		"a pool that shrinks stays split":   {40, "D:A- D:-A D:A- D:-A", "D:A- D:-A D:A- D:-A"},
		"until it is half as large":         {20, "D:A- D:-A D:A- D:-A", "D:A- D:-A D:s- D:-s"},
		"the roles of two partitions merge": {4, "D:A D:s D:A D:s", "D:A D:s D:- D:-"},
		"a faulty host is replaced":         {4, "X:A D:s F:-", "X:- D:A F:s"},
		"unless there is no other":          {4, "X:A D:s", "X:s D:A"},
	} {
		t.Run(name, func(t *testing.T) {
			hosts, expected := parseHosts(test.initial, test.workerCount), parseHosts(test.expected, test.workerCount)
			for range 5 {
				assignAll(hosts)
			}
			require.Equal(t, formatRoles(expected), formatRoles(hosts))
			assignAll(hosts)
			require.Equal(t, formatRoles(expected), formatRoles(hosts))
		})
	}
}

func TestShardCountFollowsTheLoad(t *testing.T) {
	hosts := parseHosts("D:- D:- D:- D:- D:- D:-", 1000)
	for _, step := range []struct {
		totalLoad     float64
		expectedCount int
	}{{0, 2}, {0.8, 2}, {1, 3}, {0.7, 3}, {2, 5}, {1, 4}, {0.5, 2}, {0, 2}} {
		for range 5 {
			for _, h := range hosts {
				h.Load = step.totalLoad / float64(max(countRole(hosts, 0, active), 1))
			}
			assignAll(hosts)
		}
		require.Equal(t, step.expectedCount, countRole(hosts, 0, active), "total load %v", step.totalLoad)
	}
}

func TestABusyHostGetsSiblingsForAStageWithFewWorkers(t *testing.T) {
	for load, expectedCount := range map[float64]int{0.2: 1, 0.6: 3} {
		hosts := parseHosts("D:- D:- D:- D:- D:- D:-", 7)
		for range 5 {
			for _, h := range hosts {
				h.Load = load
			}
			assignAll(hosts)
		}
		require.Equal(t, expectedCount, countRole(hosts, 0, active), "load %v", load)
	}
}

func TestFormerShardStaysUntilTheWorkersReachItsSuccessor(t *testing.T) {
	hosts := parseHosts("L:A F:s D:-", 4)
	hosts[2].LinkedWorkers[0] = 0
	for range 5 {
		assignAll(hosts)
	}
	require.Equal(t, []wire.ShardRole{standby, active}, []wire.ShardRole{hosts[0].Roles[0], hosts[2].Roles[0]})
	hosts[2].LinkedWorkers[0] = 4
	assignAll(hosts)
	require.Equal(t, parseHosts("L:- F:s D:A", 4), hosts)
}

func TestRecoveredHostKeepsItsStageAndGetsNoOther(t *testing.T) {
	hosts := parseHosts("D:A--- D:sAAA D:-sss", 4)
	hosts[0].WasFaulty, hosts[2].WasFaulty = true, true
	assignAll(hosts)
	require.Equal(t, "A--- sAAA -sss ", formatRoles(hosts))
}

// assignAll gives every stage shards and workers of its own.
func assignAll(hosts []*Host) {
	var stages []Stage
	for index := range hosts[0].Roles {
		stages = append(stages, Stage{Index: index, SlotFraction: 1})
	}
	AssignStages(hosts, stages, GetDefaultLimits())
}

func TestSpareHostsGoToTheStageWhereBatchesStart(t *testing.T) {
	hosts := parseHosts("D:A-- D:-A- D:--A D:sss", 200)
	hosts[0].Load = 1
	for range 5 {
		AssignStages(hosts, []Stage{{Index: 0, Followers: []int{1}, SlotFraction: 0.9}, {Index: 2, SlotFraction: 0.1}}, GetDefaultLimits())
	}
	require.Equal(t, "AA- AA- --A AAs ", formatRoles(hosts))
}
