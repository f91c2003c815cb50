package testbed_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/planning/workload"
)

func TestDispatchersStartOnlyIfFollowersAreTooFew(t *testing.T) {
	for _, test := range []struct {
		name                     string
		cellCount, expectedCount int
	}{{"demo", 1, 0}, {"reference", 1, 7}, {"reference", 2, 0}, {"wide", 2, 7}} {
		w, err := workload.Load(test.name)
		require.NoError(t, err)
		require.Equal(t, test.expectedCount, testbed.ChooseDispatcherCount(w, test.cellCount), "%+v", test)
	}
}
