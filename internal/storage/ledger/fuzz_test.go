package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/diskformat"
	"example.com/vireo/internal/sys/testfuzz"
)

func marshal(t failer, message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	require.NoError(t, err)
	return data
}

func TestRawMessagesHaveTheFieldsOfTheirOriginals(t *testing.T) {
	listFields := func(message proto.Message) (names []string) {
		fields := message.ProtoReflect().Descriptor().Fields()
		for index := range fields.Len() {
			names = append(names, fmt.Sprint(fields.Get(index).Number(), fields.Get(index).Name()))
		}
		return names
	}
	for raw, original := range map[proto.Message]proto.Message{
		&wire.RawEntry{}: &wire.LogEntry{}, &wire.RawCheckpoint{}: &wire.Checkpoint{}, &wire.RawCompletion{}: &wire.Completion{},
	} {
		if actual, expected := listFields(raw), listFields(original); !slices.Equal(actual, expected) {
			t.Errorf("%T has the fields %v, expected %v", raw, actual, expected)
		}
	}
}

func isUTF8Error(err error) bool { return err != nil && strings.Contains(err.Error(), "UTF-8") }

func FuzzStateMachine(f *testing.F) {
	id := &pb.RequestID{Term: 1, Sequence: 1}
	testfuzz.AddMutations(f,
		marshal(f, &wire.LogEntry{
			ClockUs:     5,
			Checkpoints: []*wire.Checkpoint{{Id: id, Step: 1, Effects: []*wire.StageEffect{{Stage: 9}}}},
			Completions: []*wire.Completion{{Id: id}},
			SinkChanges: []*wire.SinkChange{{Kind: wire.SinkChange_KIND_REGISTER, Name: "a"}},
		}),
		marshal(f, &wire.LedgerState{Chain: makeChain(1, 1), Unfinished: []*wire.UnfinishedRequest{{Accept: marshal(f, &wire.Accept{Id: id})}}}))
	f.Fuzz(func(t *testing.T, entryData, stateData []byte) {
		saved, entry := &wire.LedgerState{}, &decodedEntry{}
		header, headerError := decodeHeader(entryData)
		if headerError != nil || saved.UnmarshalVTUnsafe(stateData) != nil || entry.decode(entryData) != nil {
			return
		}
		state, err := newState(saved)
		if err != nil {
			return
		}
		var out output
		state.apply(state.advance(1, 1, header), entry, &out)
		for _, finished := range out.finished {
			fillStoredRecord(&wire.StoredRecord{}, &finished)
		}
		content, err := encodeState(state.capture())
		if isUTF8Error(err) && isUTF8Error(proto.Unmarshal(entryData, &wire.LogEntry{})) { // the decoder of a sink's calls rejects that too
			return
		}
		require.NoError(t, err)
		decoded, err := decodeState(content)
		require.NoError(t, err)
		reloaded, err := newState(decoded)
		require.NoError(t, err)
		again, err := encodeState(reloaded.capture())
		require.NoError(t, err)
		if !bytes.Equal(content, again) {
			t.Fatal("the state changed in a round trip through the state file")
		}
	})
}

func FuzzDecodeHeader(f *testing.F) {
	testfuzz.AddMutations(f, marshal(f, &wire.LogEntry{ClockUs: 7, Chain: makeChain(1, 1), Accepts: []*wire.Accept{{}}, Model: []byte("model"), ClockLost: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, err := decodeHeader(data)
		if entry := (&wire.LogEntry{}); entry.UnmarshalVTUnsafe(data) == nil && err == nil {
			expectEqualMessages(t, "header", []*wire.LogEntry{header}, []*wire.LogEntry{{ClockUs: entry.ClockUs, Chain: entry.Chain, Model: entry.Model, ClockLost: entry.ClockLost}})
		}
	})
}

func FuzzDecodeState(f *testing.F) {
	content, err := encodeState(&wire.LedgerState{Index: 3, Chain: makeChain(1, 1)})
	require.NoError(f, err)
	testfuzz.AddMutations(f, content)
	var readableHeaders []string
	for version := range uint32(diskformat.Version + 2) {
		header := binary.BigEndian.AppendUint32([]byte(stateFileMagic), version)
		data := slices.Concat(header, content[checksumOffset:])
		f.Add(data)
		if version >= 1 && version <= diskformat.Version {
			_, err := decodeState(data)
			require.NoError(f, err, "version %d", version)
			readableHeaders = append(readableHeaders, string(header))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := decodeState(data); err == nil && !slices.Contains(readableHeaders, string(data[:checksumOffset])) {
			t.Fatalf("decodeState accepted the header %q", data[:checksumOffset])
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	stored := &wire.StoredRecord{}
	fillStoredRecord(stored, &finishedRequest{completion: &wire.RawCompletion{Outcome: marshal(f, &wire.PackedOutcome{Timings: []uint32{1, 2, 3, 4, 5}})}})
	testfuzz.AddMutations(f, marshal(f, stored))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := decodeRecord(data); err == nil && !bytes.Contains(data, record.ContentHash[:]) {
			t.Fatalf("the content hash %x is not in the input", record.ContentHash)
		}
	})
}

func FuzzDecodeFeedBlock(f *testing.F) {
	testfuzz.AddMutations(f, marshal(f, &wire.FeedBlock{Effects: []*pb.Effect{{Key: "a"}, {Key: "b"}}}), uint64(4), uint64(5))
	f.Fuzz(func(t *testing.T, data []byte, offset, lastOffset uint64) {
		effects, err := decodeFeedBlock(data, offset, lastOffset)
		if err == nil && (effects[0].Offset != offset || effects[len(effects)-1].Offset != lastOffset) {
			t.Fatalf("effects %v do not span offsets %d to %d", effects, offset, lastOffset)
		}
	})
}
