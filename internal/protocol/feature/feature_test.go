package feature

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

func TestLevelRisesWithASettingAndOutlastsIt(t *testing.T) {
	plain, withStore := &pb.Chain{}, &pb.Chain{ObjectStore: &pb.ObjectStore{}}
	require.Equal(t, Base, ComputeLevel(nil, plain))
	withStore.FeatureLevel = ComputeLevel(plain, withStore)
	require.Equal(t, Uploads, withStore.FeatureLevel)
	require.Equal(t, Uploads, ComputeLevel(withStore, plain))
	for _, stage := range []*pb.Stage{{Added: true}, {Inactive: true}, {Position: 1}} {
		require.Equal(t, StageChanges, ComputeLevel(plain, &pb.Chain{Stages: []*pb.Stage{stage}}))
	}
	require.Equal(t, AddedCells, ComputeLevel(plain, &pb.Chain{AddedCells: []*pb.AddedCell{{}}}))
}

func TestLocalStoreThatIsAddedAfterARestoreNeedsItsLevel(t *testing.T) {
	restored := &pb.Chain{RestoreId: 1}
	withStore := &pb.Chain{RestoreId: 1, ObjectStore: &pb.ObjectStore{Url: pb.LocalObjectStoreURL}}
	require.Equal(t, RestoredObjects, ComputeLevel(restored, withStore))
	require.Equal(t, Uploads, ComputeLevel(withStore, withStore), "an upgrade alone raises no level")
}

// An older member stores and ignores an unknown field of the chain, and so diverges from the others. A field that comes with a new wire version needs no level.
func TestEveryNewFieldOfTheChainIsGivenALevel(t *testing.T) {
	expectedCounts := map[proto.Message]int{
		&pb.Chain{}: 10, &pb.AddedCell{}: 3, &pb.Stage{}: 16, &pb.Canary{}: 3, &pb.Stream{}: 16, &pb.Token{}: 4, &pb.ObjectStore{}: 3,
	}
	for message, expectedCount := range expectedCounts {
		descriptor := message.ProtoReflect().Descriptor()
		require.Equal(t, expectedCount, descriptor.Fields().Len(), "add the new field of %s to listSettings, and then count it here", descriptor.Name())
	}
}

func TestOnlyAnIncreaseOfARetentionNeedsALevel(t *testing.T) {
	current := &pb.Chain{Streams: []*pb.Stream{{Name: "a", RetentionUs: 10}}}
	for retentionUS, expected := range map[int64]uint32{9: Base, 10: Base, 11: RetentionIncreases} {
		next := &pb.Chain{Streams: []*pb.Stream{{Name: "added", RetentionUs: 20}, {Name: "a", RetentionUs: retentionUS}}}
		require.Equal(t, expected, ComputeLevel(current, next))
		require.Equal(t, Base, ComputeLevel(nil, next))
	}
}
