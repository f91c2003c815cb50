package dispatch

import (
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// A failure commits the effects of the stages before it. In a stream with keep_failed it therefore also reports
// the input that those stages produced, so that a retry continues the same execution instead of repeating them.

// AcceptRetry logs a new request whose Step and Input are set, together with that checkpoint. It
// starts only after the commit, because another leader may accept a retry of the same failure.
func (l *Leader) AcceptRetry(now time.Duration, r *Request) {
	l.track(now, r)
	if r.IsBackground() {
		l.chargeBackgroundRetry(now, r.Stream)
	}
	l.logResumedAccept(r)
}

func (l *Leader) logResumedAccept(r *Request) {
	record := Record{Kind: RecordAccept, Request: r}
	if r.Step > 0 || len(r.Input) > 0 {
		record.Item = &wire.Item{Step: r.Step, Input: r.Input}
	}
	l.log(record)
}

// buildResumePoint takes work that has not advanced past the stage at which it fails. It returns
// nil if the stream keeps no failures, or if the log has that input already.
func (d *Dispatcher) buildResumePoint(work *wire.Item) *wire.Checkpoint {
	if !d.keepsFailures(work) || work.Step == work.Base {
		return nil
	}
	return wire.NewResumePoint(work.Step, work.Input)
}

// buildResultResumePoint is buildResumePoint for work that has failed as the item of result at index.
func (d *Dispatcher) buildResultResumePoint(work *wire.Item, result *wire.BatchResult, index int) *wire.Checkpoint {
	if member := result.GetEnteredCount(index) - 1; member > 0 && d.keepsFailures(work) {
		return wire.NewResumePoint(work.Step+uint32(member), result.GetResumeInput(index))
	}
	return d.buildResumePoint(work)
}

func (d *Dispatcher) keepsFailures(work *wire.Item) bool {
	streams := d.table.Chain.Streams
	return int(work.Stream) < len(streams) && streams[work.Stream].KeepFailedUs > 0
}
