package scheduler

import (
	"slices"
	"time"
)

// A worker that cannot use the object store would delay each large request, or lose the output of an at_most_once handler.
// It gets no batch once a usable worker of its pool has done since what it cannot do. In an outage of the whole store none
// has, so small requests keep every worker. Until then, the requests that were postponed for the store try the other machines.

// StoreAccess is what a Machine has reported of its use of the object store.
type StoreAccess struct {
	// HasOutage holds since FailedAt. NeedsWrite means that only uploads are known to fail.
	HasOutage, NeedsWrite bool
	FailedAt              time.Duration
	// TransferredAt is the time of the last successful download or upload, and WrittenAt that of the last upload.
	TransferredAt, WrittenAt time.Duration
}

// hasStoreOutage accepts a nil machine.
func (m *Machine) hasStoreOutage() bool { return m != nil && m.StoreAccess.HasOutage }

// mayNeedStore reports whether the request was postponed for another reason than a decline or a deferral at this stage.
func (r *Request) mayNeedStore() bool { return r.WasPostponed && r.declinedCount == 0 }

// hasPartialStoreOutage reports whether a linked machine has an outage and may still get a batch, while another one has none.
func (p *Pool) hasPartialStoreOutage() bool {
	latest, linked := p.summarizeStoreAccess(), p.stage.linkedWorkers
	hasUnconfirmedOutage := func(other WorkerOptions) bool {
		return other.Machine.hasStoreOutage() && !latest.excludes(other.Machine)
	}
	hasNoOutage := func(other WorkerOptions) bool { return !other.Machine.hasStoreOutage() }
	return slices.ContainsFunc(linked, hasUnconfirmedOutage) && slices.ContainsFunc(linked, hasNoOutage)
}

// summarizeStoreAccess returns the last successes of the usable workers that have no outage.
func (p *Pool) summarizeStoreAccess() (latest StoreAccess) {
	for _, worker := range p.workers {
		if worker.isUsable && worker.Machine != nil && !worker.Machine.hasStoreOutage() {
			access := &worker.Machine.StoreAccess
			latest.TransferredAt, latest.WrittenAt = max(latest.TransferredAt, access.TransferredAt), max(latest.WrittenAt, access.WrittenAt)
		}
	}
	return latest
}

// excludes reports whether a, a summary, shows that the outage of machine is its own.
func (a StoreAccess) excludes(machine *Machine) bool {
	own := &machine.StoreAccess
	return a.WrittenAt > own.FailedAt || a.TransferredAt > own.FailedAt && !own.NeedsWrite
}

// FollowStoreAccess adopts the StoreAccess of every Machine.
func (s *Stage) FollowStoreAccess(now time.Duration) {
	for _, pool := range s.pools {
		latest := pool.summarizeStoreAccess()
		for _, worker := range pool.workers {
			if lacksStore := worker.Machine.hasStoreOutage() && latest.excludes(worker.Machine); lacksStore != worker.lacksStore {
				worker.lacksStore = lacksStore
				s.updateWorker(now, worker)
			}
		}
	}
}
