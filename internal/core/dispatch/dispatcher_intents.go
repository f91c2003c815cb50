package dispatch

import (
	"hash/crc32"
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// This file holds a Dispatcher's side of the intents of at_most_once stages. A batch
// is sent once, with only the items that their leaders have granted to its nonce. The
// others are dropped, and their leaders send them again if no other copy runs.

// A stalled cell holds up a batch and its worker for intentTimeout plus intentDelayFactor times its
// recent commit delay. A cell that commits slowly thus gets the time that it needs.
const intentTimeout, intentDelayFactor = 500 * time.Millisecond, 2

// The bits of a nonce above nonceCounterBits are a hash of its host's name, by which a later leader finds that host.
// The nonces of earlier releases are random, and lack namedNonceBit.
const nonceCounterBits, namedNonceBit = 48, 1 << 63

// NewFirstNonce returns a DispatcherConfig.FirstNonce for the host with name.
func NewFirstNonce(name string, random uint64) uint64 {
	return namedNonceBit | uint64(crc32.ChecksumIEEE([]byte(name)))<<nonceCounterBits | random%(1<<(nonceCounterBits-1))
}

func mayBeNonceOfHost(nonce uint64, name string) bool {
	return nonce&namedNonceBit == 0 || nonce>>nonceCounterBits == NewFirstNonce(name, 0)>>nonceCounterBits
}

type verdict uint8

const (
	verdictPending verdict = iota
	verdictGranted
	// verdictDenied is not final: the request is repeated until it is acknowledged, and
	// may be granted then.
	verdictDenied
	// verdictOmitted means that the intent was never requested, or has been revoked.
	verdictOmitted
)

// requestIntents reports whether the batch is still open.
func (d *Dispatcher) requestIntents(now time.Duration, b *batch) bool {
	d.lastNonce++
	b.nonce, b.verdicts, b.expiresAt = d.lastNonce, make([]verdict, len(b.scheduled.Items)), now+intentTimeout
	b.session.stage.awaitingIntent = append(b.session.stage.awaitingIntent, b)
	b.session.stage.scheduler.HoldBatch(now, b.scheduled)
	owner := &wire.IntentOwner{Incarnation: b.session.slot.worker.hello.Incarnation, Epoch: b.session.epoch}
	// A leader grants a nonce any number of times, but a stage has one copy of a request at most.
	for index := range b.scheduled.Items {
		message := getItem(b.scheduled.Items[index].Request).message
		if message == nil || !d.getCell(message.Cell).isHeard(now) {
			b.verdicts[index] = verdictOmitted
			continue
		}
		intent := d.report(now, wire.ItemKind_ITEM_KIND_INTENT, message)
		intent.Nonce, intent.IntentOwner = b.nonce, owner
		b.expiresAt = max(b.expiresAt, now+intentTimeout+intentDelayFactor*d.getCell(message.Cell).reports.acknowledgementDelay)
	}
	return slices.Contains(b.verdicts, verdictPending) || d.releaseBatch(now, b)
}

func (d *Dispatcher) handleVerdicts(now time.Duration, cell *cellSession, verdicts []*wire.IntentVerdict) {
	if len(verdicts) == 0 {
		return
	}
	for _, stage := range d.stages {
		for _, b := range slices.Clone(stage.awaitingIntent) {
			for _, received := range verdicts {
				if received.Nonce == b.nonce {
					b.recordVerdict(cell.index, received)
				}
			}
		}
		d.releaseBatches(now, stage)
	}
}

func (b *batch) recordVerdict(cell uint32, received *wire.IntentVerdict) {
	for index := range b.scheduled.Items {
		message := getItem(b.scheduled.Items[index].Request).message
		if message == nil || message.Cell != cell || getRequestID(message) != (RequestID{received.Term, received.Sequence}) || b.verdicts[index] != verdictPending {
			continue
		}
		if b.verdicts[index] = verdictDenied; received.IsGranted {
			b.verdicts[index] = verdictGranted
		}
	}
}

// isNext reports whether the worker has answered all earlier batches. A batch that is sent
// before that is in doubt if the worker is lost, although it probably never started.
func (b *batch) isNext() bool { return b.session.batches[0] == b }

// releaseBatches releases each worker's next batch, if that has all its verdicts or has expired.
func (d *Dispatcher) releaseBatches(now time.Duration, stage *hostedStage) {
	for _, b := range slices.Clone(stage.awaitingIntent) {
		if b.isNext() && (now >= b.expiresAt || !slices.Contains(b.verdicts, verdictPending)) {
			d.releaseBatch(now, b)
		}
	}
}

// releaseBatch sends the granted items, and reports whether there were any.
func (d *Dispatcher) releaseBatch(now time.Duration, b *batch) bool {
	stage := b.session.stage
	for index := range b.scheduled.Items {
		visit := getItem(b.scheduled.Items[index].Request)
		if b.verdicts[index] == verdictGranted && visit.message != nil && (d.cancellations.contains(visit.message) || now > d.computeFailLateTime(visit)) {
			b.verdicts[index] = verdictDenied
		}
	}
	d.revokeIntents(now, b, func(v verdict) bool { return v == verdictPending || v == verdictDenied })
	for index := range b.scheduled.Items {
		if visit := getItem(b.scheduled.Items[index].Request); b.verdicts[index] != verdictGranted || visit.message == nil {
			b.verdicts[index] = verdictOmitted
			b.scheduled.Items[index].Omit()
			d.abortVisit(now, stage, visit)
			stage.removeItem(visit)
		}
	}
	if !slices.Contains(b.verdicts, verdictGranted) {
		b.close()
		stage.scheduler.CompleteBatch(now, b.scheduled, 0, 0)
		return false
	}
	stage.awaitingIntent = slices.DeleteFunc(stage.awaitingIntent, func(other *batch) bool { return other == b })
	stage.scheduler.ResumeBatch(now, b.scheduled)
	d.sendBatch(now, b)
	return true
}

// describeIntent sets what the worker needs to own b, which is being sent as message.
func (b *batch) describeIntent(message *wire.Batch) {
	b.intent = &wire.BatchIntent{Nonce: b.nonce}
	for index := range b.scheduled.Items {
		if visit := getItem(b.scheduled.Items[index].Request); !b.isOmitted(index) {
			visit.nonce = b.nonce
			b.intent.AddItem(visit.message)
		}
	}
	message.Intent, message.CommittedNonces = b.intent, b.session.slot.worker.takeCommittedNonces()
}

// revokeIntents tells the leaders that the matching items of b will not run under its nonce.
func (d *Dispatcher) revokeIntents(now time.Duration, b *batch, matches func(verdict) bool) {
	if !d.isAtMostOnce(b.session.stage) {
		return
	}
	for index, itemVerdict := range b.verdicts {
		if message := getItem(b.scheduled.Items[index].Request).message; message != nil && matches(itemVerdict) {
			d.report(now, wire.ItemKind_ITEM_KIND_REVOCATION, message).Nonce = b.nonce
		}
	}
}
