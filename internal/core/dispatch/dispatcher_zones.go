package dispatch

import (
	"time"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// findMovableWorker returns the matching worker of stage to send to the shard of target at address, or nil. Among
// those that are about to be free, it prefers one in that shard's zone, and then one outside this host's.
func (d *Dispatcher) findMovableWorker(now time.Duration, stage *hostedStage, target *workerPool, address string, matches func(*scheduler.Worker) bool) *scheduler.Worker {
	if targetZone := d.router.shards.FindZone(target.stageID, address); wire.AreZonesDifferent(targetZone, d.config.Zone) {
		for _, isPreferred := range [...]func(zone string) bool{
			func(zone string) bool { return zone == targetZone }, func(zone string) bool { return zone != d.config.Zone },
		} {
			spare := stage.scheduler.FindSpareWorker(func(worker *scheduler.Worker) bool {
				return isPreferred(getSession(worker).slot.worker.hello.Zone) && worker.IsFreeBy(now+leadRoundTrips*stage.workerRoundTrip) && matches(worker)
			})
			if spare != nil {
				return spare
			}
		}
	}
	return stage.scheduler.FindSpareWorker(matches)
}
