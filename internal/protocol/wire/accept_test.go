package wire

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestStagesGetEveryFieldThatTheyRead(t *testing.T) {
	selectReadFields := func(a *Accept) *Accept {
		return &Accept{Id: a.Id, Request: a.Request, Origin: a.Origin, Part: a.Part, StreamOptions: a.StreamOptions}
	}
	var trimmedCount int
	for seed := range uint64(100) {
		logged, received := &Accept{}, &Accept{}
		fillRandomly(rand.New(rand.NewPCG(seed, 0)), logged.ProtoReflect())
		encoded := EncodeAccept(logged)
		unreadBytes := logged.CountUnreadBytes(len(encoded))
		require.NoError(t, received.UnmarshalVTUnsafe(encoded[:len(encoded)-unreadBytes]))
		require.True(t, proto.Equal(selectReadFields(logged), selectReadFields(received)), "seed %d", seed)
		if unreadBytes > 0 {
			trimmedCount++
			require.Zero(t, received.Capability)
		}
	}
	require.Positive(t, trimmedCount)
}
