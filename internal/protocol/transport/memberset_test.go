package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestOnlyTheNewestLeaderRemovesAnAddress(t *testing.T) {
	before, after := []string{"a", "b", "old"}, []string{"a", "b", "new"}
	set := NewMemberSet(Dialer{}, ChannelDispatch, 0, before, nil, nil)
	set.HandleLeadership("b", &wire.Leadership{MemberAddresses: after})
	require.Subset(t, set.peers.addresses, []string{"old", "new"})
	set.HandleLeadership("new", &wire.Leadership{Term: 2, Leading: true, MemberAddresses: after})
	require.NotContains(t, set.peers.addresses, "old")
	set.HandleLeadership("a", &wire.Leadership{Term: 1, Leading: true, MemberAddresses: before})
	require.Contains(t, set.peers.addresses, "new")
}
