package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/protocol/wire"
)

// slowShard is a host without links to its siblings, whose reports take commitDelay to commit.
type slowShard struct {
	*testDispatcher
	answers map[time.Duration]*wire.DispatchMessage
}

func (s slowShard) runForOneStep(link int, worker *replica.Session[int]) {
	const commitDelay = 300 * time.Millisecond
	s.receiveProbe(&wire.Probe{})
	if answer := s.answers[s.now]; answer != nil {
		s.HandleMessage(s.now, testLeaderLink, answer)
	}
	output := s.TakeOutput(s.now)
	for _, send := range output.WorkerSends {
		worker.HandleMessage(s.now, link, send.Message)
	}
	for _, send := range output.Sends {
		if transfer := send.Message.Transfer; transfer != nil {
			answer := &wire.DispatchMessage{Term: 1, CommittedSequence: transfer.Sequence}
			for _, report := range transfer.Items {
				answer.Verdicts = append(answer.Verdicts, &wire.IntentVerdict{Nonce: report.Nonce, Sequence: report.Sequence, IsGranted: true})
			}
			s.answers[s.now+commitDelay] = answer
		}
	}
	s.now += time.Millisecond
}

func TestTwoShardsShareOneAtMostOnceWorkerWhileCommitsAreSlow(t *testing.T) {
	worker := replica.NewSession[int](newHello("a", ""), nil, nil)
	shards := make([]slowShard, 2)
	for link := range shards {
		shards[link] = slowShard{startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE)), map[time.Duration]*wire.DispatchMessage{}}
		shards[link].receive(0, 0, []*wire.Item{{Sequence: uint64(link), Route: []uint32{0}}})
		worker.AddLink(link, string(rune('x'+link)))
	}
	runCount := 0
	for shards[0].now < 5*time.Second {
		for link, shard := range shards {
			shard.runForOneStep(link, worker)
		}
		if batch, found := worker.StartBatch(0); found {
			runCount++
			worker.FinishBatch(0, 0, batch, wire.NewBatchResult(1))
		}
		for _, send := range worker.TakeSends() {
			shards[send.Link].HandleWorkerMessage(shards[send.Link].now, testWorkerLink, send.Message)
		}
	}
	require.Equal(t, len(shards), runCount)
}
