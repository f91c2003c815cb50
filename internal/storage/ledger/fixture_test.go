package ledger

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

func TestMain(m *testing.M) {
	// Each check runs about 30 steps on Pebble; -rapid.checks overrides this default.
	if err := flag.Set("rapid.checks", "8"); err != nil {
		panic(err)
	}
	goleak.VerifyTestMain(m)
}

// failer is the part of testing.TB that rapid.T also has.
type failer interface {
	require.TestingT
	Helper()
	Fatalf(format string, arguments ...any)
}

const testDirectory = "/ledger"

func makeChain(version uint64, shortRetention time.Duration) *pb.Chain {
	return &pb.Chain{
		Version: version,
		Stages:  []*pb.Stage{{Name: "scan"}, {Name: "redact"}, {Name: "index"}},
		Streams: []*pb.Stream{
			{Name: "short", RetentionUs: shortRetention.Microseconds(), OutcomeFeed: version%3 != 0},
			{Name: "long", RetentionUs: time.Hour.Microseconds()},
		},
	}
}

func encodeEntry(t failer, index uint64, entry *wire.LogEntry) raftlog.Entry {
	return raftlog.Entry{Index: index, Term: 1 + index/7, Data: marshal(t, entry)}
}

func listUnfinished(t failer, ledger *Ledger) (requests []Unfinished) {
	list, err := ledger.ListUnfinished()
	require.NoError(t, err)
	for index := range list {
		request, err := new(UnfinishedDecoder).Decode(list[index])
		require.NoError(t, err)
		requests = append(requests, request)
	}
	return requests
}

// fixture is a ledger and the log that drives it.
type fixture struct {
	*Ledger
	t         testing.TB
	directory string
	options   Options
	log       []raftlog.Entry
	clock     time.Duration
	sequence  uint64
}

// newFixture applies a chain whose stream "short" retains outcomes for a minute.
func newFixture(t *testing.T, directory string, options Options) *fixture {
	f := &fixture{t: t, directory: directory, options: options}
	var err error
	f.Ledger, err = Open(directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	f.commit(&wire.LogEntry{Chain: makeChain(1, time.Minute)})
	return f
}

func newMemoryFixture(t *testing.T) *fixture {
	return newFixture(t, testDirectory, Options{FS: vfs.NewMem(), Synchronous: true})
}

func (f *fixture) commit(entry *wire.LogEntry) {
	f.t.Helper()
	entry.ClockUs = f.clock.Microseconds()
	f.log = append(f.log, encodeEntry(f.t, uint64(len(f.log)+1), entry))
	require.NoError(f.t, f.Apply(f.log[len(f.log)-1:]))
	require.NoError(f.t, f.WaitUntilStored(f.t.Context(), uint64(len(f.log))))
}

func (f *fixture) advanceClock(duration time.Duration) {
	f.clock += duration
	f.commit(&wire.LogEntry{})
}

// finish logs one request per key with the given result, also as its one effect.
func (f *fixture) finish(stream, result string, keys ...string) {
	f.t.Helper()
	entry := &wire.LogEntry{}
	for _, key := range keys {
		f.sequence++
		id := &pb.RequestID{Term: 1, Sequence: f.sequence}
		entry.Accepts = append(entry.Accepts, &wire.Accept{Id: id, Request: &pb.Request{Stream: stream, Key: key}})
		entry.Completions = append(entry.Completions, &wire.Completion{
			Id: id, Outcome: &wire.PackedOutcome{Result: []byte(result)}, Effects: []*wire.StageEffect{{Stage: 1, Data: []byte(result)}},
		})
	}
	f.commit(entry)
}

func (f *fixture) changeSink(kind wire.SinkChange_Kind, name string, offset uint64) {
	f.commit(&wire.LogEntry{SinkChanges: []*wire.SinkChange{{Kind: kind, Name: name, Offset: offset}}})
}

// expectResult checks a key's result; "" means that the key is absent.
func (f *fixture) expectResult(stream, key, expected string) {
	f.t.Helper()
	records, err := f.Lookup([]*pb.Request{{Stream: stream, Key: key}})
	require.NoError(f.t, err)
	actual := ""
	if records[0] != nil {
		actual = string(records[0].Outcome.Result)
	}
	if actual != expected {
		f.t.Fatalf("result of %s/%s = %q, expected %q", stream, key, actual, expected)
	}
}

// restart reopens the ledger and replays the log after its durable index.
func (f *fixture) restart() {
	f.t.Helper()
	require.NoError(f.t, f.Close())
	reopened, err := Open(f.directory, f.options)
	require.NoError(f.t, err)
	f.Ledger = reopened
	index, _ := f.DurablePosition()
	require.NoError(f.t, f.Apply(f.log[index:]))
	require.NoError(f.t, f.WaitUntilStored(f.t.Context(), uint64(len(f.log))))
}

// countFileBytes returns the size of the store's files whose names have prefix.
func (f *fixture) countFileBytes(prefix string) (byteCount int64) {
	disk := f.engine.options.FS
	names, err := disk.List(f.engine.directory)
	require.NoError(f.t, err)
	for _, name := range names {
		if info, err := disk.Stat(disk.PathJoin(f.engine.directory, name)); err == nil && strings.HasPrefix(name, prefix) {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// countFeedBlocks includes the blocks before the start of the feed.
func (f *fixture) countFeedBlocks() (blockCount int) {
	iterator, err := f.engine.db.NewIter(&pebble.IterOptions{UpperBound: []byte{feedPrefix + 1}})
	require.NoError(f.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		blockCount++
	}
	require.NoError(f.t, iterator.Close())
	return blockCount
}
