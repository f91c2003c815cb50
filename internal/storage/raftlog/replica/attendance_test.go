package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

func TestWaitReasonNamesTheRecordedAddressOfAMovedMember(t *testing.T) {
	r := &Replica{membership: &logpb.Membership{Members: []*logpb.Member{{Name: "a", Address: "old:1", VoterId: 1}}}}
	absence := attendance{memberships: []*logpb.Membership{r.membership}, absentNames: []string{"a"}}
	r.config.Seeds = []Member{{Name: "a", Address: "old:1"}}
	require.NotContains(t, r.explainWait(absence), "recorded address")
	r.config.Seeds[0].Address = "new:1"
	require.Contains(t, r.explainWait(absence), "recorded address old:1")
}
