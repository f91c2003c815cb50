package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

func TestWorkerWithoutTheStoreGetsNoBatchOnceAnotherHasUsedIt(t *testing.T) {
	type report struct {
		worker LinkID
		access *wire.StoreAccess
	}
	outage, writeOutage := &wire.StoreAccess{HasOutage: true}, &wire.StoreAccess{HasOutage: true, NeedsWrite: true}
	read, write := &wire.StoreAccess{HasRead: true}, &wire.StoreAccess{HasWritten: true}
	for name, test := range map[string]struct {
		reports      []report
		isOtherLost  bool
		expectsBatch bool
	}{
		"another reads":                  {reports: []report{{0, outage}, {1, read}, {0, outage}}},
		"another writes":                 {reports: []report{{0, writeOutage}, {1, write}}},
		"the store may be down":          {reports: []report{{1, read}, {0, outage}}, expectsBatch: true},
		"the store may be full":          {reports: []report{{0, writeOutage}, {1, read}}, expectsBatch: true},
		"the other then fails too":       {reports: []report{{0, outage}, {1, read}, {1, outage}}, expectsBatch: true},
		"the worker recovers":            {reports: []report{{0, outage}, {1, read}, {0, &wire.StoreAccess{}}}, expectsBatch: true},
		"the other stops taking batches": {reports: []report{{0, outage}, {1, read}}, isOtherLost: true, expectsBatch: true},
	} {
		chain := newTestChain(pb.EffectMode_EFFECT_MODE_NONE)
		chain.Stages[0].MaxBatch = 1
		d := startIdleDispatcher(t, chain, newHello("a", ""), newHello("a", ""))
		for _, next := range test.reports {
			d.runWithProbes(time.Second)
			d.HandleWorkerMessage(d.now, testWorkerLink+next.worker, &wire.FromWorker{StoreAccess: next.access})
		}
		d.runWithProbes(time.Second)
		if test.isOtherLost {
			d.HandleWorkerMessage(d.now, testWorkerLink+1, &wire.FromWorker{Leave: &wire.Leave{}})
			d.runWithProbes(time.Second)
		}
		for sequence := range uint64(2) {
			d.receive(d.now, 0, []*wire.Item{{Sequence: sequence, Route: []uint32{0}, DueClockUs: time.Hour.Microseconds()}})
		}
		d.runFor(10 * time.Millisecond)
		require.NotEmpty(t, d.batches, name)
		hasBatch := slices.ContainsFunc(d.batches, func(sent *wire.Batch) bool { return d.workerByLink[testWorkerLink].findBatch(sent.Id) != nil })
		require.Equal(t, test.expectsBatch, hasBatch, name)
	}
}

func TestCensusCountsAWorkerWithoutTheStoreAsFailing(t *testing.T) {
	d := startWithMachine(t, nil)
	for _, hasOutage := range []bool{true, false} {
		d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{StoreAccess: &wire.StoreAccess{HasOutage: hasOutage}})
		require.Equal(t, hasOutage, d.groupWorkers()[0].FailingWorkerCount == 1)
	}
}
