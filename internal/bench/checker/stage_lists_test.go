package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/history"
)

// The request is submitted at 0 µs, is accepted by 100 µs, and passes every stage in order.
func TestRequestMustFollowTheChainOfItsAccept(t *testing.T) {
	followed := listAllStages(newHeader())
	for _, other := range [][]uint32{{1, 2, 3}, {0, 1, 3}, {1, 0, 2, 3}} {
		for name, test := range map[string]struct {
			before, after         []uint32
			startedUs, finishedUs int64
			isLegal               bool
		}{
			"old chain, accepted before the change": {followed, other, 200, 300, true},
			"old chain, accepted during the change": {followed, other, -10, 10, true},
			"old chain, accepted after the change":  {followed, other, -20, -10, false},
			"new chain, accepted before the change": {other, followed, 200, 300, false},
			"new chain, accepted during the change": {other, followed, 90, 300, true},
			"new chain, accepted after the change":  {other, followed, -20, -10, true},
		} {
			file := writeFile(t, newHeader(), allSources, newScript(1))
			file.Trailer.StageLists = []*history.StageList{
				{Stages: test.before}, {Stages: test.after, StartedUs: test.startedUs, FinishedUs: test.finishedUs},
			}
			result, _ := checkFiles(t, file)
			require.Equal(t, test.isLegal, len(result.Violations) == 0, "%s, with the other chain %v: %v", name, other, result.Violations)
		}
	}
}
