package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestNoContentPassesForAReference(t *testing.T) {
	reference := EncodeOutput(nil, &pb.Object{Name: "name"})
	_, object := DecodeOutput(reference)
	require.Equal(t, "name", object.GetName())
	for _, content := range []string{"", "text", outputMarker, outputMarker + literalTag, string(reference), string(EncodeOutput(reference, nil))} {
		decoded, object := DecodeOutput((&Checkpoint{Input: []byte(content)}).EncodeInput())
		require.Nil(t, object)
		require.Equal(t, content, string(decoded))
	}
}
