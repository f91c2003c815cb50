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
	worker := replica.NewSession[int](newHello("a", ""), nil)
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

// listClaimedLinks returns the links on which a shard without a worker sends claims within a second. Its two workers host
// stages a and b, and answer no claim. Only one slot of the first, which has announced partitions, is assigned to a.
func listClaimedLinks(t *testing.T, partitions *wire.PartitionAssignment) (links []LinkID) {
	d := startIdleDispatcher(t, newTestChain(pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_NONE))
	for index, slotStages := range [][]uint32{{0, 1}, {1, 1}} {
		link := testWorkerLink + LinkID(index)
		d.HandleWorkerMessage(0, link, &wire.FromWorker{Hello: &wire.WorkerHello{Stages: []*wire.HostedStage{{Name: "a"}, {Name: "b"}}, SlotCount: 2}})
		d.HandleWorkerMessage(0, link, &wire.FromWorker{SlotStatus: &wire.SlotStatus{Stages: slotStages}})
	}
	d.HandleWorkerMessage(0, testWorkerLink, &wire.FromWorker{Partitions: partitions})
	d.receive(0, 0, []*wire.Item{{Sequence: 1, Route: []uint32{0}}})
	for ; d.now < time.Second; d.now += time.Millisecond {
		d.receiveProbe(&wire.Probe{})
		for _, send := range d.TakeOutput(d.now).WorkerSends {
			if send.Message.IsPing {
				d.HandleWorkerMessage(d.now, send.Link, &wire.FromWorker{IsPingAnswer: true, ClockUs: d.now.Microseconds()})
			}
			if send.Message.Claim != nil {
				links = append(links, send.Link)
			}
		}
	}
	return links
}

func TestWorkerThatIgnoresClaimsDoesNotPreventClaimsOnOtherWorkers(t *testing.T) {
	require.Contains(t, listClaimedLinks(t, &wire.PartitionAssignment{Partitions: []*wire.PartitionSeeds{{Partition: 1}, {Partition: 0}}}), testWorkerLink+1)
}

// A worker keeps its link to a leader after it has moved to another partition.
func TestWorkerOfAnotherPartitionIsNotClaimed(t *testing.T) {
	links := listClaimedLinks(t, &wire.PartitionAssignment{Partitions: []*wire.PartitionSeeds{{Partition: 1}}})
	require.Contains(t, links, testWorkerLink+1)
	require.NotContains(t, links, testWorkerLink)
}
