package ledger

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/raftlog"
)

// The archive holds the data directories of a cell whose three log nodes, built
// from commit 52fbae6, were killed together, and in expected.json what its client
// had received. It must never be regenerated.
const (
	releasedArchive = "testdata/cell-52fbae6.zip"
	releasedGroupID = "3y7mxo64t6cgq6dt/cell-0-of-1"
	// releasedIndexStage is the chain's last stage, whose worker was paused.
	releasedIndexStage = 3
)

func listReleasedMembers() []raftlog.Member {
	return []raftlog.Member{
		{Name: "log-0-1", Address: "127.0.0.1:15858"},
		{Name: "log-0-2", Address: "127.0.0.1:15812"},
		{Name: "log-0-3", Address: "127.0.0.1:15098"},
	}
}

type releasedEffect struct {
	Key, Stage string
	Data       []byte
}

type releasedAnswers struct {
	Outcomes []struct {
		Stream, Key string
		Sequence    uint64
		Result      []byte
	}
	Effects []releasedEffect
}

func TestCellOfTheFirstReleaseRestartsWithEverything(t *testing.T) {
	root := t.TempDir()
	archive, err := zip.OpenReader(releasedArchive)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(root, archive))
	require.NoError(t, archive.Close())
	content, err := os.ReadFile(filepath.Join(root, "expected.json"))
	require.NoError(t, err)
	var expected releasedAnswers
	require.NoError(t, json.Unmarshal(content, &expected))

	var ledgers []*Ledger
	for _, member := range listReleasedMembers() {
		ledger, err := Open(filepath.Join(root, member.Name, "ledger"), Options{})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, ledger.Close()) })
		// The state file holds these. Their outcomes are only in the log.
		expectCheckpointedKeys(t, ledger, "resumed-0", "resumed-1")
		ledgers = append(ledgers, ledger)
	}
	restartReleasedCell(t, root, ledgers)
	for _, ledger := range ledgers {
		expectCheckpointedKeys(t, ledger, "unfinished-0", "unfinished-1", "unfinished-2")
		expectReleasedOutcomes(t, ledger, expected)
		expectReleasedFeed(t, ledger, expected)
		chain := ledger.Chain()
		if added := chain.Streams[len(chain.Streams)-1]; chain.Version != 2 || added.Name != "archive" ||
			added.RetentionUs != (720*time.Hour).Microseconds() || len(chain.Tokens) != 2 || len(ledger.Model()) == 0 {
			t.Errorf("chain = %v with a model of %d bytes, expected version 2 with the stream archive", chain, len(ledger.Model()))
		}
	}
}

// electionObserver reports the ledger of each node that begins to lead.
type electionObserver struct {
	ledger  *Ledger
	indexes chan<- uint64
}

func (o electionObserver) BeginLeading(uint64) {
	select {
	case o.indexes <- o.ledger.head.index:
	default:
	}
}

func (electionObserver) PrepareLeading(uint64) {}
func (electionObserver) EndLeading(uint64)     {}

// restartReleasedCell runs the members, on free ports, until each has stored the
// first entry of a new term.
func restartReleasedCell(t *testing.T, root string, ledgers []*Ledger) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(pki.RoleLog)
	require.NoError(t, err)
	logger, members := slog.New(slog.DiscardHandler), listReleasedMembers()
	muxes := map[string]*transport.Mux{}
	for _, member := range members {
		muxes[member.Address], err = transport.Listen("127.0.0.1:0", credentials, logger)
		require.NoError(t, err)
		defer muxes[member.Address].Close()
	}
	dialer := transport.Dialer{Credentials: credentials, DialSocket: func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, muxes[address].Addr().String())
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	indexes := make(chan uint64, 1)
	for index, member := range members {
		node, err := raftlog.Open(raftlog.Options{
			Directory: filepath.Join(root, member.Name, "raft"), ClusterID: releasedGroupID, Name: member.Name, Members: members,
			Mux: muxes[member.Address], Dialer: dialer, Logger: logger,
			StateMachine: ledgers[index], Observer: electionObserver{ledgers[index], indexes},
		})
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() { result <- node.Run(ctx) }()
		defer func() {
			cancel()
			require.NoError(t, <-result)
		}()
	}
	defer cancel()
	select {
	case index := <-indexes:
		for _, ledger := range ledgers {
			require.NoError(t, ledger.WaitUntilStored(ctx, index))
		}
	case <-ctx.Done():
		t.Fatal("no leader was elected")
	}
}

func expectCheckpointedKeys(t *testing.T, ledger *Ledger, expected ...string) {
	t.Helper()
	var keys []string
	for _, request := range listUnfinished(t, ledger) {
		content := request.Accept.Request
		keys = append(keys, content.Key)
		if string(content.Payload) != "s3://inbox/"+content.Key || request.Checkpoint.GetStep() != releasedIndexStage || len(request.Checkpoint.Input) == 0 {
			t.Errorf("request %s has payload %q and checkpoint %v", content.Key, content.Payload, request.Checkpoint)
		}
	}
	if slices.Sort(keys); !slices.Equal(keys, expected) {
		t.Errorf("unfinished keys = %v, expected %v", keys, expected)
	}
}

func expectReleasedOutcomes(t *testing.T, ledger *Ledger, expected releasedAnswers) {
	t.Helper()
	if len(expected.Outcomes) != 10 {
		t.Fatalf("the archive lists %d outcomes, expected 10", len(expected.Outcomes))
	}
	for _, outcome := range expected.Outcomes {
		request := &pb.Request{Stream: outcome.Stream, Key: outcome.Key, Payload: fmt.Append(nil, "s3://inbox/", outcome.Key), SizeBytes: 1000, Type: "pdf"}
		records, err := ledger.Lookup([]*pb.Request{request})
		require.NoError(t, err)
		if record := records[0]; record == nil || record.ID.Sequence != outcome.Sequence || record.ContentHash != HashContent(request) ||
			!slices.Equal(record.Outcome.Result, outcome.Result) || len(record.Outcome.Stages) != releasedIndexStage+1 {
			t.Errorf("record of %s/%s = %+v, expected %+v", outcome.Stream, outcome.Key, record, outcome)
		}
	}
}

func expectReleasedFeed(t *testing.T, ledger *Ledger, expected releasedAnswers) {
	t.Helper()
	stored, err := ledger.ReadFeed(EffectFeed, 0, 1<<20)
	require.NoError(t, err)
	var effects []releasedEffect
	for _, effect := range stored {
		effects = append(effects, releasedEffect{effect.Key, effect.Stage, effect.Data})
	}
	if len(effects) == 0 || !reflect.DeepEqual(effects, expected.Effects) {
		t.Errorf("feed = %v, expected %v", effects, expected.Effects)
	}
	if sinks := ledger.GetFeedStatus(EffectFeed).Sinks; len(sinks) != 1 || sinks[0].Name != "warehouse" || sinks[0].Offset != 2 {
		t.Errorf("sinks = %v, expected warehouse at offset 2", sinks)
	}
}
