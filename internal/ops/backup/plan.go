package backup

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
)

// completionsPerEntry keeps a log entry far below raftlog.MaxEntryBytes.
const completionsPerEntry = 10_000

// Parameters must be equal for all members of a restored cluster.
type Parameters struct {
	// Time is that of the restore.
	Time time.Time `json:"time"`
	// HistoryID comes from ledger.DrawHistoryID, and is that of every cell.
	HistoryID uint64 `json:"history_id"`
	// RerunsUnfinished is the operator's word that the original did not continue those requests.
	RerunsUnfinished bool `json:"reruns_unfinished"`
	// SkipsObjects leaves the object store as it is. Only the creator of the cluster uses it.
	SkipsObjects bool `json:"-"`
	// DropsTokens omits the backup's tokens, any of which may have been revoked since.
	DropsTokens bool `json:"drops_tokens"`
}

// CellPlan describes what a cell is restored to.
type CellPlan struct {
	CellCopy
	// ChainChanges lists what the cluster file changes in the backup's chain.
	ChainChanges []string
	// TokenNames lists the backup's tokens.
	TokenNames []string
	// The unfinished requests either run again, or fail with effect_unknown.
	RerunCount, FailedCount int

	directory string
	// inDoubt holds the unfinished requests for which the original may have applied an effect.
	inDoubt []unfinishedRequest
	log     raftlog.RestoredLog
	// state is that of the backup.
	state *wire.LedgerState
	// clock is the highest log clock in the backup.
	clock time.Duration
}

type unfinishedRequest struct {
	id          *pb.RequestID
	stream, key string
}

// PlanRestore returns a plan for each cell. settings holds the cluster file's chain and the new
// tokens. The result depends only on the backup and the arguments, so each member can plan by itself.
func (b *Backup) PlanRestore(cells []config.Cell, settings *pb.Chain, parameters Parameters) ([]*CellPlan, error) {
	cellCount := len(cells)
	if cellCount != len(b.Cells) {
		return nil, fmt.Errorf("the cluster file has %d cells and the backup has %d; that number decides which cell holds a key", cellCount, len(b.Cells))
	}
	plans, states := make([]*CellPlan, cellCount), make([]*wire.LedgerState, cellCount)
	chains := make([]*pb.Chain, cellCount)
	for index, copied := range b.Cells {
		plans[index] = &CellPlan{CellCopy: copied, directory: getCellDirectory(b.directory, index)}
		state, err := ledger.ReadSnapshotState(plans[index].directory)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", plans[index].directory, err)
		}
		states[index], chains[index] = state, state.Chain
	}
	shared := mergeChains(chains, cells[cellCount-b.AddedCellCount:])
	if b.hasObjects() || settings.GetObjectStore().GetUrl() == pb.LocalObjectStoreURL {
		shared.FeatureLevel = max(shared.FeatureLevel, feature.RestoredObjects)
	}
	for index, plan := range plans {
		if err := plan.buildLog(states[index], shared, settings, parameters); err != nil {
			return nil, fmt.Errorf("%s: %w", plan.directory, err)
		}
	}
	return plans, nil
}

// CheckRestore returns the error of PlanRestore for the chain of a cluster file, before the new tokens exist.
func (b *Backup) CheckRestore(cells []config.Cell, file *pb.Chain, parameters Parameters) error {
	settings := proto.CloneOf(file)
	_, adminToken := config.GenerateToken(provision.AdminTokenName, nil, true)
	settings.Tokens = []*pb.Token{adminToken}
	_, err := b.PlanRestore(cells, settings, parameters)
	return err
}

// mergeChains returns the chain that every cell continues from. It may have changed between the copies of two cells.
func mergeChains(chains []*pb.Chain, addedCells []config.Cell) *pb.Chain {
	shared := proto.CloneOf(route.FindNewest(chains))
	for _, chain := range chains {
		shared.Version, shared.FeatureLevel = max(shared.Version, chain.GetVersion()), max(shared.FeatureLevel, chain.GetFeatureLevel())
	}
	shared.AddedCells = nil
	for _, added := range addedCells {
		shared.AddedCells = append(shared.AddedCells, &pb.AddedCell{Addresses: added.ListAddresses(), Active: true, Partition: uint32(added.GetPartition())})
	}
	return shared
}

func (p *CellPlan) buildLog(state *wire.LedgerState, shared, settings *pb.Chain, parameters Parameters) error {
	chain, err := applySettings(state.Chain, shared, settings, parameters)
	if err != nil {
		return fmt.Errorf("the cluster file does not fit the backup: %w", err)
	}
	p.ChainChanges = config.ListChainChanges(shared, chain)
	for _, token := range shared.Tokens {
		p.TokenNames = append(p.TokenNames, token.Name)
	}
	var partCount int
	p.inDoubt, partCount, err = listRequestsInDoubt(state)
	if err != nil {
		return err
	}
	waitingCount, waitingInDoubtCount := countWaitingRequests(state)
	entries := []*wire.LogEntry{{Chain: chain, SkippedVersionCount: chain.Version - state.Chain.GetVersion() - 1}}
	entries[0].MinFeedOffset = ledger.NewDataLossEntry(parameters.Time).MinFeedOffset
	entries[0].HistoryId = parameters.HistoryID
	if !parameters.RerunsUnfinished {
		entries = append(entries, buildFailureEntries(p.inDoubt, chain, parameters.Time)...)
		p.FailedCount = len(p.inDoubt) + waitingInDoubtCount
		if waitingInDoubtCount > 0 {
			entries[0].DoubtTerm = state.Term // they may be millions, so each fails when it would start
		}
	} else if p.FailedCount, err = countEarlierFailures(p.directory, state); err != nil {
		return err
	}
	p.state, p.RerunCount = state, len(state.Unfinished)+waitingCount-partCount-p.FailedCount
	p.clock = wire.FromMicroseconds(state.ClockUs)
	p.log = raftlog.RestoredLog{Index: state.Index, Term: state.Term, Time: parameters.Time, HistoryID: parameters.HistoryID}
	for _, entry := range entries {
		data, err := entry.MarshalVT()
		if err != nil {
			return err
		}
		p.log.Entries = append(p.log.Entries, data)
	}
	return nil
}

// applySettings follows the rules of `vireo config apply`, so that no key of the cluster file is ignored.
func applySettings(stored, shared, settings *pb.Chain, parameters Parameters) (*pb.Chain, error) {
	chain, restoredAt := proto.CloneOf(shared), parameters.Time
	if err := control.ApplyFile(settings)(chain); err != nil {
		return nil, err
	}
	if parameters.DropsTokens {
		chain.Tokens = nil
	}
	for _, token := range proto.CloneOf(settings).Tokens {
		if !parameters.DropsTokens {
			token.Name = fmt.Sprintf("%s-restored-%d", token.Name, restoredAt.UnixMilli())
		}
		chain.Tokens = append(chain.Tokens, token)
	}
	chain.Version++
	chain.FeatureLevel = feature.ComputeLevel(stored, chain)
	previous := proto.CloneOf(stored)
	previous.AddedCells = nil // they have new addresses
	previous.Streams = nil    // records name their streams, so a cell that is not running can take another order
	previous.RestoreId, chain.RestoreId = uint64(restoredAt.UnixMicro()), uint64(restoredAt.UnixMicro())
	if chain.ObjectStore != nil {
		previous.ObjectStore = nil // the file may name a copy of the store
	}
	return chain, config.ValidateChainChange(previous, chain)
}

// listRequestsInDoubt selects by the stages from the checkpoint on. The effects of earlier ones are in the backup.
// A split request stands for its parts, which it only counts.
func listRequestsInDoubt(state *wire.LedgerState) (requests []unfinishedRequest, partCount int, err error) {
	originalRoute := route.ListOriginalStages(state.Chain)
	var decoder ledger.UnfinishedDecoder
	for _, encoded := range state.Unfinished {
		request, err := decoder.Decode(encoded)
		if err != nil {
			return nil, 0, fmt.Errorf("decode an unfinished request: %w", err)
		}
		if request.Accept.Part != nil {
			partCount++
			continue
		}
		accept, stageIDs := request.Accept, request.Accept.Route
		if len(stageIDs) == 0 {
			stageIDs = originalRoute
		}
		if ledger.HasEffect(state.Chain, stageIDs[request.Checkpoint.GetStep():]) {
			requests = append(requests, unfinishedRequest{proto.CloneOf(accept.Id), accept.Request.GetStream(), accept.Request.GetKey()})
		}
	}
	return requests, partCount, nil
}

// countWaitingRequests counts the background requests on disk, and those of them with an effect on their route.
func countWaitingRequests(state *wire.LedgerState) (count, inDoubtCount int) {
	for _, queue := range state.Queues {
		count += int(queue.Count)
		for _, group := range queue.Groups {
			var stageIDs []uint32
			for id := range route.Set(group.Stages).All() {
				stageIDs = append(stageIDs, uint32(id))
			}
			if ledger.HasEffect(state.Chain, stageIDs) {
				inDoubtCount += int(group.Count)
			}
		}
	}
	return count, inDoubtCount
}

// countEarlierFailures counts the waiting requests that an earlier restore has failed, and whose turn has not come.
// No later restore runs them, since its operator vouches only for the time after its own backup.
func countEarlierFailures(directory string, state *wire.LedgerState) (count int, err error) {
	if state.DoubtTerm == 0 {
		return 0, nil
	}
	err = ledger.ScanSnapshotQueues(directory, state, func(accept *wire.Accept) error {
		if accept.Id.Term <= state.DoubtTerm && ledger.HasEffect(state.Chain, accept.Route) {
			count++
		}
		return nil
	})
	return count, err
}

func buildFailureEntries(requests []unfinishedRequest, chain *pb.Chain, failedAt time.Time) (entries []*wire.LogEntry) {
	retentions := map[string]*wire.FailureRetention{}
	for _, stream := range chain.Streams {
		if stream.KeepFailedUs > 0 {
			retentions[stream.Name] = &wire.FailureRetention{DurationUs: stream.KeepFailedUs, FailedUnixMs: failedAt.UnixMilli(), IsInDoubt: true}
		}
	}
	outcome := &wire.PackedOutcome{CompletedLate: true, Error: ledger.NewRestoreError()}
	for chunk := range slices.Chunk(requests, completionsPerEntry) {
		entry := &wire.LogEntry{}
		for _, request := range chunk {
			entry.Completions = append(entry.Completions, &wire.Completion{Id: request.id, Outcome: outcome, FailureRetention: retentions[request.stream]})
		}
		entries = append(entries, entry)
	}
	return entries
}

// WriteRequestsInDoubt writes, as CSV, the unfinished requests for which the original may have applied an effect.
func WriteRequestsInDoubt(output io.Writer, plans ...*CellPlan) error {
	rows := csv.NewWriter(output)
	_ = rows.Write([]string{"request_id", "stream", "key"}) // Error returns the first error
	for _, plan := range plans {
		for _, request := range plan.inDoubt {
			_ = rows.Write([]string{request.id.Format(), request.stream, request.key})
		}
		err := ledger.ScanSnapshotQueues(plan.directory, plan.state, func(accept *wire.Accept) error {
			if !ledger.HasEffect(plan.state.Chain, accept.Route) {
				return nil
			}
			return rows.Write([]string{accept.Id.Format(), accept.Request.Stream, accept.Request.Key})
		})
		if err != nil {
			return fmt.Errorf("%s: %w", plan.directory, err)
		}
	}
	rows.Flush()
	return rows.Error()
}
