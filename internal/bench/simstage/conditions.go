package simstage

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"sync"
	"time"
)

// Conditions are the parts of a run that simulated workers learn at run time.
type Conditions struct {
	// MeasurementStart is the end of warm-up, from which cost events count. It may
	// be in the future. While it is zero, no cost event applies.
	MeasurementStart time.Time
	// Slowdowns multiplies the batch times of the workers that it names.
	Slowdowns map[string]float64
}

// ServiceTimes compares the time that simulated stages spent in their handlers
// with the time that the workload's model gave the same batches.
type ServiceTimes struct {
	Busy, Modelled time.Duration
}

func (times *ServiceTimes) add(other ServiceTimes) {
	times.Busy += other.Busy
	times.Modelled += other.Modelled
}

// controlRequest opens a control connection. With WorkerName, the service sends
// relativeConditions now and on each change, and receives ServiceTimes
// increments. Otherwise it applies Conditions, if set, and replies with the totals.
type controlRequest struct {
	WorkerName string
	Conditions *relativeConditions
}

// relativeConditions is Conditions without a reading of any machine's clock.
type relativeConditions struct {
	SinceMeasurementStart *time.Duration
	Slowdowns             map[string]float64
}

func (conditions Conditions) makeRelative() *relativeConditions {
	relative := &relativeConditions{Slowdowns: conditions.Slowdowns}
	if !conditions.MeasurementStart.IsZero() {
		relative.SinceMeasurementStart = new(time.Since(conditions.MeasurementStart))
	}
	return relative
}

func (relative *relativeConditions) anchor() Conditions {
	conditions := Conditions{Slowdowns: relative.Slowdowns}
	if relative.SinceMeasurementStart != nil {
		conditions.MeasurementStart = time.Now().Add(-*relative.SinceMeasurementStart)
	}
	return conditions
}

func (conditions Conditions) getSlowdown(workerName string) float64 {
	return cmp.Or(conditions.Slowdowns[workerName], 1)
}

// SetConditions replaces the conditions of all present and future workers.
func SetConditions(ctx context.Context, index Endpoint, conditions Conditions) error {
	_, err := callControl(ctx, index, &conditions)
	return err
}

// FetchServiceTimes returns the totals of all workers, dead ones included. A busy
// worker reports once per second.
func FetchServiceTimes(ctx context.Context, index Endpoint) (ServiceTimes, error) {
	return callControl(ctx, index, nil)
}

func callControl(ctx context.Context, index Endpoint, conditions *Conditions) (totals ServiceTimes, err error) {
	connection, err := index.dial(ctx, protocolControl)
	if err != nil {
		return totals, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var request controlRequest
	if conditions != nil {
		request.Conditions = conditions.makeRelative()
	}
	if err := json.NewEncoder(connection).Encode(request); err != nil {
		return totals, err
	}
	err = json.NewDecoder(connection).Decode(&totals)
	return totals, err
}

// conditionsBoard is the index service's side of the control protocol.
type conditionsBoard struct {
	mutex      sync.Mutex
	conditions Conditions
	changed    chan struct{} // closed and replaced when conditions changes
	totals     ServiceTimes
}

func newConditionsBoard() *conditionsBoard {
	return &conditionsBoard{changed: make(chan struct{})}
}

func (board *conditionsBoard) serveControl(reader io.Reader, writer io.Writer) error {
	decoder, encoder := json.NewDecoder(reader), json.NewEncoder(writer)
	var request controlRequest
	if err := decoder.Decode(&request); err != nil {
		return err
	}
	if request.WorkerName == "" {
		return encoder.Encode(board.applyRequest(request))
	}
	done := make(chan struct{})
	defer close(done)
	go board.publishConditions(request.WorkerName, encoder, done)
	for {
		var increment ServiceTimes
		if err := decoder.Decode(&increment); err != nil {
			return err
		}
		board.mutex.Lock()
		board.totals.add(increment)
		board.mutex.Unlock()
	}
}

func (board *conditionsBoard) applyRequest(request controlRequest) ServiceTimes {
	board.mutex.Lock()
	defer board.mutex.Unlock()
	if request.Conditions != nil {
		board.conditions = request.Conditions.anchor()
		close(board.changed)
		board.changed = make(chan struct{})
	}
	return board.totals
}

// publishConditions sends a worker its conditions whenever they change for it.
// Waking the whole fleet for one worker's fault would disturb the measurement,
// and a paused worker would anchor the start too late.
func (board *conditionsBoard) publishConditions(workerName string, encoder *json.Encoder, done <-chan struct{}) {
	// Each SetConditions anchors the same start anew, a little differently.
	const startTolerance = 50 * time.Millisecond
	var sentStart time.Time
	var sentSlowdown float64
	for {
		board.mutex.Lock()
		conditions, changed := board.conditions, board.changed
		board.mutex.Unlock()
		start, slowdown := conditions.MeasurementStart, conditions.getSlowdown(workerName)
		if slowdown != sentSlowdown || start.Sub(sentStart).Abs() > startTolerance {
			sentStart, sentSlowdown = start, slowdown
			conditions.Slowdowns = map[string]float64{workerName: slowdown}
			if encoder.Encode(conditions.makeRelative()) != nil {
				return
			}
		}
		select {
		case <-changed:
		case <-done:
			return
		}
	}
}
