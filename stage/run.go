package stage

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"

	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
)

// ErrBatchTimeout is wrapped in the error of Run when a batch runs longer than
// its stage's timeout. The handler may still be running, so exit the process.
var ErrBatchTimeout = worker.ErrBatchTimeout

// State tells whether a replica takes batches, and if not, why.
type State = replica.State

// The states of a replica.
const (
	StateHandlerUnavailable = replica.StateHandlerUnavailable
	StateNoLeader           = replica.StateNoLeader
	StateServing            = replica.StateServing
	StateDraining           = replica.StateDraining
)

// BatchReport counts how the attempts of one batch ended.
type BatchReport = worker.BatchReport

// Options describes one worker. ClusterDirectory, Name and Stage are required.
type Options struct {
	// ClusterDirectory is the directory that `vireo init` wrote for workers.
	ClusterDirectory string
	// Name identifies the replica in logs and in `vireo status`.
	Name string
	// Stage is the name in the chain of the stage that the worker hosts. With Members, it only names their group.
	Stage string
	// Members names the stages that the worker hosts, in any order, if there are several. Every slot can run each of them.
	Members []string
	// Slots is the number of batches that the worker runs at once, each as one replica. 0 means 1. More need RunSlots.
	Slots int
	// Cell is the index of the cell whose log nodes the replica asks first, or AnyCell.
	// The cluster decides which partition it serves.
	Cell int
	// Version names the handler's code. The cluster learns a cost model for each, and error messages end with it.
	Version string
	// MemberVersions replaces Version for the stages that it names.
	MemberVersions map[string]string
	// Pool is the replica's partition under the policies that split the fleet.
	Pool int
	// Zone names the worker's failure domain. It is optional.
	Zone string
	// DialProxy is the URL of a SOCKS5 proxy for reaching the log nodes.
	DialProxy string
	// AsyncResults starts the next batch before the previous result is sent,
	// which shortens the gap between batches. Set it for a handler that mostly
	// waits. It is off by default because a handler that keeps every core busy
	// would delay the result. See journal/worker-runtime.md.
	AsyncResults bool
	// OnStateChange, if set, lets a program answer its orchestrator's readiness
	// probe. Calls never overlap, and must not block.
	OnStateChange func(State)
	// OnBatch, if set, is called after a batch for each stage that it entered, and must not block. The calls of different slots may overlap. Package stagemetrics sets it.
	OnBatch func(BatchReport)
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Run serves batches until ctx is cancelled, finishes the batches that it has
// been sent, and returns nil. It reconnects by itself. It returns an error for
// invalid options, an unknown stage or a batch timeout.
func Run(ctx context.Context, options Options, handler Handler) error {
	if len(options.Members) > 0 {
		return fmt.Errorf("%q is a group of the stages %q; call RunStages with a handler for each", options.Stage, options.Members)
	}
	return RunStages(ctx, options, map[string]Handler{options.Stage: handler})
}

// ListStages returns the names of the stages that the worker hosts.
func (options Options) ListStages() []string {
	if len(options.Members) > 0 {
		return options.Members
	}
	return []string{options.Stage}
}

// GetVersion returns the version of one of ListStages.
func (options Options) GetVersion(stage string) string {
	return cmp.Or(options.MemberVersions[stage], options.Version)
}

// RunStages is Run for one or several stages, with the handlers by stage name. It uses those
// that options.ListStages names, so one program can serve a chain however its stages are grouped.
func RunStages(ctx context.Context, options Options, handlers map[string]Handler) error {
	if options.Slots > 1 {
		return fmt.Errorf("the worker has %d slots, but the calls of one handler never overlap; call RunSlots with a handler for each slot", options.Slots)
	}
	for _, name := range options.ListStages() {
		if handlers[name] == nil {
			return fmt.Errorf("stage %q has no handler; there are handlers for %q", name, slices.Sorted(maps.Keys(handlers)))
		}
	}
	return RunSlots(ctx, options, func(name string, _ int) (Handler, error) { return handlers[name], nil })
}

// HandlerFactory returns the handler of a stage for one slot, which counts from 0. It may
// return the same handler for several slots if that is safe for concurrent use.
type HandlerFactory func(stage string, slot int) (Handler, error)

// RunSlots is RunStages for a worker that runs options.Slots batches at once. It first calls
// newHandler for each slot and each stage of options.ListStages. After a batch
// timeout, it returns once the other slots have finished their running batches.
func RunSlots(ctx context.Context, options Options, newHandler HandlerFactory) error {
	if options.ClusterDirectory == "" || options.Name == "" || options.Stage == "" {
		return errors.New("ClusterDirectory, Name and Stage are required")
	}
	stagesBySlot, err := createStages(options, newHandler)
	if err != nil {
		return err
	}
	node, err := config.LoadNode(options.ClusterDirectory)
	switch {
	case err != nil:
		return err
	case node.Credentials.Role != pki.RoleWorker:
		return fmt.Errorf("%s holds credentials for role %q, expected %q", options.ClusterDirectory, node.Credentials.Role, pki.RoleWorker)
	case options.Cell < AnyCell || options.Cell >= len(node.Cells):
		return fmt.Errorf("cell is %d, expected 0 to %d", options.Cell, len(node.Cells)-1)
	case options.Pool < 0:
		return fmt.Errorf("pool is %d, expected 0 or more", options.Pool)
	}
	options.Cell = selectFirstCell(options, node.Cells)
	logger := cmp.Or(options.Logger, slog.Default())
	dialer := transport.Dialer{Credentials: node.Credentials, Name: options.Name, Zone: options.Zone, Proxy: options.DialProxy, LoadHistoryID: node.NewHistoryLoader()}
	lifetime, endLifetime := context.WithCancel(context.WithoutCancel(ctx))
	defer endLifetime()
	objects := &worker.ObjectClient{
		Lifetime: lifetime, Opener: objectstore.NewOpener(node.ClusterID, node.Directory), Logger: logger,
	}
	var executors []worker.Executor
	for _, stages := range stagesBySlot {
		executors = append(executors, &executor{stages: stages, clusterID: node.ClusterID, objects: objects, logger: logger})
	}
	return worker.Run(worker.WithLargeOutputCheck(ctx, objects.HasStore), worker.Config{
		Objects:       objects,
		Hello:         options.newHello(),
		Dialer:        dialer,
		Addresses:     node.Cells[options.Cell].ListAddresses(),
		LoadCells:     func() []*wire.PartitionSeeds { return listSeeds(node.ReloadSeeds()) },
		Executors:     executors,
		AsyncResults:  options.AsyncResults,
		OnStateChange: options.OnStateChange,
		OnBatch:       options.OnBatch,
		Logger:        logger,
	})
}

func (options Options) newHello() *wire.WorkerHello {
	hello := &wire.WorkerHello{
		Name: options.Name, Incarnation: rand.Uint64(), Cell: uint32(options.Cell), Pool: uint32(options.Pool), SlotCount: uint32(max(options.Slots, 1)),
		Zone: options.Zone,
	}
	for _, name := range options.ListStages() {
		hello.Stages = append(hello.Stages, &wire.HostedStage{Name: name, Version: options.GetVersion(name)})
	}
	return hello
}

func (options Options) checkMembers() error {
	names := options.ListStages()
	for index, name := range names {
		if slices.Index(names, name) != index {
			return fmt.Errorf("stage %q is a member twice", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(options.MemberVersions)) {
		if !slices.Contains(names, name) {
			return fmt.Errorf("stage %q has a version, but the worker hosts only %q", name, names)
		}
	}
	return nil
}

func createStages(options Options, newHandler HandlerFactory) ([][]*hostedStage, error) {
	slotCount := cmp.Or(options.Slots, 1)
	if err := errors.Join(replica.CheckSlotCount(slotCount), options.checkMembers()); err != nil {
		return nil, err
	}
	stagesBySlot := make([][]*hostedStage, slotCount)
	for slot := range stagesBySlot {
		for _, name := range options.ListStages() {
			handler, err := newHandler(name, slot)
			if err == nil && handler == nil {
				err = fmt.Errorf("the handler of slot %d is nil", slot)
			}
			if err != nil {
				return nil, fmt.Errorf("stage %q: %w", name, err)
			}
			stagesBySlot[slot] = append(stagesBySlot[slot], &hostedStage{name: name, handler: handler})
		}
	}
	return stagesBySlot, nil
}

// LoadOptions returns the options that `vireo up` passes to a stage's command in
// VIREO_CLUSTER_DIR, VIREO_NAME, VIREO_STAGE, VIREO_MEMBERS, VIREO_CELL, VIREO_SLOTS,
// VIREO_VERSION, VIREO_ZONE and VIREO_DIAL_PROXY, and also reads VIREO_MEMBER_VERSIONS. The first three are required.
// VIREO_MEMBERS lists names and VIREO_MEMBER_VERSIONS lists NAME=VERSION, comma-separated with the quoting of CSV.
func LoadOptions() (Options, error) {
	options := Options{
		ClusterDirectory: os.Getenv("VIREO_CLUSTER_DIR"),
		Name:             os.Getenv("VIREO_NAME"),
		Stage:            os.Getenv("VIREO_STAGE"),
		Version:          os.Getenv("VIREO_VERSION"),
		Zone:             os.Getenv("VIREO_ZONE"),
		DialProxy:        os.Getenv("VIREO_DIAL_PROXY"),
	}
	if options.ClusterDirectory == "" || options.Name == "" || options.Stage == "" {
		return options, errors.New("VIREO_CLUSTER_DIR, VIREO_NAME and VIREO_STAGE must be set")
	}
	var err error
	if options.Members, err = readListVariable("VIREO_MEMBERS"); err != nil {
		return options, err
	}
	if options.MemberVersions, err = readMemberVersions(); err != nil {
		return options, err
	}
	if options.Cell, err = strconv.Atoi(cmp.Or(os.Getenv("VIREO_CELL"), strconv.Itoa(AnyCell))); err != nil {
		return options, fmt.Errorf("VIREO_CELL: %w", err)
	}
	if options.Slots, err = strconv.Atoi(cmp.Or(os.Getenv("VIREO_SLOTS"), "1")); err != nil {
		return options, fmt.Errorf("VIREO_SLOTS: %w", err)
	}
	return options, nil
}

func readListVariable(name string) ([]string, error) {
	fields, err := csv.NewReader(strings.NewReader(os.Getenv(name))).Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return fields, nil
}

func readMemberVersions() (map[string]string, error) {
	fields, err := readListVariable("VIREO_MEMBER_VERSIONS")
	if len(fields) == 0 {
		return nil, err
	}
	versions := map[string]string{}
	for _, field := range fields {
		name, version, hasVersion := strings.Cut(field, "=")
		if !hasVersion {
			return nil, fmt.Errorf("VIREO_MEMBER_VERSIONS has %q, expected NAME=VERSION", field)
		}
		versions[name] = version
	}
	return versions, nil
}
