package sim

import (
	"time"

	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/prefetch"
)

// request is an admitted request without an outcome.
type request struct {
	scheduled scheduler.Request
	document  workload.Document
	stage     int
	arrival   workload.Arrival
	ticket    admission.Ticket
	// transit is the gateway's estimate of the time that the network takes.
	transit time.Duration
	// logged is the committed state, from which a new leader resumes.
	logged   loggedState
	isFailed bool
	isLive   bool
}

type loggedState struct {
	stage                        int
	lostAttempts, failedAttempts int
	hasIntent                    bool
}

func getRequest(scheduled *scheduler.Request) *request {
	return scheduled.Owner.(*request) // requestPool.allocate sets every owner
}

// prefetchRequests overlaps the cache misses on the requests of a batch.
func prefetchRequests(batch *scheduler.Batch) {
	for i := range batch.Items {
		prefetch.Object(&batch.Items[i].Request.Owner)
	}
	for i := range batch.Items {
		prefetch.Object(getRequest(batch.Items[i].Request))
	}
}

// requestPool reuses requests, and lists the live ones for a new leader.
type requestPool struct {
	all, free []*request
}

func (p *requestPool) allocate() *request {
	if len(p.free) == 0 {
		p.all = append(p.all, new(request))
		p.free = append(p.free, p.all[len(p.all)-1])
	}
	r := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	*r = request{isLive: true}
	r.scheduled.Owner = r // a superseded item may still point to r
	return r
}

func (p *requestPool) release(r *request) {
	r.isLive = false
	p.free = append(p.free, r)
}

func (p *requestPool) countLive() int { return len(p.all) - len(p.free) }

func (p *requestPool) listLive(yield func(*request) bool) {
	for _, r := range p.all {
		if r.isLive && !yield(r) {
			return
		}
	}
}
