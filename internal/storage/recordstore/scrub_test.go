package recordstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestScrubFindsEveryDamagedByteAndSkipsExpiredFiles(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk, nil)
	for number := range 5 {
		require.NoError(t, store.Add(makeDigest(number), []byte("value"), 0, time.Minute))
	}
	manifest := persistStore(t, store, time.Second)
	// The open segment grows past the manifest's length.
	require.NoError(t, store.Add(makeDigest(5), make([]byte, 2*sequentialBytes), time.Second, time.Minute))
	require.NoError(t, store.Commit())
	require.NoError(t, store.Scrub(t.Context(), manifest, rate.Inf))

	class := manifest.Classes[0]
	for name, length := range map[string]int64{
		formatFileName(segmentPrefix, class.Segments[0].Number): int64(class.Segments[0].Length),
		formatFileName(runPrefix, class.Runs[0].Number):         pageBytes + keyBytes + filterBlockBytes + checksumBytes,
	} {
		file, err := disk.OpenReadWrite("/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		flipBit := func(offset int64) {
			var content [1]byte
			_, err := file.ReadAt(content[:], offset)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{content[0] ^ 1<<(offset%8)}, offset)
			require.NoError(t, err)
		}
		for offset := range length {
			flipBit(offset)
			require.ErrorContains(t, store.Scrub(t.Context(), manifest, rate.Inf), name+": the file is corrupt", "offset %d", offset)
			flipBit(offset)
		}
		require.NoError(t, file.Close())
	}
	require.NoError(t, store.Scrub(t.Context(), persistStore(t, store, 3*time.Second), rate.Inf))
	persistStore(t, store, time.Hour)
	require.NoError(t, store.Scrub(t.Context(), manifest, rate.Inf))
}
