package sim

import (
	"time"

	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/wire"
)

// zeros backs every payload and output. It is never touched, so it takes no memory.
var zeros [1 << 26]byte

// request is an admitted request without an outcome.
type request struct {
	dispatch.Request
	arrival workload.Arrival
	gateway *gateway
	// index is the position in requestPool.all, and sequence that of the request's ID.
	index    int
	sequence uint64
	// transit is the gateway's estimate of the time that the network takes.
	transit       time.Duration
	admissionKind wire.AdmissionKind
	// logged is the committed state, from which a new leader resumes.
	logged           dispatch.LoggedState
	isLive, isResend bool
	// isStarted means that a background request has left its queue.
	isStarted bool
	// parts is set once a leader has started them. A part is never live, and isAccepted once its accept has committed.
	parts      []*request
	isAccepted bool
}

func getRequest(dispatched *dispatch.Request) *request {
	return dispatched.Owner.(*request) // describeRequest sets every owner
}

// describeRequest prepares r for a leader.
func (c *cluster) describeRequest(r *request) {
	payloadBytes := c.workload.PayloadBytes
	// The cluster does not see the hop from the client, so its deadline is late by that much.
	dueAt := r.arrival.At + startupTime + c.oneWayDelay.median + c.workload.Streams[r.arrival.Stream].Deadline()
	r.Request = dispatch.Request{
		Owner: r, ID: dispatch.RequestID{Term: 1, Sequence: r.sequence}, Route: c.table.GetRoute(c.workload.Streams[r.arrival.Stream].Name), Deadline: dueAt - r.transit,
		Stream: r.arrival.Stream, SizeBytes: r.arrival.SizeBytes, Type: r.arrival.Type, PayloadBytes: payloadBytes, AdmissionKind: r.admissionKind,
		// Nothing is encoded. The spare capacity identifies the request, for requestPool.findDocument.
		Accept: zeros[: payloadBytes : payloadBytes+r.index],
	}
	if r.isResend {
		r.IsDelayed = admission.IsDelayed(&wire.Submission{
			IsResend: true, RemainingUs: (r.Deadline - c.getNodeTime()).Microseconds(), DeadlineUs: c.table.Chain.Streams[r.Stream].DeadlineUs,
		})
	}
}

// requestPool reuses requests, and lists the live ones for a new leader.
type requestPool struct {
	all, free []*request
	// documents is indexed like all. It is apart from the requests to stay in the CPU cache.
	documents    []workload.Document
	lastSequence uint64
}

func (p *requestPool) allocate(document workload.Document) *request {
	if len(p.free) == 0 {
		p.all = append(p.all, &request{index: len(p.all)})
		p.documents = append(p.documents, document)
		p.free = append(p.free, p.all[len(p.all)-1])
	}
	r := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	p.lastSequence++
	p.documents[r.index] = document
	*r = request{index: r.index, sequence: p.lastSequence, isLive: true}
	return r
}

// findDocument returns the document of accept. A copy that outlives its request runs as
// whichever document has taken its place, and its report is dropped.
func (p *requestPool) findDocument(accept []byte) workload.Document {
	return p.documents[cap(accept)-len(accept)]
}

func (p *requestPool) findRequest(accept []byte) *request { return p.all[cap(accept)-len(accept)] }

func (p *requestPool) release(r *request) {
	r.isLive = false
	p.free = append(append(p.free, r), r.parts...)
}

func (p *requestPool) countLive() int { return len(p.all) - len(p.free) }

func (p *requestPool) listLive(yield func(*request) bool) {
	for _, r := range p.all {
		if r.isLive && !yield(r) {
			return
		}
	}
}
