package scheduler

import "time"

// A worker that cannot use the object store would delay each large request, or lose the output of an at_most_once handler.
// It gets no batch once a usable worker of its pool has done since what it cannot do. In an outage of the whole store none
// has, so small requests keep every worker.

// StoreAccess is what a Machine has reported of its use of the object store.
type StoreAccess struct {
	// HasOutage holds since FailedAt. NeedsWrite means that only uploads are known to fail.
	HasOutage, NeedsWrite bool
	FailedAt              time.Duration
	// TransferredAt is the time of the last successful download or upload, and WrittenAt that of the last upload.
	TransferredAt, WrittenAt time.Duration
}

func (w *Worker) hasStoreOutage() bool { return w.Machine != nil && w.Machine.StoreAccess.HasOutage }

// summarizeStoreAccess returns the last successes of the usable workers that have no outage.
func (p *Pool) summarizeStoreAccess() (latest StoreAccess) {
	for _, worker := range p.workers {
		if worker.isUsable && worker.Machine != nil && !worker.hasStoreOutage() {
			access := &worker.Machine.StoreAccess
			latest.TransferredAt, latest.WrittenAt = max(latest.TransferredAt, access.TransferredAt), max(latest.WrittenAt, access.WrittenAt)
		}
	}
	return latest
}

// excludes reports whether a, a summary, shows that the outage of worker is its own.
func (a StoreAccess) excludes(worker *Worker) bool {
	own := &worker.Machine.StoreAccess
	return a.WrittenAt > own.FailedAt || a.TransferredAt > own.FailedAt && !own.NeedsWrite
}

// FollowStoreAccess adopts the StoreAccess of every Machine.
func (s *Stage) FollowStoreAccess(now time.Duration) {
	for _, pool := range s.pools {
		latest := pool.summarizeStoreAccess()
		for _, worker := range pool.workers {
			if lacksStore := worker.hasStoreOutage() && latest.excludes(worker); lacksStore != worker.lacksStore {
				worker.lacksStore = lacksStore
				s.updateWorker(now, worker)
			}
		}
	}
}
