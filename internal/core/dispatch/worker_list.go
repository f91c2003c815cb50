package dispatch

import (
	"hash/fnv"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// This file tells a Leader the names of its partition's workers, for the status only.
// A host sends its list only after a change, and the leader merges the lists only after one.

const (
	// departureLifetime lets the leader that follows a failover learn of a departure too.
	departureLifetime = time.Minute
	maxDepartureCount = 4096
)

// workerDeparture is a worker that has left the partition on purpose.
type workerDeparture struct {
	hello  *wire.WorkerHello
	leftAt time.Duration
}

// recordDeparture follows a worker's hello, which ends an earlier departure under its name, and its announcement of a drain or of its partitions.
func (d *Dispatcher) recordDeparture(now time.Duration, worker *workerLink) {
	d.departures = slices.DeleteFunc(d.departures, func(departure workerDeparture) bool { return departure.hello.GetName() == worker.hello.GetName() })
	if d.hasDeparted(worker) {
		d.departures = append(d.departures[max(len(d.departures)+1-maxDepartureCount, 0):], workerDeparture{worker.hello, now})
	}
}

func (d *Dispatcher) hasDeparted(worker *workerLink) bool {
	partitions := worker.partitions.GetPartitions()
	return worker.isDraining || len(partitions) > 0 && int(partitions[0].Partition) != d.config.Partition
}

func (d *Dispatcher) answerWorkerQuery(now time.Duration, cell *cellSession, query *wire.WorkerQuery) {
	list := &wire.WorkerList{Version: 1}
	var present []*workerLink
	for _, pool := range d.pools {
		for _, worker := range pool.links {
			if worker.pools[0] != pool || worker.isSilent || d.hasDeparted(worker) {
				continue
			}
			present = append(present, worker)
			list.Version += hashWorker(worker.hello) * uint64(worker.getNodeState())
			if worker.meter.IsImpaired() {
				list.SlowNames = append(list.SlowNames, worker.hello.Name)
			}
		}
	}
	d.departures = slices.DeleteFunc(d.departures, func(departure workerDeparture) bool { return now-departure.leftAt >= departureLifetime })
	for _, departure := range d.departures {
		list.Version -= hashWorker(departure.hello)
	}
	if list.Version != query.Version {
		list.Workers = describeWorkers(present, d.departures)
	}
	d.send(cell.link, &wire.DispatchMessage{Term: cell.term, WorkerList: list})
}

func hashWorker(hello *wire.WorkerHello) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(hello.GetName()))
	return hash.Sum64() ^ hello.GetIncarnation()
}

// getNodeState is for a worker that answers and does not drain.
func (w *workerLink) getNodeState() pb.NodeStatus_State {
	if w.countAvailableSlots() == 0 {
		return pb.NodeStatus_STATE_UNREADY
	}
	return pb.NodeStatus_STATE_PRESENT
}

func describeWorkers(present []*workerLink, departures []workerDeparture) (workers []*pb.NodeStatus) {
	for _, link := range present {
		hello := link.hello
		worker := &pb.NodeStatus{Name: hello.Name, State: link.getNodeState(), Zone: hello.Zone, Slots: uint32(hello.CountSlots())}
		for _, hosted := range hello.Stages {
			worker.Stages = append(worker.Stages, hosted.GetName())
		}
		workers = append(workers, worker)
	}
	for _, departure := range departures {
		workers = append(workers, &pb.NodeStatus{Name: departure.hello.GetName(), State: pb.NodeStatus_STATE_DRAINED})
	}
	return workers
}

// updateWorkerList accepts a nil list.
func (h *host) updateWorkerList(list *wire.WorkerList) {
	switch {
	case list == nil:
	case h.workerList != nil && list.Version == h.workerList.Version:
		h.workerList.SlowNames = list.SlowNames
	default:
		h.workerList = list
	}
}

// mergedWorkers is the union of sources, ordered by name.
type mergedWorkers struct {
	sources []*wire.WorkerList
	workers []*pb.NodeStatus
}

// PollWorkers asks the hosts for their workers, and returns their previous answers. A worker is present
// if any host says so. The caller must not modify the result.
func (l *Leader) PollWorkers() []*pb.NodeStatus {
	var sources []*wire.WorkerList
	for _, h := range l.hosts {
		if !h.isResponsive() {
			continue
		}
		l.send(h.link, &wire.DispatchMessage{WorkerQuery: &wire.WorkerQuery{Version: h.workerList.GetVersion()}})
		// Most hosts reach the same workers.
		if !slices.ContainsFunc(sources, func(other *wire.WorkerList) bool { return other.GetVersion() == h.workerList.GetVersion() }) {
			sources = append(sources, h.workerList)
		}
	}
	if !slices.Equal(sources, l.workers.sources) {
		l.workers = mergedWorkers{sources, mergeWorkerLists(sources)}
	}
	return l.workers.workers
}

// IsWorkerUnready reports whether the last PollWorkers gave the worker with name STATE_UNREADY.
func (l *Leader) IsWorkerUnready(name string) bool {
	index, exists := slices.BinarySearchFunc(l.workers.workers, name, func(worker *pb.NodeStatus, name string) int { return strings.Compare(worker.Name, name) })
	return exists && l.workers.workers[index].State == pb.NodeStatus_STATE_UNREADY
}

func mergeWorkerLists(lists []*wire.WorkerList) (workers []*pb.NodeStatus) {
	indexByName := map[string]int{}
	for _, list := range lists {
		for _, worker := range list.GetWorkers() {
			if index, exists := indexByName[worker.Name]; !exists {
				indexByName[worker.Name], workers = len(workers), append(workers, worker)
			} else if workers[index].State == pb.NodeStatus_STATE_DRAINED {
				workers[index] = worker
			}
		}
	}
	slices.SortFunc(workers, func(a, b *pb.NodeStatus) int { return strings.Compare(a.Name, b.Name) })
	return workers
}

// ListSlowNodes returns the names of the impaired hosts, and of the workers that are impaired at some other host.
func (l *Leader) ListSlowNodes() (names []string) {
	for _, h := range l.hosts {
		if h.meter.IsImpaired() {
			names = append(names, h.Name)
		} else if h.isResponsive() {
			names = append(names, h.workerList.GetSlowNames()...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
