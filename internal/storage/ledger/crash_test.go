package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/vireo/internal/storage/raftlog"
)

// replayLog applies the entries of log that follow the ledger's durable position.
func replayLog(t failer, ledger *Ledger, log []raftlog.Entry) {
	t.Helper()
	index, term := ledger.DurablePosition()
	if index > 0 && term != log[index-1].Term {
		t.Fatalf("durable term %d at index %d, expected %d", term, index, log[index-1].Term)
	}
	require.NoError(t, ledger.Apply(log[index:]))
}

func getHash(t failer, ledger *Ledger) [32]byte {
	t.Helper()
	hash, err := ledger.HashState()
	require.NoError(t, err)
	return hash
}

func TestLedgerAgreesWithItsTwinThroughCrashesAndSnapshots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk := vfs.NewCrashableMem()
		options := Options{FS: disk, Synchronous: rapid.Bool().Draw(t, "synchronous")}
		ledger, err := Open(testDirectory, options)
		require.NoError(t, err)
		defer func() { require.NoError(t, ledger.Close()) }()
		leader := leader{twin: newTwin()}
		var log []raftlog.Entry
		t.Repeat(map[string]func(*rapid.T){
			"apply": func(t *rapid.T) {
				start := len(log)
				for range rapid.IntRange(1, 4).Draw(t, "entries") {
					log = append(log, encodeEntry(t, uint64(len(log)+1), leader.drawEntry(t)))
				}
				require.NoError(t, ledger.Apply(log[start:]))
			},
			"crash": func(t *rapid.T) {
				// Pebble flushes by itself when a memtable fills, ahead of the state file.
				require.NoError(t, ledger.engine.db.Flush())
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, ledger.Close())
				options.FS = disk
				ledger, err = Open(testDirectory, options)
				require.NoError(t, err)
				replayLog(t, ledger, log)
			},
			"restore": func(t *rapid.T) {
				require.NoError(t, disk.RemoveAll("/snapshot"))
				_, err := ledger.Snapshot("/snapshot")
				require.NoError(t, err)
				// A snapshot holds every applied entry, so Restore must have later ones to undo.
				index := uint64(len(log))
				log = append(log, encodeEntry(t, index+1, leader.drawEntry(t)))
				require.NoError(t, ledger.Apply(log[index:]))
				require.NoError(t, ledger.Restore("/snapshot"))
				require.Equal(t, index, ledger.StoredIndex())
				replayLog(t, ledger, log)
			},
			"": func(t *rapid.T) { leader.twin.compare(t, ledger) },
		})
	})
}

// makeHistory returns a log and the state hash after each of its prefixes.
func makeHistory(t *testing.T, entryCount int) (log []raftlog.Entry, hashes [][32]byte) {
	log = rapid.Custom(func(generator *rapid.T) (log []raftlog.Entry) {
		leader := leader{twin: newTwin()}
		for index := range entryCount {
			log = append(log, encodeEntry(t, uint64(index+1), leader.drawEntry(generator)))
		}
		return log
	}).Example(1)
	ledger, err := Open(testDirectory, Options{FS: vfs.NewMem(), Synchronous: true, PersistInterval: maxRetention})
	require.NoError(t, err)
	hashes = append(hashes, getHash(t, ledger))
	for index := range log {
		require.NoError(t, ledger.Apply(log[index:index+1]))
		hashes = append(hashes, getHash(t, ledger))
	}
	require.NoError(t, ledger.Close())
	return log, hashes
}

// crashRecorder keeps the disk as a power loss before each write would leave it.
type crashRecorder struct {
	disk   *vfs.MemFS
	mutex  sync.Mutex
	random *rand.Rand
	// promisedIndex is the last durable index that the ledger reported.
	promisedIndex uint64
	images        []crashImage
}

type crashImage struct {
	disk          *vfs.MemFS
	promisedIndex uint64
	operation     errorfs.Op
}

func (c *crashRecorder) record(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, survivingPercent := range []int{0, 100} {
			disk := c.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivingPercent, RNG: c.random})
			c.images = append(c.images, crashImage{disk, c.promisedIndex, operation})
		}
	}
	return nil
}

func (c *crashRecorder) recordPromise(ledger *Ledger) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.promisedIndex, _ = ledger.DurablePosition()
}

func TestCrashAtEveryWriteLeavesTheStateOfTheDurableIndex(t *testing.T) {
	const restoreAfter, snapshotIndex, entryCount = 12, 20, 30
	log, hashes := makeHistory(t, entryCount)
	recorder := &crashRecorder{disk: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 2))}
	source, err := Open("/source", Options{FS: recorder.disk, Synchronous: true})
	require.NoError(t, err)
	require.NoError(t, source.Apply(log[:snapshotIndex]))
	require.NoError(t, source.Flush())
	_, err = source.Snapshot("/snapshot")
	require.NoError(t, err)
	require.NoError(t, source.Close())

	ledger, err := Open(testDirectory, Options{FS: errorfs.Wrap(recorder.disk, errorfs.InjectorFunc(recorder.record)), Synchronous: true})
	require.NoError(t, err)
	for index := 0; index < entryCount; index++ {
		if index == restoreAfter {
			require.NoError(t, ledger.Restore("/snapshot"))
			recorder.recordPromise(ledger)
			index = snapshotIndex
		}
		require.NoError(t, ledger.Apply(log[index:index+1]))
		recorder.recordPromise(ledger)
	}
	require.NoError(t, ledger.Close())

	recoveredIndexes := map[uint64]bool{}
	for position, image := range recorder.images {
		if testing.Short() && position%7 != 0 {
			continue
		}
		recovered, err := Open(testDirectory, Options{FS: image.disk, Synchronous: true})
		if err != nil {
			t.Fatalf("crash before %+v: %v", image.operation, err)
		}
		index, _ := recovered.DurablePosition()
		recoveredIndexes[index] = true
		if index < image.promisedIndex || getHash(t, recovered) != hashes[index] {
			t.Fatalf("crash before %+v: wrong state at index %d, with index %d reported durable", image.operation, index, image.promisedIndex)
		}
		replayLog(t, recovered, log)
		if getHash(t, recovered) != hashes[entryCount] {
			t.Fatalf("crash before %+v: wrong state after replay from index %d", image.operation, index)
		}
		require.NoError(t, recovered.Close())
	}
	if len(recoveredIndexes) < 5 || !recoveredIndexes[snapshotIndex] {
		t.Fatalf("%d crashes recovered only the indexes %v", len(recorder.images), recoveredIndexes)
	}
}

func rewriteFile(t *testing.T, disk vfs.FS, path string, modify func([]byte) []byte) {
	file, err := disk.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	if len(content) > 0 {
		file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(modify(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func listDamages() map[string]func([]byte) []byte {
	positionCount := 12
	if testing.Short() {
		positionCount = 3
	}
	damages := map[string]func([]byte) []byte{}
	for position := range positionCount {
		damages[fmt.Sprintf("bit flip at %d/%d", position, positionCount)] = func(content []byte) []byte {
			content[len(content)*position/positionCount] ^= 4
			return content
		}
		damages[fmt.Sprintf("truncation at %d/%d", position, positionCount)] = func(content []byte) []byte {
			return content[:len(content)*position/positionCount]
		}
	}
	return damages
}

// readDamagedStore returns the state hash, or the first error.
func readDamagedStore(disk vfs.FS) (hash [32]byte, err error) {
	ledger, err := Open(testDirectory, Options{FS: disk, Synchronous: true})
	if err != nil {
		return hash, err
	}
	hash, err = ledger.HashState()
	return hash, cmp.Or(err, ledger.Close())
}

func TestDamagedFileGivesAnErrorOrTheRightState(t *testing.T) {
	log, hashes := makeHistory(t, 12)
	disk := vfs.NewCrashableMem()
	ledger, err := Open(testDirectory, Options{FS: disk, Synchronous: true, PersistInterval: maxRetention})
	require.NoError(t, err)
	for entries := range slices.Chunk(log, 6) {
		require.NoError(t, ledger.Apply(entries))
		require.NoError(t, ledger.Flush())
	}
	require.NoError(t, ledger.Close())
	store := disk.PathJoin(testDirectory, storeName)
	names, err := disk.List(store)
	require.NoError(t, err)
	errorCount := 0
	for _, name := range names {
		for description, damage := range listDamages() {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{})
			rewriteFile(t, damaged, disk.PathJoin(store, name), damage)
			if hash, err := readDamagedStore(damaged); err != nil {
				errorCount++
			} else if hash != hashes[len(log)] {
				t.Errorf("%s of %s gave a wrong state and no error", description, name)
			}
		}
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, damaged.Remove(disk.PathJoin(store, name)))
		if hash, err := readDamagedStore(damaged); err == nil && hash != hashes[len(log)] {
			t.Errorf("removing %s gave a wrong state and no error", name)
		}
	}
	if errorCount == 0 {
		t.Fatal("no damage was detected")
	}
}

func TestInvalidSnapshotLeavesTheStateIntact(t *testing.T) {
	f := newMemoryFixture(t)
	require.NoError(t, f.Flush())
	_, err := f.Snapshot("/snapshot")
	require.NoError(t, err)
	f.finish("long", "kept", "k")
	rewriteFile(t, f.options.FS, "/snapshot/"+stateFileName, func(content []byte) []byte { return content[:len(content)-1] })
	if err := f.Restore("/snapshot"); err == nil {
		t.Fatal("Restore accepted a truncated state file")
	}
	f.expectResult("long", "k", "kept")
	f.restart()
	f.expectResult("long", "k", "kept")
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	f := newMemoryFixture(t)
	require.NoError(t, f.Close())
	rewriteFile(t, f.options.FS, f.options.FS.PathJoin(testDirectory, storeName, stateFileName), func(content []byte) []byte {
		binary.BigEndian.PutUint32(content[versionOffset:], 7)
		return content
	})
	if _, err := Open(testDirectory, f.options); err == nil || !strings.Contains(err.Error(), "format version 7") {
		t.Fatalf("Open returned %v", err)
	}
}
