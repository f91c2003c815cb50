package sim

import (
	"time"

	"example.com/vireo/internal/admission"
	"example.com/vireo/internal/scheduler"
	"example.com/vireo/internal/workload"
)

// request is an admitted request without an outcome.
type request struct {
	scheduled scheduler.Request
	arrival   workload.Arrival
	document  workload.Document
	ticket    admission.Ticket
	// transit is the gateway's estimate of the time that the network takes.
	transit time.Duration
	stage   int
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
	return scheduled.Owner.(*request) //nolint:forcetypeassert // leader.track sets every owner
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
