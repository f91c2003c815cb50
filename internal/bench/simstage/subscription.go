package simstage

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"
)

const (
	reportInterval    = time.Second
	resubscribePeriod = 200 * time.Millisecond
)

// subscription is a worker's side of the control protocol.
type subscription struct {
	endpoint   Endpoint
	workerName string

	mutex      sync.Mutex
	conditions Conditions
	// encoder is nil until conditions have arrived on the current connection.
	encoder    *json.Encoder
	lastErr    error
	unreported ServiceTimes
	reportTime time.Time
}

// run follows the conditions until ctx is cancelled.
func (s *subscription) run(ctx context.Context) {
	for ctx.Err() == nil {
		err := s.receiveConditions(ctx)
		s.mutex.Lock()
		s.encoder, s.lastErr = nil, err
		s.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-time.After(resubscribePeriod):
		}
	}
}

func (s *subscription) receiveConditions(ctx context.Context) error {
	connection, err := s.endpoint.dial(ctx, protocolControl)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	decoder, encoder := json.NewDecoder(connection), json.NewEncoder(connection)
	if err := encoder.Encode(controlRequest{WorkerName: s.workerName}); err != nil {
		return err
	}
	for {
		var relative relativeConditions
		if err := decoder.Decode(&relative); err != nil {
			return err
		}
		s.mutex.Lock()
		s.conditions, s.encoder = relative.anchor(), encoder
		s.mutex.Unlock()
	}
}

// waitForConditions returns nil once the worker knows the run's conditions.
func (s *subscription) waitForConditions(ctx context.Context) error {
	for {
		s.mutex.Lock()
		isConnected, err := s.encoder != nil, s.lastErr
		s.mutex.Unlock()
		if isConnected {
			return nil
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func (s *subscription) getConditions() Conditions {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.conditions
}

// addBatch counts a finished batch.
func (s *subscription) addBatch(times ServiceTimes) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unreported.add(times)
}

// reportTimes sends what has been counted, unless the last report is more recent
// than interval.
func (s *subscription) reportTimes(interval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.encoder == nil || s.unreported == (ServiceTimes{}) || time.Since(s.reportTime) < interval {
		return
	}
	if s.encoder.Encode(s.unreported) == nil {
		s.unreported, s.reportTime = ServiceTimes{}, time.Now()
	}
}
