package config

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestAddedCellChangesOnlyByBecomingActive(t *testing.T) {
	newChain := func(cells ...*pb.AddedCell) *pb.Chain {
		file, err := Parse([]byte("stages: [{name: decode, effect: none}]\nstreams: [{name: team, deadline: 1s}]"))
		require.NoError(t, err)
		chain := file.Chain()
		chain.AddedCells = cells
		return chain
	}
	inactive, active := &pb.AddedCell{Addresses: []string{"a:1"}}, &pb.AddedCell{Addresses: []string{"a:1"}, Active: true}
	require.NoError(t, ValidateChainChange(newChain(inactive), newChain(active)))
	for expected, next := range map[string]*pb.Chain{
		"cannot be removed":     newChain(),
		"cannot be unset":       newChain(inactive),
		"cannot change from":    newChain(&pb.AddedCell{Addresses: []string{"b:1"}, Active: true}),
		"is not HOST:PORT":      newChain(active, &pb.AddedCell{Addresses: []string{"b"}}),
		"must be active before": newChain(active, inactive, inactive),
	} {
		require.ErrorContains(t, ValidateChainChange(newChain(active), next), expected)
	}
}
