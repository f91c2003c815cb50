package recordstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testfuzz"
)

func openStore(t *testing.T, disk vfs.FS, manifest *wire.RecordManifest) *Store {
	t.Helper()
	store, err := Open(disk, "/", manifest)
	require.NoError(t, err)
	return store
}

func persistStore(t *testing.T, store *Store, now time.Duration) *wire.RecordManifest {
	t.Helper()
	require.NoError(t, store.Commit())
	manifest, obsoleteNames, err := store.Persist(store.Seal(now, false))
	require.NoError(t, err)
	require.NoError(t, store.RemoveObsolete(obsoleteNames))
	return manifest
}

func makeDigest(number int) slot.Digest {
	return slot.Hash("stream", strconv.Itoa(number))
}

// model is the naive twin of a store.
type model map[slot.Digest]Record

func (m model) compare(t *testing.T, store *Store, digests []slot.Digest, now time.Duration) {
	t.Helper()
	values, err := store.Lookup(digests, now)
	require.NoError(t, err)
	for index, digest := range digests {
		var expected []byte
		if now < m[digest].Expiry {
			expected = m[digest].Value
		}
		if !bytes.Equal(values[index], expected) {
			t.Fatalf("at %v, digest %d has a value of %d bytes, expected %d", now, index, len(values[index]), len(expected))
		}
	}
}

func TestStoreAgreesWithAMapThroughMergesExpiryAndCrashes(t *testing.T) {
	digests := make([]slot.Digest, 3000)
	for index := range digests {
		digests[index] = makeDigest(index)
	}
	random := rand.New(rand.NewPCG(1, 2))
	disk := vfs.NewCrashableMem()
	store, expected := openStore(t, disk, nil), model{}
	retentions := []time.Duration{2 * time.Second, 9 * time.Second, 15 * time.Second, 40 * time.Second}
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		for range random.IntN(900) {
			if digest := digests[random.IntN(len(digests))]; expected[digest].Expiry <= now {
				retention := retentions[random.IntN(len(retentions))]
				value := bytes.Repeat([]byte{byte(random.Int())}, 1+random.IntN(firstReadBytes+100))
				require.NoError(t, store.Add(digest, value, now, retention))
				expected[digest] = Record{Expiry: now + retention, Value: value}
			}
		}
		require.NoError(t, store.Commit())
		expected.compare(t, store, digests[:300], now)
		manifest := persistStore(t, store, now)
		require.NoError(t, store.Merge(t.Context()))
		if random.IntN(6) == 0 {
			require.NoError(t, store.Add(makeDigest(-1), []byte("not durable"), now, time.Hour))
			require.NoError(t, store.Commit())
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			require.NoError(t, store.Close())
			store = openStore(t, disk, manifest)
			expected.compare(t, store, append(slices.Clone(digests), makeDigest(-1)), now)
		}
	}
	persistStore(t, store, 2*time.Minute)
	if names, _ := disk.List("/"); len(names) > 0 {
		t.Fatalf("files remain after every record has expired: %v", names)
	}
}

func TestMergeWaitsForDiskSpace(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk, nil)
	defer store.Close()
	for index := range mergeRunCount {
		require.NoError(t, store.Add(makeDigest(index), []byte("value"), 0, time.Hour))
		persistStore(t, store, 0)
	}
	countRunsAfterMerge := func(availableBytes uint64) int {
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: availableBytes})
		require.NoError(t, store.Merge(t.Context()))
		return len(store.classes[0].runs)
	}
	require.Equal(t, mergeRunCount, countRunsAfterMerge(mergeRunCount*entryBytes))
	require.Equal(t, 1, countRunsAfterMerge(1<<20))
}

func TestDigestsThatShareAnIndexKeyAreToldApart(t *testing.T) {
	store, expected := openStore(t, vfs.NewMem(), nil), model{}
	var probes []slot.Digest
	// The entries of the shared key span three pages and follow those of other keys.
	for number := range 4 * entriesPerPage {
		digest := makeDigest(number)
		if number%2 == 0 {
			binary.LittleEndian.PutUint64(digest[keyBytes:], 1<<63)
		}
		if number%17 == 0 {
			probes = append(probes, digest)
		}
		if number%5 != 0 {
			expected[digest] = Record{Expiry: time.Hour, Value: []byte(strconv.Itoa(number))}
			require.NoError(t, store.Add(digest, expected[digest].Value, 0, time.Hour))
		}
	}
	require.NoError(t, store.Commit())
	expected.compare(t, store, probes, 0)
	persistStore(t, store, 0)
	expected.compare(t, store, probes, 0)
}

func TestRecordsSpanFullSegments(t *testing.T) {
	if testing.Short() {
		t.Skip("writes more than one full segment")
	}
	directory := t.TempDir()
	store, err := Open(vfs.Default, directory, nil)
	require.NoError(t, err)
	expected, value := model{}, make([]byte, maxSegmentBytes/8)
	for number := range 10 {
		expected[makeDigest(number)] = Record{Expiry: time.Hour, Value: value[number:]}
		require.NoError(t, store.Add(makeDigest(number), value[number:], 0, time.Hour))
	}
	manifest := persistStore(t, store, 0)
	if segments := manifest.Classes[0].Segments; len(segments) != 2 || segments[0].IsOpen || !segments[1].IsOpen {
		t.Fatalf("segments = %v, expected a closed and an open one", segments)
	}
	expected.compare(t, store, []slot.Digest{makeDigest(7), makeDigest(8), makeDigest(9)}, 0)
	require.NoError(t, store.Close())
}

func TestLookupNeverMissesDuringPersistAndMerge(t *testing.T) {
	store := openStore(t, vfs.NewMem(), nil)
	var addedCount atomic.Int64
	var goroutines sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer goroutines.Wait()
	defer stop()
	goroutines.Go(func() {
		for ctx.Err() == nil {
			if err := store.Merge(ctx); err != nil && !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		}
	})
	goroutines.Go(func() {
		for ctx.Err() == nil {
			if count := int(addedCount.Load()); count > 0 {
				values, err := store.Lookup([]slot.Digest{makeDigest(rand.IntN(count)), makeDigest(count - 1)}, 0)
				if err != nil || values[0] == nil || values[1] == nil {
					t.Errorf("Lookup = %q, %v", values, err)
					return
				}
			}
		}
	})
	for number := range 3000 {
		require.NoError(t, store.Add(makeDigest(number), []byte("value"), 0, time.Hour))
		require.NoError(t, store.Commit())
		if addedCount.Add(1)%10 == 0 {
			persistStore(t, store, 0)
		}
	}
}

func TestDamagedOrMissingFileIsAnErrorAndNotAnAbsentRecord(t *testing.T) {
	for _, name := range []string{formatFileName(segmentPrefix, 1), formatFileName(runPrefix, 2)} {
		disk := vfs.NewMem()
		store := openStore(t, disk, nil)
		require.NoError(t, store.Add(makeDigest(0), []byte("value"), 0, time.Hour))
		persistStore(t, store, time.Minute*30)
		file, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0x55}, 5)
		require.NoError(t, errors.Join(err, file.Close()))
		if _, err := store.Lookup([]slot.Digest{makeDigest(0)}, 0); err == nil {
			t.Errorf("no error after a byte of %s changed", name)
		}
		require.NoError(t, disk.Remove(name))
		if _, err := store.Lookup([]slot.Digest{makeDigest(0)}, 0); err == nil {
			t.Errorf("no error after %s was removed", name)
		}
	}
}

func TestTruncatedSegmentIsRefusedAtOpen(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk, nil)
	require.NoError(t, store.Add(makeDigest(0), []byte("value"), 0, time.Hour))
	manifest := persistStore(t, store, time.Minute*30)
	file, err := disk.Create(formatFileName(segmentPrefix, 1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = Open(disk, "/", manifest)
	require.ErrorContains(t, err, "it has 0 bytes")
}

func TestMergesKeepFewRunsAndRewriteLittle(t *testing.T) {
	// A day at 60,000 records a second, persisted every 5 s.
	const generationCount, generationEntries = 17_280, 300_000
	var runs []*run
	var maxRunCount int
	var rewrittenCount uint64
	for range generationCount {
		runs = append(runs, &run{entryCount: generationEntries})
		for inputs := chooseMergeInputs(runs, maxMergedEntries); inputs != nil; inputs = chooseMergeInputs(runs, maxMergedEntries) {
			runs = append(slices.DeleteFunc(runs, func(r *run) bool { return slices.Contains(inputs, r) }), &run{entryCount: countEntries(inputs)})
			rewrittenCount += countEntries(inputs)
		}
		maxRunCount = max(maxRunCount, len(runs))
	}
	rewrites := float64(rewrittenCount) / (generationCount * generationEntries)
	t.Logf("at most %d runs; each entry was rewritten %.1f times", maxRunCount, rewrites)
	if maxRunCount > 36 || rewrites > 8 {
		t.Fail()
	}
}

func TestFilterPassesEveryKeyAndFewOthers(t *testing.T) {
	const keyCount = 100_000
	f := make(filter, measureFilter(keyCount))
	for number := range keyCount {
		f.add(getKey(makeDigest(number)))
	}
	var passCounts [2]int
	for number := range 2 * keyCount {
		key := getKey(makeDigest(number))
		if mask := computeMask(key); f.mayContain(key, &mask) {
			passCounts[number/keyCount]++
		}
	}
	t.Logf("%d of %d absent keys pass", passCounts[1], keyCount)
	if passCounts[0] != keyCount || passCounts[1] > keyCount/500 {
		t.Fatalf("%d of %d present keys pass", passCounts[0], keyCount)
	}
}

func FuzzReadRecord(f *testing.F) {
	testfuzz.AddMutations(f, appendRecord(nil, Record{Digest: makeDigest(1), Expiry: time.Hour, Value: []byte("value")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := readRecord(bytes.NewReader(data), 0)
		if err == nil && !bytes.HasPrefix(data[recordHeaderBytes:], record.Value) {
			t.Fatalf("the value %q is not in the input", record.Value)
		}
	})
}
