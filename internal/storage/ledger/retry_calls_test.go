package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestCallFindsOnlyTheRetryThatItStarted(t *testing.T) {
	const firstCallID, secondCallID, otherCallID = 11, 12, 13
	first := &Record{ID: &pb.RequestID{Sequence: 1}, Outcome: &pb.Outcome{}}
	second := &Record{ID: &pb.RequestID{Sequence: 2}, Outcome: &pb.Outcome{}, earlierGenerations: first.BuildOrigin(firstCallID).Generations}
	third := &wire.Accept{Id: &pb.RequestID{Sequence: 3}, Origin: second.BuildOrigin(secondCallID)}

	require.Nil(t, first.FindRetryID(firstCallID))
	require.Same(t, second.ID, second.FindRetryID(firstCallID))
	require.Nil(t, second.FindRetryID(otherCallID))
	require.Same(t, second.ID, FindRetryID(third, firstCallID))
	require.Same(t, third.Id, FindRetryID(third, secondCallID))
	require.Nil(t, FindRetryID(third, otherCallID))
}
