package main

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/sys/rawio"
)

const (
	workersPerStage = 130
	maxForwardLinks = 8
	// A mean batch of 19 items takes 40 ms, which keeps 130 workers busy at 3,200 batches/s.
	setupTime, timePerItem = 8 * time.Millisecond, 1700 * time.Microsecond
	entryInterval          = time.Millisecond
	// A cell drops new items beyond this much unfinished load, so that one variant's backlog does not delay the next.
	maxUnfinishedTime = 500 * time.Millisecond
)

// cell creates items at the first stage and measures their delay when they return.
type cell struct {
	reporter
	unfinishedCount atomic.Int64
}

func newCell(nodes topology) *cell {
	node := new(cell)
	go node.createItems(nodes)
	return node
}

func (node *cell) createItems(nodes topology) {
	dispatchers := dialLinks(nodes.dispatchers, node.handleFrame)
	timer, err := rawio.NewTimer()
	exitOnError(err)
	for dueAt := time.Now(); ; dueAt = dueAt.Add(entryInterval) {
		exitOnError(timer.SleepUntil(dueAt))
		settings := node.settings.Load()
		if settings == nil || settings.ItemRate == 0 {
			continue
		}
		items := make([]item, settings.ItemRate/len(nodes.cells)/int(time.Second/entryInterval))
		if node.unfinishedCount.Load() >= int64(len(items))*int64(maxUnfinishedTime/entryInterval) {
			continue
		}
		node.unfinishedCount.Add(int64(len(items)))
		for index := range items {
			items[index] = item{origin: readClock(), cell: uint8(nodes.index)}
		}
		message := frame{kind: kindItems, options: settings.socketOptions, items: items}
		dispatchers[settings.pickDispatcher(0)].sendFrame(message.padItems(settings.InputBytes), 0)
	}
}

func (node *cell) handleFrame(source *link, message frame) {
	if message.kind == kindHeartbeat {
		node.answerHeartbeat(source, message)
	}
	node.unfinishedCount.Add(-int64(len(message.items)))
	for _, entry := range message.items {
		node.sampleDelay(readClock()-entry.origin, 16)
	}
}

// dispatcher can host any stage. It sends a batch whenever a stage's queue reaches a random size.
type dispatcher struct {
	reporter
	index          int
	connected      chan struct{} // closed once the links are set
	cells, workers []*link
	dispatchers    [maxForwardLinks][]*link

	queueMutex sync.Mutex
	queues     [stageCount][]item // with the arrival time subtracted from origin
	batchSizes [stageCount]int
	nextSlot   int
}

func newDispatcher(nodes topology) *dispatcher {
	node := &dispatcher{index: nodes.index, connected: make(chan struct{})}
	go func() {
		defer close(node.connected)
		node.cells = dialLinks(nodes.cells, node.handleFrame)
		for index := range node.dispatchers {
			node.dispatchers[index] = dialLinks(nodes.dispatchers, node.handleFrame)
		}
		for slot := range workersPerStage {
			// The second connection stands for a worker of the previous stage.
			address := nodes.workers[slot%len(nodes.workers)]
			node.workers = append(node.workers, dialLink(address, node.handleFrame))
			dialLink(address, node.handleFrame).sendFrame(frame{kind: kindRegister, dispatcher: uint8(nodes.index), slot: uint8(slot)}, 0)
		}
	}()
	return node
}

func (node *dispatcher) handleFrame(source *link, message frame) {
	<-node.connected
	settings := node.settings.Load()
	switch {
	case message.kind == kindHeartbeat:
		node.answerHeartbeat(source, message)
		node.probeNextDispatcher()
	case message.kind == kindProbe:
		source.sendFrame(frame{kind: kindProbeReply, sentAt: message.sentAt}, 0)
	case message.kind == kindProbeReply:
		node.forwardMicros.Store((readClock() - message.sentAt).Microseconds())
	case settings == nil: // The first heartbeat has not arrived.
	case message.kind == kindItems:
		node.enqueueItems(settings, message.stage, message.items)
	case message.kind == kindResult:
		node.sampleDelay(readClock()-message.sentAt, 4)
		node.forwardItems(settings, message.stage+1, message.items)
	}
}

func (node *dispatcher) probeNextDispatcher() {
	settings := node.settings.Load()
	for stage := range uint8(stageCount - 1) {
		if slices.Contains(settings.Placement[stage], node.index) {
			interval := time.Duration(settings.ForwardMicros) * time.Microsecond
			node.dispatchers[rand.IntN(settings.ForwardLinkCount)][settings.pickDispatcher(stage+1)].sendFrame(frame{kind: kindProbe, sentAt: readClock()}, interval)
		}
	}
}

func (node *dispatcher) enqueueItems(settings *traffic, stage uint8, items []item) {
	node.queueMutex.Lock()
	defer node.queueMutex.Unlock()
	now := readClock()
	for _, entry := range items {
		entry.origin -= now
		node.queues[stage] = append(node.queues[stage], entry)
		if len(node.queues[stage]) >= node.batchSizes[stage] {
			node.sendBatch(settings, stage, now)
		}
	}
}

func (node *dispatcher) sendBatch(settings *traffic, stage uint8, now time.Duration) {
	batch := frame{
		kind: kindBatch, stage: stage, slot: uint8(node.nextSlot), options: settings.socketOptions,
		replyBytesPerItem: uint16(settings.OutputBytes), sentAt: now, items: node.queues[stage],
	}
	for index := range batch.items {
		batch.items[index].origin += now
	}
	if settings.IsDirect && stage+1 < stageCount {
		batch.isDirect, batch.dispatcher, batch.replyBytesPerItem = true, uint8(settings.pickDispatcher(stage+1)), uint16(settings.InputBytes)
	}
	node.workers[node.nextSlot].sendFrame(batch.padItems(settings.InputBytes), 0)
	node.nextSlot = (node.nextSlot + 1) % workersPerStage
	node.queues[stage] = batch.items[:0]
	// Sizes follow a gamma distribution of shape 2.
	meanSize := float64(settings.ItemRate) / float64(settings.BatchRate)
	node.batchSizes[stage] = int(meanSize*(rand.ExpFloat64()+rand.ExpFloat64())/2 + 0.5)
}

func (node *dispatcher) forwardItems(settings *traffic, stage uint8, items []item) {
	message := frame{kind: kindItems, stage: stage, options: settings.socketOptions, items: items}
	if len(items) > 0 && stage < stageCount {
		interval := time.Duration(settings.ForwardMicros) * time.Microsecond
		node.dispatchers[rand.IntN(settings.ForwardLinkCount)][settings.pickDispatcher(stage)].sendFrame(message.padItems(settings.InputBytes), interval)
		return
	}
	itemsByCell := make([][]item, len(node.cells))
	for _, entry := range items {
		itemsByCell[entry.cell] = append(itemsByCell[entry.cell], entry)
	}
	for index, peer := range node.cells {
		if message.items = itemsByCell[index]; len(message.items) > 0 {
			peer.sendFrame(message.padItems(settings.OutputBytes), time.Duration(settings.ExitMicros)*time.Microsecond)
		}
	}
}

// worker stands for all workers of a machine. Batches sleep concurrently, so none waits for another.
type worker struct {
	directLinks sync.Map // of [2]uint8{dispatcher, slot} to *link
}

func (node *worker) handleFrame(source *link, batch frame) {
	key := [2]uint8{batch.dispatcher, batch.slot}
	if batch.kind == kindRegister {
		node.directLinks.Store(key, source)
		return
	}
	receivedAt := readClock()
	time.AfterFunc(setupTime+time.Duration(len(batch.items))*timePerItem, func() {
		handlerTime := readClock() - receivedAt
		for index := range batch.items {
			batch.items[index].origin += handlerTime
		}
		result := frame{kind: kindResult, stage: batch.stage, options: batch.options, sentAt: batch.sentAt + handlerTime, items: batch.items}
		stored, _ := node.directLinks.Load(key)
		if next, isRegistered := stored.(*link); isRegistered && batch.isDirect {
			forwarded := frame{kind: kindItems, stage: batch.stage + 1, options: batch.options, items: batch.items}
			next.sendFrame(forwarded.padItems(int(batch.replyBytesPerItem)), 0)
			result.items = nil
		}
		source.sendFrame(result.padItems(int(batch.replyBytesPerItem)), 0)
	})
}
