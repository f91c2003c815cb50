package route

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func newRoutedChain(names ...string) *pb.Chain {
	return &pb.Chain{
		Stages:  []*pb.Stage{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}},
		Streams: []*pb.Stream{{Name: "default"}, {Name: "listed", Route: names}},
	}
}

func TestRouteIsASubsequenceOfTheStages(t *testing.T) {
	chain := newRoutedChain()
	for _, names := range [][]string{nil, {"d"}, {"a", "d"}, {"a", "c"}} {
		require.NoError(t, CheckRoute(chain, names))
	}
	for expected, names := range map[string][]string{
		`"pair" is not a stage`: {"pair"}, `"a" is listed twice`: {"a", "a"}, `"a" follows "d"`: {"d", "a"},
	} {
		require.ErrorContains(t, CheckRoute(chain, names), expected)
	}
}

func TestRoutesResolveToStages(t *testing.T) {
	chain := newRoutedChain("b", "c", "d")
	table := NewTable(chain)
	require.Equal(t, []uint32{0, 1, 2, 3}, table.GetRoute("default"))
	require.Equal(t, []uint32{1, 2, 3}, table.GetRoute("listed"))
	require.Equal(t, []Set{0b1111, 0b1110}, ListStreamRoutes(chain))
	require.Equal(t, []string{"b", "c", "d"}, chain.Streams[1].Route)
}

func TestSetSplitsAtAnIndex(t *testing.T) {
	stages := Set(0b101101)
	require.Equal(t, []int{0, 2}, slices.Collect(stages.Before(3).All()))
	require.Equal(t, []int{3, 5}, slices.Collect(stages.From(3).All()))
	require.Equal(t, []int{0, 5, 4, -1}, []int{stages.First(), stages.Last(), stages.Len(), Set(0).Last()})
}

func TestSkipFollowsTheOrderOfTheRequestsRoute(t *testing.T) {
	table := NewTable(&pb.Chain{Stages: []*pb.Stage{
		{Name: "a", Position: 1}, {Name: "b", Position: 4}, {Name: "c", Position: 0}, {Name: "d", Position: 2},
		{Name: "removed", Position: 3, Inactive: true},
	}})
	for _, test := range []struct {
		ahead    []uint32
		target   string
		expected int
	}{{[]uint32{1, 2, 3}, "c", 1}, {[]uint32{1, 2, 3}, "d", 2}, {[]uint32{3, 1}, "removed", 1}, {[]uint32{3}, "b", 1}} {
		count, err := table.CountSkippedStages(0, test.ahead, test.target)
		require.NoError(t, err)
		require.Equal(t, test.expected, count, test)
	}
	for _, target := range []string{"a", "c", "absent"} {
		_, err := table.CountSkippedStages(0, []uint32{3, 1}, target)
		require.ErrorContains(t, err, `expected a stage after "a"`)
	}
}
