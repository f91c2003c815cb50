package cell

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
)

func drawEntry(random *rand.Rand, index uint64) *wire.LogEntry {
	drawID := func() *pb.RequestID { return &pb.RequestID{Term: 1, Sequence: 1 + random.Uint64N(index)} }
	return &wire.LogEntry{
		Accepts:     []*wire.Accept{{Id: &pb.RequestID{Term: 1, Sequence: index}, Request: &pb.Request{Stream: "late", Key: fmt.Sprint(index)}}},
		Checkpoints: []*wire.Checkpoint{{Id: drawID(), Step: random.Uint32N(4), Input: fmt.Append(nil, index)}},
		Intents:     []*wire.Intent{{Ids: []*pb.RequestID{drawID()}, Step: random.Uint32N(4), Nonce: index, Revoked: random.IntN(3) == 0}},
		Retries:     []*wire.Retry{{Id: drawID(), Step: random.Uint32N(4), LostAttempts: uint32(index)}},
		Completions: []*wire.Completion{{Id: drawID(), Outcome: &wire.PackedOutcome{}}},
	}
}

func describeRequests(t *testing.T, recovered *recovery) (descriptions []string) {
	for _, r := range recovered.requests {
		if r.state != stateFinished {
			require.Same(t, r, recovered.index.find(r.digest))
			description := fmt.Sprint(r.ID, r.Stream, r.Step, string(r.Input), r.HasIntent, r.IntentNonce, r.Retry.GetLostAttempts())
			descriptions = append(descriptions, description)
		}
	}
	require.Len(t, descriptions, recovered.index.byDigest.Len())
	return descriptions
}

func TestPreparedRecoveryEqualsAFreshOne(t *testing.T) {
	store, err := ledger.Open("/ledger", ledger.Options{FS: vfs.NewMem(), Synchronous: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	random, prepared := rand.New(rand.NewPCG(1, 2)), &recovery{}
	chains := map[uint64]*pb.Chain{
		1:   {Version: 1, Streams: []*pb.Stream{{Name: "first"}}},
		100: {Version: 2, Streams: []*pb.Stream{{Name: "first"}, {Name: "late"}}},
	}
	const unobservedIndex = 200 // like the entries in a snapshot
	for index := uint64(1); index < 300; index++ {
		entry := drawEntry(random, index)
		entry.Chain = chains[index]
		data, err := entry.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, store.Apply([]raftlog.Entry{{Index: index, Term: 1, Data: data}}))
		if index != unobservedIndex {
			prepared.entries = append(prepared.entries, data)
		}
		if random.IntN(4) == 0 {
			fresh := &recovery{}
			require.NoError(t, prepared.update(store))
			require.NoError(t, fresh.update(store))
			require.ElementsMatch(t, describeRequests(t, fresh), describeRequests(t, prepared), "at index %d", index)
		}
	}
	require.NotEmpty(t, prepared.byID, "the last updates were incremental")
}
