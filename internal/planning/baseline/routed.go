package baseline

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/vireo/internal/core/scheduler"
)

// routedQueue gives each worker a slackQueue of its own, as a load balancer in
// front of replicas does. A request goes to the less loaded of two workers,
// by load reports that are up to reportInterval old. It exists to measure what
// the shared queue gains; see journal/pooling.md.
type routedQueue struct {
	policy *slackPolicy
	pool   *scheduler.Pool
	routes []*route
	// unrouted holds the last request, until its StageDeadline is set, and all while the pool has no worker.
	unrouted   []*scheduler.Request
	count      int
	reportedAt time.Duration
	// generator starts from its zero state, so decisions stay reproducible.
	generator rand.PCG
}

type route struct {
	worker *scheduler.Worker
	queue  slackQueue
	// reportedLoad counts the requests that were queued or running at the last report.
	reportedLoad int
}

func (q *routedQueue) Len() int { return q.count }

func (q *routedQueue) SumLateWork(now time.Duration) (late, shed time.Duration) {
	for _, route := range q.routes {
		late += route.queue.requests.SumCostBefore(now)
	}
	return late, 0
}

func (q *routedQueue) TakeAll() []*scheduler.Request {
	requests := q.unrouted
	for _, route := range q.routes {
		requests = append(requests, route.queue.TakeAll()...)
	}
	q.unrouted, q.count = nil, 0
	return requests
}

func (q *routedQueue) DeleteFunc(matches func(*scheduler.Request) bool) {
	q.unrouted = slices.DeleteFunc(q.unrouted, matches)
	q.count = len(q.unrouted)
	for _, route := range q.routes {
		route.queue.DeleteFunc(matches)
		q.count += route.queue.Len()
	}
}

func (q *routedQueue) Push(now time.Duration, request *scheduler.Request) time.Duration {
	q.routeRequests(now)
	q.count++
	q.unrouted = append(q.unrouted, request)
	return q.policy.computeStageDeadline(now, request, q.pool.Stage())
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
		chosen.queue.requests.Push(request.StageDeadline(), request)
	}
	clear(q.unrouted)
	q.unrouted = q.unrouted[:0]
}

func (q *routedQueue) drawRoute() *route { return q.routes[q.generator.Uint64()%uint64(len(q.routes))] }

// collectReports rebuilds the routes, and takes back the requests of workers that have left.
func (q *routedQueue) collectReports() {
	previous := make(map[*scheduler.Worker]scheduler.RequestHeap, len(q.routes))
	for _, route := range q.routes {
		if route.worker.IsUsable() {
			previous[route.worker] = route.queue.requests
			continue
		}
		q.unrouted = append(q.unrouted, route.queue.TakeAll()...)
	}
	q.routes = q.routes[:0]
	for _, worker := range q.pool.Workers() {
		if worker.IsUsable() {
			queue := slackQueue{q.policy, q.pool.Stage(), previous[worker]}
			q.routes = append(q.routes, &route{worker, queue, queue.Len() + worker.ItemCount()})
		}
	}
}

// FillBatch serves any ready worker whose own queue has requests, which need not be the one offered.
func (q *routedQueue) FillBatch(now time.Duration, builder *scheduler.BatchBuilder) time.Duration {
	q.routeRequests(now)
	index := slices.IndexFunc(q.routes, func(route *route) bool { return route.queue.Len() > 0 && route.worker.IsReady() })
	if index < 0 {
		return q.reportedAt + q.policy.reportInterval
	}
	builder.Begin(now, q.routes[index].worker)
	q.routes[index].queue.FillBatch(now, builder)
	q.count -= builder.Len()
	return scheduler.Never
}
