// Package worker is the runtime of one worker process. It finds its stage's dispatchers
// through the log nodes of one cell, runs one of their batches at a time in each slot, and
// sends the outputs to the next stage's dispatcher.
// Package replica has the rules.
package worker

import (
	"context"
	"errors"
	"log/slog"

	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// The errors with which Run ends the worker.
var (
	ErrBatchTimeout = errors.New("batch exceeded the stage timeout")
	ErrRejected     = errors.New("the cluster rejected this worker")
)

// ErrServiceLost in an item's error says that the handler's service may have crashed, which
// counts against the item's attempts like the loss of a worker.
var ErrServiceLost = errors.New("the connection to the service was lost")

// Executor runs the batches of one slot.
type Executor interface {
	// ExecuteBatch returns the columns of the result, or an error if it cannot read the batch. With
	// both, the worker leaves for good after ErrBatchTimeout, and otherwise if CheckReadiness fails.
	ExecuteBatch(execution *Execution) (*wire.BatchResult, error)
	// CheckReadiness returns nil if the stage with that index in the hello can take a batch. It
	// overlaps with ExecuteBatch only for a stage that is not in Execution.ReadyStages.
	CheckReadiness(ctx context.Context, stage int) error
}

// Config describes one worker.
type Config struct {
	Hello  *wire.WorkerHello
	Dialer transport.Dialer
	// Addresses are those of the log nodes that the worker asks first.
	Addresses []string
	// LoadCells returns the current log nodes of each cell, or nil. The worker asks those of
	// Hello.Cell too, and those of other partitions if it does not reach its own.
	LoadCells func() []*wire.PartitionSeeds
	// Executors has an element for each slot of Hello.
	Executors []Executor
	// Objects is nil, or the client that the executors use.
	Objects *ObjectClient
	// AsyncResults starts the next batch before the previous result is encoded.
	AsyncResults bool
	// OnBatch may be nil. It is called before each result is sent, by the goroutine of its slot.
	OnBatch func(BatchReport)
	// OnStateChange may be nil. It is called under the session's lock.
	OnStateChange func(replica.State)
	Logger        *slog.Logger
}

// Run serves batches until ctx is cancelled and the worker has drained. It
// connects to the cluster once some executor is ready, and then stays connected. After
// ErrBatchTimeout an executor may still be running, so the process must exit.
func Run(ctx context.Context, config Config) error {
	if config.OnStateChange == nil {
		config.OnStateChange = func(replica.State) {}
	}
	config.OnStateChange(replica.StateHandlerUnavailable)
	reports := waitUntilReady(ctx, config)
	if reports == nil {
		return nil
	}
	s := newSession(config, reports)
	defer s.startStoreReports(ctx)()
	return s.run(ctx)
}
