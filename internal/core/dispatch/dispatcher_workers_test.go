package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// attemptCount is the default of Stage.max_attempts, and the first loss, which does not count.
const attemptCount = 3 + 1

// startSharedDispatcher adds a second stream, since a stream is limited only if another needs the workers.
func startSharedDispatcher(t *testing.T) *testDispatcher {
	d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
	chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
	chain.Version, chain.Streams = 2, append(chain.Streams, &pb.Stream{Name: "other", DeadlineUs: 1e6, ReservedRate: 1000})
	encoded, err := proto.Marshal(chain)
	require.NoError(t, err)
	d.updateChain(d.now, d.getCell(0), encoded)
	return d
}

// requireNextRequestRuns follows the loss of the first request's attempts.
func (d *testDispatcher) requireNextRequestRuns(t *testing.T) {
	require.Len(t, d.batches, attemptCount)
	d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Probe: &wire.Probe{}, Transfer: &wire.Transfer{
		Items: []*wire.Item{{Term: 1, Sequence: 2, Route: []uint32{0}}},
	}})
	d.runFor(100 * time.Millisecond)
	require.Len(t, d.batches, attemptCount+1, "the stream's next request waits although the worker is idle")
}

func TestWorkerThatReconnectsIsNoLongerChargedToAStream(t *testing.T) {
	for name, test := range map[string]struct {
		isOldLinkHalfOpen bool
		drainedCount      LinkID
	}{
		"after its link has closed":  {},
		"before its link has closed": {isOldLinkHalfOpen: true},
		"after the pool has shrunk":  {drainedCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			d := startSharedDispatcher(t)
			for link := 100 - test.drainedCount; link < 100; link++ {
				d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Hello: &wire.WorkerHello{Stages: listHosted("a", ""), Incarnation: uint64(link)}})
			}
			for link := 100 - test.drainedCount; link < 100; link++ {
				d.CloseLink(d.now, link)
			}
			for link := testWorkerLink; link < testWorkerLink+attemptCount; link++ {
				if !test.isOldLinkHalfOpen {
					d.CloseLink(d.now, link)
				}
				d.HandleWorkerMessage(d.now, link+1, &wire.FromWorker{Hello: newHello("a", "")})
				if test.isOldLinkHalfOpen {
					d.CloseLink(d.now, link)
				}
				d.HandleWorkerMessage(d.now, link+1, &wire.FromWorker{Join: &wire.Join{Epoch: uint64(link), CompletedBatches: 1}})
				d.runFor(50 * time.Millisecond)
			}
			d.requireNextRequestRuns(t)
		})
	}
}

func TestWorkerWhoseLinkTimesOutIsChargedToNoStream(t *testing.T) {
	d := startSharedDispatcher(t)
	for link := testWorkerLink + 1; link <= testWorkerLink+attemptCount; link++ {
		d.HandleWorkerMessage(d.now, link, &wire.FromWorker{Hello: &wire.WorkerHello{Stages: listHosted("a", ""), Incarnation: uint64(link)}})
	}
	for link := testWorkerLink; link < testWorkerLink+attemptCount; link++ {
		d.MarkLinkSilent(link)
		d.CloseLink(d.now, link)
		d.HandleWorkerMessage(d.now, link+1, &wire.FromWorker{Join: &wire.Join{Epoch: 1}})
		d.runFor(50 * time.Millisecond)
	}
	d.requireNextRequestRuns(t)
}

func TestWorkerThatAnswersNoPingGetsNoBatch(t *testing.T) {
	const idleLink = testWorkerLink + 1
	for isAnswering, expectedCount := range map[bool]int{true: 2, false: 1} {
		d := startDispatcher(t, pb.EffectMode_EFFECT_MODE_NONE, nil)
		d.areWorkersSilent = true
		d.HandleWorkerMessage(d.now, idleLink, &wire.FromWorker{Hello: &wire.WorkerHello{Stages: listHosted("a", ""), Incarnation: 1}})
		d.HandleWorkerMessage(d.now, idleLink, &wire.FromWorker{Join: &wire.Join{Epoch: 1}})
		for range 3 {
			d.runFor(workerPingInterval)
			d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{IsPingAnswer: true})
			d.HandleWorkerMessage(d.now, idleLink, &wire.FromWorker{IsPingAnswer: isAnswering})
		}
		d.HandleMessage(d.now, testLeaderLink, &wire.DispatchMessage{Term: 1, Transfer: &wire.Transfer{
			Items: []*wire.Item{{Term: 1, Sequence: 2, Route: []uint32{0}}},
		}})
		d.runFor(100 * time.Millisecond)
		require.Len(t, d.batches, expectedCount)
	}
}
