package scheduler

import (
	"slices"
	"time"
)

// A worker is distant while its Machine has a LinkDelay and its pool has a usable worker without one. It is offered batches before
// the others, and gets only late requests and those that can afford that delay. Its round trips do not count as the stage's.

// A request that is not urgent can afford a delay of 1/distantSlackDivisor of its slack.
const distantSlackDivisor = 3

// getLinkDelay accepts a nil machine.
func (m *Machine) getLinkDelay() time.Duration {
	if m == nil {
		return 0
	}
	return m.LinkDelay
}

func (w *Worker) isDistant() bool { return w.linkDelay > 0 }

// FollowLinkDelays adopts the LinkDelay of every Machine. It returns the workers that are lost
// to those delays: the idle ones, and those whose batch has had its run time.
func (s *Stage) FollowLinkDelays(now time.Duration) (impairedWorkers float64) {
	for _, pool := range s.pools {
		hasNearWorker := slices.ContainsFunc(pool.workers, func(worker *Worker) bool { return worker.isUsable && worker.Machine.getLinkDelay() == 0 })
		for _, worker := range pool.workers {
			delay := worker.Machine.getLinkDelay()
			if delay > 0 && !worker.isDraining && (len(worker.batches) == 0 || now > worker.batches[0].sentAt+worker.batches[0].Predicted) {
				impairedWorkers++
			}
			if !hasNearWorker {
				delay = 0
			}
			if delay != worker.linkDelay {
				worker.linkDelay = delay
				s.updateWorker(now, worker)
			}
		}
	}
	return impairedWorkers
}

// canAffordLink reports whether the request at index may run on the builder's worker. One that would merely stay
// on time first waits for another worker, if one can serve it.
func (c *candidate) canAffordLink(index int) bool {
	delay := c.builder.worker.linkDelay
	if delay == 0 {
		return true
	}
	request := c.getRequest(index)
	leftSlack := c.queue.waiting.window[index].key - c.queue.plan.getReserve(request) - c.builder.resultBase
	return request.class > c.queue.plan.UrgentClass && leftSlack >= (distantSlackDivisor-1)*delay || leftSlack > 0 && c.now-request.enqueuedAt > delay/2 ||
		index == 0 && !c.builder.yieldsRequest(c.now, request)
}
