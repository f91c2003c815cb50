package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

func TestDisksOfTheFollowersCanExhaustTheCell(t *testing.T) {
	h := newLeader(t)
	require.False(t, h.IsDiskExhausted())
	for _, follower := range h.leadership.followers {
		follower.health = &logpb.Health{IsDiskExhausted: true}
	}
	require.True(t, h.IsDiskExhausted())
	h.SetHealth(Health{IsDiskExhausted: true})
	require.True(t, h.buildHealth().IsDiskExhausted)
}
