package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

func TestBackupComesFromTheMostAdvancedFollowerOfTheCurrentLeader(t *testing.T) {
	leader := &pb.MemberState{State: "leader", Term: 5, CommitIndex: 100}
	current := &pb.MemberState{State: "follower", Term: 5, CommitIndex: 99, HasCaughtUp: true}
	behind := &pb.MemberState{State: "follower", Term: 5, CommitIndex: 50, HasCaughtUp: true}
	restarted := &pb.MemberState{State: "follower", Term: 5, CommitIndex: 100}
	deposed := &pb.MemberState{State: "leader", Term: 4, CommitIndex: 90}
	missing := &pb.MemberState{Error: "connection refused"}
	for name, test := range map[string]struct {
		members  []*pb.MemberState
		expected *pb.MemberState
	}{
		"two followers":       {[]*pb.MemberState{leader, current, behind}, current},
		"no current follower": {[]*pb.MemberState{restarted, leader, missing}, leader},
		"a deposed leader":    {[]*pb.MemberState{deposed, current, missing}, nil},
	} {
		source, commitIndex := chooseBackupSource(test.members)
		require.Same(t, test.expected, source, name)
		require.True(t, source == nil || commitIndex == leader.CommitIndex, name)
	}
}
