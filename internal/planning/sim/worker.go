package sim

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/wire"
)

// worker is one process. It runs a replica.Session with the stage's true costs.
type worker struct {
	machine
	cluster   *cluster
	placement workload.Placement
	slots     []*slot
	// session is nil while the process is down.
	session *replica.Session[*workerLink]
	links   []*workerLink
	// predictions holds, by batch, the run times that the dispatchers expect.
	predictions map[batchKey]time.Duration
	// outageCount counts the faults that keep the process down.
	outageCount int
	// hasHungSlot means that the process exits once its other slots have finished.
	hasHungSlot bool
	documents   []workload.Document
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
	replica *workload.Replica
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
	added := &worker{cluster: c, placement: placement}
	for index := range placement.SlotCount {
		added.slots = append(added.slots, &slot{replica: c.workload.NewReplica(placement.Stage, placement.Index+index)})
	}
	added.contention = c.config.newContention(roleWorker, countSlots(c.workers)/workersPerMachine)
	added.stoppedUntil, c.workers = c.now, append(c.workers, added)
	added.start()
}

func countSlots(workers []*worker) (count int) {
	for _, w := range workers {
		count += len(w.slots)
	}
	return count
}

func (w *worker) start() {
	c := w.cluster
	hello := &wire.WorkerHello{Stage: c.table.Units[w.placement.Stage].Stage.Name, Pool: uint32(w.placement.Pool), SlotCount: uint32(len(w.slots))}
	hello.Name, hello.Incarnation = strconv.Itoa(w.placement.Index), uint64(c.drawLinkID())*goldenRatio
	w.session, w.predictions = replica.NewSession[*workerLink](hello, nil, nil), map[batchKey]time.Duration{}
	for _, n := range c.nodes {
		if n.host != nil {
			w.connect(n.host)
		}
	}
}

func (w *worker) connect(h *host) {
	if c := w.cluster; w.session != nil {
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
	w, batch, sizeBytes := l.worker, send.Message.Batch, 0
	l.host.charge(len(batch.GetAccepts()))
	if batch != nil {
		sizeBytes = len(batch.Accepts) * (len(batch.Accepts[0]) + len(batch.Inputs[0]) + itemOverheadBytes)
	}
	l.toWorker.sendBytes(sizeBytes, func() {
		w.post(l.session, func() {
			if batch != nil {
				w.predictions[batchKey{l, batch.Id}] = send.Predicted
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
		itemCount := len(items) + len(send.Message.Result.GetStatuses())
		l.toHost.sendBytes(w.cluster.countItemBytes(items), func() {
			if send.Message.Reports != nil {
				h.node.receiveReports(items)
				return
			}
			h.post(func() {
				h.charge(itemCount)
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
		l.charge(len(reports))
		l.core.HandleWorkerReports(l.cluster.getNodeTime(), reports)
	})
}

func (w *worker) startNextBatch(slotIndex int) {
	runner := w.slots[slotIndex]
	if runner.isRunning {
		return
	}
	c, session, stage := w.cluster, w.session, w.placement.Stage
	batch, found := session.StartBatch(slotIndex)
	if !found {
		return
	}
	result, worstPoison := w.prepareResult(runner.replica, batch.Batch)
	cost := runner.replica.DrawBatchCost(c.now, w.documents)
	key := batchKey{batch.GetLink(), batch.Id}
	c.collector.RecordTrueCost(c.now, stage, w.predictions[key], cost)
	c.collector.RecordBatchSize(c.now, stage, len(w.documents), len(w.documents))
	delete(w.predictions, key)
	runner.isRunning = true

	startedAt, runTime := c.now, cost.Total()+c.config.Platform.BatchOverhead
	if w.slowBatchCount > 0 {
		w.slowBatchCount--
		runTime = time.Duration(float64(runTime) * w.initialSlowdown)
	}
	isFatal := true
	switch {
	case worstPoison == workload.PoisonCrash:
		runTime = 0
	case worstPoison == workload.PoisonHang || runTime > wire.FromMicroseconds(batch.TimeoutUs):
		runTime = wire.FromMicroseconds(batch.TimeoutUs)
	default:
		isFatal = false
	}
	c.schedule(c.now+runTime, func() {
		switch {
		case w.session != session:
		case worstPoison == workload.PoisonCrash:
			w.crash()
		case isFatal:
			w.hasHungSlot = true
			w.post(session, func() {
				session.ReportTimeout(batch)
				session.AbandonSlot(slotIndex)
			})
		default:
			w.post(session, func() {
				runner.isRunning = false
				session.FinishBatch(c.now, startedAt, batch, result)
			})
		}
	})
}

// prepareResult also sets w.documents. worstPoison is PoisonCrash, PoisonHang or PoisonNone.
func (w *worker) prepareResult(runner *workload.Replica, batch *wire.Batch) (result *wire.BatchResult, worstPoison workload.PoisonMode) {
	c, stage := w.cluster, w.placement.Stage
	result, worstPoison, w.documents = wire.NewBatchResult(len(batch.Accepts)), workload.PoisonNone, w.documents[:0]
	// In a loop of their own, the cache misses of these loads overlap.
	for _, accept := range batch.Accepts {
		w.documents = append(w.documents, c.requests.findDocument(accept))
	}
	for index, document := range w.documents {
		result.Outputs[index] = zeros[:c.outputBytes[stage]]
		switch item := runner.FindItemResult(document); {
		case item.IsFinal:
			result.Statuses[index] = wire.ItemStatus_ITEM_STATUS_FINAL
		case item.PartCount > 0:
			splitItem(result, index, item.PartCount, c.requests.findRequest(batch.Accepts[index]).SizeBytes)
		case item.SkipTo != "":
			result.SetSkipTarget(index, item.SkipTo)
		case item.Poison == workload.PoisonError:
			result.Statuses[index], result.Outputs[index] = wire.ItemStatus_ITEM_STATUS_FAILED, nil
		case item.Poison != workload.PoisonNone && worstPoison != workload.PoisonCrash:
			worstPoison = item.Poison
		}
	}
	return result, worstPoison
}

func (w *worker) isRunning() bool {
	return slices.ContainsFunc(w.slots, func(runner *slot) bool { return runner.isRunning })
}
