package scheduler

import (
	"math/rand/v2"
	"slices"
	"time"
)

// routedQueue gives each worker a slackQueue of its own, as a load balancer in
// front of replicas does. A request goes to the less loaded of two workers,
// by load reports that are up to reportInterval old. It exists to measure what
// the shared queue gains; see journal/pooling.md.
type routedQueue struct {
	policy *slackPolicy
	pool   *pool
	routes []*route
	// unrouted holds requests while the pool has no worker.
	unrouted   []*Request
	count      int
	reportedAt time.Duration
	// generator starts from its zero state, so decisions stay reproducible.
	generator rand.PCG
}

type route struct {
	worker *Worker
	queue  slackQueue
	// reportedLoad counts the requests that were queued or running at the last report.
	reportedLoad int
}

func (q *routedQueue) length() int { return q.count }

func (q *routedQueue) sumLateWork(now time.Duration) time.Duration {
	var sum time.Duration
	for _, route := range q.routes {
		sum += route.queue.sumLateWork(now)
	}
	return sum
}

func (q *routedQueue) push(now time.Duration, request *Request) {
	q.policy.assignBudget(now, request)
	q.count++
	q.unrouted = append(q.unrouted, request)
	q.routeRequests(now)
}

func (q *routedQueue) routeRequests(now time.Duration) {
	if now-q.reportedAt >= q.policy.reportInterval || len(q.routes) == 0 {
		q.reportedAt = now
		q.collectReports()
	}
	if len(q.routes) == 0 {
		return
	}
	for _, request := range q.unrouted {
		chosen := q.drawRoute()
		if other := q.drawRoute(); other.reportedLoad < chosen.reportedLoad {
			chosen = other
		}
		chosen.queue.requests.push(request.stageDeadline, request)
	}
	clear(q.unrouted)
	q.unrouted = q.unrouted[:0]
}

func (q *routedQueue) drawRoute() *route { return q.routes[q.generator.Uint64()%uint64(len(q.routes))] }

// collectReports rebuilds the routes, and takes back the requests of workers that have left.
func (q *routedQueue) collectReports() {
	previous := make(map[*Worker]requestHeap, len(q.routes))
	for _, route := range q.routes {
		if route.worker.isUsable {
			previous[route.worker] = route.queue.requests
			continue
		}
		for _, entry := range route.queue.requests {
			q.unrouted = append(q.unrouted, entry.request)
		}
	}
	q.routes = q.routes[:0]
	for _, worker := range q.pool.workers {
		if worker.isUsable {
			reported := &route{worker, slackQueue{q.policy, previous[worker]}, len(previous[worker])}
			for _, batch := range worker.batches {
				reported.reportedLoad += len(batch.Items)
			}
			q.routes = append(q.routes, reported)
		}
	}
}

// fillBatch serves any ready worker whose own queue has requests, which need not be the one offered.
func (q *routedQueue) fillBatch(now time.Duration, builder *batchBuilder) time.Duration {
	q.routeRequests(now)
	index := slices.IndexFunc(q.routes, func(route *route) bool { return route.queue.length() > 0 && route.worker.set != nil })
	if index < 0 {
		return q.reportedAt + q.policy.reportInterval
	}
	builder.begin(now, q.routes[index].worker)
	q.routes[index].queue.fillBatch(now, builder)
	q.count -= len(builder.requests)
	return Never
}
