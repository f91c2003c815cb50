package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/diskformat"
	"example.com/vireo/internal/storage/raftlog/logpb"
)

const (
	testDirectory    = "/data/log"
	testSegmentBytes = 4 * blockBytes
)

func newDisk() *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
	return disk
}

// buildFrame holds one committed entry.
func buildFrame(index uint64, dataBytes int) *logpb.Frame {
	return &logpb.Frame{
		State: &logpb.State{Commit: index}, Previous: &logpb.Position{Index: index - 1, Term: min(index-1, 1)},
		Entries: []*logpb.Entry{{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(index)}, dataBytes)}},
	}
}

// writeLog returns a disk with frameCount frames of one block, four to a segment.
func writeLog(t testing.TB, frameCount uint64) *vfs.MemFS {
	disk := newDisk()
	log, _, err := Open(disk, testDirectory, testSegmentBytes)
	require.NoError(t, err)
	for index := range frameCount {
		require.NoError(t, log.Append(buildFrame(index+1, 100)))
	}
	require.NoError(t, log.Close())
	return disk
}

func formatSegmentPath(sequence int) string {
	return fmt.Sprintf("%s/%016x.wal", testDirectory, sequence)
}

func getFileData(t testing.TB, disk *vfs.MemFS, sequence int) []byte {
	data, err := disk.UnsafeGetFileDataBuffer(formatSegmentPath(sequence))
	require.NoError(t, err)
	return data
}

func replaceFile(t testing.TB, disk *vfs.MemFS, sequence int, data []byte) {
	file, err := disk.Create(formatSegmentPath(sequence), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(data))
	require.NoError(t, errors.Join(err, file.Close()))
}

func readLastIndex(disk vfs.FS) (uint64, error) {
	log, contents, err := Open(disk, testDirectory, testSegmentBytes)
	if err != nil {
		return 0, err
	}
	return contents.Terms.GetLastIndex(), log.Close()
}

func readAll(t *testing.T, log *Log, firstIndex, lastIndex uint64) (entries []*logpb.Entry) {
	t.Helper()
	for firstIndex <= lastIndex {
		batch, err := log.Read(firstIndex, lastIndex, 2*blockBytes)
		require.NoError(t, err)
		entries, firstIndex = append(entries, batch...), firstIndex+uint64(len(batch))
	}
	return entries
}

// The power fails at each file operation in turn, while segments are recycled,
// and a random part of the unsynced blocks survives.
func TestPowerLossKeepsEveryAcknowledgedFrame(t *testing.T) {
	operationLimit := 400
	if testing.Short() {
		operationLimit = 60
	}
	for crashAt := range operationLimit {
		random := rand.New(rand.NewPCG(uint64(crashAt), 0))
		disk, operationCount := newDisk(), 0
		var survivor *vfs.MemFS
		var acknowledgedIndex, requiredIndex uint64
		log, _, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount > crashAt && survivor == nil {
				survivor, requiredIndex = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), acknowledgedIndex
			}
			return nil
		})), testDirectory, testSegmentBytes)
		require.NoError(t, err)
		for ; survivor == nil; acknowledgedIndex++ {
			_, err := log.Compact(Retention{DurableIndex: acknowledgedIndex / 2, NeededIndex: acknowledgedIndex})
			require.NoError(t, errors.Join(err, log.Append(buildFrame(acknowledgedIndex+1, random.IntN(3*blockBytes)))))
		}
		require.NoError(t, log.Close())

		log, contents, err := Open(survivor, testDirectory, testSegmentBytes)
		require.NoError(t, err)
		baseIndex, lastIndex := contents.Terms.GetBaseIndex(), contents.Terms.GetLastIndex()
		if lastIndex < requiredIndex || baseIndex > requiredIndex/2 {
			t.Fatalf("crash at operation %d: the log is (%d, %d], expected (%d, %d]", crashAt, baseIndex, lastIndex, requiredIndex/2, requiredIndex)
		}
		for i, entry := range readAll(t, log, baseIndex+1, lastIndex) {
			if index := baseIndex + 1 + uint64(i); entry.Index != index || bytes.Count(entry.Data, []byte{byte(index)}) != len(entry.Data) {
				t.Fatalf("crash at operation %d: entry %d has other content", crashAt, index)
			}
		}
		require.NoError(t, errors.Join(log.Append(buildFrame(lastIndex+1, 1)), log.Close()))
		if index, err := readLastIndex(survivor); err != nil || index != lastIndex+1 {
			t.Fatalf("crash at operation %d: the next start found index %d and error %v", crashAt, index, err)
		}
	}
}

func TestFlippedBitIsDetectedBeforeTheLastFrame(t *testing.T) {
	const frameCount = 11
	disk := writeLog(t, frameCount)
	for frame := range frameCount {
		// Every header byte, then a sample of the payload.
		for offset := 0; offset < headerBytes+100; offset += 1 + offset/headerBytes*10 {
			target := &getFileData(t, disk, 1+frame/4)[frame%4*blockBytes+offset]
			*target ^= 1 << (offset % 8)
			lastIndex, err := readLastIndex(disk)
			*target ^= 1 << (offset % 8)
			isTornWrite := frame == frameCount-1 && err == nil && lastIndex == frameCount-1
			if !isTornWrite && !errors.Is(err, ErrCorrupt) {
				t.Fatalf("frame %d, byte %d: Open found index %d and error %v, expected ErrCorrupt", frame, offset, lastIndex, err)
			}
		}
	}
}

func TestTruncatedOrMissingSegmentIsDetected(t *testing.T) {
	for _, sizeBytes := range []int{0, 10, blockBytes, 3*blockBytes + 50} {
		disk := writeLog(t, 11)
		replaceFile(t, disk, 2, getFileData(t, disk, 2)[:sizeBytes])
		if _, err := readLastIndex(disk); !errors.Is(err, ErrCorrupt) {
			t.Errorf("a segment cut to %d bytes gave %v, expected ErrCorrupt", sizeBytes, err)
		}
	}
	disk := writeLog(t, 11)
	require.NoError(t, disk.Remove(formatSegmentPath(2)))
	if _, err := readLastIndex(disk); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a missing segment gave %v, expected ErrCorrupt", err)
	}
}

func TestTruncatedOrMissingNewestSegmentIsDetected(t *testing.T) {
	for _, sizeBytes := range []int{blockBytes, blockBytes + 50, 2 * blockBytes, 2*blockBytes + 50} {
		disk := writeLog(t, 11)
		replaceFile(t, disk, 3, getFileData(t, disk, 3)[:sizeBytes])
		_, err := readLastIndex(disk)
		require.ErrorIs(t, err, ErrCorrupt, "truncated to %d bytes", sizeBytes)
	}
	for sequence, frameCount := range map[int]uint64{1: 3, 3: 11} {
		disk := writeLog(t, frameCount)
		require.NoError(t, disk.Remove(formatSegmentPath(sequence)))
		_, err := readLastIndex(disk)
		require.ErrorIs(t, err, ErrCorrupt)
		require.ErrorContains(t, err, formatSegmentPath(sequence))
	}
}

func TestLogOfAReleaseWithoutMarkersOpens(t *testing.T) {
	disk := writeLog(t, 11)
	replaceFile(t, disk, 3, getFileData(t, disk, 3)[:3*blockBytes])
	formatMarkerPath := func(sequence int) string {
		return testDirectory + "/" + fmt.Sprintf(markerFormat, sequence, testSegmentBytes)
	}
	require.NoError(t, disk.Rename(formatMarkerPath(3), formatMarkerPath(2)))
	requireLastIndex(t, disk, 11, "after a rollback")
	require.NoError(t, disk.Remove(formatMarkerPath(2)))
	requireLastIndex(t, disk, 11, "before an upgrade")
}

func TestReadDetectsDamageAfterOpen(t *testing.T) {
	disk := writeLog(t, 3)
	log, _, err := Open(disk, testDirectory, testSegmentBytes)
	require.NoError(t, err)
	defer log.Close()
	getFileData(t, disk, 1)[blockBytes+60] ^= 1
	if _, err := log.Read(1, 3, 1<<20); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Read returned %v, expected ErrCorrupt", err)
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	disk := writeLog(t, 1)
	header := getFileData(t, disk, 1)
	binary.LittleEndian.PutUint32(header[4:], diskformat.Version+1)
	binary.LittleEndian.PutUint32(header[24:], crc32.Checksum(header[:24], castagnoliTable))
	if _, err := readLastIndex(disk); !errors.Is(err, diskformat.ErrUnknown) {
		t.Fatalf("Open returned %v, expected diskformat.ErrUnknown", err)
	}
}

func TestLaterFrameReplacesSuffix(t *testing.T) {
	disk := newDisk()
	log, _, err := Open(disk, testDirectory, testSegmentBytes)
	require.NoError(t, err)
	require.NoError(t, log.Append(&logpb.Frame{State: &logpb.State{}, Entries: []*logpb.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 1}, {Index: 3, Term: 1}}}))
	require.NoError(t, log.Append(&logpb.Frame{
		State: &logpb.State{Commit: 1}, Previous: &logpb.Position{Index: 1, Term: 1}, Entries: []*logpb.Entry{{Index: 2, Term: 2}},
	}))
	require.NoError(t, log.Close())
	log, contents, err := Open(disk, testDirectory, testSegmentBytes)
	require.NoError(t, err)
	defer log.Close()
	entries := readAll(t, log, 1, contents.Terms.GetLastIndex())
	if len(entries) != 2 || entries[1].Term != 2 || len(contents.Uncommitted) != 1 || contents.Uncommitted[0].Term != 2 {
		t.Fatalf("the log has %v, of which %v is uncommitted; expected entry 2 of term 2 at the end of both", entries, contents.Uncommitted)
	}
}

func TestCompactObeysRetention(t *testing.T) {
	const unlimited = 1 << 30
	for name, test := range map[string]struct {
		retention      Retention
		availableBytes uint64
		expectedIndex  uint64
	}{
		"keeps the last segment":     {Retention{DurableIndex: 20, NeededIndex: 20}, unlimited, 16},
		"keeps what is not durable":  {Retention{DurableIndex: 11, NeededIndex: 20}, unlimited, 8},
		"keeps MinBytes":             {Retention{DurableIndex: 20, NeededIndex: 20, MinBytes: 2 * testSegmentBytes}, unlimited, 12},
		"drops expired entries":      {Retention{DurableIndex: 20, NeededIndex: 20, MinBytes: unlimited, ExpiredIndex: 9}, unlimited, 8},
		"keeps what a member needs":  {Retention{DurableIndex: 20, NeededIndex: 5, MaxBytes: unlimited}, unlimited, 4},
		"keeps at most MaxBytes":     {Retention{DurableIndex: 20, MaxBytes: 3 * testSegmentBytes}, unlimited, 8},
		"keeps less on a small disk": {Retention{DurableIndex: 20, MaxBytes: unlimited}, 6 * testSegmentBytes, 12},
	} {
		t.Run(name, func(t *testing.T) {
			disk := writeLog(t, 20)
			disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: test.availableBytes})
			log, _, err := Open(disk, testDirectory, testSegmentBytes)
			require.NoError(t, err)
			defer log.Close()
			if index, err := log.Compact(test.retention); err != nil || index != test.expectedIndex {
				t.Fatalf("Compact returned %d and %v, expected %d", index, err, test.expectedIndex)
			}
			if _, err := log.Read(test.expectedIndex, 20, unlimited); !errors.Is(err, ErrCompacted) {
				t.Fatalf("Read of a compacted entry returned %v", err)
			}
			readAll(t, log, test.expectedIndex+1, 20)
		})
	}
}

func TestLogShrinksWithTheFreeDiskSpace(t *testing.T) {
	const segmentBytes, lastIndex = 2 * minSealedBytes, 5
	log, _, err := Open(newDisk(), testDirectory, segmentBytes)
	require.NoError(t, err)
	defer log.Close()
	compactLog := func(space *logpb.DiskSpace) int64 {
		_, err := log.Compact(Retention{DurableIndex: lastIndex, NeededIndex: lastIndex, MinBytes: minSealedBytes, DiskSpace: space, ReplicatedIndex: lastIndex})
		require.NoError(t, err)
		return log.CountBytes()
	}
	for index := range uint64(lastIndex) {
		require.NoError(t, log.Append(buildFrame(index+1, minSealedBytes)))
	}
	require.Greater(t, compactLog(nil), int64(2*segmentBytes), "two spare files")
	require.Less(t, compactLog(&logpb.DiskSpace{}), int64(segmentBytes))
	require.NoError(t, log.Append(buildFrame(lastIndex+1, 100)))
	require.EqualValues(t, blockBytes, compactLog(&logpb.DiskSpace{}), "the newest segment was sealed")
}

func TestDirectoryIsLocked(t *testing.T) {
	disk := newDisk()
	log, _, err := Open(disk, testDirectory, testSegmentBytes)
	require.NoError(t, err)
	defer log.Close()
	if _, err := readLastIndex(disk); err == nil {
		t.Fatal("a second Open succeeded")
	}
}

// FuzzOpen appends arbitrary bytes to a log, both raw and as the payload of a
// frame with valid checksums. Whatever Open accepts must be readable.
func FuzzOpen(f *testing.F) {
	payload, err := buildFrame(3, 10).MarshalVT()
	require.NoError(f, err)
	f.Add(payload, true)
	f.Add([]byte(frameMagic), false)
	f.Fuzz(func(t *testing.T, input []byte, isPayload bool) {
		disk := writeLog(t, 2)
		data := getFileData(t, disk, 1)[:2*blockBytes]
		if isPayload {
			header := binary.LittleEndian.AppendUint32(bytes.Clone(data[:16]), uint32(len(input)))
			header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(input, castagnoliTable))
			data = append(data, binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoliTable))...)
		}
		replaceFile(t, disk, 1, slices.Concat(data, input, make([]byte, 2*blockBytes)))
		log, contents, err := Open(disk, testDirectory, testSegmentBytes)
		if err != nil {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("Open returned %v, expected ErrCorrupt", err)
			}
			return
		}
		defer log.Close()
		if terms := &contents.Terms; terms.GetBaseIndex() < terms.GetLastIndex() {
			for _, entry := range readAll(t, log, terms.GetBaseIndex()+1, terms.GetLastIndex()) {
				if !terms.Contains(&logpb.Position{Index: entry.Index, Term: entry.Term}) {
					t.Fatalf("Read returned entry %d of term %d, which Open did not report", entry.Index, entry.Term)
				}
			}
		}
	})
}

// BenchmarkAppend times a synced write to new and to recycled segments.
func BenchmarkAppend(b *testing.B) {
	const segmentBytes = 64 << 20
	for _, dataBytes := range []int{2 << 10, 64 << 10} {
		for _, isRecycled := range []bool{false, true} {
			b.Run(fmt.Sprintf("bytes=%d/recycled=%v", dataBytes, isRecycled), func(b *testing.B) {
				log, _, err := Open(vfs.Default, b.TempDir(), segmentBytes)
				require.NoError(b, err)
				defer log.Close()
				index := uint64(1)
				for ; isRecycled && index <= (maxSpareCount+1)*segmentBytes>>20; index++ {
					require.NoError(b, log.Append(buildFrame(index, 1<<20)))
				}
				_, err = log.Compact(Retention{DurableIndex: index, NeededIndex: index})
				require.NoError(b, err)
				for ; b.Loop(); index++ {
					require.NoError(b, log.Append(buildFrame(index, dataBytes)))
				}
			})
		}
	}
}
