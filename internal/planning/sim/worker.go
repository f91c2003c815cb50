package sim

import (
	"cmp"
	"slices"
	"strconv"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/wire"
)

// worker is one process. It runs a replica.Session with the stage's true costs.
type worker struct {
	machine
	cluster   *cluster
	placement workload.Placement
	// stages has the indexes of those that it hosts.
	stages []int
	slots  []*slot
	// session is nil while the process is down.
	session *replica.Session[*workerLink]
	links   []*workerLink
	// predictions holds, by batch, what the dispatchers expect.
	predictions map[batchKey]*scheduler.Batch
	// partitions are those whose hosts the worker connects to.
	partitions []uint32
	// outageCount counts the faults that keep the process down.
	outageCount int
	// hasHungSlot means that the process exits once its other slots have finished.
	hasHungSlot bool
	// items are the indexes in a batch of documents.
	documents []workload.Document
	items     []int
	// The next slowBatchCount batches take initialSlowdown times as long.
	slowBatchCount  int
	initialSlowdown float64
}

type batchKey struct {
	link *workerLink
	id   uint64
}

// slot is one replica.
type slot struct {
	// replicas has an element for each of the worker's stages.
	replicas []*workload.Replica
	// isRunning stays set while the handler hangs.
	isRunning bool
}

// workerLink is the connection between one worker and one host.
type workerLink struct {
	id               dispatch.LinkID
	worker           *worker
	session          *replica.Session[*workerLink]
	host             *host
	toWorker, toHost link
}

func (c *cluster) addWorker(placement workload.Placement) {
	added := &worker{cluster: c, placement: placement, stages: c.listHostedStages(placement)}
	for index := range placement.SlotCount {
		runner := &slot{}
		for _, stage := range added.stages {
			runner.replicas = append(runner.replicas, c.workload.NewSlotReplica(stage, placement.Stage, placement.Index+index))
		}
		added.slots = append(added.slots, runner)
	}
	added.contention = c.config.newContention(roleWorker, countSlots(c.workers)/workersPerMachine)
	added.contention.zone = workload.GetZoneName(len(c.workers), c.config.Platform.ZoneCount)
	added.stoppedUntil, c.workers = c.now, append(c.workers, added)
	added.start()
}

func (c *cluster) listHostedStages(placement workload.Placement) []int {
	if placement.Group != 0 {
		return slices.Collect(placement.Group.All())
	}
	return []int{placement.Stage}
}

func countSlots(workers []*worker) (count int) {
	for _, w := range workers {
		count += len(w.slots)
	}
	return count
}

func (w *worker) start() {
	c := w.cluster
	hello := &wire.WorkerHello{Pool: uint32(w.placement.Pool), SlotCount: uint32(len(w.slots)), Zone: w.contention.zone}
	for _, stage := range w.stages {
		hello.Stages = append(hello.Stages, &wire.HostedStage{Name: c.table.Chain.Stages[stage].Name})
	}
	hello.Name, hello.Incarnation = strconv.Itoa(w.placement.Index), uint64(c.drawLinkID())*goldenRatio
	w.session, w.predictions = replica.NewSession[*workerLink](hello, nil), map[batchKey]*scheduler.Batch{}
	w.partitions = []uint32{uint32(c.partitions[w.placement.Cell])}
	w.connectHosts()
}

func (w *worker) connect(h *host) {
	if c := w.cluster; w.session != nil && slices.Contains(w.partitions, uint32(h.node.partition)) {
		added := &workerLink{id: c.drawLinkID(), worker: w, session: w.session, host: h}
		added.toWorker, added.toHost = c.newLinks(h.node.contention, w.contention)
		w.links, h.workerLinks[added.id] = append(w.links, added), added
		w.session.AddLink(added, h.node.name)
		w.carryOut()
	}
}

// exit ends the process. Each call must be matched by one of restart, or the worker stays down.
func (w *worker) exit() {
	for _, closed := range w.links {
		closed.toHost.send(func() { closed.host.post(func() { closed.host.handleClose(closed.id) }) })
	}
	w.session, w.links, w.hasHungSlot = nil, nil, false
	for _, stopped := range w.slots {
		stopped.isRunning = false
	}
	w.outageCount++
}

func (w *worker) restart() {
	if w.outageCount--; w.outageCount == 0 {
		w.start()
	}
}

// post runs handle once the machine runs, unless the process of session ends first.
func (w *worker) post(session *replica.Session[*workerLink], handle func()) {
	switch c, runAt := w.cluster, w.findRunTime(w.cluster.now); {
	case w.session != session:
	case runAt > c.now:
		c.schedule(runAt, func() { w.post(session, handle) })
	default:
		handle()
		// A slot that has finished can let another one join or start.
		for index := range w.slots {
			w.startNextBatch(index)
		}
		for index := range w.slots {
			if session.CanStart(index) {
				w.startNextBatch(index)
			}
		}
		w.carryOut()
		w.followPartitions()
		if w.hasHungSlot && session.HasLeft() {
			w.crash()
		}
	}
}

func (w *worker) crash() {
	w.exit()
	w.cluster.schedule(w.cluster.now+workload.RestartDelay, w.restart)
}

func (l *workerLink) sendToWorker(send dispatch.WorkerSend) {
	w, batch := l.worker, send.Message.Batch
	size := measureBatch(batch)
	l.host.charge(size, sent)
	w.cluster.countMessage(&w.cluster.workerActivity, size, received)
	l.toWorker.sendBytes(size.byteCount, func() {
		w.post(l.session, func() {
			if batch != nil {
				w.predictions[batchKey{l, batch.Id}] = send.Scheduled
			}
			w.session.HandleMessage(w.cluster.now, l, send.Message)
		})
	})
}

func (l *workerLink) closeAtWorker() {
	w := l.worker
	l.toWorker.send(func() {
		w.post(l.session, func() {
			w.links = slices.DeleteFunc(w.links, func(other *workerLink) bool { return other == l })
			w.session.CloseLink(l)
		})
	})
}

func (w *worker) carryOut() {
	for _, send := range w.session.TakeSends() {
		l, h, items := send.Link, send.Link.host, cmp.Or(send.Message.Transfer, send.Message.Reports).GetItems()
		if id := send.Message.RevokedBatch; id != 0 {
			delete(w.predictions, batchKey{l, id})
		}
		size, resultSize := measureItems(items), measureResult(send.Message.Result)
		size.itemCount += resultSize.itemCount
		size.byteCount += resultSize.byteCount
		w.cluster.countMessage(&w.cluster.workerActivity, size, sent)
		l.toHost.sendBytes(size.byteCount, func() {
			if send.Message.Reports != nil {
				h.node.receiveReports(items)
				return
			}
			h.post(func() {
				h.charge(size, received)
				if h.workerLinks[l.id] != nil {
					h.core.HandleWorkerMessage(w.cluster.getNodeTime(), l.id, send.Message)
				}
			})
		})
	}
}

// receiveReports drops them unless the node leads.
func (n *node) receiveReports(reports []*wire.Item) {
	if !n.isLeader() {
		return
	}
	l := n.cell.leader
	l.post(func() {
		l.charge(measureItems(reports), received)
		l.core.HandleWorkerReports(l.cluster.getNodeTime(), reports)
	})
}

func (w *worker) startNextBatch(slotIndex int) {
	runner := w.slots[slotIndex]
	if runner.isRunning {
		return
	}
	c, session := w.cluster, w.session
	batch, found := session.StartBatch(slotIndex)
	if !found {
		return
	}
	key := batchKey{batch.GetLink(), batch.Id}
	startedAt, run := c.now, w.runBatch(runner, batch.Batch, w.predictions[key])
	delete(w.predictions, key)
	runner.isRunning = true
	c.schedule(c.now+run.runTime, func() {
		switch {
		case w.session != session:
		case run.poison == workload.PoisonCrash:
			w.crash()
		case run.poison == workload.PoisonHang:
			w.hasHungSlot = true
			w.post(session, func() {
				session.ReportTimeout(batch, run.lastMember)
				session.AbandonSlot(slotIndex)
			})
		default:
			w.post(session, func() {
				runner.isRunning = false
				session.FinishBatch(c.now, startedAt, batch, run.result)
			})
		}
	})
}

func (w *worker) isRunning() bool {
	return slices.ContainsFunc(w.slots, func(runner *slot) bool { return runner.isRunning })
}
