package dispatch

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// This file keeps the outputs of accepted requests within the cell's byte budget. The outputs of one stream at one stage
// may take a multiple of the free memory, so the largest queue reaches its limit first. A further output is dropped, as if it
// were lost, and an inventory sends its request again once that queue is shorter.
//
// However full the budget is, a stage with few outputs takes more, so every route drains. All streams of a
// tier share that allowance, so its sum does not grow with their number.

const (
	queueBytesPerFreeByte = 8
	// Many queues would take nearly all of the budget at that rate. So their limit falls to 0, at queueBytesPerSpareByte,
	// where 1/headroomDivisor of it is still free for the admission of reserved requests.
	headroomDivisor, queueBytesPerSpareByte = 16, 32
	// However full the budget is, all outputs may take 1/minOutputDivisor of it, and those of one tier at one stage 1/minStageDivisor.
	minOutputDivisor, minStageDivisor = 4, 128
	// The limits are divided by backgroundQueueDivisor for a background request, so that it leaves two thirds of the budget.
	backgroundQueueDivisor = 16
	// maxLeaderlessReportBytes limits the outputs that a host keeps for a cell whose lease has ended.
	maxLeaderlessReportBytes = 64 << 20
	// maxDetachedBytes limits how long large items make one call of detachWaitingItems block the host.
	maxDetachedBytes = 4 << 20
)

// queueKey names the requests of one stream at one stage, or with stream = math.MaxUint32 - tier those of one tier.
type queueKey struct{ stream, stage uint32 }

// queueKeys names the two queues in which an output counts.
type queueKeys struct{ ofStream, ofTier queueKey }

func newQueueKeys(stream, tier, stage uint32) queueKeys {
	return queueKeys{queueKey{stream, stage}, queueKey{math.MaxUint32 - tier, stage}}
}

// getQueueKeys counts the result of a part at its join.
func (r *Request) getQueueKeys(step uint32) queueKeys {
	r, step = r.locateInParent(step)
	return newQueueKeys(uint32(r.Stream), r.encodeTier(), r.Route[step])
}

// queueSizes holds the size of the outputs in each queue.
type queueSizes map[queueKey]int64

// add omits a small output, which admission's overhead for each request covers. It returns the change.
func (s queueSizes) add(keys queueKeys, count int64, outputBytes int) (addedBytes int64) {
	if outputBytes > smallOutputBytes {
		addedBytes = count * int64(outputBytes)
		s[keys.ofStream] += addedBytes
		s[keys.ofTier] += addedBytes
	}
	return addedBytes
}

// queueLimits holds the sizes from which on the two queues of an output are full. streamLimit may be negative.
type queueLimits struct{ streamLimit, tierLimit int64 }

// hasRoom reports whether either queue is below its limit divided by divisor.
func (s queueSizes) hasRoom(keys queueKeys, limits queueLimits, divisor int64) bool {
	return divisor*s[keys.ofStream] < limits.streamLimit || divisor*s[keys.ofTier] < limits.tierLimit
}

func getLimitDivisor(tier uint32) int64 {
	if tier == backgroundTier {
		return backgroundQueueDivisor
	}
	return 1
}

// memoryClaim is for an output of sizeBytes at step of the route. The zero claim always fits.
type memoryClaim struct {
	claimant  claimant
	step      uint32
	sizeBytes int
}

func (c memoryClaim) getQueueKeys() queueKeys { return c.claimant.request.getQueueKeys(c.step) }

// computeLimitDivisor makes the results that must wait for other parts leave room for those that end a split.
func (c memoryClaim) computeLimitDivisor() int64 {
	r := c.claimant.request
	if c.claimant.endsPart && r.split.unfinishedCount > 1 {
		return 2 * getLimitDivisor(r.encodeTier())
	}
	return getLimitDivisor(r.encodeTier())
}

type memoryBudget struct {
	byteLimit int64
	// checkpoints covers the inputs and the results of parts that the log holds, and checkpointBytes is their sum.
	checkpoints     queueSizes
	checkpointBytes int64
	// partBytes and partDiskBytes sum the partCost of those inputs. checkpoints includes partBytes, but checkpointBytes does not.
	partBytes, partDiskBytes int64
	// retainedBytes is the size of each Request.progress, which has its own limit.
	retainedBytes int
	// waitingStreams had an interactive request that the last inventory did not send for lack of memory.
	waitingStreams map[uint32]bool
}

func (b *memoryBudget) countCheckpoint(r *Request, count int64) {
	if len(r.Input) > 0 {
		b.checkpointBytes += b.checkpoints.add(r.getQueueKeys(r.Step), count, len(r.Input))
	}
	if wire.IsPartList(r.Input) {
		cost := r.estimatePartCost(r.Step, r.Input)
		b.partBytes += b.checkpoints.add(r.getQueueKeys(r.Step), count, cost.memoryBytes)
		b.partDiskBytes += count * cost.diskBytes
	}
}

// computeQueueLimits covers the requests of this cell.
func (l *Leader) computeQueueLimits(freeBytes int64) queueLimits {
	budgetBytes := l.memory.byteLimit
	// The cap leaves room for the outputs of a long backlog.
	spareBytes := freeBytes - budgetBytes/headroomDivisor - min(l.admission.CountOverheadBytes(), budgetBytes/headroomDivisor)
	return queueLimits{min(queueBytesPerFreeByte*freeBytes, queueBytesPerSpareByte*spareBytes), budgetBytes / minStageDivisor}
}

// limitGrant keeps new requests from taking the memory that accepted ones wait for. Other streams keep their reservations.
func (b *memoryBudget) limitGrant(grant *wire.Grant) {
	if len(b.waitingStreams) > 0 {
		grant.Bytes, grant.StreamsOverByteShare = min(grant.Bytes, 0), slices.AppendSeq(slices.Clip(grant.StreamsOverByteShare), maps.Keys(b.waitingStreams))
		slices.Sort(grant.StreamsOverByteShare)
	}
}

func (l *Leader) countFreeMemoryBytes() int64 {
	payloadBytes := l.unfinishedBytes - l.memory.checkpointBytes
	return max(l.memory.byteLimit, payloadBytes+l.memory.byteLimit/minOutputDivisor) - l.CountUnfinishedBytes()
}

// checkMemory reports whether r may have a checkpoint with inputBytes at step. If not, r waits until it may.
func (l *Leader) checkMemory(r *Request, step uint32, inputBytes int) bool {
	if r.HasIntent || int(step) >= len(r.Route) && !r.IsPart() || inputBytes <= max(len(r.Input), smallOutputBytes) {
		return true
	}
	claim := memoryClaim{newClaimant(r, int(step)), step, inputBytes}
	limits := l.computeQueueLimits(l.countFreeMemoryBytes())
	if l.memory.checkpoints.hasRoom(claim.getQueueKeys(), limits, claim.computeLimitDivisor()) || l.hasPriority(claim.claimant) {
		return true
	}
	r.dropOutput(step, inputBytes)
	return false
}

func (r *Request) dropOutput(step uint32, sizeBytes int) {
	r.droppedOutput, r.hasWaited = memoryClaim{newClaimant(r, int(step)), step, sizeBytes}, true
}

// memoryForecast is the memory once the requests that were sent again have their outputs.
type memoryForecast struct {
	leader    *Leader
	freeBytes int64
	queues    queueSizes
}

func (l *Leader) startMemoryForecast() *memoryForecast {
	f := &memoryForecast{leader: l, freeBytes: l.countFreeMemoryBytes(), queues: queueSizes{}}
	for _, h := range l.hosts {
		if h.answeredRound == l.inventory.round {
			for _, queue := range h.outputQueues {
				f.queues[queueKey{queue.Stream, queue.Stage}] += queue.SizeBytes / int64(l.config.CellCount)
			}
		}
	}
	for key, sizeBytes := range l.memory.checkpoints {
		f.queues[key] = max(f.queues[key], sizeBytes)
	}
	l.memory.waitingStreams = map[uint32]bool{}
	return f
}

func (f *memoryForecast) addClaim(claim memoryClaim) {
	if claim.sizeBytes > 0 {
		f.freeBytes -= f.queues.add(claim.getQueueKeys(), 1, claim.sizeBytes)
	}
}

// checkClaim reports whether a queue of claim is below half of its limit, so that the output is rarely dropped again.
func (f *memoryForecast) checkClaim(claim memoryClaim) bool {
	l, r := f.leader, claim.claimant.request
	if claim.sizeBytes == 0 || f.queues.hasRoom(claim.getQueueKeys(), l.computeQueueLimits(f.freeBytes), 2*claim.computeLimitDivisor()) || l.hasPriority(claim.claimant) {
		return true
	}
	if !r.IsBackground() {
		l.memory.waitingStreams[uint32(r.Stream)] = true
	}
	return false
}

// dropExcessOutput leaves message to its leader, and returns true, if its queues are full and the log does not hold its output.
func (d *Dispatcher) dropExcessOutput(now time.Duration, message *wire.Item, outputBytes int) bool {
	limits := d.getCell(message.Cell).queueLimits
	if outputBytes <= smallOutputBytes || message.Step == message.Base || limits == (queueLimits{}) ||
		d.outputQueues.hasRoom(getItemQueueKey(message), limits, getLimitDivisor(message.Tier)) {
		return false
	}
	d.reportDroppedOutput(now, message, outputBytes)
	return true
}

// reportDroppedOutput reports the effects and timings of message too if fail_late can end its request.
func (d *Dispatcher) reportDroppedOutput(now time.Duration, message *wire.Item, outputBytes int) {
	report := newReport(wire.ItemKind_ITEM_KIND_POSTPONEMENT, message)
	report.SizeBytes = int64(outputBytes)
	if message.Kind == wire.ItemKind_ITEM_KIND_COMPLETION {
		report.Step += uint32(len(message.Route))
	}
	if d.hasFailLate(message) {
		report.Effects, report.Timings = message.Effects, message.Timings
	}
	d.getCell(message.Cell).reports.add(now, report)
}

func getItemQueueKey(message *wire.Item) queueKeys {
	return newQueueKeys(message.Stream, message.Tier, message.Route[0])
}

func (d *Dispatcher) listOutputQueues() (queues []*wire.OutputQueue) {
	for key, sizeBytes := range d.outputQueues {
		if sizeBytes > 0 {
			queues = append(queues, &wire.OutputQueue{Stream: key.stream, Stage: key.stage, SizeBytes: sizeBytes})
		}
	}
	// A simulation needs a repeatable order.
	slices.SortFunc(queues, func(a, b *wire.OutputQueue) int {
		return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Stage, b.Stage))
	})
	return queues
}

// dropExcessReport returns true if progress, from stage, is dropped because its cell has no leader to take it. An inventory then sends its request again.
func (d *Dispatcher) dropExcessReport(now time.Duration, stage *hostedStage, progress *wire.Item) bool {
	cell := d.getCell(progress.Cell)
	if cell.hasLease || cell.reports.outputBytes < maxLeaderlessReportBytes || progress.Failure != nil || d.isAtMostOnce(stage) {
		return false
	}
	outputBytes := CountOutputBytes(progress)
	if outputBytes <= smallOutputBytes {
		return false
	}
	if d.hasFailLate(progress) && outputBytes-len(progress.Input) <= smallOutputBytes {
		d.reportDroppedOutput(now, progress, outputBytes)
	}
	return true
}

// detachWaitingItem copies the bytes of visit if the previous inventory of its cell has seen it too, and returns an upper bound of those.
// They alias the frame that they arrived in, which also holds the bytes of requests that have finished. copiedBytes sums the earlier results of this inventory.
func (d *Dispatcher) detachWaitingItem(visit *item, copiedBytes int) (sizeBytes int) {
	wasInventoried := visit.wasInventoried
	visit.wasInventoried = true
	// Without OwnsMessages they were not decoded from frames, and the simulator identifies a request by the capacity of its accept.
	if !d.config.OwnsMessages || !wasInventoried || visit.isDetached {
		return 0
	}
	if copiedBytes >= maxDetachedBytes && max(len(visit.message.Accept), visit.outputBytes) > smallOutputBytes {
		return 0
	}
	return visit.detachMessage(d.getCell(visit.id.cell).leaderAddress == d.config.Address)
}

// detachMessage returns an upper bound of the bytes that it copies. If isLeaderLocal, a large accept or checkpoint stays shared with the leader.
func (i *item) detachMessage(isLeaderLocal bool) (sizeBytes int) {
	message := cloneWork(i.message) // it shares an allocation with other items
	i.message, message.Route, message.Timings = message, slices.Clone(message.Route), slices.Clone(message.Timings)
	if !isLeaderLocal || len(message.Accept) <= smallOutputBytes {
		message.Accept = bytes.Clone(message.Accept)
	}
	if !isLeaderLocal || len(message.Input) <= smallOutputBytes || message.Step != message.Base {
		message.Input = bytes.Clone(message.Input)
	}
	message.Effects = slices.Clone(message.Effects) // other copies of the item share the slice
	for index, effect := range message.Effects {
		message.Effects[index] = &wire.StageEffect{Stage: effect.Stage, Data: bytes.Clone(effect.Data)}
	}
	message.Type = strings.Clone(message.Type)
	i.scheduled.Type, i.isDetached = message.Type, true
	return len(message.Accept) + i.outputBytes
}
