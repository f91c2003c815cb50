package worker

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/tick"
)

// A worker cannot tell an outage of the store from the loss of its own access. Its hosts can, by comparing the reports of all workers.

// storeReportInterval is the least time between two reports.
const storeReportInterval = 50 * time.Millisecond

// storeAccess holds the next report.
type storeAccess struct {
	mutex sync.Mutex
	state wire.StoreAccess
	// changed is nil, or the channel of the last takeReport.
	changed chan struct{}
}

func (a *storeAccess) update(change func(*wire.StoreAccess)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if change(&a.state); a.changed != nil {
		close(a.changed)
		a.changed = nil
	}
}

// takeReport also returns a channel that the next update closes.
func (a *storeAccess) takeReport() (*wire.StoreAccess, <-chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	report := proto.CloneOf(&a.state)
	a.state.HasRead, a.state.HasWritten, a.changed = false, false, make(chan struct{})
	return report, a.changed
}

// startStoreReports continues while the worker drains, until stop is called.
func (s *session) startStoreReports(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var reporter sync.WaitGroup
	if s.Objects != nil {
		reporter.Go(func() { s.sendStoreReports(ctx) })
	}
	return func() {
		cancel()
		reporter.Wait()
	}
}

func (s *session) sendStoreReports(ctx context.Context) {
	for hadOutage := false; ctx.Err() == nil; {
		report, changed := s.Objects.access.takeReport()
		if hadOutage || report.HasOutage || report.HasRead || report.HasWritten {
			s.broadcastStoreReport(report)
			time.Sleep(storeReportInterval)
		}
		var repeat <-chan time.Time
		if hadOutage = report.HasOutage; hadOutage {
			repeat = time.After(tick.ComputeDelay()) // for new links
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-repeat:
		}
	}
}

// broadcastStoreReport holds the lock, under which each link has sent its hello.
func (s *session) broadcastStoreReport(report *wire.StoreAccess) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for link := range s.links {
		_ = link.Send(&wire.FromWorker{StoreAccess: report, ClockUs: time.Since(s.startTime).Microseconds()})
	}
}
