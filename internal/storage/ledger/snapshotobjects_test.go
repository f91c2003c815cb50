package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestInputNeverReplacesTheReferenceOfAResult(t *testing.T) {
	objects, input := objectSet{}, &wire.Checkpoint{InputObject: &pb.Object{Name: "result", SizeBytes: 1}}
	objects.addInputs(input)
	objects.add(&pb.Object{Name: "result", SizeBytes: 300_000})
	objects.addInputs(input)
	require.EqualValues(t, 300_000, objects["result"].SizeBytes)
}
