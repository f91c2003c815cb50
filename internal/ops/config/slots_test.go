package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlotsApplyToAWholeGroupAndGiveTheDefaultReplicas(t *testing.T) {
	parse := func(first, second string) (*File, error) {
		return Parse([]byte("stages: [{name: a, effect: none, group: g" + first + "}, {name: b, effect: none, group: g" + second + "}]\nstreams: [{name: s, deadline: 1s}]"))
	}
	file, err := parse("", ", slots: 4")
	require.NoError(t, err)
	require.Equal(t, []int{4, 4}, []int{file.Stages[0].Slots, file.Stages[0].Replicas})

	_, err = parse(", slots: 2", ", slots: 4")
	require.ErrorContains(t, err, "they share their workers")
	_, err = parse(", slots: 257", "")
	require.ErrorContains(t, err, "expected at most 256")
}
