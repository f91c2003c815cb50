package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

func TestEntriesReplaceMostHeartbeatsUntilTheirAcknowledgementsStop(t *testing.T) {
	runWithEachFollower(t, func(w *world, leader *process, first, second *machine) {
		countEmptyMessages := func() (heartbeatCount, appendCount int) {
			w.defects.tamper = func(envelope *logpb.Envelope) bool {
				switch message := envelope.Raft; {
				case raftpb.MessageType(message.GetType()) == raftpb.MsgHeartbeat && len(message.Context) == 0:
					heartbeatCount++
				case raftpb.MessageType(message.GetType()) == raftpb.MsgApp && len(message.Entries) == 0:
					appendCount++
				}
				return true
			}
			w.runUntil(w.now + time.Second)
			return heartbeatCount, appendCount
		}
		w.history.isClientStopped = true
		runUnderLoad(leader)
		heartbeatCount, appendCount := countEmptyMessages()
		require.LessOrEqual(t, appendCount, heartbeatCount+2)
		require.InDelta(t, 2*17, heartbeatCount, 4)

		first.process.diskBusyUntil, second.process.diskBusyUntil = w.now+time.Second, w.now+time.Second
		heartbeatCount, _ = countEmptyMessages()
		require.InDelta(t, 2*50, heartbeatCount, 6)
		require.NotZero(t, leader.leadingTerm)
	})
}
